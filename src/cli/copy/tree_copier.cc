#include "cli/copy/tree_copier.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "base/text.h"
#include "cli/copy/metadata_copier.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kWorkerCount = 256;
constexpr size_t kMaxPiecesPerFile = 48;
constexpr uint64_t kMaxInFlightSize = 64 * kMiB;

bool is_special_file(uint32_t mode) { return !S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode); }

Error make_refusal(const TreeFile& existing, std::string_view relation) {
  return make_error(ErrorCode::invalid_argument, "the destination {} is {}",
                    escape_bytes(existing.path), relation);
}

}  // namespace

TreeCopier::TreeCopier(Random& random, FileTree& source, FileTree& destination,
                       CloneFunction clone_data)
    : random_(random),
      source_(source),
      destination_(destination),
      clone_data_(std::move(clone_data)),
      memory_(kMaxInFlightSize) {}

Task<Status> TreeCopier::copy_tree(TreeFile source, Placement placement) {
  source_root_ = source;
  jobs_.push_back({std::move(source),
                   std::make_shared<Directory>(nullptr, std::move(placement.directory)),
                   std::move(placement.name)});
  TaskScope workers;
  for (size_t index = 0; index < kWorkerCount; ++index) workers.spawn(run_worker());
  co_await workers.join_all();
  co_return status_;
}

void TreeCopier::stop(Error error) {
  if (status_) status_ = std::move(error);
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
    Status status = co_await (S_ISDIR(job.source.attributes.mode) ? copy_directory(job)
                                                                  : copy_or_link_file(job));
    if (!status && job.name == kSnapshotDirectoryName && job.directory->copy.is_in_volume) {
      status.error().message = "the name is reserved";
    }
    if (!status) record_failure(job.source.path, status.error());
    co_await finish_entry(job.directory);
    --running_job_count_;
  }
  jobs_changed_.notify_all();
}

Task<Status> TreeCopier::copy_directory(const Job& job) {
  // A local source can contain a mount that leads to the destination.
  if (destination_root_ && is_same_file(job.source, *destination_root_)) {
    co_return make_error(ErrorCode::invalid_argument, "cannot copy a directory into itself");
  }
  auto children = QFS_CO_TRY(co_await source_.list_directory(job.source));
  Result<TreeFile> copy = ErrorCode::already_exists;
  if (job.name != ".") {
    copy =
        co_await destination_.create_file(job.directory->copy, job.name, job.source.attributes, {});
  }
  const bool is_new = copy.has_value();
  if (copy.has_error(ErrorCode::already_exists)) copy = co_await find_existing_directory(job);
  if (!copy) co_return copy.error();
  if (!destination_root_) destination_root_ = *copy;

  // The directory counts as an entry of its parent until it is finished, and as one of its own
  // until all others are queued.
  ++job.directory->unfinished_count;
  const auto directory = std::make_shared<Directory>(job.directory, std::move(*copy), job.source,
                                                     children.size() + 1, is_new);
  for (TreeFile& child : children) {
    std::string name = child.path.substr(child.path.rfind('/') + 1);
    jobs_.push_back({std::move(child), directory, std::move(name)});
    jobs_changed_.notify_one();
  }
  co_await finish_entry(directory);
  co_return {};
}

Task<Result<TreeFile>> TreeCopier::find_existing_directory(const Job& job) {
  TreeFile existing = QFS_CO_TRY(co_await destination_.find_child(job.directory->copy, job.name));
  if (is_same_file(existing, job.source)) co_return make_refusal(existing, "the same file");
  if (is_same_file(existing, source_root_)) co_return make_refusal(existing, "the source");
  if (!S_ISDIR(existing.attributes.mode)) co_return make_refusal(existing, "not a directory");
  co_return existing;
}

// A directory gets its attributes last, because adding entries changes its times and needs access.
Task<> TreeCopier::finish_entry(std::shared_ptr<Directory> directory) {
  for (; directory->parent && --directory->unfinished_count == 0 && status_;
       directory = directory->parent) {
    const Status status = co_await copy_and_report_metadata(directory->source, directory->copy);
    if (!status) record_failure(directory->copy.path, status.error());
  }
}

Task<Status> TreeCopier::copy_and_report_metadata(const TreeFile& source, const TreeFile& copy) {
  std::vector<Xattr> xattrs = QFS_CO_TRY(co_await source_.read_xattrs(source));
  const MetadataLosses losses =
      QFS_CO_TRY(co_await copy_metadata(destination_, copy, source.attributes, std::move(xattrs)));
  for (const std::string& description : losses.descriptions) {
    fmt::print(stderr, "quorumfs: the copy of {} lacks {}\n", escape_bytes(source.path),
               description);
  }
  if (!losses.descriptions.empty()) ++totals_.failure_count;
  if (losses.has_other_owner) ++totals_.other_owner_count;
  co_return {};
}

