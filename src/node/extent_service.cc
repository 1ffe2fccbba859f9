#include "node/extent_service.h"

#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"
#include "chunk/range_seal.h"

namespace quorumfs::node {
namespace {

// A slice holds whole blocks, so many tiny extents would make a response far larger than the read.
constexpr size_t kMaxAttachedSliceCount = 16;

// Of one answer to a client that knows no seals. Its largest atomic read has this size.
constexpr uint64_t kMaxEmbeddedSize = kMaxChunkSize;

// A resync from masters that were restored from backups can replace the key.
constexpr Duration kKeyLifetime = 1s;

bool is_sealed(const FileExtent& extent) { return extent.range.is_sealed(); }

// The extents of one response.
struct ExtentLists {
  explicit ExtentLists(QueryResponse& response) : inodes(&response.inodes) {
    if (!response.answer) return;
    contents = std::get_if<FileContents>(&*response.answer);
    if (auto* fetched = std::get_if<std::vector<FetchedInode>>(&*response.answer)) inodes = fetched;
  }

  std::vector<ChunkRange*> list_sealed_ranges() const {
    std::vector<ChunkRange*> ranges;
    const auto add_ranges = [&](std::vector<FileExtent>& extents) {
      for (FileExtent& extent : extents) {
        if (is_sealed(extent)) ranges.push_back(&extent.range);
      }
    };
    if (contents != nullptr) add_ranges(contents->extents);
    for (FetchedInode& file : *inodes) add_ranges(file.extents);
    return ranges;
  }

