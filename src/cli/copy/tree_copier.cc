#include "cli/copy/tree_copier.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "base/text.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kWorkerCount = 256;
constexpr size_t kMaxPiecesPerFile = 48;
constexpr uint64_t kMaxInFlightSize = 64 * kMiB;

bool affects_all_files(ErrorCode code) {
  return code == ErrorCode::timeout || code == ErrorCode::no_quorum ||
         code == ErrorCode::no_space || code == ErrorCode::quota_exceeded ||
         code == ErrorCode::read_only || code == ErrorCode::unauthorized;
}

Status check_piece_size(const Buffer& piece, ByteRange range) {
  if (piece.size() == range.end - range.begin) return {};
  return make_error(ErrorCode::io_error, "the file shrank during the copy: offset={}",
                    range.begin + piece.size());
}

}  // namespace

TreeCopier::TreeCopier(FileTree& source, FileTree& destination, CloneFunction clone_data)
    : source_(source),
      destination_(destination),
      clone_data_(std::move(clone_data)),
      memory_(kMaxInFlightSize) {}

Task<Status> TreeCopier::copy_tree(TreeFile source, TreeFile directory, std::string name) {
  jobs_.push_back({std::move(source), std::make_shared<Directory>(nullptr, std::move(directory)),
                   std::move(name)});
  TaskScope workers;
  for (size_t index = 0; index < kWorkerCount; ++index) workers.spawn(run_worker());
  co_await workers.join_all();
  co_return status_;
}

Task<> TreeCopier::run_worker() {
  while (status_ && (!jobs_.empty() || running_job_count_ > 0)) {
    if (jobs_.empty()) {
      co_await jobs_changed_.wait();
      continue;
    }
    const Job job = std::move(jobs_.back());
    jobs_.pop_back();
    ++running_job_count_;
    const Status status = co_await (S_ISDIR(job.source.attributes.mode) ? copy_directory(job)
                                                                        : copy_or_link_file(job));
    if (!status) record_failure(job.source.path, status.error());
    co_await finish_entry(job.directory);
    --running_job_count_;
  }
  jobs_changed_.notify_all();
}

Task<Status> TreeCopier::copy_directory(const Job& job) {
  auto children = QFS_CO_TRY(co_await source_.list_directory(job.source));
  Result<TreeFile> copy = ErrorCode::already_exists;
  if (job.name != ".") {
    copy =
        co_await destination_.create_file(job.directory->copy, job.name, job.source.attributes, {});
  }
  if (copy.has_error(ErrorCode::already_exists)) copy = co_await find_existing_file(job);
  if (!copy) co_return copy.error();
  if (!S_ISDIR(copy->attributes.mode)) co_return ErrorCode::not_directory;

  // The directory counts as an entry of its parent until it is finished, and as one of its own
  // until all others are queued.
  ++job.directory->unfinished_count;
  const auto directory =
      std::make_shared<Directory>(job.directory, std::move(*copy), job.source, children.size() + 1);
  for (TreeFile& child : children) {
    std::string name = child.path.substr(child.path.rfind('/') + 1);
    jobs_.push_back({std::move(child), directory, std::move(name)});
    jobs_changed_.notify_one();
  }
  co_await finish_entry(directory);
  co_return {};
}

// A directory gets its attributes last, because adding entries changes its times and needs access.
Task<> TreeCopier::finish_entry(std::shared_ptr<Directory> directory) {
  for (; directory->parent && --directory->unfinished_count == 0 && status_;
       directory = directory->parent) {
    const Status status = co_await copy_metadata(directory->source, directory->copy);
    if (!status) record_failure(directory->copy.path, status.error());
  }
}

Task<Status> TreeCopier::copy_metadata(const TreeFile& source, const TreeFile& copy) {
  const std::vector<Xattr> xattrs = QFS_CO_TRY(co_await source_.read_xattrs(source));
  co_return co_await destination_.copy_attributes(copy, source.attributes, xattrs);
}

Task<Status> TreeCopier::copy_or_link_file(const Job& job) {
  if (job.source.attributes.link_count <= 1) {
    QFS_CO_TRY(co_await copy_file(job));
  } else {
    LinkedFile& linked = linked_files_[{job.source.filesystem_id, job.source.attributes.inode}];
    const Semaphore::Permit permit = co_await linked.mutex.acquire();
    const auto create_link = [&] {
      return destination_.create_link(job.directory->copy, job.name, *linked.first_copy);
    };
    if (!linked.first_copy) {
      linked.first_copy = QFS_CO_TRY(co_await copy_file(job));
    } else if (const auto link = co_await create_link(); !link) {
      if (!link.has_error(ErrorCode::already_exists)) co_return link.error();
      QFS_CO_TRY(co_await remove_existing_file(job));
      QFS_CO_TRY(co_await create_link());
    }
  }
  ++totals_.file_count;
  co_return {};
}

