#include "fs/operations/chunk_compaction.h"

#include "chunk/chunk_codec.h"
#include "fs/operations/chunk_references.h"
#include "fs/operations/snapshot_records.h"
#include "fs/schema/extents.h"

namespace quorumfs::fs {
namespace {

// A candidate has only partial extents, and their overhead bounds their number.
std::vector<ChunkUser> list_users(Reader& reader, const ChunkReference& chunk) {
  std::vector<ChunkUser> users;
  const Key prefix(KeySpace::partial_extent, chunk.id.segment, chunk.id.offset);
  reader.scan_prefix(prefix, [&](KeyParser key, std::string_view) {
    users.push_back({.range = {chunk, key.read_integer<uint32_t>(), key.read_integer<uint32_t>()},
                     .inode = key.read_integer<InodeId>(),
                     .extent_end = key.read_integer()});
    return true;
  });
  return users;
}

// `users` are sorted by their offsets in the chunk.
std::vector<ChunkInterval> merge_ranges(const std::vector<ChunkUser>& users) {
  std::vector<ChunkInterval> intervals;
  for (const ChunkUser& user : users) {
    const ChunkRange& range = user.range;
    if (intervals.empty() || intervals.back().end < range.offset) {
      intervals.push_back({.begin = range.offset});
    }
    intervals.back().end = std::max(intervals.back().end, range.offset + range.size);
  }
  return intervals;
}

uint64_t get_max_copy_size(const std::vector<ChunkInterval>& intervals) {
  uint64_t size = chunk::kMaxEncodedSize - kMaxChunkSize;  // The header.
  for (const auto [begin, end] : intervals) size += end - begin;
  return size;
}

Result<ChunkRange> translate_range(const CompactChunk& command, const ChunkRange& range) {
  uint32_t offset = 0;
  for (const auto [begin, end] : command.intervals) {
    if (begin <= range.offset && range.offset + range.size <= end) {
      return ChunkRange{command.copy.chunk, offset + range.offset - begin, range.size};
    }
    offset += end - begin;
  }
  return ErrorCode::retry;
}

// Keeps the generation, so that an extent that a pending punch hides stays hidden.
Status move_extent(Transaction& transaction, const CompactChunk& command, const ChunkUser& user) {
  const ChunkRange range = QFS_TRY(translate_range(command, user.range));
  const Key key = make_key(user.inode, InodePart::extent, user.extent_end);
  std::optional<ExtentValue> value = transaction.find_value<ExtentValue>(key);
  if (!value) return {};  // Continuing lets the misses of many extents load together.
  value->data = range;
  transaction.put_value(key, *value);
  add_chunk_reference(transaction, {range, user.inode, user.extent_end});
  remove_chunk_reference(transaction, user);
  return {};
}

}  // namespace

bool has_room_for_copy(const Volume& volume, uint64_t growth) {
  return volume.check_reserve() && (growth == 0 || volume.check_space(growth));
}

Result<CompactionPage> plan_compactions(btree::RecordSource& source, std::string_view begin_key,
                                        Txid max_txid, size_t max_count) {
  Reader reader(source);
  CompactionPage page;
  std::vector<ChunkId> ids;
  const auto add_candidate = [&](const btree::RecordView& record) {
    if (max_count-- == 0) {
      page.resume_key = record.key;
      return false;
    }
    KeyParser key = parse_key(record.key);
    key.read_integer<Txid>();
    if (record.txid <= max_txid) ids.push_back({key.read_integer<SegmentId>(), key.read_integer()});
    page.has_candidates |= record.txid > max_txid;
    return true;
  };
  const Key prefix(KeySpace::sparse_chunk);
  const Txid last_snapshot = find_last_snapshot(reader);
  const Key first_key(prefix, last_snapshot + 1);
  source.scan_records(std::max<std::string_view>(first_key, begin_key), prefix.get_prefix_end(),
                      add_candidate);

  const Volume volume = reader.read_volume();
  uint64_t added_size = 0;
  for (const ChunkId id : ids) {
    const std::optional<ChunkRecord> record = QFS_TRY(find_chunk(source, id));
    if (!record) continue;
    std::vector<ChunkInterval> intervals = merge_ranges(list_users(reader, record->chunk));
    if (intervals.empty()) continue;
    const uint64_t size = get_max_copy_size(intervals);
    const uint64_t growth = record->birth_txid <= last_snapshot ? added_size + size : 0;
    if (!has_room_for_copy(volume, growth)) {
      page.refused_growth = std::min(page.refused_growth.value_or(growth), growth);
      continue;
    }
    added_size = std::max(added_size, growth);
    page.has_candidates = true;
    page.plans.push_back({record->chunk, std::move(intervals)});
  }
  return page;
}

Status compact_chunk(Transaction& transaction, const CompactChunk& command) {
  const Volume& volume = transaction.get_volume();
  if (!is_compaction_candidate(transaction, command.source)) return ErrorCode::retry;
  QFS_TRY(check_stored_chunk(transaction, command.copy));
  const uint64_t used_bytes = volume.get_used_bytes();
  for (const ChunkUser& user : list_users(transaction, command.source)) {
    QFS_TRY(move_extent(transaction, command, user));
  }
  // The usage grows if a snapshot keeps the source.
  return volume.get_used_bytes() > used_bytes ? volume.check_space(0) : Status();
}

}  // namespace quorumfs::fs
