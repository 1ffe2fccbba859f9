#include "chunk/segment_files.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/task_scope.h"
#include "io/read_retry.h"
#include "io/write_retry.h"

namespace quorumfs::chunk {
namespace {

// Nothing is overwritten or replaced because of an error that lasts for less time.
constexpr Duration kTransientErrorDuration = 3s;

// A write that needs a read fails once the device has returned no block of the file for this long.
constexpr Duration kDeviceErrorTimeout = 60s;

// Repeats `operation` while it fails with io_error, for kTransientErrorDuration.
template <typename Operation>
auto retry_transient_errors(Runtime& runtime, Operation operation) -> decltype(operation()) {
  const MonotonicTime deadline = runtime.get_time() + kTransientErrorDuration;
  while (true) {
    const bool is_last = runtime.get_time() >= deadline;
    auto result = co_await operation();
    if (is_last || !result.has_error(ErrorCode::io_error)) co_return result;
    co_await runtime.sleep_for(kTransientErrorDuration / 8);
  }
}

Task<Result<Buffer>> read_bytes(File& file, FileRange range, uint64_t alignment) {
  const uint64_t prefix_size = range.offset % alignment;
  const Buffer data = QFS_CO_TRY(co_await file.read(range.offset - prefix_size,
                                                    align_up(prefix_size + range.size, alignment)));
  if (data.size() < prefix_size + range.size) co_return ErrorCode::not_found;
  co_return data.slice(prefix_size, range.size);
}

}  // namespace

Task<> SegmentFiles::check_stamps(std::span<const SegmentId> ids) {
  const auto check_some_stamps = [&](size_t first_index) -> Task<> {
    for (size_t index = first_index; index < ids.size(); index += kConcurrentStampReadCount) {
      const auto segment = acquire_segment(ids[index]);
      const auto lock = co_await segment->stamp_mutex.acquire();
      co_await check_stamp(ids[index]);
    }
  };
  TaskScope readers;
  for (size_t index = 0; index < std::min(kConcurrentStampReadCount, ids.size()); ++index) {
    readers.spawn(check_some_stamps(index));
  }
  co_await readers.join_all();
}

Task<Status> SegmentFiles::write_stamp(SegmentId id, SegmentStamp stamp, uint64_t loss_count) {
  const auto segment = acquire_segment(id);
  const auto lock = co_await segment->stamp_mutex.acquire();
  // Otherwise the new stamp would vouch for whatever has taken the place of the file.
  co_await check_stamp(id);
  const auto [file, layout, map] = QFS_CO_TRY(co_await open_file(id, Access::sync));
  if (loss_count_ != loss_count) co_return ErrorCode::retry;
  stamp.is_provisional =
      layout == SegmentLayout::bare && segments_.contains(id) && segments_.at(id).is_modified;
  // After a restart, the caller's tree may be older than the chunks that the stamp covers.
  if (segments_.contains(id) && segments_.at(id).stamp) {
    stamp.generation = std::max(stamp.generation, segments_.at(id).stamp->generation);
  }
  QFS_CO_TRY(co_await write_segment_stamp(*file, id, layout, stamp));
  co_await sync_segment(id);
  if (loss_count_ != loss_count) co_return ErrorCode::retry;
  if (segments_.contains(id)) segments_.at(id).stamp = stamp;
  co_return {};
}

Task<Result<Buffer>> SegmentFiles::read_range(ChunkId begin, size_t size, ReadPath path) {
  const bool is_cached = path == ReadPath::cached;
  const OpenFile opened = QFS_CO_TRY(co_await (is_cached ? open_file(begin.segment, Access::read)
                                                         : open_uncached_file(begin.segment)));
  const uint64_t alignment = is_cached ? get_alignment(begin.segment) : kDiskBlockSize;
  co_return co_await read_file(opened, begin, size, alignment);
}

Task<bool> SegmentFiles::may_be_unwritten(ChunkId begin, size_t size) {
  const Result<Buffer> bytes = co_await read_range(begin, size, ReadPath::uncached);
  if (!bytes) co_return !bytes.has_error(ErrorCode::io_error);
  for (size_t position = 0; position < size;) {
    const std::string_view part =
        bytes->view().substr(position, kDiskBlockSize - (begin.offset + position) % kDiskBlockSize);
    if (part.find_first_not_of('\0') == std::string_view::npos) co_return true;
    position += part.size();
  }
  co_return false;
}

// Returns null unless the file is compacted. A lost map counts as empty, which relocates every
// chunk, so the stamp holds neither after the loss nor after the map becomes readable again.
Task<const SegmentMap*> SegmentFiles::load_map(SegmentId id, const OpenFile& opened) {
  if (!opened.map) co_return nullptr;
  std::optional<SegmentMap>& cached = *opened.map;
  if (cached) co_return &*cached;
  std::optional<SegmentMap> map = co_await SegmentMap::read_map(*opened.file);
  if (cached) co_return &*cached;
  const bool is_lost = !map;
  cached = std::move(map).value_or(SegmentMap());
  if (segments_.contains(id) && std::exchange(segments_.at(id).is_map_lost, is_lost) != is_lost) {
    record_loss(id, is_lost ? "its map is damaged or unreadable" : "its map is readable again");
  }
  co_return &*cached;
}

Task<Result<Buffer>> SegmentFiles::read_file(const OpenFile& opened, ChunkId begin, size_t size,
                                             uint64_t alignment) {
  const uint64_t offset = begin.offset;
  const FileRange unmoved{get_data_offset(opened.layout) + offset, size};
  const SegmentMap* map = co_await load_map(begin.segment, opened);
  const FileRanges parts = map != nullptr ? map->locate_range(offset, size) : FileRanges{unmoved};
  if (parts.size() == 1) co_return co_await read_bytes(*opened.file, parts.front(), alignment);

  const FileRange moved = map->locate_moved_bytes(offset, size);
  const Buffer moved_bytes = QFS_CO_TRY(co_await read_bytes(*opened.file, moved, alignment));
  const Buffer unmoved_bytes = QFS_CO_TRY(co_await read_bytes(*opened.file, unmoved, alignment));
  BufferChain pieces;
  for (const FileRange& part : parts) {
    pieces.push_back(part.offset >= moved.offset
                         ? moved_bytes.slice(part.offset - moved.offset, part.size)
                         : unmoved_bytes.slice(part.offset - unmoved.offset, part.size));
  }
  co_return flatten_chain(pieces);
}

Task<> SegmentFiles::write_range(ChunkId begin, BufferChain data, bool may_use_reserve) {
  const auto segment = acquire_segment(begin.segment);
  co_await write_or_abort(runtime_, [&] {
    return may_use_reserve ? write_to_file(begin, data)
                           : try_write(begin, data, reserved_sizes_.for_missing_chunks);
  });
  ++segment->write_number;
}

Task<Status> SegmentFiles::write_new_range(ChunkId begin, BufferChain data) {
  const auto segment = acquire_segment(begin.segment);
  const Status status = co_await try_write(begin, std::move(data), reserved_sizes_.for_new_chunks);
  if (status.has_error(ErrorCode::no_space)) co_return status;
  if (!status) co_await runtime_.abort_process(status.error());
  ++segment->write_number;
  co_return {};
}

Task<> SegmentFiles::sync_segment(SegmentId id) {
  const auto segment = acquire_segment(id);
  const uint64_t write_number = ++segment->write_number;
  const auto lock = co_await segment->sync_mutex.acquire();
  if (segment->synced_write_number >= write_number) co_return;
  const uint64_t covered_write_number = segment->write_number;
  const auto opened = co_await open_file(id, Access::sync);
  const Status status = opened ? co_await opened->file->sync() : Status(opened.error());
  if (!status && segments_.contains(id)) co_await runtime_.abort_process(status.error());
  segment->synced_write_number = covered_write_number;
}

Task<> SegmentFiles::sync_written_segments() {
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : active_segments_) {
    if (segment->synced_write_number < segment->write_number) ids.push_back(id);
  }
  for (const SegmentId id : ids) co_await sync_segment(id);
}

