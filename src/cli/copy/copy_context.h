// What the parts of one copy share.
#pragma once

#include "cli/copy/exclude_rules.h"
#include "cli/copy/file_tree.h"
#include "cli/copy/staged_entries.h"

namespace quorumfs::cli {

struct CopyPolicy {
  // As `sync`, not as `cp`: keeps equal files, and lets a file replace one of another type.
  bool is_sync = false;
  bool compares_contents = false;       // Equal sizes and times do not make two files equal.
  bool compares_base_contents = false;  // The same for the first base. It holds for all others.
  bool replaces_first_base = false;     // The copy will be exchanged with that base.
  bool uses_deltas = false;             // Transfers only what an existing file or a base lacks.
  bool deletes = false;                 // Removes what the source lacks.
  bool needs_stable_source = false;     // A directory that changes during the copy is a failure.
  bool is_offline = false;
  bool is_dry_run = false;  // The destination is from make_dry_run_tree.
  ExcludeRules excludes;
};

// The file counts cover all types but directories.
struct CopyTotals {
  uint64_t copied_file_count = 0;
  uint64_t copied_byte_count = 0;
  uint64_t cloned_file_count = 0;
  uint64_t cloned_byte_count = 0;
  uint64_t reused_byte_count = 0;  // Of the copied files, from their earlier versions.
  uint64_t unchanged_file_count = 0;
  client::RemovalTotals deleted;
  uint64_t failure_count = 0;
  uint64_t metadata_failure_count = 0;  // Files that were copied without some of their metadata.
  uint64_t other_owner_count = 0;       // See MetadataLosses.

  uint64_t count_all_failures() const {
    return failure_count + metadata_failure_count + deleted.failure_count;
  }
};

struct CopyContext {
  // Reports and counts the failure of one file, or stops the copy if it affects_all_files.
  void record_failure(const std::string& path, const Error& error);

  // Reports and counts the metadata that the copy of `original` lacks.
  void record_losses(const TreeFile& original, const std::vector<std::string>& descriptions);

  // Makes the copy discard its unfinished files and fail with `error`.
  void stop_copy(Error error);

  // Gives `copy` the metadata of `original`, and reports and counts what it lacks.
  Task<Status> copy_and_report_metadata(const TreeFile& original, const TreeFile& copy,
                                        std::vector<Xattr> xattrs);

  // For an empty directory of the destination. It does nothing outside the cluster's volume.
  Task<Status> set_case_folding(TreeFile& directory, bool is_case_insensitive) const;

  // Fails if a directory of the source has changed since its parent was listed. One that is being
  // deleted, or whose filesystem was unmounted, would look empty.
  Task<Status> check_source_unchanged(const TreeFile& directory) const;

  client::Client& client;
  FileTree& source;
  FileTree& destination;
  FileTree& local_tree;
  FileTree& live_tree;  // Of the cluster.
  CopyPolicy policy;
  CopyTotals totals;
  Status status;
  bool has_lost_chunks = false;  // So a file in the cluster is read before it is kept or cloned.
  std::optional<StagedEntries> staged_entries;  // Only for `sync --atomic`.
};

Error make_refusal(const TreeFile& existing, std::string_view relation);

}  // namespace quorumfs::cli
