#include "replication/matching/match_list.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "chunk/chunk_codec.h"
#include "replication/matching/anchors.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kProbeSize = 64;
constexpr size_t kStepSize = 256;
constexpr size_t kMaxShiftCount = 32;

// What an extent costs a reader, in bytes. With kMaxWasteDivisor it also bounds their number.
constexpr uint64_t kExtentCost = 4 * kKiB;
constexpr uint64_t kMaxWasteDivisor = 5;
constexpr uint64_t kMaxWasteRatio = 16;  // Of one block, to its used bytes.

using Match = MatchList::Match;
using BlockId = std::pair<ChunkId, uint32_t>;

struct BlockUse {
  uint64_t get_waste() const { return fetched_size - std::min(fetched_size, used_size); }

  uint64_t fetched_size = 0;
  uint64_t used_size = 0;
  bool is_kept = true;
};

// The arguments of both have equal sizes.
size_t count_equal_prefix(std::string_view left, std::string_view right) {
  size_t size = 0;
  while (size + kStepSize <= left.size() &&
         left.substr(size, kStepSize) == right.substr(size, kStepSize)) {
    size += kStepSize;
  }
  while (size < left.size() && left[size] == right[size]) ++size;
  return size;
}

size_t count_equal_suffix(std::string_view left, std::string_view right) {
  return std::mismatch(left.rbegin(), left.rend(), right.rbegin()).first - left.rbegin();
}

BlockId get_block_id(const Match& match) {
  return {match.range.chunk.id, match.range.offset / chunk::kBlockSize};
}

bool is_continuation(const Match& first, const Match& second) {
  return first.get_end() == second.offset && first.range.chunk == second.range.chunk &&
         first.range.offset + first.range.size == second.range.offset;
}

std::vector<Match> split_at_blocks(const std::vector<Match>& matches) {
  std::vector<Match> parts;
  for (Match rest : matches) {
    while (rest.range.size > 0) {
      const uint32_t size = std::min<uint32_t>(
          rest.range.size, chunk::kBlockSize - rest.range.offset % chunk::kBlockSize);
      parts.emplace_back(rest).range.size = size;
      rest.offset += size;
      rest.range.offset += size;
      rest.range.size -= size;
    }
  }
  return parts;
}

// At both ends of the write, the adjacent write is expected to use the rest of the source's extent.
absl::btree_map<BlockId, BlockUse> measure_blocks(const std::vector<Match>& parts,
                                                  uint32_t write_size) {
  absl::btree_map<BlockId, BlockUse> blocks;
  for (size_t index = 0; index < parts.size(); ++index) {
    const Match& part = parts[index];
    const uint64_t block_begin = align_down(part.range.offset, chunk::kBlockSize);
    const uint64_t block_end =
        std::min<uint64_t>(block_begin + chunk::kBlockSize, part.range.chunk.logical_size);
    const uint64_t begin = part.offset == 0 ? part.extent.offset : part.range.offset;
    const ChunkRange& last = part.get_end() == write_size ? part.extent : part.range;
    BlockUse& block =
        blocks.try_emplace(get_block_id(part), BlockUse{block_end - block_begin}).first->second;
    block.used_size +=
        std::min<uint64_t>(block_end, last.offset + last.size) - std::max(block_begin, begin);
    if (index > 0 && !is_continuation(parts[index - 1], part)) block.fetched_size += kExtentCost;
  }
  return blocks;
}

}  // namespace

void MatchList::compare_bytes(std::span<const SourceExtent> extents, int64_t shift) {
  for (const Gap gap : list_gaps()) {
    for (const SourceExtent& extent : extents) compare_extent(extent, shift, gap);
  }
  std::ranges::sort(matches_, {}, &Match::offset);
}