Task<Status> SegmentFiles::punch_hole(ChunkId begin, uint64_t size) {
  const OpenFile opened = QFS_CO_TRY(co_await open_file(begin.segment, Access::sync));
  if (const SegmentMap* map = co_await load_map(begin.segment, opened)) {
    const FileRange moved = map->locate_moved_bytes(begin.offset, size);
    const uint64_t offset = align_up(moved.offset, kDiskBlockSize);
    const uint64_t end = align_down(moved.offset + moved.size, kDiskBlockSize);
    if (offset < end) QFS_CO_TRY(co_await opened.file->punch_hole(offset, end - offset));
  }
  // The blocks of the stamps between the generations stay.
  for (const uint64_t end = begin.offset + size; begin.offset < end;) {
    const uint64_t generation = get_generation(begin);
    const uint64_t offset = std::max(begin.offset, get_generation_begin(generation));
    begin.offset = is_aligned_segment(begin.segment)
                       ? std::min(end, get_generation_end(begin.segment, generation))
                       : end;
    if (offset >= begin.offset) continue;
    QFS_CO_TRY(co_await opened.file->punch_hole(get_data_offset(opened.layout) + offset,
                                                begin.offset - offset));
  }
  co_return {};
}

Task<Status> SegmentFiles::remove_segment(SegmentId id) {
  const auto segment = acquire_segment(id);
  const auto stamp_lock = co_await segment->stamp_mutex.acquire();
  const auto name_lock = co_await segment->name_mutex.acquire();
  if (segments_.erase(id) == 0) co_return {};
  // The blocks are freed when the last descriptor closes, so close ours first.
  close_file(id);
  co_return co_await remove_files(id);
}

