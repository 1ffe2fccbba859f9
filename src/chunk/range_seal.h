// Whoever knows the checksum of a chunk can read all of it. So a restricted Caller gets an extent
// that covers only a part of its chunk with a seal instead. See journal/sealed-ranges.md.
//
// The seal's token is the checksum, encrypted with the volume's key, the chunk's ID and the seal's
// bounds. With other bounds it opens to a wrong checksum, for which no node has a chunk.
#pragma once

#include "base/result.h"
#include "protocol/file_types.h"

namespace quorumfs::chunk {

// Sets the token of `range`, whose seal has its bounds. It replaces the chunk's checksum by
// compute_sealed_checksum.
void seal_range(std::string_view key, ChunkRange& range);

// Reverses seal_range. Fails with invalid_argument if `range` exceeds its seal, and with
// `corruption` if the seal was not made with `key`.
Result<ChunkRange> unseal_range(std::string_view key, ChunkRange range);

// Identifies `chunk` in a cache as its checksum does, without revealing that.
Checksum compute_sealed_checksum(const ChunkReference& chunk);

// Returns the sealed `range` as a range of `chunk`, if it is one. So a client that has fetched a
// chunk through another file need not fetch its parts again.
std::optional<ChunkRange> match_sealed_range(const ChunkRange& range, const ChunkReference& chunk);

}  // namespace quorumfs::chunk
