#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "base/semaphore.h"
#include "cli/copy/copy_context.h"
#include "cli/copy/extent_comparison.h"
#include "cli/copy/file_delta.h"
#include "cli/copy/staged_file.h"

namespace quorumfs::cli {

// A file other than a directory, and the name that its copy is to take.
struct FileJob {
  const TreeFile& source;
  const TreeFile& directory;
  const std::string& name;
  std::optional<TreeFile> existing;  // What has the name now. Not a directory.
  std::vector<TreeFile> bases;       // Files of the destination's tree that may equal `source`.
  bool has_first_base = false;       // The first of `bases` is from the first base of the copy.
  mutable std::map<const TreeFile*, Result<FileDelta>> deltas;  // Those found so far, by base.
};

// Copies single files, and many pieces of a large one at a time. A name never shows a part of a
// file, and the data of an existing file is never written.
class FileCopier {
 public:
  explicit FileCopier(CopyContext& context);

  // Counts the file in the totals. Returns whether the directory's entry has changed.
  Task<Result<bool>> copy_file(const FileJob& job);

  // Fails if `source` is a symbolic link to `existing`, which it is to replace.
  Task<Status> check_link_target(const TreeFile& source, const TreeFile& existing);

 private:
  using FileId = std::pair<uint64_t, InodeId>;
  // With the size, modification time and change time, because local inode numbers are reused.
  using SourceId = std::tuple<FileId, uint64_t, WallTime, WallTime>;

  struct LinkedFile {
    Semaphore mutex{1};
    std::optional<TreeFile> first_copy;
    uint32_t started_link_count = 0;
    uint32_t visited_link_count = 0;
  };

  Task<Status> check_existing_file(const FileJob& job);
  Task<Result<TreeFile>> copy_linked_file(const FileJob& job);
  Task<Result<TreeFile>> link_file(const FileJob& job, const TreeFile& file);
  Task<Result<TreeFile>> update_file(const FileJob& job);
  static TreeFile plan_copy(const FileJob& job);
  Task<Result<bool>> keep_existing_file(const FileJob& job);
  Task<Result<const TreeFile*>> find_equal_base(const FileJob& job);
  Task<Result<bool>> is_equal_file(const FileJob& job, const TreeFile& other,
                                   bool compares_contents);
  Task<Result<bool>> compare_contents(const TreeFile& source, const TreeFile& other,
                                      uint64_t max_transfer_size);
  Task<Result<const FileDelta*>> find_delta(const FileJob& job, const TreeFile& base);
  Task<Result<const FileDelta*>> find_useful_delta(const FileJob& job);
  Task<Status> check_stored_data(const TreeFile& file);

  // `clone_source` is null if the data is to be transferred.
  Task<Result<TreeFile>> create_copy(const FileJob& job, const TreeFile* clone_source,
                                     StagedFile& staged);
  Task<Result<TreeFile>> install_file(const FileJob& job, SmallContents contents);
  Task<Result<Buffer>> read_initial_data(const TreeFile& source, uint64_t size);
  Task<Status> clone_range(const TreeFile& source, ByteRange range, const TreeFile& copy,
                           uint64_t offset, uint64_t& byte_count);
  // `delta` may be null.
  Task<Status> copy_contents(const TreeFile& source, const FileDelta* delta, const TreeFile& copy);
  Task<Status> copy_runs(const TreeFile& source, const FileDelta* delta, const TreeFile& copy,
                         std::deque<DeltaRun>& runs);

  CopyContext& context_;
  FileTree& source_;
  FileTree& destination_;
  CopyTotals& totals_;
  Semaphore memory_;
  ExtentComparer extents_;
  DeltaFinder deltas_;
  std::map<SourceId, LinkedFile> linked_files_;  // Until all links were visited.
  absl::flat_hash_set<FileId> kept_files_;       // Existing files with several links.
};

}  // namespace quorumfs::cli
