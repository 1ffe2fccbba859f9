#pragma once

#include <functional>
#include <map>

#include "base/semaphore.h"
#include "cli/copy/placement.h"
#include "cli/copy/staged_file.h"

namespace quorumfs::cli {

struct CopyTotals {
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  uint64_t failure_count = 0;
  uint64_t other_owner_count = 0;  // See MetadataLosses.
};

// Copies a file or a tree like `cp -a`, many files and many pieces of a large file at a time. It
// merges into existing directories and replaces other existing files. A name never shows a part of
// a file, and the copier writes to no file or directory of its source.
class TreeCopier {
 public:
  // Shares the data of `source` from an offset on with `destination`. Returns how many bytes.
  using CloneFunction = std::function<Task<Result<uint64_t>>(
      const TreeFile& source, const TreeFile& destination, uint64_t offset)>;

  // `clone_data` is set if, and only if, both trees are in the cluster.
  TreeCopier(Random& random, FileTree& source, FileTree& destination, CloneFunction clone_data);

  // A file that cannot be copied, or not with all its metadata, is reported on stderr and counted.
  // The call fails only after `stop`, or an error that would affect the remaining files too.
  Task<Status> copy_tree(TreeFile source, Placement placement);

  // Makes copy_tree discard its unfinished files and fail with `error`.
  void stop(Error error);

  const CopyTotals& get_totals() const { return totals_; }

 private:
  struct Directory {
    std::shared_ptr<Directory> parent;  // Null for the existing directory that receives the copy.
    TreeFile copy;
    TreeFile source;
    size_t unfinished_count = 0;
    bool is_new = false;  // This copier created it, so it holds nothing to replace.
  };

  struct Job {
    TreeFile source;
    std::shared_ptr<Directory> directory;
    std::string name;
  };

  struct LinkedFile {
    Semaphore mutex{1};
    std::optional<TreeFile> first_copy;
  };

  Task<> run_worker();
  Task<Status> copy_directory(const Job& job);
  Task<Result<TreeFile>> find_existing_directory(const Job& job);
  Task<Status> copy_or_link_file(const Job& job);
  Task<Result<bool>> check_existing_file(const Job& job);
  Task<Result<TreeFile>> copy_file(const Job& job, StagedFile& staged, bool replaces);
  Task<Result<Buffer>> read_initial_data(const TreeFile& source, uint64_t size);
  Task<Status> clone_contents(const TreeFile& source, const TreeFile& copy);
  Task<Status> copy_contents(const TreeFile& source, const TreeFile& copy);
  Task<Status> copy_pieces(const TreeFile& source, const TreeFile& copy, ByteRange& remainder);
  Task<Status> copy_and_report_metadata(const TreeFile& source, const TreeFile& copy);
  Task<> finish_entry(std::shared_ptr<Directory> directory);
  void record_failure(const std::string& path, const Error& error);

  Random& random_;
  FileTree& source_;
  FileTree& destination_;
  const CloneFunction clone_data_;
  TreeFile source_root_;
  std::optional<TreeFile> destination_root_;  // The copy of source_root_, if that is a directory.
  std::vector<Job> jobs_;  // A stack, so that few listings are in memory at a time.
  size_t running_job_count_ = 0;
  Notifier jobs_changed_;
  Semaphore memory_;
  std::map<std::pair<uint64_t, InodeId>, LinkedFile> linked_files_;
  CopyTotals totals_;
  Status status_;
};

}  // namespace quorumfs::cli
