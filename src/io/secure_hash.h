#pragma once

#include <cstdint>
#include <string_view>

namespace quorumfs {

// Returns the first 64 bits of the SHA-256 of `bytes`. Thread-safe.
uint64_t compute_secure_hash(std::string_view bytes);

}  // namespace quorumfs