void SegmentFiles::set_reserved_sizes(ReservedSizes sizes) {
  reserved_sizes_ = sizes;
  space_budget_.expire_measurement();
}

void SegmentFiles::close_file(SegmentId id) {
  const auto segment = acquire_segment(id);
  segment->open_file = {};
  segment->map.reset();
  segment->access = Access::none;
  segment->sized_generation = 0;
}

std::shared_ptr<SegmentFiles::ActiveSegment> SegmentFiles::acquire_segment(SegmentId id) {
  if (!active_segments_.contains(id)) {
    close_idle_files();
    active_segments_.emplace(id, std::make_shared<ActiveSegment>());
  }
  const auto& segment = active_segments_.at(id);
  segment->last_use_number = ++use_count_;
  return segment;
}

// Closes in bulk the files that are not among the recently used, which amortizes the scan.
void SegmentFiles::close_idle_files() {
  if (active_segments_.size() < kMaxIdleFileCount) return;
  absl::erase_if(active_segments_, [this](const auto& entry) {
    const auto& segment = entry.second;
    return segment.use_count() == 1 && segment->synced_write_number == segment->write_number &&
           use_count_ - segment->last_use_number > kMaxIdleFileCount * 3 / 4;
  });
}

Task<Result<SegmentFiles::OpenFile>> SegmentFiles::open_file(SegmentId id, Access access) {
  const auto segment = acquire_segment(id);
  if (segment->access >= access) co_return segment->open_file;
  const auto lock = co_await segment->name_mutex.acquire();
  if (segment->access >= access) co_return segment->open_file;
  segment->map.reset();  // The name may refer to another file now.
  Result<OpenFile> opened = co_await open_existing_file(id, is_aligned_segment(id));
  if (opened.has_error(ErrorCode::io_error) && access == Access::write) {
    opened = co_await retry_transient_errors(
        runtime_, [&] { return open_existing_file(id, is_aligned_segment(id)); });
    if (opened.has_error(ErrorCode::io_error)) {
      record_loss(id, "it cannot be opened");
      replaced_paths_.insert(get_path(id));
      segments_.erase(id);
      opened = ErrorCode::not_found;
    }
  }
  if (opened.has_error(ErrorCode::not_found) && access == Access::write) {
    opened = co_await create_file(id);
  } else if (opened && access >= Access::sync && segment->access < Access::sync) {
    // `create` also makes a name durable that a crashed process left unsynced.
    QFS_CO_TRY(co_await disk_.open_file(get_path(id), {.create = true}));
  }
  segment->open_file = QFS_CO_TRY(std::move(opened));
  segment->access = access;
  co_return segment->open_file;
}

Task<Result<SegmentFiles::OpenFile>> SegmentFiles::open_uncached_file(SegmentId id) {
  const auto segment = acquire_segment(id);
  const auto lock = co_await segment->name_mutex.acquire();
  co_return co_await open_existing_file(id, /*is_direct=*/true);
}

