#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "cli/copy/directory_index.h"
#include "cli/copy/fetch_cache.h"
#include "cli/copy/file_copier.h"
#include "cli/copy/placement.h"
#include "cli/copy/pruner.h"

namespace quorumfs::cli {

// Walks a tree for `cp`, `clone` and `sync`, and copies many files at a time. It merges into
// existing directories, follows no symbolic link, and writes to no file or directory of its source.
// Its memory grows with the directories and hard links of the tree, but not with its other files.
class TreeCopier {
 public:
  // `fetch_cache` may be null.
  TreeCopier(CopyContext& context, const FetchCache* fetch_cache);

  // `bases` are directories of the destination's tree, whose files are reused where they equal
  // those of the source. A file that cannot be copied is reported on stderr and counted. The call
  // fails only with the context's status.
  Task<Status> copy_tree(TreeFile source, Placement placement, std::vector<TreeFile> bases = {});

 private:
  struct Directory {
    std::shared_ptr<Directory> parent;  // Null for the existing directory that receives the copy.
    TreeFile source;
    DirectoryIndex copy;
    std::vector<std::optional<DirectoryIndex>> bases;
    std::string relative_path;
    ListingCursor cursor;  // In `source`.
    ListingDigest digest;  // Of `source`.
    size_t unfinished_count = 1;
    size_t unmatched_count = 0;  // The entries of `copy` that the source has not shown yet.
    bool is_modified = false;
    bool is_in_nested_mount = false;  // See DirectoryPair.
    // The source's subtree has not changed after this txid. Zero if that is unknown.
    Txid last_change_txid = 0;
    // Of the NameKeys of the queued entries, if only the copy is case-insensitive.
    absl::flat_hash_set<Checksum> source_keys;
  };

  struct Job {
    std::shared_ptr<Directory> directory;
    std::optional<TreeFile> source;  // An entry of `directory`. If unset, its listing continues.
    std::string name;
  };

  // A file that replaces the directory `existing`, once all else is copied.
  struct Replacement {
    Job job;
    TreeFile existing;
    std::string temporary_name;
  };

  Task<Status> check_operands(const TreeFile& source, const Placement& placement);
  Task<> run_worker();
  bool may_start_directory() const;
  Task<> run_job(Job job);
  void queue_entry(const std::shared_ptr<Directory>& directory, TreeFile source);

  Task<Result<std::optional<TreeFile>>> find_existing_file(const Job& job);
  Task<Status> copy_file(const Job& job);
  Task<Status> defer_replacement(const Job& job, const TreeFile& existing);
  Task<Status> replace_directory(const Replacement& replacement);

  Task<Status> copy_directory(const Job& job);
  Task<Result<std::shared_ptr<Directory>>> open_copy(const Job& job);
  Task<Status> choose_case_folding(const Job& job, TreeFile& copy);
  Status check_existing_directory(const Job& job, const TreeFile& existing) const;
  Task<std::optional<TreeFile>> find_base_directory(const Job& job, size_t index);
  Task<Status> open_bases(const Job& job, Directory& directory);
  Task<Status> list_next_page(const std::shared_ptr<Directory>& directory);
  Task<bool> skip_unchanged_listing(const std::shared_ptr<Directory>& directory);
  Task<> find_last_change(Directory& directory, Txid fetch_txid);
  bool is_excluded(const Directory& directory, const TreeFile& entry) const;

  Task<> finish_entry(std::shared_ptr<Directory> directory);
  Task<Status> finish_directory(const Directory& directory);
  bool is_source_frozen() const;
  bool may_delete() const;
  Task<> finish_copy();
  Task<> check_source_directories();
  Task<> prune_directories();

  CopyContext& context_;
  const FetchCache* const fetch_cache_;
  FileCopier file_copier_;
  TreeFile source_root_;
  std::vector<TreeFile> base_roots_;
  std::optional<TreeFile> destination_root_;  // The copy of source_root_, if that is a directory.
  std::vector<Job> directory_jobs_;  // A stack, so that few listings are in memory at a time.
  std::deque<Job> file_jobs_;
  uint64_t queued_size_ = 0;  // The memory of file_jobs_.
  size_t running_job_count_ = 0;
  size_t running_directory_count_ = 0;
  Notifier jobs_changed_;
  std::vector<DirectoryPair> unpruned_directories_;
  std::vector<Replacement> replacements_;
  std::vector<TreeFile> source_directories_;  // Local ones that must not change until the end.
};

}  // namespace quorumfs::cli
