#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "protocol/case_folding.h"
#include "protocol/queries.h"

namespace quorumfs::client {

// How much the leases cover from one directory down. Above kFilesReach, its subdirectories are
// covered too, each with a reach that is less by one.
using Reach = uint8_t;
constexpr Reach kDirectoryReach = 1;  // Its attributes and names.
constexpr Reach kFilesReach = 2;      // Also its files.

constexpr Reach to_reach(LeaseScope scope) {
  if (scope == LeaseScope::subtree) return kFilesReach + kMaxSubtreeDepth;
  if (scope == LeaseScope::files) return kFilesReach;
  return scope == LeaseScope::directory ? kDirectoryReach : 0;
}

constexpr Reach get_child_reach(Reach reach) { return reach > kFilesReach ? reach - 1 : 0; }

// What the InodeCache holds of a directory for as long as a lease covers it. It outlasts the
// versions of the directory, because the holder applies its own changes to it.
struct LeasedDirectory {
  // True if the names that `children` lacks are absent.
  bool is_complete() const { return listing_offset == kEndOfDirectory; }

  // Returns the key of `name` in `children`.
  NameKey make_key(std::string_view name) const { return {name, attributes.is_case_insensitive()}; }
  bool has_name(std::string_view name) const {
    return children.contains(std::string(make_key(name).get_text()));
  }

  Reach reach = 0;
  // By a lease on the directory itself. A greater `reach` is inherited through its covering entry.
  Reach own_reach = 0;
  Txid first_txid = 0;  // It has had this reach since then.
  // The LeaseCache's version from which every own change in it was applied here.
  uint64_t first_version = 0;

  // The newest that are known, as of `attributes_txid`. The permissions are always current.
  Attributes attributes;
  Txid attributes_txid = 0;
  bool has_current_attributes = false;

  // Each name has the covered file that it refers to, zero if it is absent, or nullopt if a node
  // has to be asked. Only the InodeCache changes them.
  absl::flat_hash_map<std::string, std::optional<InodeId>> children;
  uint64_t listing_offset = 0;  // `children` has all names with a lower offset.
  bool has_lost_names = false;  // To an overflow, so no listing can complete it.
  uint64_t size = 0;            // In bytes.
};

}  // namespace quorumfs::client
