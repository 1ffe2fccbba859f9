#include "chunk/slice_cache.h"

#include "base/codec.h"
#include "base/log.h"
#include "chunk/chunk_codec.h"
#include "chunk/range_seal.h"

namespace quorumfs::chunk {
namespace {

constexpr Duration kDiskTimeout = 2s;
constexpr Duration kBypassDuration = 30s;

// An entry is a chunk's header and some consecutive blocks. Its ID is that of the chunk, with the
// indexes of the first and the last of them appended to the offset.
constexpr uint64_t kMaxBlockCount = kMaxChunkSize / kBlockSize;

ChunkId make_entry_id(ChunkId chunk, uint64_t first_block, uint64_t last_block) {
  return {chunk.segment,
          (chunk.offset * kMaxBlockCount + first_block) * kMaxBlockCount + last_block};
}

uint32_t get_entry_begin(ChunkId id) {
  return id.offset / kMaxBlockCount % kMaxBlockCount * kBlockSize;
}

uint32_t get_entry_end(ChunkId id) { return (id.offset % kMaxBlockCount + 1) * kBlockSize; }

// The entry of a sealed range is a checksum and the bytes in [begin, end), which lie in one block.
// Its ID is a hash of the chunk's reference, and those bounds.
ChunkId make_sealed_id(const ChunkReference& chunk, uint64_t begin, uint64_t end) {
  return {SegmentId{compute_checksum(encode_to_string(chunk))}, begin << 32 | end};
}

std::string compute_entry_checksum(ChunkId id, std::string_view bytes) {
  const Checksum checksum = compute_checksum(bytes, to_underlying(id.segment) ^ id.offset);
  return {reinterpret_cast<const char*>(&checksum), sizeof(checksum)};
}

// Returns the part of `range` from `offset` to the end of that block.
ChunkRange clip_to_block(const ChunkRange& range, uint32_t offset) {
  const auto end = std::min<uint32_t>(range.offset + range.size, align_up(offset + 1, kBlockSize));
  return range.with_bounds(offset, end - offset);
}

}  // namespace

SliceCache::SliceCache(Runtime& runtime, Disk& disk, uint64_t capacity)
    : runtime_(runtime), disk_(disk), entries_(runtime, disk_, capacity) {
  tasks_.spawn(open_cache());
}

Task<std::optional<Buffer>> SliceCache::read_range(ChunkRange range) {
  std::optional<Buffer> bytes;
  if (runtime_.get_time() < resume_time_) co_return bytes;
  if (!co_await run_with_timeout(read_parts(range, bytes))) {
    if (runtime_.get_time() >= resume_time_) QFS_LOG(warning, "bypassing the slow disk cache");
    resume_time_ = runtime_.get_time() + kBypassDuration;
  }
  co_return bytes;
}

void SliceCache::insert_slice(const ChunkRange& range, const ChunkSlice& slice) {
  if (is_open_ != true) return;
  const ChunkId id = make_entry_id(range.chunk.id, range.offset / kBlockSize,
                                   (range.offset + range.size - 1) / kBlockSize);
  std::string bytes = std::string(slice.header.view());
  bytes += slice.blocks.view();
  bytes.resize(std::max(bytes.size(), kMaxHeaderSize));  // A read starts with that much.
  entries_.insert_bytes(id, bytes);
}

void SliceCache::insert_sealed_range(const ChunkRange& range, std::string_view bytes) {
  if (is_open_ != true) return;
  for (uint32_t offset = range.offset; offset < range.offset + range.size;) {
    const uint32_t size = clip_to_block(range, offset).size;
    const ChunkId id = make_sealed_id(range.chunk, offset, offset + size);
    const std::string_view block = bytes.substr(offset - range.offset, size);
    entries_.insert_bytes(id, compute_entry_checksum(id, block).append(block));
    offset += size;
  }
}

Task<> SliceCache::flush_cache() {
  if (is_open_ == true) co_await run_with_timeout(entries_.save_indexes());
}

Task<> SliceCache::open_cache() {
  const Status status = co_await entries_.open_cache();
  if (!status) QFS_LOG(warning, "cannot open the disk cache: {}", status.error());
  is_open_ = status.has_value();
  opening_finished_.notify_all();
}

Task<bool> SliceCache::run_with_timeout(Task<> task) {
  Notifier finished;
  const auto run_task = [&]() -> Task<> {
    co_await task;
    finished.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_task());
  co_return co_await runtime_.wait_for(finished, kDiskTimeout);
}

// Prefers the entry that holds the most, and of those the one that is evicted last.
std::optional<SliceCache::Part> SliceCache::find_first_part(const ChunkRange& range) const {
  const ChunkId chunk = range.chunk.id;
  std::optional<Part> part;
  std::pair<uint32_t, SegmentId> best_rank;
  for (const ChunkId id : entries_.list_ids(
           make_entry_id(chunk, 0, 0), make_entry_id(chunk, range.offset / kBlockSize + 1, 0))) {
    if (get_entry_end(id) <= range.offset) continue;
    const std::pair rank(std::min(range.size, get_entry_end(id) - range.offset),
                         entries_.find_segment(id).value_or(SegmentId{}));
    if (rank <= best_rank) continue;
    best_rank = rank;
    part = {{range.chunk, range.offset, rank.first}, id};
  }
  return part;
}

Task<> SliceCache::read_parts(ChunkRange range, std::optional<Buffer>& bytes) {
  while (!is_open_) co_await opening_finished_.wait();
  if (range.is_sealed()) {
    bytes = co_await read_sealed_range(range);
    const auto unsealed = bytes ? std::nullopt : co_await find_unsealed_range(range);
    if (!unsealed) co_return;
    range = *unsealed;
  }
  std::vector<Part> parts;
  while (range.size > 0) {
    const std::optional<Part> part = find_first_part(range);
    if (!part) co_return;
    parts.push_back(*part);
    range.offset += part->range.size;
    range.size -= part->range.size;
  }
  BufferChain chain;
  for (const Part& part : parts) {
    Result<Buffer> decoded = co_await read_part(part);
    if (!decoded) co_return entries_.forget_chunk(part.entry_id);
    chain.push_back(std::move(*decoded));
  }
  bytes = flatten_chain(chain);
}

Task<Result<Buffer>> SliceCache::read_part(Part part) {
  const auto [range, id] = part;
  const Buffer prefix = QFS_CO_TRY(co_await entries_.read_bytes(id, 0, kMaxHeaderSize));
  const SliceBounds bounds = QFS_CO_TRY(locate_slice(prefix.view(), range));
  const SliceBounds first_block =
      QFS_CO_TRY(locate_slice(prefix.view(), {range.chunk, get_entry_begin(id), 1}));
  const uint32_t offset = bounds.header_size + bounds.blocks_offset - first_block.blocks_offset;
  const ChunkSlice slice{prefix.slice(0, bounds.header_size),
                         QFS_CO_TRY(co_await entries_.read_bytes(id, offset, bounds.blocks_size))};
  Buffer bytes = QFS_CO_TRY(co_await process_bytes(
      runtime_, range.size, [slice, part] { return decode_slice(slice, part.range); }));
  if (const auto segment = entries_.find_segment(id);
      segment && entries_.is_near_eviction(*segment)) {
    insert_slice(range, slice);
  }
  co_return bytes;
}

Task<std::optional<ChunkRange>> SliceCache::find_unsealed_range(ChunkRange range) {
  const std::optional<Part> part = find_first_part(range);
  if (!part) co_return std::nullopt;
  const Result<Buffer> prefix = co_await entries_.read_bytes(part->entry_id, 0, kMaxHeaderSize);
  if (!prefix) co_return std::nullopt;
  ChunkReference chunk = describe_prefix(prefix->view()).value_or(ChunkReference());
  chunk.id = range.chunk.id;
  co_return match_sealed_range(range, chunk);
}

Task<std::optional<Buffer>> SliceCache::read_sealed_range(ChunkRange range) {
  BufferChain chain;
  for (uint32_t offset = range.offset; offset < range.offset + range.size;) {
    std::optional<Buffer> block = co_await read_sealed_block(clip_to_block(range, offset));
    if (!block) co_return std::nullopt;
    offset += chain.emplace_back(std::move(*block)).size();
  }
  co_return flatten_chain(chain);
}

Task<std::optional<Buffer>> SliceCache::read_sealed_block(ChunkRange range) {
  const ChunkId first_id = make_sealed_id(range.chunk, align_down(range.offset, kBlockSize), 0);
  for (const ChunkId id :
       entries_.list_ids(first_id, make_sealed_id(range.chunk, range.offset + 1, 0))) {
    const auto begin = static_cast<uint32_t>(id.offset >> 32);
    const auto end = static_cast<uint32_t>(id.offset);
    if (end < range.offset + range.size) continue;
    const Result<Buffer> entry =
        co_await entries_.read_bytes(id, 0, sizeof(Checksum) + end - begin);
    const Buffer bytes = entry ? entry->slice(sizeof(Checksum), end - begin) : Buffer();
    if (!entry || !entry->view().starts_with(compute_entry_checksum(id, bytes.view()))) {
      entries_.forget_chunk(id);
      continue;
    }
    if (const auto segment = entries_.find_segment(id);
        segment && entries_.is_near_eviction(*segment)) {
      entries_.insert_bytes(id, entry->view());
    }
    co_return bytes.slice(range.offset - begin, range.size);
  }
  co_return std::nullopt;
}

}  // namespace quorumfs::chunk
