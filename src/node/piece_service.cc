#include "node/piece_service.h"

#include <algorithm>

#include "chunk/chunk_codec.h"
#include "chunk/chunk_source.h"
#include "chunk/piece_splitter.h"

namespace quorumfs::node {
namespace {

constexpr uint64_t kMaxInputMemory = 48 * kMiB;
constexpr uint64_t kMinInputMemory = 256 * kKiB;  // Bounds the number of running requests.
constexpr size_t kMaxReadCount = 4;               // Of one request at a time.
constexpr Duration kStallTimeout = 1s;

// Returns the range from the start of the first to the end of the last.
Result<FileRange> check_ranges(const ReadRangesRequest& request) {
  const uint64_t file_size = std::min(request.file.version.size, kMaxFileSize);
  const uint64_t begin = request.ranges.empty() ? 0 : request.ranges.front().offset;
  uint64_t end = begin;
  bool is_valid = request.ranges.size() <= ReadRangesRequest::kMaxRangeCount;
  for (const FileRange& range : request.ranges) {
    is_valid &= range.offset >= end && range.offset < file_size;
    end = range.offset + range.size;
  }
  if (is_valid && end > begin && end <= file_size && end - begin <= kMaxChunkSize)
    return FileRange{begin, static_cast<uint32_t>(end - begin)};
  return make_error(ErrorCode::invalid_argument, "invalid ranges: range_count={} begin={} end={}",
                    request.ranges.size(), begin, end);
}

}  // namespace

PieceService::PieceService(Runtime& runtime, RpcServer& server, replication::ChunkService& chunks,
                           RunQuery run_query)
    : runtime_(runtime),
      server_(server),
      chunks_(chunks),
      run_query_(std::move(run_query)),
      memory_(kMaxInputMemory) {
  server.add_request_handler<HashPiecesRequest>(kAllCredentials,
                                                std::bind_front(&PieceService::hash_pieces, this));
  server.add_request_handler<ReadRangesRequest>(kAllCredentials,
                                                std::bind_front(&PieceService::read_ranges, this));
}

void PieceService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("piece_hashed_bytes_total", hashed_bytes_);
}

// Returns what `function` makes of the bytes of `range`, on a worker thread.
template <typename Function>
Task<Result<std::invoke_result_t<Function, Buffer>>> PieceService::process_range(
    const PeerIdentity& peer, const FileSelection& file, FileRange range, Function function) {
  TaskScope reporter;
  reporter.spawn(
      server_.report_queue_progress(peer, [this] { return progress_time_ + kStallTimeout; }));
  const Semaphore::Permit permit =
      co_await memory_.acquire(std::max<uint64_t>(range.size, kMinInputMemory));
  progress_time_ = runtime_.get_time();
  Buffer input = QFS_CO_TRY(co_await read_range(peer, file, range));
  co_return co_await runtime_.offload(std::bind_front(std::move(function), std::move(input)));
}

Task<Result<std::vector<Piece>>> PieceService::hash_pieces(const PeerIdentity& peer,
                                                           HashPiecesRequest request) {
  const PieceWindow window{request.scheme, request.file.version.size, request.offset};
  QFS_CO_TRY(chunk::check_window(window));
  const FileRange range = chunk::get_window_input(window);
  auto pieces = co_await process_range(peer, request.file, range, [window](const Buffer& input) {
    return chunk::split_window(window, input.view());
  });
  if (pieces) hashed_bytes_ += range.size;
  co_return pieces;
}

Task<Result<Buffer>> PieceService::read_ranges(const PeerIdentity& peer,
                                               ReadRangesRequest request) {
  const FileRange span = QFS_CO_TRY(check_ranges(request));
  auto encode_ranges = [span, ranges = std::move(request.ranges)](const Buffer& input) {
    BufferChain parts;
    for (const FileRange& range : ranges)
      parts.push_back(input.slice(range.offset - span.offset, range.size));
    return chunk::encode_chunk(flatten_chain(parts).view());
  };
  co_return co_await process_range(peer, request.file, span, std::move(encode_ranges));
}

Task<Result<Buffer>> PieceService::read_range(const PeerIdentity& peer, const FileSelection& file,
                                              FileRange range) {
  Buffer input = Buffer::allocate(range.size);
  for (uint64_t offset = range.offset; offset < range.offset + range.size;) {
    FileContents contents =
        QFS_CO_TRY(co_await read_extents(peer, file, offset, range.offset + range.size));
    const auto clear_hole = [&](uint64_t end) {
      std::fill_n(input.mutable_data() + (offset - range.offset), end - offset, '\0');
    };
    for (const FileExtent& extent : contents.extents) {
      clear_hole(extent.file_offset);
      offset = extent.file_offset + extent.get_size();
    }
    clear_hole(contents.end_offset);
    offset = contents.end_offset;
    std::vector<Task<Status>> readers;
    while (readers.size() < std::min(kMaxReadCount, contents.extents.size())) {
      readers.push_back(copy_extents(contents.extents, input, range.offset));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(readers)));
  }
  co_return input;
}

// The attributes identify the version, so the query needs no barrier.
Task<Result<FileContents>> PieceService::read_extents(const PeerIdentity& peer,
                                                      const FileSelection& file, uint64_t begin,
                                                      uint64_t end) {
  QueryRequest query{.caller = file.caller,
                     .query = query::ReadFile{{file.version.inode}, begin, end - begin},
                     .minimum_txid = file.minimum_txid,
                     .view_txid = file.view_txid,
                     .is_lagging = true};
  QueryResponse response = QFS_CO_TRY(co_await run_query_(peer, std::move(query)));
  auto contents = std::get<FileContents>(QFS_CO_TRY(std::move(response.answer)));
  if (contents.attributes == file.version && contents.end_offset > begin) co_return contents;
  co_return make_error(ErrorCode::stale_inode, "the file has another version: inode={}",
                       file.version.inode);
}

// Several calls take from `extents`, and write to disjoint parts of `output`.
Task<Status> PieceService::copy_extents(std::vector<FileExtent>& extents, Buffer output,
                                        uint64_t output_offset) {
  while (!extents.empty()) {
    const FileExtent extent = std::move(extents.back());
    extents.pop_back();
    Buffer target = output.slice(extent.file_offset - output_offset, extent.get_size());
    if (!extent.inline_data.empty()) {
      std::ranges::copy(extent.inline_data.view(), target.mutable_data());
      continue;
    }
    const ChunkSlice slice = QFS_CO_TRY(co_await chunks_.read_slice(extent.range));
    QFS_CO_TRY(co_await chunk::process_bytes(
        runtime_, target.size(), [slice, range = extent.range, target]() mutable -> Status {
          const Buffer bytes = QFS_TRY(chunk::decode_slice(slice, range));
          std::ranges::copy(bytes.view(), target.mutable_data());
          return {};
        }));
    progress_time_ = runtime_.get_time();
  }
  co_return {};
}

}  // namespace quorumfs::node
