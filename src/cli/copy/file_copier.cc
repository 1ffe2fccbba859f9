#include "cli/copy/file_copier.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "cli/copy/content_comparison.h"
#include "cli/copy/dry_run_tree.h"
#include "cli/copy/metadata_copier.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxPiecesPerFile = 48;
constexpr size_t kMaxRunsPerFile = 256;
constexpr uint64_t kMaxInFlightSize = 64 * kMiB;

// Smaller files are transferred whole. A delta takes one more request to fetch, and several more
// commits to publish.
constexpr uint64_t kMinFetchDeltaSize = 16 * kKiB;
constexpr uint64_t kMinPublishDeltaSize = 128 * kKiB;
constexpr uint64_t kMinCloneSize = 32 * kKiB;  // Shorter clones would fragment the copy.
constexpr uint64_t kMaxBaseSizeRatio = 8;

bool is_special_file(uint32_t mode) { return !S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode); }

std::pair<uint64_t, InodeId> get_file_id(const TreeFile& file) {
  return {file.device, file.attributes.inode};
}

bool needs_more_steps(const Result<TreeFile>& installed) {
  return installed.has_error(ErrorCode::not_supported) ||
         installed.has_error(ErrorCode::file_too_large) ||
         installed.has_error(ErrorCode::already_exists);
}

Task<Result<TreeFile>> find_parent(FileTree& tree, const TreeFile& file) {
  return tree.find_target(file.path.substr(0, file.path.size() - file.get_name().size()) + '.');
}

// For two paths of one file. Returns false only if they are known to be different hard links.
Task<bool> is_same_entry(FileTree& first_tree, const TreeFile& first, FileTree& second_tree,
                         const TreeFile& second) {
  if (first.attributes.link_count <= 1) co_return true;
  if (first.get_name() != second.get_name()) co_return false;
  const auto first_parent = co_await find_parent(first_tree, first);
  const auto second_parent = co_await find_parent(second_tree, second);
  co_return !first_parent || !second_parent ||
      first_parent->attributes.inode == second_parent->attributes.inode;
}

}  // namespace

FileCopier::FileCopier(CopyContext& context)
    : context_(context),
      source_(context.source),
      destination_(context.destination),
      totals_(context.totals),
      memory_(kMaxInFlightSize),
      extents_(context.client, client::get_process_caller()),
      deltas_(context) {}

Task<Result<bool>> FileCopier::copy_file(const FileJob& job) {
  if (job.existing) QFS_CO_TRY(co_await check_existing_file(job));
  const TreeFile copy = QFS_CO_TRY(
      co_await (job.source.attributes.link_count > 1 ? copy_linked_file(job) : update_file(job)));
  co_return !job.existing || get_file_id(copy) != get_file_id(*job.existing);
}

// Fails if the existing file must not be replaced.
Task<Status> FileCopier::check_existing_file(const FileJob& job) {
  QFS_CO_TRY(co_await check_link_target(job.source, *job.existing));
  if (context_.policy.is_sync) co_return {};  // Its trees do not overlap.
  const TreeFile& existing = *job.existing;
  const uint32_t mode = existing.attributes.mode;
  if (is_same_file(existing, job.source)) co_return make_refusal(existing, "the same file");
  if (is_special_file(mode) && !is_special_file(job.source.attributes.mode)) {
    co_return make_refusal(existing, "a device, FIFO or socket");
  }
  co_return {};
}