Task<Status> TreeCopier::copy_or_link_file(const Job& job) {
  const bool replaces = QFS_CO_TRY(co_await check_existing_file(job));
  LinkedFile single_link;
  LinkedFile& linked = job.source.attributes.link_count > 1
                           ? linked_files_[{job.source.device, job.source.attributes.inode}]
                           : single_link;
  const Semaphore::Permit permit = co_await linked.mutex.acquire();
  StagedFile staged(destination_, random_, job.directory->copy, job.name);
  auto copy = co_await (linked.first_copy ? staged.publish(*linked.first_copy)
                                          : copy_file(job, staged, replaces));
  co_await staged.discard();
  linked.first_copy = QFS_CO_TRY(std::move(copy));
  ++totals_.file_count;
  co_return {};
}

// Returns whether the job's name exists. Fails if that file must not be replaced.
Task<Result<bool>> TreeCopier::check_existing_file(const Job& job) {
  if (job.directory->is_new) co_return false;
  const auto existing = co_await destination_.find_child(job.directory->copy, job.name);
  if (existing.has_error(ErrorCode::not_found)) co_return false;
  const uint32_t mode = QFS_CO_TRY(existing).attributes.mode;
  if (is_same_file(*existing, job.source)) co_return make_refusal(*existing, "the same file");
  if (S_ISDIR(mode)) co_return make_refusal(*existing, "a directory");
  if (is_special_file(mode) && !is_special_file(job.source.attributes.mode)) {
    co_return make_refusal(*existing, "a device, FIFO or socket");
  }
  if (S_ISLNK(job.source.attributes.mode) && !S_ISLNK(mode) && existing->is_in_volume) {
    const auto target = co_await source_.find_target(job.source.path);
    if (target && is_same_file(*existing, *target)) {
      co_return make_refusal(*existing, "the same file as the target of this symbolic link");
    }
  }
  co_return true;
}

// A new name whose contents fit in the call that creates it needs no staging.
Task<Result<TreeFile>> TreeCopier::copy_file(const Job& job, StagedFile& staged, bool replaces) {
  const Attributes& original = job.source.attributes;
  const uint64_t size = S_ISREG(original.mode) ? original.size : 0;
  const bool fits_in_create =
      size == 0 || (!clone_data_ && size <= std::min(kMaxChunkSize, original.allocated_size));
  bool is_staged = replaces || !fits_in_create || size > destination_.get_max_atomic_size();
  Result<TreeFile> copy;
  {
    const uint64_t initial_size = fits_in_create ? size : 0;
    const Semaphore::Permit permit = co_await memory_.acquire(initial_size);
    QFS_CO_TRY(status_);
    const Buffer data = QFS_CO_TRY(co_await read_initial_data(job.source, initial_size));
    if (!is_staged) {
      copy = co_await destination_.create_file(job.directory->copy, job.name, original, data);
      is_staged = copy.has_error(ErrorCode::already_exists);
    }
    if (is_staged) copy = co_await staged.create(original, data);
    if (!copy) co_return copy;
    totals_.byte_count += initial_size;
  }
  if (!fits_in_create) {
    QFS_CO_TRY(co_await (clone_data_ ? clone_contents(job.source, *copy)
                                     : copy_contents(job.source, *copy)));
  }
  QFS_CO_TRY(co_await copy_and_report_metadata(job.source, *copy));
  co_return is_staged ? co_await staged.publish(std::move(*copy)) : copy;
}

// Returns the argument `data` of FileTree::create_file.
Task<Result<Buffer>> TreeCopier::read_initial_data(const TreeFile& source, uint64_t size) {
  if (S_ISLNK(source.attributes.mode)) {
    co_return Buffer::copy_from(QFS_CO_TRY(co_await source_.read_symlink(source)));
  }
  if (size == 0) co_return Buffer();
  co_return co_await source_.read_range(source, {0, size});
}

Task<Status> TreeCopier::clone_contents(const TreeFile& source, const TreeFile& copy) {
  for (uint64_t offset = 0; offset < source.attributes.size;) {
    QFS_CO_TRY(status_);
    const uint64_t size = QFS_CO_TRY(co_await clone_data_(source, copy, offset));
    if (size == 0)
      co_return make_error(ErrorCode::io_error, "the file ends early: offset={}", offset);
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
