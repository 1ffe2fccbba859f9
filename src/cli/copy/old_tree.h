// The tree that `sync --atomic` replaces. Others may write to it until its last directory is gone,
// so it loses only the entries that are as the run found them. See
// journal/bugs/atomic-late-writes.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "base/semaphore.h"
#include "cli/copy/copy_context.h"
#include "cli/copy/directory_index.h"
#include "cli/copy/manifest.h"

namespace quorumfs::cli {

class OldTree {
 public:
  OldTree(CopyContext& context, bool deletes);

  // For the tree that another run has replaced. Only remove_tree may follow.
  OldTree(CopyContext& context, Manifest manifest);

  // Records all entries below `root`. Fails if the tree has a quota or a mount point, which its
  // replacement would lack.
  Task<Status> record_entries(const TreeFile& root);

  // Hard-links into `staged_root` the entries that are excluded or not as recorded, and unless the
  // run `deletes`, all that the source lacks. Fails if the staged tree would replace a new write.
  Task<Status> keep_entries(const TreeFile& root, const TreeFile& staged_root,
                            const TreeFile& source_root);

  // Follows keep_entries, and removes from the staged tree the kept entries that the old tree no
  // longer has under their names. If `keeps_new_entries`, it then links the new entries of their
  // directories. Otherwise it leaves the last link of a replaced file. Returns whether it has
  // changed the staged tree.
  Task<Result<bool>> update_kept_entries(bool keeps_new_entries);

  // Follows keep_entries.
  Manifest make_manifest() const;

  // Later changes of the old tree may be those of another remover, so they are not repeated.
  void set_exchange_time(WallTime time) { exchange_time_ = time; }

  // After the exchange: removes the entry `root` of `parent`, and moves what was written to it
  // meanwhile into `new_root`. Reports and counts each failure in `totals`.
  Task<Status> remove_tree(const TreeFile& parent, const TreeFile& root, const TreeFile& new_root,
                           client::RemovalTotals& totals);
  bool has_removed_root() const { return has_removed_root_; }

 private:
  using Match = DirectoryMatcher::Match;
  using Visitor = std::function<Task<Status>(const Match&)>;

  struct Directory {
    TreeFile original;
    std::optional<TreeFile> replacement;  // The directory at the same path in the other tree.
    std::string relative_path;            // As in ExcludeRules.
  };

  // A kept entry that the old tree has lost.
  struct DeletedEntry {
    Directory parent;  // Its `original` is in the new tree.
    TreeFile entry;
    bool precedes_exchange = false;  // False if that is unknown.
  };

  // In the order of precedence for a directory's entries.
  enum class RemovalResult : uint8_t { removed, has_new_entries, failed };

  Task<Status> visit_entries(const Directory& directory, Visitor visitor);
  Task<Status> record_directory(Directory directory, bool is_deletable);
  Task<Status> check_replaceable(const TreeFile& directory);
  bool is_recorded(const Directory& directory, const TreeFile& entry) const;
  bool is_obsolete(const Directory& directory, const TreeFile& entry) const;
  void mark_obsolete(const Directory& directory, const TreeFile& entry);
  bool is_unreadable(const Directory& directory) const;
  bool is_kept(const Directory& directory, const TreeFile& entry) const;
  bool is_changed_since_exchange(const TreeFile& file) const;

  Task<Status> keep_extra_entries(Directory directory);
  Task<Result<bool>> is_excluded_in_source(const Directory& parent, const TreeFile& entry);
  Task<Status> check_replacement(const Directory& parent, const Match& match);
  Task<Status> check_nothing_excluded(Directory directory);
  // These return whether the staged tree now has `entry`.
  Task<Result<bool>> keep_entry(const Directory& parent, const TreeFile& entry, bool keeps_all);
  Task<Result<bool>> keep_file(const Directory& parent, TreeFile file);
  Task<Result<bool>> keep_directory(const Directory& parent, const TreeFile& entry, bool keeps_all);

  Task<Result<std::vector<std::string>>> find_changed_directories();
  Task<Result<bool>> update_kept_directory(Directory directory, bool keeps_new_entries);
  bool involves_kept_entries(const Directory& parent, const TreeFile& copy) const;
  Task<Status> remove_kept_subtree(const Directory& parent, const TreeFile& copy);
  bool is_copy_of(const Directory& parent, const TreeFile& copy, const TreeFile& original) const;
  Task<Status> remove_staged_entry(const Directory& parent, const TreeFile& copy);

  Task<Result<RemovalResult>> remove_entries(const Directory& directory);
  Task<Result<RemovalResult>> remove_directory(const TreeFile& parent, Directory directory);
  Task<Result<RemovalResult>> remove_entry(const Directory& parent, const Match& match);
  bool is_redundant(const Directory& parent, const Match& match) const;
  bool may_replace(const Directory& parent, const TreeFile& copy) const;
  Task<Status> copy_changed_metadata(Directory& directory);
  Task<Status> copy_quota(const Directory& directory);
  Task<Status> move_to_new_tree(const Directory& parent, const Match& match);
  Task<Status> replace_kept_file(const Directory& parent, const Match& match);
  Task<Status> find_deleted_entries(const Directory& directory);
  // Both return whether they have removed the entry.
  Task<Result<bool>> remove_kept_entry(DeletedEntry deleted);
  Task<Result<bool>> remove_kept_file(const DeletedEntry& deleted);
  Result<RemovalResult> report_failure(const TreeFile& file, Result<RemovalResult> result);

  CopyContext& context_;
  FileTree& tree_;
  const bool deletes_;
  size_t task_count_ = 0;
  WallTime latest_change_time_;
  bool is_resumed_ = false;  // From a manifest.
  std::string source_path_;
  WallTime exchange_time_ = WallTime::min();
  // The fingerprints of what the run deletes or replaces, and of the directories that it has
  // staged.
  absl::flat_hash_set<Checksum> obsolete_entries_;
  absl::flat_hash_set<Checksum> recorded_entries_;  // The other fingerprints from record_entries.
  // The fingerprints by identity, as the entries are in the staged tree.
  absl::flat_hash_map<Checksum, Checksum> kept_entries_;
  absl::flat_hash_map<Checksum, Checksum> kept_metadata_;  // Of directories, by path.
  absl::flat_hash_set<Checksum> extended_paths_;  // Of the directories that have kept entries.
  // The directories that are kept or lie above kept entries, by path. The change time of `original`
  // precedes its last listing.
  std::map<std::string, Directory> kept_directories_;
  std::vector<DeletedEntry> deleted_entries_;
  absl::flat_hash_set<InodeId> moved_inodes_;    // Into the new tree, after the exchange.
  absl::flat_hash_set<InodeId> deleted_inodes_;  // Kept, and then deleted before the exchange.
  // Files that both trees have under one name. A write through the new tree changes both.
  absl::flat_hash_set<Checksum> shared_entries_;
  std::vector<std::string> unreadable_paths_;  // Of directories that the run deletes whole.
  client::RemovalTotals totals_;
  bool has_removed_root_ = false;
  Semaphore mode_mutex_{1};
  Semaphore unlink_mutex_{1};
};

}  // namespace quorumfs::cli
