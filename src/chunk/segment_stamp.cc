#include "chunk/segment_stamp.h"

#include <algorithm>

#include "chunk/segment_map.h"
#include "chunk/state_file.h"
#include "io/read_retry.h"

namespace quorumfs::chunk {
namespace {

static_assert(get_data_offset(SegmentLayout::compacted) == SegmentMap::kUnmovedDataOffset);

struct StampPayload {
  static constexpr size_t kMinFieldCount = 3;

  SegmentId segment{};
  Txid txid = 0;
  VolumeId volume{};
  bool is_provisional = false;
};

Task<Result<StampPayload>> read_payload(File& file, uint64_t offset) {
  const Buffer block = QFS_CO_TRY(co_await read_with_retries(file, offset, kDiskBlockSize));
  const Buffer payload = QFS_CO_TRY(decode_state_record(block));
  co_return decode<StampPayload>(payload);
}

}  // namespace

std::vector<uint64_t> list_stamp_offsets(SegmentId id, SegmentLayout layout) {
  if (layout == SegmentLayout::compacted) return {0, SegmentMap::kEndOffset};
  const uint64_t end_offset = get_data_offset(layout) + get_segment_size(id);
  if (layout == SegmentLayout::bare) return {end_offset};
  return {0, end_offset};
}

Task<std::optional<SegmentStamp>> read_segment_stamp(File& file, SegmentId id,
                                                     SegmentLayout layout) {
  std::optional<SegmentStamp> lowest;
  for (const uint64_t offset : list_stamp_offsets(id, layout)) {
    const Result<StampPayload> payload = co_await read_payload(file, offset);
    if (!payload || payload->segment != id) co_return std::nullopt;
    if (!lowest || payload->txid < lowest->txid) {
      lowest = {payload->txid, payload->volume, payload->is_provisional};
    }
  }
  co_return lowest;
}

Task<Status> write_segment_stamp(File& file, SegmentId id, SegmentLayout layout,
                                 SegmentStamp stamp) {
  const Buffer record = encode_state_record(
      encode_to_buffer(StampPayload{id, stamp.txid, stamp.volume, stamp.is_provisional}));
  Buffer block = Buffer::allocate_aligned(kDiskBlockSize);
  std::fill_n(block.mutable_data(), block.size(), 0);
  record.view().copy(block.mutable_data(), block.size());
  for (const uint64_t offset : list_stamp_offsets(id, layout)) {
    QFS_CO_TRY(co_await file.write(offset, {block}));
  }
  co_return {};
}

}  // namespace quorumfs::chunk