void MatchList::compare_extent(const SourceExtent& extent, int64_t shift, Gap gap) {
  const int64_t extent_begin = static_cast<int64_t>(extent.file_offset) - shift;
  const int64_t begin = std::max<int64_t>(gap.begin, extent_begin);
  const int64_t size = std::min<int64_t>(gap.end, extent_begin + extent.range.size) - begin;
  if (size <= 0) return;
  const std::string_view written = data_.view().substr(begin, size);
  const std::string_view stored = extent.bytes.view().substr(begin - extent_begin, size);
  for (size_t probe = 0, compared_end = 0; probe < written.size(); probe += kMinMatchSize / 2) {
    if (written.substr(probe, kProbeSize) != stored.substr(probe, kProbeSize)) continue;
    const size_t skipped_size = probe - compared_end;
    const size_t first = probe - count_equal_suffix(written.substr(compared_end, skipped_size),
                                                    stored.substr(compared_end, skipped_size));
    probe += count_equal_prefix(written.substr(probe), stored.substr(probe));
    compared_end = probe;
    if (probe - first < std::min<size_t>(kMinMatchSize, written.size())) continue;
    Match& match = matches_.emplace_back(static_cast<uint32_t>(begin + first), extent.range,
                                         extent.range, extent.file, shift);
    match.range.offset += match.offset - extent_begin;
    match.range.size = probe - first;
  }
}

void MatchList::search_bytes(std::span<const SourceExtent> extents,
                             std::span<const fs::Anchor> anchors, uint64_t salt) {
  absl::flat_hash_map<uint64_t, uint64_t> file_offsets;
  for (const SourceExtent& extent : extents) {
    for (const auto [offset, fingerprint] : find_anchors(extent.bytes.view(), salt)) {
      file_offsets.emplace(fingerprint, extent.file_offset + offset);
    }
  }
  std::vector<int64_t> shifts;
  for (const auto [offset, fingerprint] : anchors) {
    const auto entry = file_offsets.find(fingerprint);
    if (entry == file_offsets.end() || !find_gap(offset)) continue;
    const int64_t shift = static_cast<int64_t>(entry->second) - offset;
    if (shifts.size() == kMaxShiftCount || std::ranges::count(shifts, shift) > 0) continue;
    compare_bytes(extents, shifts.emplace_back(shift));
  }
}

void MatchList::limit_fragmentation() {
  const std::vector<Match> parts = split_at_blocks(std::exchange(matches_, {}));
  absl::btree_map<BlockId, BlockUse> blocks = measure_blocks(parts, data_.size());
  std::vector<BlockUse*> order;
  uint64_t waste = 0;
  for (auto& [id, block] : blocks) waste += order.emplace_back(&block)->get_waste();
  std::ranges::sort(order, [](const BlockUse* left, const BlockUse* right) {
    return left->get_waste() * right->used_size > right->get_waste() * left->used_size;
  });
  for (BlockUse* block : order) {
    block->is_kept = waste <= data_.size() / kMaxWasteDivisor &&
                     block->get_waste() <= kMaxWasteRatio * block->used_size;
    if (!block->is_kept) waste -= block->get_waste();
  }
  for (const Match& part : parts) {
    if (!blocks.at(get_block_id(part)).is_kept) continue;
    if (!matches_.empty() && is_continuation(matches_.back(), part)) {
      matches_.back().range.size += part.range.size;
    } else {
      matches_.push_back(part);
    }
  }
}

void MatchList::remove_chunk(ChunkId chunk) {
  std::erase_if(matches_, [&](const Match& match) { return match.range.chunk.id == chunk; });
}

uint32_t MatchList::get_matched_size() const {
  uint32_t size = 0;
  for (const Match& match : matches_) size += match.range.size;
  return size;
}

std::vector<MatchList::Gap> MatchList::list_gaps(uint32_t min_size) const {
  std::vector<Gap> gaps;
  uint32_t begin = 0;
  for (const Match& match : matches_) {
    if (match.offset - begin >= min_size) gaps.push_back({begin, match.offset});
    begin = match.get_end();
  }
  const auto end = static_cast<uint32_t>(data_.size());
  if (end - begin >= min_size) gaps.push_back({begin, end});
  return gaps;
}

std::optional<MatchList::Gap> MatchList::find_gap(uint32_t offset) const {
  const auto next = std::ranges::upper_bound(matches_, offset, {}, &Match::offset);
  const Gap gap{next == matches_.begin() ? 0 : std::prev(next)->get_end(),
                next == matches_.end() ? static_cast<uint32_t>(data_.size()) : next->offset};
  if (offset < gap.begin) return std::nullopt;
  return gap;
}

Buffer MatchList::copy_remainder() const {
  BufferChain pieces;
  for (const auto [begin, end] : list_gaps()) pieces.push_back(data_.slice(begin, end - begin));
  return pieces.empty() ? Buffer() : flatten_chain(pieces);
}

}  // namespace quorumfs::replication
