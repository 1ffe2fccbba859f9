// Replaces the file of a packed segment by one without the gaps between its chunks.
#include <absl/cleanup/cleanup.h>

#include "chunk/segment_files.h"

namespace quorumfs::chunk {
namespace {

// Each step is synced, so a write of the log never waits behind more than this.
constexpr uint64_t kCopyStepSize = kMiB;

// Copies bytes and not chunks, so a damaged chunk stays exactly as damaged as it was.
Buffer extract_moved_bytes(const SegmentMap& map, uint64_t offset, const Buffer& bytes) {
  BufferChain pieces;
  size_t position = 0;
  for (const FileRange& part : map.locate_range(offset, bytes.size())) {
    if (part.offset >= SegmentMap::kMovedDataOffset)
      pieces.push_back(bytes.slice(position, part.size));
    position += part.size;
  }
  return flatten_chain(pieces);
}

}  // namespace

Task<Status> SegmentFiles::compact_segment(SegmentId id, const SegmentMap& map) {
  QFS_ASSERT(!is_aligned_segment(id));
  const Status status = co_await write_compacted_file(id, map);
  QFS_CO_TRY(co_await remove_compaction_file());
  co_return status;
}

Task<Status> SegmentFiles::remove_compaction_file() {
  const Status status = co_await disk_.remove_file(get_compaction_path());
  co_return status.has_error(ErrorCode::not_found) ? Status() : status;
}

Task<Status> SegmentFiles::write_compacted_file(SegmentId id, const SegmentMap& map) {
  const auto segment = acquire_segment(id);
  const auto is_unchanged = [&, loss_count = loss_count_, count = segment->finished_write_count] {
    return is_final(id) && loss_count_ == loss_count && segment->started_write_count == count;
  };
  OpenFile source = QFS_CO_TRY(co_await open_uncached_file(id));
  // The cached map may be that of a file that has been replaced since.
  if (source.map) source.map = std::make_shared<std::optional<SegmentMap>>();
  const auto stamp = co_await read_segment_stamp(*source.file, id, source.layout);
  if (!stamp || stamp->txid != SegmentStamp::kFinalTxid) co_return ErrorCode::unavailable;

  const uint64_t size = map.get_moved_size();
  QFS_CO_TRY(co_await space_budget_.admit_write(size, reserved_sizes_.for_missing_chunks));
  const absl::Cleanup finish_write = [&] { space_budget_.finish_write(size); };
  QFS_CO_TRY(co_await remove_compaction_file());
  const auto file = QFS_CO_TRY(co_await disk_.open_file(get_compaction_path(), {.create = true}));
  QFS_CO_TRY(co_await write_segment_stamp(*file, id, SegmentLayout::compacted, *stamp));
  QFS_CO_TRY(co_await map.write_map(*file));
  QFS_CO_TRY(co_await file->sync());
  for (uint64_t offset = 0; offset < kPackedSegmentSize; offset += kCopyStepSize) {
    const FileRange target = map.locate_moved_bytes(offset, kCopyStepSize);
    if (target.size == 0) continue;
    const Buffer bytes =
        QFS_CO_TRY(co_await read_file(source, {id, offset}, kCopyStepSize, kDiskBlockSize));
    QFS_CO_TRY(
        co_await file->write_durably(target.offset, {extract_moved_bytes(map, offset, bytes)}));
  }

  const auto stamp_lock = co_await segment->stamp_mutex.acquire();
  co_await check_stamp(id);
  const auto name_lock = co_await segment->name_mutex.acquire();
  if (!is_unchanged()) co_return ErrorCode::retry;
  close_file(id);  // Later operations wait for `name_mutex`.
  const std::string old_path = get_path(id);
  const std::string new_path = get_path(id, SegmentLayout::compacted);
  QFS_CO_TRY(co_await disk_.rename_file(get_compaction_path(), new_path));
  segments_.at(id).layout = SegmentLayout::compacted;
  segments_.at(id).is_map_lost = false;
  if (old_path == new_path) co_return {};
  // The old file would hide later writes from load_segments. Unlike a removal, a rename is durable.
  co_return co_await disk_.rename_file(old_path, get_compaction_path());
}

bool SegmentFiles::is_final(SegmentId id) const {
  const auto segment = segments_.find(id);
  return segment != segments_.end() &&
         segment->second.stamp.value_or(SegmentStamp()).txid == SegmentStamp::kFinalTxid;
}

Task<Result<uint64_t>> SegmentFiles::get_allocated_size(SegmentId id) {
  const OpenFile opened = QFS_CO_TRY(co_await open_file(id, Access::read));
  co_return co_await opened.file->get_allocated_size();
}

}  // namespace quorumfs::chunk