Task<Status> FileCopier::check_link_target(const TreeFile& source, const TreeFile& existing) {
  if (!S_ISLNK(source.attributes.mode) || S_ISLNK(existing.attributes.mode)) co_return {};
  const Error refusal = make_refusal(existing, "the same file as the target of this symbolic link");
  if (existing.is_in_volume) {
    const auto target = co_await source_.find_target(source.path);
    if (target && is_same_file(existing, *target) &&
        co_await is_same_entry(destination_, existing, source_, *target))
      co_return refusal;
  }
  if (!source_.is_cluster()) co_return {};
  // A mount resolves an absolute link on this machine, and not from the root of the volume.
  const Buffer path = QFS_CO_TRY(co_await read_initial_data(source, 0));
  if (!path.view().starts_with('/')) co_return {};
  const auto target = co_await context_.local_tree.find_target(std::string(path.view()));
  if (target &&
      (is_same_file(existing, *target) ||
       (!destination_.is_cluster() && has_same_inode(existing, *target))) &&
      co_await is_same_entry(destination_, existing, context_.local_tree, *target)) {
    co_return refusal;
  }
  co_return {};
}

Task<Result<TreeFile>> FileCopier::copy_linked_file(const FileJob& job) {
  const Attributes& original = job.source.attributes;
  const SourceId source_id{get_file_id(job.source), original.size, original.modify_time,
                           original.change_time};
  LinkedFile& linked = linked_files_[source_id];
  ++linked.started_link_count;
  Result<TreeFile> copy;
  {
    const Semaphore::Permit permit = co_await linked.mutex.acquire();
    copy = co_await (linked.first_copy ? link_file(job, *linked.first_copy) : update_file(job));
    if (copy && !linked.first_copy) linked.first_copy = *copy;
  }
  ++linked.visited_link_count;
  if (linked.visited_link_count >= job.source.attributes.link_count &&
      linked.visited_link_count == linked.started_link_count) {
    linked_files_.erase(source_id);
  }
  co_return copy;
}

Task<Result<TreeFile>> FileCopier::link_file(const FileJob& job, const TreeFile& file) {
  if (job.existing && get_file_id(*job.existing) == get_file_id(file)) {
    ++totals_.unchanged_file_count;
    co_return file;
  }
  if (context_.policy.is_dry_run) {
    ++totals_.cloned_file_count;
    co_return plan_copy(job);
  }
  StagedFile staged(destination_, context_.client.get_runtime().get_random(), job.directory,
                    job.name);
  auto link = co_await staged.publish(file);
  co_await staged.discard();
  if (link) ++totals_.cloned_file_count;
  co_return link;
}

// Takes the cheapest way that gives the name the contents and metadata of the source.
Task<Result<TreeFile>> FileCopier::update_file(const FileJob& job) {
  if (context_.policy.is_sync && job.existing && QFS_CO_TRY(co_await keep_existing_file(job))) {
    ++totals_.unchanged_file_count;
    co_return *job.existing;
  }
  if (context_.policy.is_dry_run) {
    ++totals_.copied_file_count;
    if (S_ISREG(job.source.attributes.mode))
      totals_.copied_byte_count += job.source.attributes.size;
    co_return plan_copy(job);
  }
  const TreeFile* clone_source = QFS_CO_TRY(co_await find_equal_base(job));
  if (clone_source != nullptr && !destination_.is_cluster()) {
    if (auto link = co_await link_file(job, *clone_source)) co_return link;
    clone_source = nullptr;
  }
  const bool has_data = S_ISREG(job.source.attributes.mode) && job.source.attributes.size > 0;
  if (has_data && source_.is_cluster() && destination_.is_cluster()) {
    QFS_CO_TRY(co_await check_stored_data(job.source));
    clone_source = &job.source;
  }

  StagedFile staged(destination_, context_.client.get_runtime().get_random(), job.directory,
                    job.name);
  auto copy = co_await create_copy(job, clone_source, staged);
  co_await staged.discard();
  if (copy) ++(clone_source != nullptr ? totals_.cloned_file_count : totals_.copied_file_count);
  co_return copy;
}

TreeFile FileCopier::plan_copy(const FileJob& job) {
  TreeFile copy{.path = join_path(job.directory.path, job.name)};
  report_planned_change("copy", copy);
  return copy;
}

