#include "fs/operations/extent_changes.h"

#include "fs/operations/chunk_references.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxPunchedExtentCount = 64;  // In one step.
constexpr size_t kMaxPendingPunchCount = 64;

// A write that leaves hidden records delays the next change of its range, so it removes more.
constexpr size_t kMaxOverwrittenExtentCount = 1024;

void add_allocated_size(Transaction& transaction, Inode& file, int64_t change) {
  file.allocated_size += change;
  if (file.is_orphan() && file.get_parent() != InodeId{}) {  // A new file has no link yet.
    transaction.get_volume().orphan_bytes += change;
  }
}

void put_extent(Transaction& transaction, Inode& file, const Extent& extent) {
  transaction.put_value(make_key(file.id, InodePart::extent, extent.end), extent.value);
  add_allocated_size(transaction, file, extent.get_size());
  if (const ChunkRange* range = extent.get_chunk_range()) {
    return add_chunk_reference(transaction, {*range, file.id, extent.end});
  }
  transaction.get_volume().inline_bytes += extent.get_size();
}

// Replaces `extent` with its parts outside [begin, end).
void trim_extent(Transaction& transaction, Inode& file, const Extent& extent, uint64_t begin,
                 uint64_t end) {
  transaction.erase_record(make_key(file.id, InodePart::extent, extent.end));
  if (extent.get_begin() < begin) put_extent(transaction, file, extent.clip_to_range(0, begin));
  if (extent.end > end) put_extent(transaction, file, extent.clip_to_range(end, extent.end));
  add_allocated_size(transaction, file, -extent.get_size());
  release_extent(transaction, file.id, extent);
}

// Replaces the extents on both sides of `offset` with one, if they are adjacent in one chunk too.
void join_extents(Transaction& transaction, Inode& file, uint64_t offset) {
  const ExtentList extents = list_extent_records(transaction, file, offset - 1, offset + 1, 2);
  if (extents.size() < 2) return;
  const ChunkRange* left = extents[0].get_chunk_range();
  const ChunkRange* right = extents[1].get_chunk_range();
  if (left == nullptr || right == nullptr || left->chunk != right->chunk ||
      left->offset + left->size != right->offset) {
    return;
  }
  const ChunkRange range{left->chunk, left->offset, left->size + right->size};
  transaction.erase_record(make_key(file.id, InodePart::extent, offset));
  put_extent(transaction, file, {extents[1].end, {file.punch_generation, range}});
  add_allocated_size(transaction, file, -int64_t{range.size});
  for (const Extent& extent : extents) release_extent(transaction, file.id, extent);
}

Status defer_punch(Transaction& transaction, Inode& file, uint64_t begin, uint64_t end,
                   uint64_t overwrite_size) {
  for (const Extent& last : list_extent_records(transaction, file, end - 1, end, 1)) {
    trim_extent(transaction, file, last, begin, end);
  }
  PunchList punches = read_pending_punches(transaction, file);
  if (punches.size() >= kMaxPendingPunchCount) return ErrorCode::retry;
  punches.push_back({begin, end, ++file.punch_generation, overwrite_size});
  file.has_pending_punches = true;
  transaction.put_value(make_key(file.id, InodePart::punches), punches);
  transaction.put_key(Key(KeySpace::job, JobKind::punch_extents, file.id));
  return {};
}

Status remove_range(Transaction& transaction, Inode& file, uint64_t begin, uint64_t end,
                    bool is_overwrite) {
  for (const PendingPunch& punch : read_pending_punches(transaction, file)) {
    if (punch.has_overwrite_in(begin, end)) return ErrorCode::retry;
  }
  const size_t max_count = is_overwrite ? kMaxOverwrittenExtentCount : kMaxPunchedExtentCount;
  const ExtentList extents = list_extent_records(transaction, file, begin, end, max_count);
  for (const Extent& extent : extents) trim_extent(transaction, file, extent, begin, end);
  if (extents.size() < max_count || extents.back().end >= end) return {};
  return defer_punch(transaction, file, extents.back().end, end, is_overwrite ? end - begin : 0);
}

}  // namespace

Status insert_extent(Transaction& transaction, Inode& file, Extent extent) {
  QFS_TRY(remove_range(transaction, file, extent.get_begin(), extent.end, /*is_overwrite=*/true));
  extent.value.generation = file.punch_generation;
  file.size = std::max(file.size, extent.end);
  put_extent(transaction, file, extent);
  // A neighbor may be hidden while a punch is pending.
  const ChunkRange* range = extent.get_chunk_range();
  if (range == nullptr || file.has_pending_punches || !transaction.has_semantics(4)) return {};
  if (range->offset > 0 && extent.get_begin() > 0)
    join_extents(transaction, file, extent.get_begin());
  if (range->offset + range->size < range->chunk.logical_size)
    join_extents(transaction, file, extent.end);
  return {};
}

Status punch_range(Transaction& transaction, Inode& file, uint64_t begin, uint64_t end) {
  return remove_range(transaction, file, begin, end, /*is_overwrite=*/false);
}

void release_extent(Transaction& transaction, InodeId inode, const Extent& extent) {
  if (const ChunkRange* range = extent.get_chunk_range()) {
    return remove_chunk_reference(transaction, {*range, inode, extent.end});
  }
  transaction.get_volume().inline_bytes -= extent.get_size();
}

bool continue_punches(Transaction& transaction, InodeId inode) {
  Result<Inode> file = transaction.get_inode(inode);
  PunchList punches = file ? read_pending_punches(transaction, *file) : PunchList();
  if (punches.empty()) return true;  // The file was reclaimed.

  // Mutations may be waiting for the punch of a write.
  const auto position = std::ranges::max_element(
      punches, {}, [](const PendingPunch& pending) { return pending.overwrite_size != 0; });
  PendingPunch& punch = *position;
  const ExtentList extents =
      list_extent_records(transaction, *file, punch.begin, punch.end, kMaxPunchedExtentCount);
  for (const Extent& extent : extents) {
    if (is_extent_hidden(extent, punches)) trim_extent(transaction, *file, extent, 0, extent.end);
  }
  punch.begin = extents.size() < kMaxPunchedExtentCount ? punch.end : extents.back().end;
  if (punch.begin >= punch.end) punches.erase(position);

  const Key key = make_key(inode, InodePart::punches);
  punches.empty() ? transaction.erase_record(key) : transaction.put_value(key, punches);
  file->has_pending_punches = !punches.empty();
  transaction.put_inode(*file);
  return punches.empty();
}

}  // namespace quorumfs::fs