  FileContents* contents = nullptr;
  std::vector<FetchedInode>* inodes;
};

void select_attached_extents(const query::ReadFile& read, FileContents& contents,
                             std::vector<FileExtent*>& selected) {
  const uint64_t max_size = std::min<uint64_t>(read.max_attached_size, kMaxAttachedFileSize);
  for (FileExtent& extent : contents.extents) {
    if (!extent.inline_data.empty()) continue;
    const uint64_t size = extent.file_offset + extent.range.size - read.offset;
    if (size > max_size || selected.size() == kMaxAttachedSliceCount) break;
    selected.push_back(&extent);
  }
}

void select_attached_extents(FetchedInode& file, std::vector<FileExtent*>& selected) {
  if (file.extents_end != file.attributes.size || file.extents_end > kMaxAttachedFileSize) return;
  for (FileExtent& extent : file.extents) {
    if (extent.inline_data.empty()) selected.push_back(&extent);
  }
}

void truncate_at_first_seal(std::vector<FileExtent>& extents, uint64_t& end_offset) {
  const auto first_sealed = std::ranges::find_if(extents, is_sealed);
  if (first_sealed == extents.end()) return;
  end_offset = first_sealed->file_offset;
  extents.erase(first_sealed, extents.end());
}

// The original message may hold the chunk's checksum.
Error remove_checksums(const Error& error, const ChunkRange& range) {
  return make_error(error.code, "cannot read a sealed range: {} error={}",
                    chunk::format_chunk_id(range.chunk.id), to_string(error.code));
}

}  // namespace

ExtentService::ExtentService(Runtime& runtime, RpcServer& server, QueryExecutor& executor,
                             replication::ChunkService& chunks)
    : runtime_(runtime), executor_(executor), chunks_(chunks) {
  server.add_data_handler<ReadSealedRangeRequest>(
      kAllCredentials, [this](const PeerIdentity& peer, ReadSealedRangeRequest request) {
        return read_sealed_range(peer, request.range);
      });
  server.add_request_handler<WarmSealedRangeRequest>(
      kAllCredentials, [this](const PeerIdentity&, WarmSealedRangeRequest request) {
        return warm_sealed_range(request.range);
      });
}

Task<Status> ExtentService::check_confinement_support(const PeerIdentity& peer) {
  if (!peer.confinement || !QFS_CO_TRY(co_await load_key()).empty()) co_return {};
  co_return make_unfinalized_error(peer);
}

Task<Status> ExtentService::prepare_extents(const PeerIdentity& peer, const Query& query,
                                            QueryResponse& response) {
  const ExtentLists lists(response);
  std::string key;
  if (const std::vector<ChunkRange*> ranges = lists.list_sealed_ranges(); !ranges.empty()) {
    key = QFS_CO_TRY(co_await load_key());
    // Until the upgrade is finalized, a node of 0.3.0 serves whole chunks, and knows no seal.
    if (key.empty()) {
      for (ChunkRange* range : ranges) range->seal = {};
    }
  }
  // A cache that has forwarded the query prepares the extents itself.
  if (kNodeRoles.contains(peer.role)) co_return {};

  std::vector<FileExtent*> selected;
  if (lists.contents != nullptr) {
    select_attached_extents(std::get<query::ReadFile>(query), *lists.contents, selected);
  }
  for (FetchedInode& file : *lists.inodes) select_attached_extents(file, selected);
  // The client fetches what is not attached, and sees any error then.
  if (selected.size() == 1) std::ignore = co_await attach_data(*selected.front());
  if (selected.size() > 1) co_await attach_data(std::move(selected));
  if (key.empty()) co_return {};

  if (peer.wire_version < kSealWireVersion) {
    for (FetchedInode& file : *lists.inodes) truncate_at_first_seal(file.extents, file.extents_end);
    if (lists.contents != nullptr) QFS_CO_TRY(co_await embed_sealed_extents(*lists.contents));
  }
  for (ChunkRange* range : lists.list_sealed_ranges()) chunk::seal_range(key, *range);
  co_return {};
}

// Returns an empty key below kConfinementSemanticsVersion.
Task<Result<std::string>> ExtentService::load_key() {
  if (!key_.empty() && runtime_.get_time() < key_expiry_time_) co_return key_;
  const QueryRequest request{.query = query::GetSealKey{}};
  const QueryResponse response = QFS_CO_TRY(co_await executor_.run_query(request));
  if (!response.answer) {
    co_return make_error(ErrorCode::unavailable, "cannot read the seal key: {}",
                         response.answer.error());
  }
  key_ = std::get<std::string>(*response.answer);
  key_expiry_time_ = runtime_.get_time() + kKeyLifetime;
  co_return key_;
}

Task<Result<ChunkRange>> ExtentService::unseal_range(ChunkRange range) {
  const std::string key = QFS_CO_TRY(co_await load_key());
  if (key.empty()) co_return make_error(ErrorCode::unavailable, "the node has no seal key yet");
  co_return chunk::unseal_range(key, range);
}

Task<Result<Buffer>> ExtentService::read_sealed_range(const PeerIdentity& peer, ChunkRange range) {
  const ChunkRange unsealed = QFS_CO_TRY(co_await unseal_range(range));
  TaskScope reporter;
  reporter.spawn(chunks_.report_read_progress(peer));
  const Buffer bytes = QFS_CO_TRY(co_await read_bytes(unsealed));
  // Compression would cost the node several times as much as the read.
  co_return co_await chunk::process_bytes(runtime_, bytes.size(), [bytes]() -> Result<Buffer> {
    return chunk::encode_uncompressed_chunk(bytes.view());
  });
}

Task<Result<CachePlacement>> ExtentService::warm_sealed_range(ChunkRange range) {
  const ChunkRange unsealed = QFS_CO_TRY(co_await unseal_range(range));
  const Result<CachePlacement> placement = co_await chunks_.warm_chunk(unsealed.chunk);
  if (!placement) co_return remove_checksums(placement.error(), range);
  co_return placement;
}

// `range` has the true checksum.
Task<Result<Buffer>> ExtentService::read_bytes(ChunkRange range) {
  range.seal = {};
  const Result<ChunkSlice> slice = co_await chunks_.read_slice(range);
  if (!slice) co_return remove_checksums(slice.error(), range);
  Result<Buffer> bytes = co_await chunk::process_bytes(
      runtime_, range.size, [slice = *slice, range] { return chunk::decode_slice(slice, range); });
  if (!bytes) co_return remove_checksums(bytes.error(), range);
  co_return bytes;
}

Task<> ExtentService::attach_data(std::vector<FileExtent*> extents) {
  std::vector<Task<Status>> reads;
  reads.reserve(extents.size());
  for (FileExtent* extent : extents) reads.push_back(attach_data(*extent));
  std::ignore = co_await run_concurrently(std::move(reads));
}

// A slice would show the chunk's header, and the rest of its blocks.
Task<Status> ExtentService::attach_data(FileExtent& extent) {
  if (is_sealed(extent)) {
    extent.inline_data = QFS_CO_TRY(co_await read_bytes(extent.range));
    extent.range = {};
  } else {
    extent.slice = QFS_CO_TRY(co_await chunks_.read_slice(extent.range));
  }
  co_return {};
}

// Replaces the first sealed extents by their bytes, and ends `contents` before the others.
Task<Status> ExtentService::embed_sealed_extents(FileContents& contents) {
  std::vector<Task<Status>> reads;
  uint64_t size = 0;
  for (FileExtent& extent : contents.extents) {
    if (!is_sealed(extent)) continue;
    size += extent.range.size;
    if (size > kMaxEmbeddedSize) break;
    reads.push_back(attach_data(extent));
  }
  const Status status = co_await run_concurrently(std::move(reads));
  // The chunk may have been freed since the query, and another node may have a good copy.
  if (!status) co_return make_error(ErrorCode::unavailable, "{}", status.error());
  truncate_at_first_seal(contents.extents, contents.end_offset);
  co_return {};
}

}  // namespace quorumfs::node