// Returns true if the existing file equals the source, possibly after a change of its attributes.
Task<Result<bool>> FileCopier::keep_existing_file(const FileJob& job) {
  const TreeFile& existing = *job.existing;
  const Attributes& original = job.source.attributes;
  // Its other links would change with it, or stay links to it although their sources are not.
  if (existing.attributes.link_count > original.link_count) co_return false;
  const bool has_attributes = has_attributes_of(existing.attributes, original);
  if (!has_attributes && (existing.attributes.link_count > 1 || existing.attributes.has_xattrs ||
                          original.has_xattrs || !may_change_metadata(existing.attributes))) {
    co_return false;
  }
  if (!QFS_CO_TRY(co_await is_equal_file(job, existing, context_.policy.compares_contents)) ||
      !QFS_CO_TRY(co_await have_equal_xattrs(source_, job.source, destination_, existing))) {
    co_return false;
  }
  if (existing.attributes.link_count > 1 && !kept_files_.insert(get_file_id(existing)).second) {
    co_return false;
  }
  if (!has_attributes) {
    QFS_CO_TRY(co_await context_.copy_and_report_metadata(job.source, existing, {}));
  }
  co_return true;
}

// A local destination can only link to a base, so there the metadata must be equal too.
Task<Result<const TreeFile*>> FileCopier::find_equal_base(const FileJob& job) {
  const Attributes& original = job.source.attributes;
  if (!S_ISREG(original.mode) || original.size == 0) co_return nullptr;
  if (source_.is_cluster() && destination_.is_cluster()) co_return nullptr;
  for (const TreeFile& base : job.bases) {
    if (!destination_.is_cluster() &&
        (base.attributes.link_count > 1 || !has_attributes_of(base.attributes, original) ||
         !(co_await have_equal_xattrs(source_, job.source, destination_, base)).value_or(false))) {
      continue;
    }
    const bool is_first_base = job.has_first_base && &base == &job.bases.front();
    const auto is_equal =
        co_await is_equal_file(job, base, context_.policy.compares_base_contents || !is_first_base);
    if (!is_equal && affects_all_files(is_equal.error().code)) co_return is_equal.error();
    if (is_equal.value_or(false)) co_return &base;
  }
  co_return nullptr;
}

// Compares the type and the contents. `other` is in the destination's tree.
Task<Result<bool>> FileCopier::is_equal_file(const FileJob& job, const TreeFile& other,
                                             bool compares_contents) {
  const TreeFile& source = job.source;
  const Attributes& original = source.attributes;
  if ((original.mode & S_IFMT) != (other.attributes.mode & S_IFMT)) co_return false;
  if (is_special_file(original.mode)) co_return original.device == other.attributes.device;
  if (original.size != other.attributes.size) co_return false;
  if (S_ISLNK(original.mode)) {
    const Buffer target = QFS_CO_TRY(co_await read_initial_data(source, 0));
    co_return target.view() == QFS_CO_TRY(co_await destination_.read_symlink(other));
  }
  if (original.modify_time != other.attributes.modify_time) {
    if (!compares_contents && !context_.policy.uses_deltas) co_return false;
    compares_contents = true;
  }
  if (const Status status = co_await check_stored_data(other); !status) {
    co_return affects_all_files(status.error().code) ? Result<bool>(status.error()) : false;
  }
  if (source_.is_cluster() && destination_.is_cluster()) {
    // This is exact, and a file that differs only in its chunks is cloned again at little cost.
    const auto is_equal = co_await extents_.have_equal_extents(
        {original.inode, source.view_txid}, {other.attributes.inode, other.view_txid},
        original.size);
    if (!is_equal) co_return affects_all_files(is_equal.error().code) ? is_equal : false;
    if (*is_equal || !compares_contents) co_return is_equal;
  }
  if (!compares_contents) co_return true;
  auto is_equal = co_await compare_contents(
      source, other, context_.policy.uses_deltas ? kMinFetchDeltaSize : UINT64_MAX);
  if (is_equal.has_error(ErrorCode::file_too_large)) {
    const FileDelta* delta = QFS_CO_TRY(co_await find_delta(job, other));
    if (delta != nullptr) co_return delta->is_equal;
    is_equal = co_await compare_contents(source, other, UINT64_MAX);
  }
  // If the source is the unreadable one, its copy fails too.
  co_return is_equal || affects_all_files(is_equal.error().code) ? is_equal : false;
}

