#include "fs/operations/chunk_references.h"

#include "chunk/segment.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxExaminedChunkCount = 64;  // In one step.

// A chunk is sparse if it is kSparseRatio times as large as the union of its extents, each of which
// adds kExtentOverhead bytes. That bounds the extents of a sparse chunk to 256.
constexpr uint64_t kSparseRatio = 2;
constexpr uint64_t kExtentOverhead = 2 * kKiB;

// While a snapshot holds a chunk, a copy only adds to the usage. But with a snapshot schedule some
// snapshot always holds it, so from this ratio on compaction does not wait.
constexpr uint64_t kUrgentRatio = 8;

struct DeadChunk {
  Txid death_txid = 0;
  ChunkId id;

  Key get_key() const { return Key(KeySpace::dead_chunk, death_txid, id.segment, id.offset); }
};

// The dead chunks that a free_dead_chunks job has yet to examine.
struct DeadChunkRange {
  DeadChunk first;
  Txid last_death_txid = 0;
};

SegmentRecord read_segment(Reader& reader, SegmentId id) {
  if (const auto record = reader.find_value<SegmentRecord>(Key(KeySpace::segment, id))) {
    return *record;
  }
  return {id, !is_embedded_segment(id) && reader.has_record(Key(KeySpace::empty_segment, id))};
}

void put_segment(Transaction& transaction, const SegmentRecord& segment) {
  const Key key(KeySpace::segment, segment.id);
  if (!segment.is_sealed || segment.chunk_count > 0 || is_embedded_segment(segment.id) ||
      !transaction.has_semantics(4)) {
    return transaction.put_value(key, segment);
  }
  if (transaction.has_record(key)) transaction.erase_record(key);
  transaction.put_key(Key(KeySpace::empty_segment, segment.id));
}

// Accounts in its segment for a chunk that was added (+1) or freed (-1).
void count_chunk(Transaction& transaction, const ChunkReference& chunk, int64_t change) {
  SegmentRecord segment = read_segment(transaction, chunk.id.segment);
  segment.chunk_count += change;
  segment.stored_bytes += change * chunk.stored_size;
  segment.end_offset = std::max(segment.end_offset, chunk.id.offset + chunk.stored_size);
  if (change > 0 && !is_embedded_segment(segment.id) && transaction.has_semantics(4)) {
    segment.last_birth_txid = transaction.get_txid();
  }
  put_segment(transaction, segment);
}

Key make_chunk_key(ChunkId id) { return Key(KeySpace::chunk, id.segment, id.offset); }

std::optional<ChunkRecord> read_chunk(Reader& reader, ChunkId id) {
  auto record = reader.find_value<ChunkRecord>(make_chunk_key(id));
  if (record) record->chunk.id = id;
  return record;
}

void put_chunk(Transaction& transaction, ChunkRecord record) {
  const Key key = make_chunk_key(std::exchange(record.chunk.id, {}));
  transaction.put_value(key, record);
}

void free_chunk(Transaction& transaction, const ChunkReference& chunk) {
  transaction.erase_record(make_chunk_key(chunk.id));
  count_chunk(transaction, chunk, -1);
}

void remove_from_deadlist(Transaction& transaction, const ChunkRecord& record) {
  transaction.erase_record(DeadChunk{record.death_txid, record.chunk.id}.get_key());
  transaction.get_volume().dead_chunk_bytes -= record.chunk.stored_size;
}

// Returns the txid of the first snapshot at or after `txid`, or else the current txid.
Txid find_next_snapshot(Transaction& transaction, Txid txid) {
  Txid next = transaction.get_txid();
  if (transaction.get_volume().snapshot_count == 0) return next;
  const Key prefix(KeySpace::snapshot);
  transaction.scan_prefix(prefix, Key(prefix, txid), [&](KeyParser key, std::string_view) {
    next = key.read_integer();
    return false;
  });
  return next;
}

bool is_in_snapshot(Transaction& transaction, const ChunkRecord& dead) {
  return find_next_snapshot(transaction, dead.birth_txid) < dead.death_txid;
}

