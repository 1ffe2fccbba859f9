#include "client/data/file_reader.h"

#include <cstring>

#include "chunk/chunk_codec.h"
#include "client/routing/query_answer.h"

namespace quorumfs::client {
namespace {

constexpr uint32_t kMaxAttachedSize = 256 * kKiB;
constexpr uint64_t kMinReadAheadSize = 256 * kKiB;
constexpr uint64_t kMaxReadAheadSize = 32 * kMiB;
constexpr size_t kMaxPrefetchCount = 256;
// The kernel may deliver the pieces of one large read out of order.
constexpr uint64_t kMaxReorderDistance = 4 * kMiB;
// How often a read starts again because the file changed while it was read.
constexpr size_t kMaxRestartCount = 16;
constexpr Duration kExtentLifetime = 20ms;
constexpr Duration kMissingChunkRetryInterval = 50ms;

// Returns the part of the extent's range that lies before the file offset `end`.
ChunkRange clip_range(const FileExtent& extent, uint64_t end) {
  ChunkRange range = extent.range;
  range.size = std::min(extent.get_size(), end - extent.file_offset);
  return range;
}

// Returns the part of `extent` that does not lie before the file offset `offset`.
FileExtent skip_to_offset(FileExtent extent, uint64_t offset) {
  const uint64_t size = std::max(offset, extent.file_offset) - extent.file_offset;
  extent.file_offset += size;
  if (extent.inline_data.empty()) {
    extent.range.offset += size;
    extent.range.size -= size;
  } else {
    extent.inline_data = extent.inline_data.slice(size, extent.inline_data.size() - size);
  }
  return extent;
}

Status check_extents(const FileContents& contents, uint64_t offset) {
  bool is_valid = contents.end_offset > offset && contents.end_offset <= kMaxFileSize;
  for (const FileExtent& extent : contents.extents) {
    if (extent.inline_data.empty()) QFS_TRY(chunk::check_range(extent.range));
    is_valid &= extent.file_offset >= offset && extent.file_offset < contents.end_offset;
    offset = extent.file_offset + extent.get_size();
  }
  if (is_valid) return {};
  return make_error(ErrorCode::corruption, "malformed extent list: inode={} end_offset={}",
                    contents.attributes.inode, contents.end_offset);
}

// Turns verified slices into inline data. A damaged slice is left to be fetched.
void decode_attached_slices(FileContents& contents) {
  for (FileExtent& extent : contents.extents) {
    if (!extent.slice || !extent.inline_data.empty()) continue;
    if (auto bytes = chunk::decode_slice(*extent.slice, extent.range)) {
      extent.inline_data = std::move(*bytes);
    }
  }
}

}  // namespace

FileReader::FileReader(Router& router, QuerySender& queries, const ClientOptions& options)
    : router_(router),
      queries_(queries),
      max_attached_size_(options.chunk_node.empty() ? kMaxAttachedSize : chunk::kBlockSize),
      chunks_(router, options.memory_limit / 2) {}

Task<Result<BufferChain>> FileReader::read_file(Caller caller, query::ReadFile read, Txid view_txid,
                                                ReadPattern* pattern, bool is_leased) {
  read.offset = std::min(read.offset, kMaxFileSize);
  const uint64_t end = read.offset + std::min(read.size, kMaxFileSize - read.offset);
  const uint64_t query_end = pattern != nullptr ? plan_read_ahead(*pattern, read.offset, end) : end;
  const bool is_sequential = pattern != nullptr && pattern->prefetch_end > 0;
  read.max_attached_size = is_sequential ? 0 : max_attached_size_;

  if (is_sequential && query_end == end) {
    if (const auto contents = find_recent_extents(*pattern, read.offset, end)) {
      auto bytes = co_await read_extents(*contents, read.offset, end, true);
      if (bytes || bytes.has_error(ErrorCode::timeout)) co_return bytes;
    }
  }

  const uint64_t begin = read.offset;
  const bool is_atomic = view_txid == 0 && end - begin <= kMaxChunkSize;
  QueryRequest request{.caller = std::move(caller), .view_txid = view_txid, .is_leased = is_leased};
  BufferChain chain;
  Attributes chain_version;
  RestartState restart;
  // A fragmented range takes several queries. From the second attempt on, they share one view.
  const auto discard_parts = [&] {
    chain.clear();
    read.offset = begin;
    request.view_txid = 0;
    request.retains_view = true;
  };
  while (true) {
    read.size = query_end - read.offset;
    request.query = read;
    auto response = co_await queries_.send_query(request);
    request.is_leased = false;
    const Txid txid = response ? response->txid : 0;
    auto answer = take_answer<FileContents>(std::move(response));
    const bool must_match = is_atomic && read.offset != begin;
    if (must_match && (answer ? answer->attributes != chain_version
                              : answer.has_error(ErrorCode::txid_not_covered))) {
      QFS_CO_TRY(count_restart(restart, chain_version.inode));
      discard_parts();
      continue;
    }
    FileContents contents = QFS_CO_TRY(std::move(answer));
    if (pattern != nullptr) pattern->file_size = contents.attributes.size;
    const uint64_t file_end = std::min(end, contents.attributes.size);
    if (read.offset >= file_end) co_return chain;
    QFS_CO_TRY(check_extents(contents, read.offset));
    decode_attached_slices(contents);
    if (query_end > end && router_.is_lagging()) {
      pattern->extents = std::make_unique<ReadPattern::Extents>(
          contents, read.offset, txid, router_.get_runtime().get_time() + kExtentLifetime);
    }

    const uint64_t part_end = std::min(file_end, contents.end_offset);
    auto part = co_await read_extents(contents, read.offset, part_end, is_sequential);
    if (!part) {
      QFS_CO_TRY(co_await prepare_restart(restart, contents.attributes, read.offset, part.error()));
      if (must_match) discard_parts();
      continue;
    }
    std::ranges::move(*part, std::back_inserter(chain));
    if (part_end == file_end) co_return chain;
    // The name may refer to another file by the time of the next query.
    read.location = {.base = contents.attributes.inode};
    read.offset = part_end;
    chain_version = contents.attributes;
    if (request.retains_view) request.view_txid = txid;
  }
}

Status FileReader::count_restart(RestartState& state, InodeId inode) {
  if (++state.restart_count <= kMaxRestartCount) return {};
  return make_error(ErrorCode::io_error,
                    "the file changed during each attempt to read it: inode={} attempt_count={}",
                    inode, state.restart_count);
}

Task<Status> FileReader::prepare_restart(RestartState& state, const Attributes& version,
                                         uint64_t offset, const Error& error) {
  const auto make_failure = [&](ErrorCode code) {
    return make_error(code, "cannot read inode={} offset={}: {}", version.inode, offset, error);
  };
  if (error.code == ErrorCode::timeout) co_return make_failure(ErrorCode::timeout);
  Runtime& runtime = router_.get_runtime();
  if (std::exchange(state.failed_version, version) != version) {
    QFS_CO_TRY(count_restart(state, version.inode));
    state.deadline = runtime.get_time() + router_.get_timeout();
    co_return {};
  }
  if (error.code != ErrorCode::not_found) co_return make_failure(ErrorCode::io_error);
  // The file still refers to the chunk, so its holders are down or have not replayed their logs
  // yet.
  if (runtime.get_time() >= state.deadline) co_return make_failure(ErrorCode::timeout);
  co_await runtime.sleep_for(kMissingChunkRetryInterval);
  co_return {};
}

uint64_t FileReader::plan_read_ahead(ReadPattern& pattern, uint64_t offset, uint64_t end) const {
  const bool is_sequential =
      (pattern.sequential_size > 0 && offset == pattern.next_offset) ||
      (offset < pattern.prefetch_end && offset + kMaxReorderDistance >= pattern.next_offset);
  if (!is_sequential) pattern = {.file_size = pattern.file_size};
  pattern.next_offset = std::max(pattern.next_offset, end);
  pattern.sequential_size += std::min(end - offset, kMaxReadAheadSize);
  if (!is_sequential) return end;

  const uint64_t window =
      std::min({std::max(4 * pattern.sequential_size, kMinReadAheadSize), kMaxReadAheadSize,
                align_down(chunks_.get_read_ahead_limit(), kMinReadAheadSize)});
  // The window moves in steps, so that most queries return only the extents that are read.
  if (pattern.prefetch_end >= end + window * 3 / 4) return end;
  pattern.prefetch_end = std::min(end + window, kMaxFileSize);
  return pattern.prefetch_end;
}

std::optional<FileContents> FileReader::find_recent_extents(const ReadPattern& pattern,
                                                            uint64_t offset, uint64_t end) const {
  const ReadPattern::Extents* recent = pattern.extents.get();
  if (recent == nullptr || recent->txid < queries_.get_observed_txid() ||
      router_.get_runtime().get_time() >= recent->expiry_time || offset < recent->offset ||
      offset == end ||
      end > std::min(recent->contents.end_offset, recent->contents.attributes.size)) {
    return std::nullopt;
  }
  FileContents contents{.attributes = recent->contents.attributes};
  for (const FileExtent& extent : recent->contents.extents) {
    if (extent.file_offset >= end) break;
    if (extent.file_offset + extent.get_size() > offset) {
      contents.extents.push_back(skip_to_offset(extent, offset));
    }
  }
  return contents;
}

Task<Result<BufferChain>> FileReader::read_extents(const FileContents& contents, uint64_t offset,
                                                   uint64_t end, bool is_sequential) {
  absl::InlinedVector<std::shared_ptr<ChunkCache::Entry>, 2> entries;
  size_t prefetch_count = 0;
  for (const FileExtent& extent : contents.extents) {
    if (!extent.inline_data.empty()) continue;
    if (extent.file_offset < end) {
      entries.push_back(chunks_.request_range(clip_range(extent, end), is_sequential));
    } else if (chunks_.may_prefetch() && prefetch_count < kMaxPrefetchCount) {
      if (!chunks_.request_range(extent.range, true)->bytes) ++prefetch_count;
    }
  }

  // A file that does not fit would only evict everything else, and touch all the cache's memory.
  const bool is_streaming = is_sequential && contents.attributes.size > chunks_.get_capacity();
  BufferChain chain;
  size_t entry_index = 0;
  for (const FileExtent& extent : contents.extents) {
    if (extent.file_offset >= end) break;
    append_zeros(chain, extent.file_offset - offset);
    const ChunkRange range = clip_range(extent, end);
    if (extent.inline_data.empty()) {
      ChunkCache::Entry& entry = *entries[entry_index++];
      Buffer bytes = QFS_CO_TRY(co_await ChunkCache::read_range(entry, range));
      chain.push_back(std::move(bytes));
      if (is_streaming) chunks_.consume_bytes(entry, range.size);
    } else {
      chain.push_back(extent.inline_data.slice(0, range.size));
    }
    offset = extent.file_offset + range.size;
  }
  append_zeros(chain, end - offset);
  co_return chain;
}

void FileReader::append_zeros(BufferChain& chain, uint64_t size) {
  if (size > 0 && zeros_.empty()) {
    zeros_ = Buffer::allocate(kMaxChunkSize);
    std::memset(zeros_.mutable_data(), 0, zeros_.size());
  }
  while (size > 0) {
    chain.push_back(zeros_.slice(0, std::min(size, zeros_.size())));
    size -= chain.back().size();
  }
}

}  // namespace quorumfs::client
