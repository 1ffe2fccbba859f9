#include "chunk/segment_files.h"

#include <absl/strings/numbers.h>

#include "io/write_retry.h"

namespace quorumfs::chunk {
namespace {

// Aligned segments leave this much of the disk free, so that checkpoints, and with them the release
// of deleted data, still work on a full disk.
constexpr uint64_t kReserveDivisor = 64;
constexpr uint64_t kMaxReservedSize = kGiB;
constexpr uint64_t kSpaceCheckInterval = 64 * kMiB;

}  // namespace

std::string get_segment_path(std::string_view directory, SegmentId id) {
  return fmt::format("{}/{:016x}", directory, to_underlying(id));
}

Task<Result<absl::btree_set<SegmentId>>> list_segment_ids(Disk& disk, std::string directory) {
  const auto names = QFS_CO_TRY(co_await disk.list_directory(std::move(directory)));
  absl::btree_set<SegmentId> ids;
  for (const std::string& name : names) {
    if (uint64_t id = 0; absl::SimpleHexAtoi(name, &id)) ids.insert(SegmentId{id});
  }
  co_return ids;
}

Task<Status> SegmentFiles::load_segment_ids() {
  segment_ids_ = QFS_CO_TRY(co_await list_segment_ids(disk_, directory_));
  co_return {};
}

Task<Result<Buffer>> SegmentFiles::read_range(ChunkId begin, size_t size) {
  const auto file = QFS_CO_TRY(co_await open_file(begin.segment, Access::read));
  const uint64_t alignment = get_alignment(begin.segment);
  const uint64_t prefix_size = begin.offset % alignment;
  const Buffer data = QFS_CO_TRY(
      co_await file->read(begin.offset - prefix_size, align_up(prefix_size + size, alignment)));
  if (data.size() < prefix_size + size) co_return ErrorCode::not_found;
  co_return data.slice(prefix_size, size);
}

Task<> SegmentFiles::write_range(ChunkId begin, BufferChain data) {
  const auto segment = acquire_segment(begin.segment);
  co_await write_or_abort(runtime_, [&] { return try_write(begin, data); });
  ++segment->write_number;
}

Task<> SegmentFiles::sync_segment(SegmentId id) {
  const auto segment = acquire_segment(id);
  const uint64_t write_number = ++segment->write_number;
  const auto lock = co_await segment->sync_mutex.acquire();
  if (segment->synced_write_number >= write_number) co_return;
  const uint64_t covered_write_number = segment->write_number;
  const auto file = co_await open_file(id, Access::sync);
  const Status status = file ? co_await (*file)->sync() : Status(file.error());
  if (!status && segment_ids_.contains(id)) co_await runtime_.abort_process(status.error());
  segment->synced_write_number = covered_write_number;
}

Task<> SegmentFiles::sync_written_segments() {
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : open_segments_) {
    if (segment->synced_write_number < segment->write_number) ids.push_back(id);
  }
  for (const SegmentId id : ids) co_await sync_segment(id);
}

Task<Status> SegmentFiles::punch_hole(ChunkId begin, uint64_t size) {
  const auto file = QFS_CO_TRY(co_await open_file(begin.segment, Access::sync));
  co_return co_await file->punch_hole(begin.offset, size);
}

Task<Status> SegmentFiles::remove_segment(SegmentId id) {
  const auto segment = acquire_segment(id);
  const auto lock = co_await segment->name_mutex.acquire();
  if (segment_ids_.erase(id) == 0) co_return {};
  // The blocks are freed when the last descriptor closes, so close ours first.
  segment->file.reset();
  segment->access = Access::none;
  co_return co_await disk_.remove_file(get_path(id));
}

std::shared_ptr<SegmentFiles::Segment> SegmentFiles::acquire_segment(SegmentId id) {
  if (!open_segments_.contains(id)) {
    close_idle_files();
    open_segments_.emplace(id, std::make_shared<Segment>());
  }
  const auto& segment = open_segments_.at(id);
  segment->last_use_number = ++use_count_;
  return segment;
}

// Closes in bulk the files that are not among the recently used, which amortizes the scan.
void SegmentFiles::close_idle_files() {
  if (open_segments_.size() < kMaxIdleFileCount) return;
  absl::erase_if(open_segments_, [this](const auto& entry) {
    const auto& segment = entry.second;
    return segment.use_count() == 1 && segment->synced_write_number == segment->write_number &&
           use_count_ - segment->last_use_number > kMaxIdleFileCount * 3 / 4;
  });
}

Task<Result<std::shared_ptr<File>>> SegmentFiles::open_file(SegmentId id, Access access) {
  const auto segment = acquire_segment(id);
  if (segment->access >= access) co_return segment->file;
  const auto lock = co_await segment->name_mutex.acquire();
  if (segment->access >= access) co_return segment->file;
  if (access != Access::write && !segment_ids_.contains(id)) co_return ErrorCode::not_found;
  // `create` also makes a name durable that a crashed process left unsynced.
  const OpenOptions options{.create = access >= Access::sync, .direct = is_aligned_segment(id)};
  segment->file = QFS_CO_TRY(co_await disk_.open_file(get_path(id), options));
  segment_ids_.insert(id);
  // ext4 runs direct writes that extend a file one at a time. See journal/chunk-io.md.
  if (access == Access::write && options.direct) {
    QFS_CO_TRY(co_await segment->file->truncate(kAlignedSegmentSize));
  }
  segment->access = access;
  co_return segment->file;
}

Task<Status> SegmentFiles::try_write(ChunkId begin, BufferChain data) {
  if (is_aligned_segment(begin.segment)) {
    QFS_CO_TRY(co_await check_free_space(get_total_size(data)));
  }
  const auto file = QFS_CO_TRY(co_await open_file(begin.segment, Access::write));
  co_return co_await file->write(begin.offset, std::move(data));
}

Task<Status> SegmentFiles::check_free_space(uint64_t write_size) {
  if (writable_size_ < write_size) {
    const DiskSpace space = QFS_CO_TRY(co_await disk_.get_space());
    const uint64_t reserved_size =
        std::min({space.total_bytes / kReserveDivisor, kMaxReservedSize, space.available_bytes});
    writable_size_ = std::min(space.available_bytes - reserved_size, kSpaceCheckInterval);
    if (writable_size_ < write_size) {
      co_return make_error(ErrorCode::no_space, "only reserved space is left: available_bytes={}",
                           space.available_bytes);
    }
  }
  writable_size_ -= write_size;
  co_return {};
}

}  // namespace quorumfs::chunk
