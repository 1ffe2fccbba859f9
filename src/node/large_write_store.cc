#include "node/large_write_store.h"

#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"
#include "replication/matching/write_matcher.h"

namespace quorumfs::node {
namespace {

using replication::ScannedData;
using replication::WriteOrigin;

constexpr Duration kStoreTimeout = 5s;

// The blocks that the first part of a split chunk always holds.
constexpr uint32_t kPrefixSize = chunk::kPartSize - chunk::kBlockSize;

Result<ScannedData> scan_prefix(const Buffer& prefix, const WriteOrigin& origin) {
  const ChunkRange range{QFS_TRY(chunk::describe_prefix(prefix.view())), 0, kPrefixSize};
  const chunk::SliceBounds bounds = QFS_TRY(chunk::locate_slice(prefix.view(), range));
  const ChunkSlice slice{prefix.slice(0, bounds.header_size),
                         prefix.slice(bounds.blocks_offset, bounds.blocks_size)};
  return replication::scan_data(QFS_TRY(chunk::decode_slice(slice, range)), origin);
}

// Decoding is the validation. The result is empty unless `finds_anchors`.
Task<Result<ScannedData>> scan_chunk(Runtime& runtime, chunk::ArrivingChunk& data,
                                     const WriteOrigin& origin, bool finds_anchors) {
  const Buffer encoded = QFS_CO_TRY(co_await data.wait_for_all_parts());
  const size_t size = QFS_CO_TRY(chunk::describe_chunk(encoded.view())).logical_size;
  co_return co_await chunk::process_bytes(runtime, size, [=]() -> Result<ScannedData> {
    Buffer bytes = QFS_TRY(chunk::decode_chunk(encoded));
    return finds_anchors ? replication::scan_data(std::move(bytes), origin) : ScannedData();
  });
}

}  // namespace

Task<Result<StoredWrite>> LargeWriteStore::store_write(const PeerIdentity& peer, LargeChunk data,
                                                       WriteOrigin origin, bool may_match) {
  TaskScope reporter;
  reporter.spawn(chunks_.report_store_progress(peer));
  data->set_validated_separately();
  if (may_match && is_matching() &&
      (!data->is_awaiting_parts() || co_await should_wait_for_parts(origin, data->get_prefix()))) {
    co_return co_await store_unmatched_bytes(std::move(data), std::move(origin));
  }
  co_return co_await store_whole_chunk(std::move(data), std::move(origin));
}

bool LargeWriteStore::is_tail(const fs::ClientMutation& mutation) const {
  const auto* write = std::get_if<operation::Write>(&mutation.operation);
  return write != nullptr && is_matching() && matcher_->continues_match(mutation.owner, *write);
}

Task<std::optional<fs::MatchedData>> LargeWriteStore::match_tail(const fs::ClientMutation& mutation,
                                                                 Buffer encoded) {
  const WriteOrigin origin{fs::get_data_destination(mutation), mutation.owner};
  co_return co_await matcher_->match_tail(origin, chunk::decode_chunk(encoded).value());
}

// New data is forwarded while it arrives, so the first part has to decide.
Task<bool> LargeWriteStore::should_wait_for_parts(const WriteOrigin& origin, Buffer prefix) {
  if (matcher_->has_recent_match(origin)) co_return true;
  const Result<ChunkReference> chunk = chunk::describe_prefix(prefix.view());
  // Without decompression, the scan takes less time than a hand-off to another thread.
  const size_t size = chunk && chunk->stored_size < chunk->logical_size ? kPrefixSize : 0;
  const Result<ScannedData> scanned =
      co_await chunk::process_bytes(runtime_, size, [=] { return scan_prefix(prefix, origin); });
  co_return scanned.has_value() && co_await matcher_->has_source(origin, *scanned);
}

// The validation overlaps the transfer. An invalid chunk gets no reference, so it is reclaimed.
Task<Result<StoredWrite>> LargeWriteStore::store_whole_chunk(LargeChunk data, WriteOrigin origin) {
  Result<fs::StoredChunk> stored;
  const auto store_chunk = [&]() -> Task<> {
    stored = co_await chunks_.store_chunk(data, kStoreTimeout);
  };
  TaskScope transfer;
  transfer.spawn(store_chunk());
  ScannedData scanned = QFS_CO_TRY(co_await scan_chunk(runtime_, *data, origin, is_matching()));
  scanned.bytes = {};
  co_await transfer.join_all();
  co_return StoredWrite{QFS_CO_TRY(stored), std::move(scanned.indexed_anchors)};
}

Task<Result<StoredWrite>> LargeWriteStore::store_unmatched_bytes(LargeChunk data,
                                                                 WriteOrigin origin) {
  ScannedData scanned =
      QFS_CO_TRY(co_await scan_chunk(runtime_, *data, origin, /*finds_anchors=*/true));
  auto match = co_await matcher_->match_write(origin, scanned);
  scanned.bytes = {};
  StoredWrite write{.anchors = std::move(scanned.indexed_anchors)};
  if (!match) {
    write.data = QFS_CO_TRY(co_await chunks_.store_chunk(std::move(data), kStoreTimeout));
    co_return write;
  }
  Buffer encoded = co_await chunk::process_bytes(
      runtime_, match->remainder.size(),
      [bytes = match->remainder] { return chunk::encode_chunk(bytes.view()); });
  if (encoded.size() <= kMaxEmbeddedChunkSize) {
    match->data.remainder = std::move(encoded);
  } else {
    match->data.remainder = QFS_CO_TRY(co_await chunks_.store_chunk(
        std::make_shared<chunk::ArrivingChunk>(runtime_, std::move(encoded)), kStoreTimeout));
  }
  write.data = std::move(match->data);
  co_return write;
}

// A master of an older release could not decode the command.
bool LargeWriteStore::is_matching() const {
  return matcher_ != nullptr && volume_.semantics_version >= fs::kMatchingSemanticsVersion;
}

}  // namespace quorumfs::node
