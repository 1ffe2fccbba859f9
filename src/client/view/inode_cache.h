#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <span>

#include "base/notifier.h"
#include "base/sharded_map.h"
#include "client/view/directory_names.h"
#include "client/view/external_cache.h"
#include "client/view/inode_usage.h"
#include "client/view/leased_directory.h"
#include "protocol/acl.h"
#include "protocol/subscription_messages.h"

namespace quorumfs::client {

// Whether a Caller lists all its groups and capabilities, as one that is sent to a node must.
enum class CallerDetail : uint8_t { partial, complete };

// The part of an entry of InodeCache that the choice of what to fetch depends on.
struct CachedInode {
  Attributes attributes;  // Only the inode, for a leased directory whose version is unknown.
  std::unique_ptr<DirectoryNames> names;
  InodeUsage usage;
  bool is_watched = false;
};

// All metadata that a client caches, in one memory bound. It does no I/O, and evicts the least
// recently used inodes.
//
// It holds one version of each inode: the attributes, the ACL, and some extents or entries. These
// facts never become wrong, since the attributes identify the version. The cache records whether
// the View watches a version and whether a lease covers it, and only those can tell if it is still
// current.
class InodeCache {
 public:
  static constexpr size_t kMaxInodeCount = 1 << 18;

  // `capacity` is in bytes. `on_eviction` runs after an inode was removed to make room.
  InodeCache(uint64_t capacity, std::function<void(InodeId)> on_eviction)
      : capacity_(capacity), on_eviction_(std::move(on_eviction)) {}

  uint64_t get_size() const { return size_; }
  uint64_t get_capacity() const { return capacity_; }

  // Returns null if `inode` is not cached. It does not count as a use. Only `usage` may be
  // modified.
  CachedInode* peek_inode(InodeId inode);

  // The same, as a use.
  CachedInode* find_inode(InodeId inode) { return find_entry(inode); }

  // Each pointer is valid until the cache is next modified.
  const Attributes* find_watched_version(InodeId inode);

  // False may also mean that a node has to decide.
  bool is_access_granted(const Caller& caller, const Attributes& file, uint32_t access_mask,
                         CallerDetail detail);

  // Records whether the cluster accepts root from this client's credential.
  void set_root_allowed(bool is_allowed) { is_root_allowed_ = is_allowed; }
  bool is_root_allowed() const { return is_root_allowed_; }

  // Replaces any other version of the inode.
  void add_watched_version(const Attributes& attributes);
  // The same for a version that is not watched. A directory keeps its names if the cache has the
  // version that directly precedes `change`.
  void apply_own_change(const OwnedChange& change);
  // Keeps what a lease covers.
  void remove_watched_version(InodeId inode);

  // What leases cover. A file or a subdirectory is covered through its name in a leased directory,
  // its covering entry. When that name changes or is evicted, all below it loses that coverage.
  LeasedDirectory* find_leased_directory(InodeId directory);
  const Location* find_covering_entry(InodeId inode);
  const Attributes* find_covered_file(InodeId file);  // Not a directory.

  // Both require that the reach of a `covering_entry` includes subdirectories.
  void add_leased_directory(LeasedDirectory directory, const Location* covering_entry);
  void link_leased_directory(InodeId directory, const Location& covering_entry);
  // Keeps what a lease above `directory` covers.
  void end_own_lease(InodeId directory);

  // These do nothing unless `location.base` is leased. set_leased_file replaces any other version
  // of the file, or makes the name unknown if the lease does not cover such a file.
  void set_leased_file(const Location& location, const Attributes& attributes);
  void set_name_absent(const Location& location);
  void set_name_unknown(const Location& location);

  // What LeaseScope::renamed_files covers, through no name. That ends with the directory's own
  // lease, and when the cache gets another version of the file.
  struct RenamedFile {
    InodeId directory{};
    FileVersion version;  // It was linked at that txid.
  };
  std::optional<RenamedFile> find_renamed_file(InodeId file);
  void add_renamed_file(const RenamedFile& file);
  void uncover_renamed_file(InodeId file);
  void uncover_renamed_files(InodeId directory);

  // Holds that version of a leased directory, so that details can be added to it.
  void add_current_version(const Attributes& attributes);

  // Makes take_uncovered_files return the covered `file` once that coverage has ended.
  void watch_coverage(InodeId file);
  std::vector<InodeId> take_uncovered_files() { return std::exchange(uncovered_files_, {}); }