Task<Result<bool>> FileCopier::compare_contents(const TreeFile& source, const TreeFile& other,
                                                uint64_t max_transfer_size) {
  const Semaphore::Permit permit =
      co_await memory_.acquire(std::min(source.attributes.size, kMaxChunkSize));
  QFS_CO_TRY(context_.status);
  co_return co_await (
      destination_.is_cluster()
          ? have_equal_contents(context_.client, other, source_, source, max_transfer_size)
          : have_equal_contents(context_.client, source, destination_, other, max_transfer_size));
}

// Returns null if a file cannot be hashed. If that is the source, its copy reports the cause.
Task<Result<const FileDelta*>> FileCopier::find_delta(const FileJob& job, const TreeFile& base) {
  const auto [entry, is_new] = job.deltas.try_emplace(&base);
  Result<FileDelta>& delta = entry->second;
  if (is_new) delta = co_await deltas_.find_delta(job.source, base);
  if (!delta && is_outage(delta.error().code)) co_return delta.error();
  co_return delta ? &*delta : nullptr;
}

// Compares the source with the earlier version that is closest to it in size. Returns null unless
// they have something in common.
Task<Result<const FileDelta*>> FileCopier::find_useful_delta(const FileJob& job) {
  const uint64_t size = job.source.attributes.size;
  const uint64_t min_size = destination_.is_cluster() ? kMinPublishDeltaSize : kMinFetchDeltaSize;
  if (!context_.policy.uses_deltas || !S_ISREG(job.source.attributes.mode) || size < min_size)
    co_return nullptr;
  const TreeFile* closest = nullptr;
  uint64_t min_distance = UINT64_MAX;
  const auto consider_base = [&](const TreeFile& base) {
    const uint64_t base_size = base.attributes.size;
    const uint64_t distance = std::max(base_size, size) - std::min(base_size, size);
    // Hashing a far larger base would take longer than the transfer.
    if (!S_ISREG(base.attributes.mode) || base_size < min_size ||
        base_size / kMaxBaseSizeRatio > size || distance >= min_distance) {
      return;
    }
    closest = &base;
    min_distance = distance;
  };
  if (job.existing) consider_base(*job.existing);
  std::ranges::for_each(job.bases, consider_base);
  if (closest == nullptr) co_return nullptr;
  const FileDelta* delta = QFS_CO_TRY(co_await find_delta(job, *closest));
  co_return delta != nullptr && !delta->pieces.empty() ? delta : nullptr;
}

// Fails if `file`, in any view of the destination's cluster, depends on a lost chunk.
Task<Status> FileCopier::check_stored_data(const TreeFile& file) {
  for (ByteRange run; context_.has_lost_chunks;) {
    if (run.begin == run.end) {
      const Result<ByteRange> next_run = co_await destination_.find_data(file, run.end);
      if (next_run.has_error(ErrorCode::no_such_offset)) break;
      run = QFS_CO_TRY(next_run);
    }
    const ByteRange range{run.begin, std::min(run.begin + kMaxChunkSize, run.end)};
    const Semaphore::Permit permit = co_await memory_.acquire(range.end - range.begin);
    QFS_CO_TRY(context_.status);
    QFS_CO_TRY(co_await destination_.read_range(file, range));
    run.begin = range.end;
  }
  co_return {};
}