// Requires `name_mutex`.
Task<Result<SegmentFiles::OpenFile>> SegmentFiles::open_existing_file(SegmentId id,
                                                                      bool is_direct) {
  QFS_CO_TRY(co_await load_stamp(id));
  if (!segments_.contains(id)) co_return ErrorCode::not_found;
  auto file = co_await disk_.open_file(get_path(id), {.direct = is_direct});
  if (file) {
    const SegmentLayout layout = segments_.at(id).layout;
    CachedMap& map = active_segments_.at(id)->map;
    if (layout == SegmentLayout::compacted && !map)
      map = std::make_shared<std::optional<SegmentMap>>();
    co_return OpenFile{file.take_value(), layout, map};
  }
  if (file.has_error(ErrorCode::not_found)) {
    record_loss(id, "it was removed");
    segments_.erase(id);
  }
  co_return file.error();
}

// Requires `name_mutex`. The second stamp gives the file its final size, which matters because ext4
// runs direct writes that extend a file one at a time. See journal/chunk-io.md.
Task<Result<SegmentFiles::OpenFile>> SegmentFiles::create_file(SegmentId id) {
  auto file = QFS_CO_TRY(
      co_await disk_.open_file(get_path(id), {.create = true, .direct = is_aligned_segment(id)}));
  Segment segment{.layout = layout_, .is_stamp_loaded = true, .is_new = true};
  if (layout_ == SegmentLayout::framed) {
    QFS_CO_TRY(co_await write_segment_stamp(*file, id, layout_, segment.stamp.emplace()));
  }
  segments_[id] = segment;
  co_return OpenFile{std::move(file), layout_};
}

// Has the same purpose. Unlike a late truncation, a late write of this block cannot cut off chunks.
Task<Status> SegmentFiles::extend_file(SegmentId id, const OpenFile& opened, uint64_t generation) {
  const auto segment = acquire_segment(id);
  const auto lock = co_await segment->stamp_mutex.acquire();
  const uint64_t offset = list_stamp_offsets(id, opened.layout, generation).back();
  if (segment->sized_generation >= generation ||
      QFS_CO_TRY(co_await opened.file->get_size()) > offset) {
    co_return {};
  }
  Buffer block = Buffer::allocate_aligned(kDiskBlockSize);
  std::fill_n(block.mutable_data(), block.size(), 0);
  co_return co_await opened.file->write(offset, {block});
}

// Requires `stamp_mutex`.
Task<> SegmentFiles::check_stamp(SegmentId id) {
  const auto opened = co_await open_uncached_file(id);
  if (!opened) co_return;
  co_await load_map(id, *opened);
  const auto actual = co_await read_segment_stamp(*opened->file, id, opened->layout);
  const auto segment = segments_.find(id);
  if (segment == segments_.end() || !segment->second.stamp) co_return;
  const SegmentStamp expected = *segment->second.stamp;
  if (!actual) {
    record_loss(id, "it was truncated, overwritten or damaged");
  } else if (actual->txid < expected.txid ||
             (expected.txid > 0 && actual->volume != expected.volume)) {
    record_loss(id, "it was replaced by an older or foreign file");
  }
}

void SegmentFiles::record_loss(SegmentId id, std::string_view cause) {
  QFS_LOG(warning, "a segment file may have lost chunks, because {}: path={}", cause, get_path(id));
  if (segments_.contains(id)) {
    segments_.at(id).stamp.reset();
    segments_.at(id).provisional_txid = 0;
  }
  close_file(id);
  ++loss_count_;
  if (on_loss_) on_loss_();
}

Task<Status> SegmentFiles::try_write(ChunkId begin, BufferChain data, uint64_t reserved_size) {
  const uint64_t size = get_total_size(data);
  QFS_CO_TRY(co_await space_budget_.admit_write(size, reserved_size));
  const absl::Cleanup finish_write = [&] { space_budget_.finish_write(size); };
  co_return co_await write_to_file(begin, std::move(data));
}

