#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>

#include "base/notifier.h"
#include "protocol/acl.h"
#include "protocol/queries.h"

namespace quorumfs::client {

// What the client knows of one version of each of some inodes: its attributes, its ACL, and some of
// its names or extents. These facts never become wrong, since the attributes identify the version.
// Whether that version is current follows from a Subscription, or from a lease. It does no I/O, and
// evicts the least recently used inodes.
class InodeCache {
 public:
  static constexpr size_t kMaxInodeCount = 1 << 18;

  // `capacity` is in bytes. `on_eviction` runs after an inode was removed to make room.
  InodeCache(uint64_t capacity, std::function<void(InodeId)> on_eviction)
      : capacity_(capacity), on_eviction_(std::move(on_eviction)) {}

  uint64_t get_size() const { return size_; }

  // Replaces any other version of the inode.
  void add_version(const Attributes& attributes);
  void remove_inode(InodeId inode);

  // The pointer is valid until the cache is next modified.
  const Attributes* find_attributes(InodeId inode);

  // The remaining functions do nothing unless the cache holds exactly the given version.

  // find_acl returns an empty ACL if it is not known.
  void add_acl(const Attributes& file, Acl acl);
  Acl find_acl(const Attributes& file);

  // `child` is zero if `name` is absent.
  void add_name(const Attributes& directory, std::string_view name, InodeId child);
  std::optional<InodeId> find_name(const Attributes& directory, std::string_view name);

  // `contents` describes the file from `offset` on, and has no slices.
  void add_extents(const FileContents& contents, uint64_t offset);

  // Returns what a query for [offset, end) would, if all those extents are known. Requires
  // offset < file.size.
  std::optional<FileContents> find_extents(const Attributes& file, uint64_t offset, uint64_t end);

  // For extents whose chunks are gone, because compaction has moved their data.
  void remove_extents(const Attributes& file);

 private:
  struct ExtentRange {
    uint64_t begin = 0;
    std::vector<FileExtent> extents;
  };

  struct Details {
    std::vector<AclEntry> acl;
    absl::flat_hash_map<std::string, InodeId> names;
    absl::btree_map<uint64_t, ExtentRange> ranges;  // Disjoint, by their end.
  };

  struct Entry : AutoUnlinkHook {
    Attributes attributes;
    std::unique_ptr<Details> details;
    uint64_t details_size = 0;
  };

  Entry* find_version(const Attributes& attributes);
  void mark_used(Entry& entry);
  Details& reserve_details(Entry& entry, uint64_t size);
  void clear_details(Entry& entry);
  void evict_entries();

  const uint64_t capacity_;
  const std::function<void(InodeId)> on_eviction_;
  absl::node_hash_map<InodeId, Entry> entries_;
  AutoUnlinkList<Entry> eviction_order_;
  uint64_t size_ = 0;
};

}  // namespace quorumfs::client