  // The remaining functions do nothing unless the cache holds exactly the given version.

  // Adds the ACLs, the targets of links and the entries, but no extents.
  void add_details(std::span<const FetchedInode> inodes);

  // Returns an empty ACL if it is not known.
  Acl find_acl(const Attributes& file);
  const std::string* find_symlink_target(const Attributes& link);
  const std::vector<Xattr>* find_user_xattrs(const Attributes& file);
  const DirectoryNames* find_directory_names(const Attributes& directory);

  // Replaces the version `previous` by `next`, which keeps the names apart from `changes`.
  void update_directory(const Attributes& previous, const Attributes& next,
                        const EntryChanges& changes);

  // `contents` describes the file from `offset` on, and its slices are dropped. Returns whether
  // the cache holds the version.
  bool add_extents(const FileContents& contents, uint64_t offset);

  // Returns what a query for [offset, end) would, if all those extents are known. Requires
  // offset < file.size.
  std::optional<FileContents> find_extents(const Attributes& file, uint64_t offset, uint64_t end);

  // For extents whose chunks are gone, because compaction has moved their data.
  void remove_extents(const Attributes& file);

 private:
  // These include the slack of the containers, and an inode's watch.
  static constexpr uint64_t kInodeOverhead = 384;
  static constexpr uint64_t kDetailOverhead = 128;
  // The names of one directory, or the extents of one file, may use this fraction of the capacity.
  static constexpr uint64_t kMaxDetailsDivisor = 2;

  struct ExtentRange {
    uint64_t get_memory_size() const;

    uint64_t begin = 0;
    std::vector<FileExtent> extents;
  };

  struct Details {
    std::vector<AclEntry> acl;
    std::string symlink_target;
    std::unique_ptr<std::vector<Xattr>> user_xattrs;
    absl::btree_map<uint64_t, ExtentRange> ranges;  // Disjoint, by their end.
  };

  struct Entry : AutoUnlinkHook, CachedInode {
    bool is_leased() const {
      return covering_entry || leased_directory || covering_directory != InodeId{};
    }

    bool is_coverage_watched = false;
    std::unique_ptr<Details> details;
    uint64_t details_size = 0;
    std::unique_ptr<Location> covering_entry;  // A leased name that refers to this inode.
    std::unique_ptr<LeasedDirectory> leased_directory;
    InodeId covering_directory{};  // Both are those of a RenamedFile.
    Txid linked_txid = 0;
  };

  Entry* find_entry(InodeId inode);
  Entry* find_version(const Attributes& attributes);
  Entry& add_entry(InodeId inode);
  Entry& add_version(const Attributes& attributes);
  void remove_entry(Entry& entry);
  void mark_used(Entry& entry);
  Details& reserve_details(Entry& entry, uint64_t size);
  void clear_details(Entry& entry);
  void set_entry_range(Entry& directory, const EntryRange& range);
  std::unique_ptr<DirectoryNames> take_directory_names(Entry& directory);
  void evict_entries();

  // `uncovered` receives the inodes that must then be passed to update_coverage.
  LeasedDirectory* set_leased_name(const Location& location, std::optional<InodeId> child);
  void set_covering_entry(InodeId inode, const Location& location);
  void unlink_child(InodeId child, std::vector<InodeId>& uncovered);
  void reset_covering_entry(Entry& entry);
  void reset_covering_directory(Entry& entry);
  void report_uncovered_file(Entry& entry);
  void clear_leased_names(LeasedDirectory& directory, std::vector<InodeId>& uncovered);
  void remove_leased_directory(Entry& entry, std::vector<InodeId>& uncovered);
  void remove_coverage(Entry& entry);
  void lower_reach(Entry& entry, std::vector<InodeId>& uncovered);
  void update_coverage(std::vector<InodeId> uncovered);

  const uint64_t capacity_;
  const std::function<void(InodeId)> on_eviction_;
  ShardedMap<absl::node_hash_map<InodeId, Entry>> entries_;
  AutoUnlinkList<Entry> eviction_order_;
  absl::btree_set<std::pair<InodeId, InodeId>> renamed_files_;  // Each after its directory.
  std::vector<InodeId> uncovered_files_;
  uint64_t size_ = 0;
  bool is_root_allowed_ = false;
};

}  // namespace quorumfs::client