Task<Status> SegmentFiles::write_to_file(ChunkId begin, BufferChain data) {
  const auto segment = acquire_segment(begin.segment);
  ++segment->started_write_count;
  const absl::Cleanup finish_write = [&] { ++segment->finished_write_count; };
  const OpenFile opened = QFS_CO_TRY(co_await open_file(begin.segment, Access::write));
  if (segments_.contains(begin.segment)) segments_.at(begin.segment).is_modified = true;
  if (const uint64_t generation = get_generation(begin); generation > segment->sized_generation) {
    QFS_CO_TRY(co_await extend_file(begin.segment, opened, generation));
    segment->sized_generation = std::max(segment->sized_generation, generation);
  }
  FileRange written{get_data_offset(opened.layout) + begin.offset, get_total_size(data)};
  Status status;
  if (const SegmentMap* map = co_await load_map(begin.segment, opened)) {
    const Buffer bytes = flatten_chain(data);
    size_t position = 0;
    for (const FileRange& part : map->locate_range(begin.offset, bytes.size())) {
      written = part;
      status = co_await opened.file->write(part.offset, {bytes.slice(position, part.size)});
      if (!status) break;
      position += part.size;
    }
  } else {
    status = co_await opened.file->write(written.offset, data);
  }
  if (!status.has_error(ErrorCode::io_error)) co_return status;

  // The kernel reads a block before it changes a part of it. Only a whole write heals the sector.
  for (const uint64_t boundary : {written.offset, written.offset + written.size}) {
    if (boundary % kDiskBlockSize == 0) continue;
    const uint64_t block_offset = align_down(boundary, kDiskBlockSize);
    if (!co_await clear_unreadable_block(begin.segment, *opened.file, block_offset)) continue;
    record_loss(begin.segment, "one of its blocks is unreadable");
    co_return co_await write_to_file(begin, std::move(data));
  }
  co_return status;
}

// Returns true if the block was unreadable, and has recovered or now holds zeros. It also holds
// parts of other chunks, so it is overwritten only if it keeps failing while the device reads other
// blocks.
Task<bool> SegmentFiles::clear_unreadable_block(SegmentId id, File& file, uint64_t offset) {
  const auto segment = acquire_segment(id);
  const auto read_block = [&] { return read_with_retries(file, offset, kDiskBlockSize); };
  if (co_await read_block()) co_return false;
  const MonotonicTime deadline = runtime_.get_time() + kDeviceErrorTimeout;
  std::optional<MonotonicTime> first_probe_time;  // Of the consecutive probes that have succeeded.
  while (true) {
    const Status probe = co_await probe_other_blocks(id, offset);
    const MonotonicTime now = runtime_.get_time();
    if (probe.has_error(ErrorCode::not_found) || co_await read_block()) co_return true;
    if (!probe) {
      if (now >= deadline) co_return false;
      first_probe_time.reset();
      segment->has_bad_blocks = false;
    } else if (!first_probe_time) {
      first_probe_time = now;
    } else if (segment->has_bad_blocks || now >= *first_probe_time + kTransientErrorDuration) {
      break;
    }
    if (!segment->has_bad_blocks) co_await runtime_.sleep_for(kTransientErrorDuration / 8);
  }
  segment->has_bad_blocks = true;
  const Buffer zeros = Buffer::copy_from(std::string(kDiskBlockSize, '\0'));
  co_return (co_await file.write(offset, {zeros})).has_value();
}

// Succeeds if the device returns a stamp's block or a neighbor of the block at `offset`. Zeros do
// not count, because a hole is read without the device.
Task<Status> SegmentFiles::probe_other_blocks(SegmentId id, uint64_t offset) {
  // A cache has no stamps to read, and can fetch an overwritten chunk again.
  if (layout_ == SegmentLayout::bare) co_return {};
  const OpenFile opened = QFS_CO_TRY(co_await open_uncached_file(id));
  std::vector<uint64_t> probe_offsets = list_stamp_offsets(id, opened.layout);
  if (offset > 0) probe_offsets.push_back(offset - kDiskBlockSize);
  probe_offsets.push_back(offset + kDiskBlockSize);
  for (const uint64_t probe_offset : probe_offsets) {
    const auto block = co_await read_with_retries(*opened.file, probe_offset, kDiskBlockSize);
    if (block && block->view().find_first_not_of('\0') != std::string_view::npos) co_return {};
  }
  co_return ErrorCode::io_error;
}

}  // namespace quorumfs::chunk
