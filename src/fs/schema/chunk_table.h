// The records that list all file data that a full copy must hold, snapshots included. A chunk is
// free once its record is gone. Call the reads through btree::run_read.
#pragma once

#include "btree/record_source.h"
#include "protocol/file_types.h"

namespace quorumfs::fs {

// Apply fills embedded segments in ascending order, without gaps, and seals each before it exceeds
// kEmbeddedSegmentSize. The segments that masters name have the top bit set.
constexpr bool is_embedded_segment(SegmentId id) { return to_underlying(id) >> 63 == 0; }
constexpr uint64_t kEmbeddedSegmentSize = 64 * kMiB;

struct ChunkRecord {
  static constexpr size_t kMinFieldCount = 5;

  ChunkReference chunk;
  uint64_t reference_count = 0;  // Extents of the live tree.
  Txid birth_txid = 0;
  Txid death_txid = 0;           // Zero while there is a reference.
  uint64_t referenced_size = 0;  // The sum of the sizes of its extents.
  // By how much that sum exceeds the union of their ranges. It is zero if the chunk has too many
  // extents to be sparse, or one that covers it. From semantics version 4 on.
  uint64_t overlap_size = 0;
};

// Exists from a segment's first chunk or its sealing. It is rewritten by each transaction that adds
// or frees one of its chunks. From semantics version 4 on, a mere key replaces the record of a
// master's segment that is sealed and empty, so that a start need not read it.
struct SegmentRecord {
  static constexpr size_t kMinFieldCount = 5;

  // Whether a ReopenSegment of the next generation would succeed.
  bool can_reopen() const;

  SegmentId id{};
  bool is_sealed = false;  // All bytes outside the listed chunks are garbage.
  uint64_t chunk_count = 0;
  uint64_t stored_bytes = 0;  // Of the listed chunks.
  uint64_t end_offset = 0;    // The highest end of any chunk that it ever listed.

  // The rest is for the segments of masters, from semantics version 4 on.
  Txid last_birth_txid = 0;
  uint64_t generation = 0;  // The earlier ones are sealed.
  uint64_t token = 0;       // Of the ReopenSegment that began the generation, until it is sealed.
};

// Chunk keys sort like their IDs, and so do segment keys.
btree::KeyRange get_chunk_key_range();
btree::KeyRange get_segment_key_range();
std::string encode_chunk_key(ChunkId id);
std::string encode_segment_key(SegmentId id);
Result<ChunkId> decode_chunk_key(std::string_view key);
Result<ChunkRecord> decode_chunk_record(std::string_view key, std::string_view value);
Result<SegmentRecord> decode_segment_record(std::string_view value);

struct SegmentState {
  // Returns a txid at or after the birth of each chunk.
  Txid get_birth_bound() const {
    return record.last_birth_txid == 0 ? change_txid : record.last_birth_txid;
  }

  SegmentRecord record;  // Unsealed and empty if the tree has none.
  Txid change_txid = 0;
};

Result<SegmentState> find_segment(btree::RecordSource& source, SegmentId id);

// Returns the new state of each segment that `changes` has written.
Result<std::vector<SegmentState>> list_changed_segments(const btree::ChangeSet& changes);

Result<std::optional<ChunkRecord>> find_chunk(btree::RecordSource& source, ChunkId id);

// Returns the first `max_count` records whose ID is at least `first`.
Result<std::vector<ChunkRecord>> list_chunks(btree::RecordSource& source, ChunkId first,
                                             size_t max_count);

}  // namespace quorumfs::fs
