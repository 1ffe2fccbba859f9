#pragma once

#include <cstdint>
#include <string>

namespace quorumfs {

constexpr size_t kMaxConfinementPathSize = 1024;
constexpr size_t kMaxConfinementDepth = 32;

// What a credential is limited to. See journal/confinement.md.
struct Confinement {
  std::string path = "/";  // Of a directory. Absolute and normalized.
  uint32_t first_uid = 0;
  uint32_t last_uid = UINT32_MAX;

  bool has_uid_range() const { return first_uid != 0 || last_uid != UINT32_MAX; }
  bool contains_uid(uint32_t uid) const { return uid >= first_uid && uid <= last_uid; }
  bool operator==(const Confinement&) const = default;
};

}  // namespace quorumfs
