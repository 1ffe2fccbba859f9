#include "chunk/segment_stamp.h"

#include <algorithm>

#include "chunk/segment_map.h"
#include "chunk/state_file.h"
#include "io/read_retry.h"

namespace quorumfs::chunk {
namespace {

static_assert(get_data_offset(SegmentLayout::compacted) == SegmentMap::kUnmovedDataOffset);
static_assert(kMaxGenerationCount - 1 <= UINT8_MAX);

struct StampPayload {
  static constexpr size_t kMinFieldCount = 3;

  SegmentId segment{};
  Txid txid = 0;
  VolumeId volume{};
  bool is_provisional = false;
  uint8_t generation = 0;
};

Task<Result<StampPayload>> read_payload(File& file, uint64_t offset) {
  const Buffer block = QFS_CO_TRY(co_await read_with_retries(file, offset, kDiskBlockSize));
  const Buffer payload = QFS_CO_TRY(decode_state_record(block));
  co_return decode<StampPayload>(payload);
}

}  // namespace

std::vector<uint64_t> list_stamp_offsets(SegmentId id, SegmentLayout layout, uint64_t generation) {
  if (layout == SegmentLayout::compacted) return {0, SegmentMap::kEndOffset};
  if (layout == SegmentLayout::bare) return {get_segment_size(id)};
  return {0, get_data_offset(layout) + get_generation_end(id, generation)};
}

Task<std::optional<SegmentStamp>> read_segment_stamp(File& file, SegmentId id,
                                                     SegmentLayout layout) {
  std::optional<SegmentStamp> lowest;
  std::vector<uint64_t> offsets = list_stamp_offsets(id, layout);
  for (size_t index = 0; index < offsets.size(); ++index) {
    const Result<StampPayload> payload = co_await read_payload(file, offsets[index]);
    if (!payload || payload->segment != id) co_return std::nullopt;
    if (!lowest || payload->txid < lowest->txid) {
      lowest = {payload->txid, payload->volume, payload->is_provisional, payload->generation};
    }
    offsets = list_stamp_offsets(id, layout, payload->generation);
  }
  co_return lowest;
}

Task<Status> write_segment_stamp(File& file, SegmentId id, SegmentLayout layout,
                                 SegmentStamp stamp) {
  const Buffer record = encode_state_record(encode_to_buffer(
      StampPayload{id, stamp.txid, stamp.volume, stamp.is_provisional, stamp.generation}));
  Buffer block = Buffer::allocate_aligned(kDiskBlockSize);
  std::fill_n(block.mutable_data(), block.size(), 0);
  record.view().copy(block.mutable_data(), block.size());
  std::vector<uint64_t> offsets = list_stamp_offsets(id, layout, stamp.generation);
  // The second may need a new block, and a full disk must then leave the earlier pair valid.
  if (stamp.generation > 0) std::ranges::reverse(offsets);
  for (const uint64_t offset : offsets) {
    QFS_CO_TRY(co_await file.write(offset, {block}));
  }
  co_return {};
}

}  // namespace quorumfs::chunk
