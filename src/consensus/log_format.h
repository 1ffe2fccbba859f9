// The records of the log file. docs/formats/log.md describes the layout.
#pragma once

#include "consensus/commit_history.h"
#include "consensus/encoded_entry.h"
#include "consensus/hard_state.h"

namespace quorumfs::consensus {

// A boundary between two batches.
struct RingCursor {
  uint64_t offset = 0;  // The number of bytes written to the ring before it, over all passes.
  Checksum previous_checksum = 0;  // Of the preceding batch.

  bool operator==(const RingCursor&) const = default;
};

struct Superblock {
  static constexpr size_t kMinFieldCount = 8;

  uint64_t write_sequence = 0;
  uint64_t ring_size = 0;
  uint64_t salt = 0;  // Keeps the contents of a command from passing as a batch header.
  bool is_bootstrapped = false;
  HardState hard_state;
  RingCursor start;
  uint64_t end_offset = 0;  // The batches before it were durable when this was written.
  CommitHistory commit_history;
  Txid end_txid = 0;  // Of the last entry before `end_offset`, or zero if it is unknown.
};

struct BatchHeader {
  uint64_t write_sequence = 0;
  uint64_t superblock_sequence = 0;  // Of the newest superblock when this was written.
  RingCursor cursor;
  uint64_t payload_size = 0;
  Checksum payload_checksum = 0;
  Checksum checksum = 0;  // Of the fields above.
};

// Returns one block for direct I/O.
Buffer encode_superblock(const Superblock& superblock);

// Fails with `corruption`, or with version_mismatch for an intact block of another format version.
Result<Superblock> decode_superblock(std::string_view block);

// Returns whole blocks for direct I/O. Computes the size and the checksums of `header`.
Buffer encode_batch(BatchHeader header, const EntryBatch& batch, uint64_t salt);

// Returns nullopt unless `bytes` start with an intact header.
std::optional<BatchHeader> decode_batch_header(std::string_view bytes, uint64_t salt);

// `blocks` start with `header`. Fails with `corruption`.
Result<EntryBatch> decode_batch(const BatchHeader& header, const Buffer& blocks);

// Returns the blocks of a batch followed by their parity block, for direct I/O.
Buffer append_parity_block(const Buffer& blocks);

// `bytes` are whole blocks that start with a batch and its parity block. Returns the intact blocks
// of the batch for direct I/O, or nullopt unless at most one of those blocks was damaged.
std::optional<Buffer> reconstruct_batch(std::string_view bytes, uint64_t salt);

// Returns the size of the blocks of a batch.
constexpr uint64_t get_batch_size(uint64_t payload_size) {
  return align_up(sizeof(BatchHeader) + payload_size, kDiskBlockSize);
}

constexpr RingCursor get_cursor_after(const BatchHeader& header) {
  return {header.cursor.offset + get_batch_size(header.payload_size), header.checksum};
}

}  // namespace quorumfs::consensus
