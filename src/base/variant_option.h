#pragma once

#include <cstdint>
#include <cstdlib>

namespace quorumfs {

// Returns the number in the environment variable `name`, or zero.
inline uint64_t get_variant_option(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
}

}  // namespace quorumfs
