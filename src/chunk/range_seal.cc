#include "chunk/range_seal.h"

#include "base/codec.h"
#include "chunk/chunk_codec.h"
#include "io/secure_hash.h"

namespace quorumfs::chunk {
namespace {

template <typename... Values>
uint64_t hash_values(const Values&... values) {
  Encoder encoder;
  (encoder.write(values), ...);
  return compute_secure_hash(encoder.take_pending_bytes());
}

// `range` has the sealed checksum, so that a chunk of another history with the same ID gets another
// pad.
uint64_t compute_pad(std::string_view key, const ChunkRange& range) {
  return hash_values(key, range.chunk, range.seal.begin, range.seal.end);
}

}  // namespace

void seal_range(std::string_view key, ChunkRange& range) {
  const Checksum checksum =
      std::exchange(range.chunk.checksum, compute_sealed_checksum(range.chunk));
  range.seal.token = checksum ^ compute_pad(key, range);
}

Result<ChunkRange> unseal_range(std::string_view key, ChunkRange range) {
  QFS_TRY(check_range(range));
  ChunkReference chunk = range.chunk;
  chunk.checksum = range.seal.token ^ compute_pad(key, range);
  if (const auto unsealed = match_sealed_range(range, chunk)) return *unsealed;
  return make_error(ErrorCode::corruption, "invalid seal: {}", format_chunk_id(chunk.id));
}

Checksum compute_sealed_checksum(const ChunkReference& chunk) { return hash_values(chunk); }

std::optional<ChunkRange> match_sealed_range(const ChunkRange& range, const ChunkReference& chunk) {
  if (compute_sealed_checksum(chunk) != range.chunk.checksum) return std::nullopt;
  return ChunkRange{chunk, range.offset, range.size};
}

}  // namespace quorumfs::chunk
