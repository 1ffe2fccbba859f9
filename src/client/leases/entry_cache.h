#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/file_types.h"

namespace quorumfs::client {

// What is known of the names in some directories: each refers to a file with known attributes, is
// absent, or is unknown. LeaseCache decides what may be stored and when it may be used.
class EntryCache {
 public:
  struct File {
    Location location;
    Attributes attributes;
  };

  // `version` is the LeaseCache's version from which every own change is reported.
  void add_directory(InodeId directory, uint64_t version, bool is_empty);
  void remove_directory(InodeId directory);

  // Returns true if `directory` was added at or before `version`, and has not been evicted.
  bool has_directory(InodeId directory, uint64_t version = UINT64_MAX) const;

  const File* find_file(InodeId inode) const;
  const File* find_file(InodeId directory, std::string_view name) const;
  bool is_absent(InodeId directory, std::string_view name) const;

  // These ignore a directory that is not in the cache. set_file makes the name unknown if a lease
  // does not cover a file with such `attributes`.
  void set_file(const Location& location, const Attributes& attributes);
  void set_absent(const Location& location);
  void set_unknown(const Location& location);

  // Returns where the listing of `directory` continues, or nullopt if no page is needed.
  std::optional<uint64_t> get_listing_offset(InodeId directory) const;

  // Records that all names up to `offset` were set. With nullopt, all other names are absent.
  void advance_listing(InodeId directory, std::optional<uint64_t> offset);

 private:
  struct Directory {
    uint64_t version = 0;
    absl::flat_hash_map<std::string, InodeId> names;  // A key of `files_`, or zero if unknown.
    std::optional<uint64_t> listing_offset;
    bool is_complete = false;
  };

  InodeId* reset_name(const Location& location);
  void clear_names(Directory& directory);

  absl::btree_map<InodeId, Directory> directories_;
  absl::btree_map<InodeId, File> files_;
  size_t name_count_ = 0;
  InodeId last_evicted_directory_{};
};

}  // namespace quorumfs::client