// A new name whose contents fit in the call that creates it needs no staging.
Task<Result<TreeFile>> FileCopier::create_copy(const FileJob& job, const TreeFile* clone_source,
                                               StagedFile& staged) {
  const Attributes& original = job.source.attributes;
  const uint64_t size = S_ISREG(original.mode) ? original.size : 0;
  const bool is_cloned = clone_source != nullptr;
  const FileDelta* delta = nullptr;
  if (!is_cloned) delta = QFS_CO_TRY(co_await find_useful_delta(job));
  const bool fits_in_create = !is_cloned && (delta == nullptr || !destination_.is_cluster()) &&
                              size <= std::min(kMaxChunkSize, original.allocated_size);
  const bool may_install =
      !original.has_xattrs && (fits_in_create || (is_cloned && size <= kMaxChunkSize));
  bool is_staged = job.existing || !fits_in_create || size > destination_.get_max_atomic_size();
  Result<TreeFile> copy;
  {
    const uint64_t initial_size = fits_in_create ? size : 0;
    const Semaphore::Permit permit = co_await memory_.acquire(initial_size);
    QFS_CO_TRY(context_.status);
    const bool reads_delta = delta != nullptr && fits_in_create;  // That counts the bytes itself.
    const Buffer data =
        QFS_CO_TRY(co_await (reads_delta ? deltas_.read_range(job.source, *delta, {0, size})
                                         : read_initial_data(job.source, initial_size)));
    if (may_install) {
      copy = co_await install_file(job, {data, clone_source});
      if (copy && !reads_delta)
        (is_cloned ? totals_.cloned_byte_count : totals_.copied_byte_count) += size;
      if (!needs_more_steps(copy)) co_return copy;
    }
    if (!is_staged) {
      copy = co_await destination_.create_file(job.directory, job.name, original, data);
      is_staged = copy.has_error(ErrorCode::already_exists);
    }
    if (is_staged) copy = co_await staged.create(original, data);
    if (!copy) co_return copy;
    if (!reads_delta) totals_.copied_byte_count += initial_size;
  }
  if (!fits_in_create) {
    QFS_CO_TRY(co_await (
        is_cloned ? clone_range(*clone_source, {0, size}, *copy, 0, totals_.cloned_byte_count)
                  : copy_contents(job.source, delta, *copy)));
    // After a power cut, the file could otherwise have its final size and time without its data.
    QFS_CO_TRY(co_await destination_.sync_data(*copy));
  }
  std::vector<Xattr> xattrs = QFS_CO_TRY(co_await source_.read_xattrs(job.source));
  QFS_CO_TRY(co_await context_.copy_and_report_metadata(job.source, *copy, std::move(xattrs)));
  co_return is_staged ? co_await staged.publish(std::move(*copy)) : copy;
}

Task<Result<TreeFile>> FileCopier::install_file(const FileJob& job, SmallContents contents) {
  const Attributes& original = job.source.attributes;
  const Attributes model = get_retainable_attributes(original);
  TreeFile copy = QFS_CO_TRY(co_await destination_.install_file(
      job.directory, job.name, model, std::move(contents), job.existing.has_value()));
  if (!has_attributes_of(copy.attributes, original)) {
    QFS_CO_TRY(co_await context_.copy_and_report_metadata(job.source, copy, {}));
  } else if (copy.attributes.uid != original.uid || copy.attributes.gid != original.gid) {
    ++totals_.other_owner_count;
  }
  co_return copy;
}

// Returns the argument `data` of FileTree::create_file.
Task<Result<Buffer>> FileCopier::read_initial_data(const TreeFile& source, uint64_t size) {
  const bool is_symlink = S_ISLNK(source.attributes.mode);
  // Only a read shows that a local file is still empty.
  const bool is_empty_local_file =
      !source_.is_cluster() && S_ISREG(source.attributes.mode) && source.attributes.size == 0;
  if (!is_symlink && size == 0 && !is_empty_local_file) co_return Buffer();
  if (source.contents) co_return *source.contents;
  if (is_symlink) co_return Buffer::copy_from(QFS_CO_TRY(co_await source_.read_symlink(source)));
  co_return co_await source_.read_range(source, {0, size});
}

