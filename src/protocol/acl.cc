#include "protocol/acl.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/assert.h"

namespace quorumfs {
namespace {

// A value is this number, followed by the entries.
constexpr uint32_t kFormatVersion = 2;
static_assert(sizeof(AclEntry) == 8 && std::endian::native == std::endian::little);

constexpr uint16_t kAllAccess = 7;

bool is_named(const AclEntry& entry) {
  return entry.tag == AclTag::named_user || entry.tag == AclTag::named_group;
}

// Returns the indexes of the entries that a mode's three digits stand for. The group's entry
// precedes the last one, whether it is the mask or the owning group.
std::array<size_t, 3> get_mode_indexes(const Acl& acl) {
  QFS_ASSERT(acl.size() >= 3, "entry_count={}", acl.size());
  return {0, acl.size() - 2, acl.size() - 1};
}

}  // namespace

Result<Acl> decode_acl(std::string_view xattr_value) {
  if (xattr_value.empty()) return Acl();
  uint32_t version = 0;
  if (xattr_value.size() < sizeof version) return ErrorCode::invalid_argument;
  std::memcpy(&version, xattr_value.data(), sizeof version);
  xattr_value.remove_prefix(sizeof version);
  if (version != kFormatVersion) return ErrorCode::not_supported;
  if (xattr_value.size() % sizeof(AclEntry) != 0) return ErrorCode::invalid_argument;
  if (xattr_value.size() > kMaxAclEntryCount * sizeof(AclEntry)) return ErrorCode::value_too_large;

  Acl acl(xattr_value.size() / sizeof(AclEntry));
  std::memcpy(acl.data(), xattr_value.data(), xattr_value.size());
  for (AclEntry& entry : acl) {
    const auto tag = static_cast<uint16_t>(entry.tag);
    if (!std::has_single_bit(tag) || entry.tag > AclTag::other) return ErrorCode::invalid_argument;
    if (is_named(entry) && entry.id == AclEntry::kNoId) return ErrorCode::invalid_argument;
    if (!is_named(entry)) entry.id = AclEntry::kNoId;
  }
  return acl;
}

std::string encode_acl(const Acl& acl) {
  std::string value(reinterpret_cast<const char*>(&kFormatVersion), sizeof kFormatVersion);
  value.append(reinterpret_cast<const char*>(acl.data()), acl.size() * sizeof(AclEntry));
  return value;
}

bool is_valid_acl(const Acl& acl) {
  const auto has_one = [&](AclTag tag) {
    return std::ranges::count(acl, tag, &AclEntry::tag) == 1;
  };
  const auto has_known_access = [](const AclEntry& entry) {
    return entry.access_mask <= kAllAccess;
  };
  return has_one(AclTag::owner) && has_one(AclTag::owning_group) && has_one(AclTag::other) &&
         (!is_extended_acl(acl) || has_one(AclTag::mask)) &&
         std::ranges::is_sorted(acl, {}, &AclEntry::tag) &&
         std::ranges::all_of(acl, has_known_access);
}

uint32_t get_acl_mode(const Acl& acl) {
  uint32_t mode = 0;
  for (const size_t index : get_mode_indexes(acl)) mode = mode << 3 | acl[index].access_mask;
  return mode;
}

void set_acl_mode(Acl& acl, uint32_t mode) {
  for (const size_t index : get_mode_indexes(acl)) {
    acl[index].access_mask = mode >> 6 & kAllAccess;
    mode <<= 3;
  }
}

}  // namespace quorumfs