Task<Result<TreeFile>> TreeCopier::copy_file(const Job& job) {
  const Attributes& original = job.source.attributes;
  const uint64_t size = S_ISREG(original.mode) ? original.size : 0;
  const bool fits_in_create =
      !clone_data_ && size <= std::min(kMaxChunkSize, original.allocated_size);
  TreeFile copy = QFS_CO_TRY(co_await create_with_data(job, fits_in_create ? size : 0));
  if (size > 0 && !fits_in_create) {
    QFS_CO_TRY(co_await (clone_data_ ? clone_contents(job.source, copy)
                                     : copy_contents(job.source, copy)));
  }
  QFS_CO_TRY(co_await copy_metadata(job.source, copy));
  co_return copy;
}

Task<Result<TreeFile>> TreeCopier::create_with_data(const Job& job, uint64_t size) {
  const Attributes& original = job.source.attributes;
  const Semaphore::Permit permit = co_await memory_.acquire(size);
  QFS_CO_TRY(status_);
  Buffer data;
  if (S_ISLNK(original.mode)) {
    const std::string target = QFS_CO_TRY(co_await source_.read_symlink(job.source));
    data = Buffer::copy_from(target);
  } else if (size > 0) {
    data = QFS_CO_TRY(co_await source_.read_range(job.source, {0, size}));
    QFS_CO_TRY(check_piece_size(data, {0, size}));
  }
  auto copy = co_await destination_.create_file(job.directory->copy, job.name, original, data);
  if (copy.has_error(ErrorCode::already_exists)) {
    QFS_CO_TRY(co_await remove_existing_file(job));
    copy = co_await destination_.create_file(job.directory->copy, job.name, original, data);
  }
  if (copy) totals_.byte_count += size;
  co_return copy;
}

Task<Result<TreeFile>> TreeCopier::find_existing_file(const Job& job) {
  const std::string path = join_path(job.directory->copy.path, job.name);
  auto file = co_await destination_.find_file(path);
  if (!file) {
    co_return make_error(
        file.error().code, "cannot replace {}: {}", escape_bytes(path),
        job.name == kSnapshotDirectoryName ? "the name is reserved" : to_string(file.error()));
  }
  if (clone_data_ && file->filesystem_id == job.source.filesystem_id &&
      file->attributes.inode == job.source.attributes.inode) {
    co_return make_error(ErrorCode::invalid_argument, "{} is the same file", escape_bytes(path));
  }
  co_return file;
}

Task<Status> TreeCopier::remove_existing_file(const Job& job) {
  QFS_CO_TRY(co_await find_existing_file(job));
  // The old file is kept if the new one cannot be read.
  if (S_ISREG(job.source.attributes.mode)) QFS_CO_TRY(co_await source_.read_range(job.source, {}));
  co_return co_await destination_.unlink_file(job.directory->copy, job.name);
}

Task<Status> TreeCopier::clone_contents(const TreeFile& source, const TreeFile& copy) {
  for (uint64_t offset = 0; offset < source.attributes.size;) {
    const uint64_t size = QFS_CO_TRY(co_await clone_data_(source, copy, offset));
    if (size == 0) co_return check_piece_size({}, {offset, source.attributes.size});
    offset += size;
    totals_.byte_count += size;
  }
  co_return {};
}

Task<Status> TreeCopier::copy_contents(const TreeFile& source, const TreeFile& copy) {
  const uint64_t size = source.attributes.size;
  for (uint64_t offset = 0; offset < size;) {
    Result<ByteRange> run = ByteRange{offset, size};
    if (source.attributes.allocated_size < size) run = co_await source_.find_data(source, offset);
    if (run.has_error(ErrorCode::no_such_offset)) {
      co_return co_await destination_.set_size(copy, size);
    }
    ByteRange remainder = QFS_CO_TRY(run);
    offset = remainder.end;
    std::vector<Task<Status>> copiers;
    while (copiers.size() < kMaxPiecesPerFile &&
           copiers.size() * kMaxChunkSize < remainder.end - remainder.begin) {
      copiers.push_back(copy_pieces(source, copy, remainder));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(copiers)));
  }
  co_return {};
}

Task<Status> TreeCopier::copy_pieces(const TreeFile& source, const TreeFile& copy,
                                     ByteRange& remainder) {
  while (remainder.begin < remainder.end) {
    const ByteRange range{remainder.begin,
                          std::min(remainder.begin + kMaxChunkSize, remainder.end)};
    remainder.begin = range.end;
    const Semaphore::Permit permit = co_await memory_.acquire(range.end - range.begin);
    QFS_CO_TRY(status_);
    Buffer piece = QFS_CO_TRY(co_await source_.read_range(source, range));
    QFS_CO_TRY(check_piece_size(piece, range));
    QFS_CO_TRY(co_await destination_.write_data(copy, range.begin, std::move(piece)));
    totals_.byte_count += range.end - range.begin;
  }
  co_return {};
}

void TreeCopier::record_failure(const std::string& path, const Error& error) {
  if (!status_) return;
  const Error failure = make_error(error.code, "cannot copy {}: {}", escape_bytes(path), error);
  ++totals_.failure_count;
  if (affects_all_files(error.code)) {
    status_ = failure;
  } else {
    fmt::print(stderr, "quorumfs: {}\n", failure);
  }
}

}  // namespace quorumfs::cli