// Adds to `byte_count` as it proceeds.
Task<Status> FileCopier::clone_range(const TreeFile& source, ByteRange range, const TreeFile& copy,
                                     uint64_t offset, uint64_t& byte_count) {
  while (range.begin < range.end) {
    QFS_CO_TRY(context_.status);
    const uint64_t size = QFS_CO_TRY(co_await destination_.clone_data(source, range, copy, offset));
    if (size == 0)
      co_return make_error(ErrorCode::io_error, "the file ends early: offset={}", range.begin);
    range.begin += size;
    offset += size;
    byte_count += size;
  }
  co_return {};
}

Task<Status> FileCopier::copy_contents(const TreeFile& source, const FileDelta* delta,
                                       const TreeFile& copy) {
  const uint64_t size = source.attributes.size;
  for (uint64_t offset = 0; offset < size;) {
    Result<ByteRange> data = ByteRange{offset, size};
    if (source.attributes.allocated_size < size) data = co_await source_.find_data(source, offset);
    if (data.has_error(ErrorCode::no_such_offset)) {
      co_return co_await destination_.set_size(copy, size);
    }
    const ByteRange range = QFS_CO_TRY(data);
    offset = range.end;
    std::deque<DeltaRun> runs = {{range}};
    if (delta != nullptr && destination_.is_cluster()) {
      const std::vector<DeltaRun> delta_runs = delta->list_runs(range, kMinCloneSize);
      runs.assign(delta_runs.begin(), delta_runs.end());
    }
    // Small runs need many more requests in flight to fill the link.
    const size_t task_count =
        std::min(kMaxPiecesPerFile, (range.get_size() - 1) / kMaxChunkSize + 1) +
        std::min(kMaxRunsPerFile, runs.size() - 1);
    std::vector<Task<Status>> copiers;
    while (copiers.size() < task_count) copiers.push_back(copy_runs(source, delta, copy, runs));
    QFS_CO_TRY(co_await run_concurrently(std::move(copiers)));
  }
  co_return {};
}

// Takes from `runs` until none is left, and clones those that have pieces.
Task<Status> FileCopier::copy_runs(const TreeFile& source, const FileDelta* delta,
                                   const TreeFile& copy, std::deque<DeltaRun>& runs) {
  while (!runs.empty()) {
    DeltaRun run = runs.front();
    if (!run.pieces.empty()) {
      runs.pop_front();
      const uint64_t base_offset = run.get_base_offset();
      uint64_t cloned_size = 0;
      const Status status =
          co_await clone_range(*delta->base, {base_offset, base_offset + run.range.get_size()},
                               copy, run.range.begin, cloned_size);
      if (!status && is_outage(status.error().code)) co_return status;
      // If the base has changed, the source's bytes overwrite what was cloned.
      if (!status) runs.push_front({run.range});
      if (status) totals_.reused_byte_count += cloned_size;
      continue;
    }
    const ByteRange range{run.range.begin,
                          std::min(run.range.begin + kMaxChunkSize, run.range.end)};
    runs.front().range.begin = range.end;
    if (range.end == run.range.end) runs.pop_front();
    const Semaphore::Permit permit = co_await memory_.acquire(range.get_size());
    QFS_CO_TRY(context_.status);
    const bool reads_delta = delta != nullptr && source_.is_cluster();
    Buffer piece = QFS_CO_TRY(co_await (reads_delta ? deltas_.read_range(source, *delta, range)
                                                    : source_.read_range(source, range)));
    QFS_CO_TRY(co_await destination_.write_data(copy, range.begin, std::move(piece)));
    if (!reads_delta) totals_.copied_byte_count += range.get_size();
  }
  co_return {};
}

}  // namespace quorumfs::cli