// Returns the lowest txid of a snapshot that defers the compaction, or zero unless it is sparse.
Txid get_deferring_txid(const ChunkRecord& record) {
  const uint64_t used_size =
      record.referenced_size - record.overlap_size + record.reference_count * kExtentOverhead;
  if (used_size == 0 || used_size * kSparseRatio > record.chunk.stored_size) return 0;
  return used_size * kUrgentRatio > record.chunk.stored_size ? record.birth_txid : UINT64_MAX;
}

// Returns ChunkRecord::overlap_size. The index of partial extents is sorted by their offsets.
uint64_t measure_overlap(Reader& reader, const ChunkRecord& record) {
  const ChunkReference& chunk = record.chunk;
  const uint64_t count = record.reference_count;
  if (count < 2 || count * kExtentOverhead * kSparseRatio > chunk.stored_size ||
      record.referenced_size == count * chunk.logical_size) {
    return 0;
  }
  uint64_t partial_count = 0;
  uint64_t union_size = 0;
  uint64_t union_end = 0;
  const Key prefix(KeySpace::partial_extent, chunk.id.segment, chunk.id.offset);
  reader.scan_prefix(prefix, [&](KeyParser key, std::string_view) {
    const uint64_t begin = key.read_integer();
    const uint64_t end = std::max(union_end, begin + key.read_integer());
    union_size += end - std::max(begin, union_end);
    union_end = end;
    ++partial_count;
    return true;
  });
  return partial_count == count ? record.referenced_size - union_size : 0;
}

// Accounts in `record` and in the indexes for an extent that was added (+1) or removed (-1).
void count_user(Transaction& transaction, ChunkRecord& record, const ChunkUser& user,
                int64_t change) {
  if (const auto key = find_partial_extent_key(user)) {
    change > 0 ? transaction.put_key(*key) : transaction.erase_record(*key);
  }
  const ChunkRecord previous = record;
  record.reference_count += change;
  record.referenced_size += change * user.range.size;
  if (transaction.has_semantics(4)) record.overlap_size = measure_overlap(transaction, record);
  if (get_deferring_txid(record) == get_deferring_txid(previous)) return;
  if (const auto key = find_sparse_chunk_key(previous)) transaction.erase_record(*key);
  if (const auto key = find_sparse_chunk_key(record)) transaction.put_key(*key);
}

}  // namespace

std::optional<Key> find_partial_extent_key(const ChunkUser& user) {
  const auto& [chunk, offset, size, seal] = user.range;
  if (size == chunk.logical_size) return std::nullopt;
  return Key(KeySpace::partial_extent, chunk.id.segment, chunk.id.offset, offset, size, user.inode,
             user.extent_end);
}

std::optional<Key> find_sparse_chunk_key(const ChunkRecord& record) {
  const Txid txid = get_deferring_txid(record);
  if (txid == 0) return std::nullopt;
  return Key(KeySpace::sparse_chunk, txid, record.chunk.id.segment, record.chunk.id.offset);
}

bool is_compaction_candidate(Transaction& transaction, const ChunkReference& chunk) {
  const std::optional<ChunkRecord> record = read_chunk(transaction, chunk.id);
  const Txid txid = record && record->chunk == chunk ? get_deferring_txid(*record) : 0;
  return txid != 0 && find_next_snapshot(transaction, txid) == transaction.get_txid();
}

ChunkReference embed_chunk(Transaction& transaction, ChunkReference chunk, const Buffer& encoded) {
  ChunkId& next = transaction.get_volume().next_embedded_chunk;
  if (next.offset + chunk.stored_size > kEmbeddedSegmentSize) {
    seal_segment(transaction, next.segment);
    next = {SegmentId{to_underlying(next.segment) + 1}, 0};
  }
  chunk.id = next;
  next.offset += chunk.stored_size;
  transaction.add_embedded_chunk({chunk, encoded});
  return chunk;
}

Status check_stored_chunk(Transaction& transaction, const StoredChunk& stored) {
  // A master that acknowledged the chunk in another epoch may have lost its disk since.
  if (stored.membership_epoch != transaction.get_volume().membership_epoch) return ErrorCode::retry;
  const SegmentRecord segment = read_segment(transaction, stored.chunk.id.segment);
  const bool is_closed = chunk::get_generation(stored.chunk.id) < segment.generation;
  return segment.is_sealed || is_closed ? ErrorCode::retry : Status();
}

