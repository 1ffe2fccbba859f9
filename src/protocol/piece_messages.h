// Lets a client find out which bytes of a file it already has. See journal/sync-delta.md.
#pragma once

#include "protocol/client_messages.h"

namespace quorumfs {

constexpr uint32_t kPieceWireVersion = 4;

// Two files can be compared if they are split and hashed by the same scheme.
struct PieceScheme {
  static constexpr uint32_t kMinSizeBits = 10;
  static constexpr uint32_t kMaxSizeBits = 17;

  uint32_t size_bits = kMinSizeBits;  // A piece has about 2^size_bits bytes.
  uint64_t salt = 0;                  // Random, so that nobody can prepare a collision.
};

// The pieces of the windows of a file are adjacent, and together they cover it.
struct PieceWindow {
  static constexpr uint64_t kSize = 4 * kMiB;

  PieceScheme scheme;
  uint64_t file_size = 0;
  uint64_t offset = 0;  // A multiple of kSize, below `file_size`.
};

struct Piece {
  uint64_t offset = 0;  // In the file.
  uint32_t size = 0;
  Digest digest;

  bool operator==(const Piece&) const = default;
};

// Any node answers a request about it, if the caller may read the file. The request fails with
// stale_inode unless the file has exactly the attributes `version`. Use a bulk connection.
struct FileSelection {
  Caller caller;
  Attributes version;
  Txid view_txid = 0;  // For this and the next, see QueryRequest.
  Txid minimum_txid = 0;
};

struct HashPiecesRequest {
  static constexpr MessageType kType{6};
  using Response = std::vector<Piece>;

  FileSelection file;
  PieceScheme scheme;
  uint64_t offset = 0;  // Of the window.
};

struct FileRange {
  uint64_t offset = 0;
  uint32_t size = 0;
};

// Returns the concatenation of `ranges`, encoded as one chunk. Unlike a ChunkSlice, it holds no
// other bytes of their blocks. They are sorted, and lie within kMaxChunkSize bytes of the file.
struct ReadRangesRequest {
  static constexpr MessageType kType{7};
  using Response = Buffer;
  static constexpr size_t kMaxRangeCount = 1024;

  FileSelection file;
  std::vector<FileRange> ranges;
};

}  // namespace quorumfs