void seal_segment(Transaction& transaction, SegmentId segment) {
  SegmentRecord record = read_segment(transaction, segment);
  if (std::exchange(record.is_sealed, true)) return;
  record.token = 0;
  put_segment(transaction, record);
}

void reopen_segment(Transaction& transaction, const ReopenSegment& command) {
  SegmentRecord record = read_segment(transaction, command.segment);
  if (!record.can_reopen() || command.generation != record.generation + 1) return;
  record.is_sealed = false;
  record.generation = command.generation;
  record.token = command.token;
  put_segment(transaction, record);
}

void add_chunk_reference(Transaction& transaction, const ChunkUser& user) {
  const ChunkReference& chunk = user.range.chunk;
  std::optional<ChunkRecord> record = read_chunk(transaction, chunk.id);
  if (!record) {
    record = {.chunk = chunk, .birth_txid = transaction.get_txid()};
    count_chunk(transaction, chunk, +1);
  } else if (record->reference_count == 0) {
    remove_from_deadlist(transaction, *record);
    record->death_txid = 0;
  }
  if (record->reference_count == 0) transaction.get_volume().live_chunk_bytes += chunk.stored_size;
  count_user(transaction, *record, user, +1);
  put_chunk(transaction, *record);
}

void remove_chunk_reference(Transaction& transaction, const ChunkUser& user) {
  const ChunkId id = user.range.chunk.id;
  std::optional<ChunkRecord> record = read_chunk(transaction, id);
  if (!record) return;  // Continuing lets the misses of many chunks load together.
  count_user(transaction, *record, user, -1);
  if (record->reference_count > 0) return put_chunk(transaction, *record);

  transaction.get_volume().live_chunk_bytes -= record->chunk.stored_size;
  record->death_txid = transaction.get_txid();
  if (!is_in_snapshot(transaction, *record)) return free_chunk(transaction, record->chunk);
  transaction.get_volume().dead_chunk_bytes += record->chunk.stored_size;
  transaction.put_key(DeadChunk{record->death_txid, id}.get_key());
  put_chunk(transaction, *record);
}

Status pin_chunk(Transaction& transaction, const ChunkReference& chunk) {
  const std::optional<ChunkRecord> record = read_chunk(transaction, chunk.id);
  if (!record || record->chunk != chunk) return ErrorCode::retry;
  add_chunk_reference(transaction, {{chunk, 0, chunk.logical_size}});
  return {};
}

void unpin_chunk(Transaction& transaction, const ChunkReference& chunk) {
  remove_chunk_reference(transaction, {{chunk, 0, chunk.logical_size}});
}

void release_snapshot_chunks(Transaction& transaction, Txid txid) {
  // A chunk of this snapshot that died after the next one is in that one too.
  const DeadChunkRange range{{.death_txid = txid + 1}, find_next_snapshot(transaction, txid + 1)};
  transaction.put_value(Key(KeySpace::job, JobKind::free_dead_chunks, txid), range);
}

bool continue_freeing_chunks(Transaction& transaction, Txid snapshot_txid) {
  const Key job_key(KeySpace::job, JobKind::free_dead_chunks, snapshot_txid);
  auto range = transaction.find_value<DeadChunkRange>(job_key).value_or(DeadChunkRange());
  std::vector<ChunkId> ids;
  bool is_finished = true;
  const auto collect_chunk = [&](KeyParser key, std::string_view) {
    range.first = {key.read_integer(), {key.read_integer<SegmentId>(), key.read_integer()}};
    if (range.first.death_txid > range.last_death_txid) return false;
    is_finished = ids.size() < kMaxExaminedChunkCount;
    if (is_finished) ids.push_back(range.first.id);
    return is_finished;
  };
  transaction.scan_prefix(Key(KeySpace::dead_chunk), range.first.get_key(), collect_chunk);

  for (const ChunkId id : ids) {
    const std::optional<ChunkRecord> record = read_chunk(transaction, id);
    if (!record || is_in_snapshot(transaction, *record)) continue;
    remove_from_deadlist(transaction, *record);
    free_chunk(transaction, record->chunk);
  }
  transaction.put_value(job_key, range);
  return is_finished;
}

}  // namespace quorumfs::fs
