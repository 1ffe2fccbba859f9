#include "client/data/file_reader.h"

#include <sys/stat.h>

#include <cstring>

#include "chunk/chunk_codec.h"
#include "client/data/attached_data.h"
#include "client/routing/query_answer.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxPrefetchCount = 256;
// How often a read starts again because the file changed while it was read.
constexpr size_t kMaxRestartCount = 16;
constexpr Duration kMissingChunkRetryInterval = 50ms;
// Every few misses, a caller that seeks gets the extents around its offset.
constexpr uint32_t kExtentPrefetchInterval = 4;
constexpr uint64_t kExtentWindowSizes[] = {64 * kMiB, kMiB};

// Returns the part of the extent's range that lies before the file offset `end`.
ChunkRange clip_range(const FileExtent& extent, uint64_t end) {
  ChunkRange range = extent.range;
  range.size = std::min(extent.get_size(), end - extent.file_offset);
  return range;
}

// Returns up to which offset a stream needs each chunk. A chunk may have several extents, and its
// other bytes may be overwritten or belong to other files. The last extent may continue.
absl::btree_map<ChunkId, uint32_t> find_chunk_ends(const FileContents& contents) {
  absl::btree_map<ChunkId, uint32_t> ends;
  for (const FileExtent& extent : contents.extents) {
    if (!extent.inline_data.empty()) continue;
    const auto& [chunk, offset, size, seal] = extent.range;
    const uint64_t file_end = extent.file_offset + size;
    const bool may_continue =
        file_end >= contents.end_offset && file_end < contents.attributes.size;
    uint32_t& end = ends[chunk.id];
    end = std::max(end, may_continue ? chunk.logical_size : offset + size);
  }
  return ends;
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

FileReader::FileReader(Router& router, TreeView& view, ChunkCache& chunks,
                       const ClientOptions& options)
    : router_(router),
      view_(view),
      max_attached_size_(options.chunk_node.empty() && options.disk_cache == nullptr
                             ? kMaxAttachedFileSize
                             : chunk::kBlockSize),
      chunks_(chunks) {}

Task<Result<FileData>> FileReader::read_file(Caller caller, query::ReadFile read,
                                             ReadOptions options) {
  ReadPattern* const pattern = options.pattern;
  read.offset = std::min(read.offset, kMaxFileSize);
  const uint64_t end = read.offset + std::min(read.size, kMaxFileSize - read.offset);
  const auto [is_sequential, query_end] =
      pattern != nullptr ? pattern->record_read(read.offset, end, chunks_.get_read_ahead_limit())
                         : ReadPattern::Plan{.query_end = end};
  ReadPattern* const stream = is_sequential ? pattern : nullptr;
  read.max_attached_size = is_sequential ? 0 : max_attached_size_;

  if (options.known_version) {
    auto data =
        co_await read_cached_extents(*options.known_version, read.offset, end, query_end, stream);
    if (data) co_return std::move(*data);
    if (pattern != nullptr && !is_sequential &&
        pattern->count_miss() % kExtentPrefetchInterval == 2) {
      tasks_.spawn(prefetch_extents(caller, read.location.base, read.offset));
    }
  }

  const uint64_t begin = read.offset;
  const bool is_atomic = options.view_txid == 0;
  QueryRequest request{.caller = std::move(caller),
                       .view_txid = options.view_txid,
                       .is_leased = options.is_leased,
                       .includes_inodes = pattern != nullptr && view_.is_strict_with_windows()};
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
    auto exchange =
        options.waits_for_view ? view_.send_query(request) : view_.fetch_answer(request);
    auto response = co_await exchange;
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
    const FileVersion version{txid, contents.attributes};
    const uint64_t file_end = std::min(end, contents.attributes.size);
    if (read.offset >= file_end) co_return FileData{std::move(chain), version};
    QFS_CO_TRY(check_extents(contents.extents, read.offset, contents.end_offset));
    if (pattern == nullptr || !cache_contents(contents, read.offset)) {
      decode_attached_slices(contents);
    }

    const uint64_t part_end = std::min(file_end, contents.end_offset);
    auto part = co_await read_extents(contents, read.offset, part_end, stream);
    if (!part) {
      view_.get_cache().remove_extents(contents.attributes);
      QFS_CO_TRY(co_await prepare_restart(restart, contents.attributes, read.offset, part.error()));
      if (must_match) discard_parts();
      continue;
    }
    std::ranges::move(*part, std::back_inserter(chain));
    if (part_end == file_end) co_return FileData{std::move(chain), version};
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

Task<std::optional<Result<FileData>>> FileReader::read_cached_extents(const FileVersion& version,
                                                                      uint64_t offset, uint64_t end,
                                                                      uint64_t query_end,
                                                                      ReadPattern* stream) {
  const uint64_t file_end = std::min(end, version.attributes.size);
  if (!S_ISREG(version.attributes.mode)) co_return std::nullopt;
  if (offset >= file_end) co_return FileData{.version = version};
  InodeCache& cache = view_.get_cache();
  const auto contents = cache.find_extents(version.attributes, offset, query_end);
  if (!contents) co_return std::nullopt;
  auto bytes = co_await read_extents(*contents, offset, file_end, stream);
  if (bytes) co_return FileData{std::move(*bytes), version};
  cache.remove_extents(version.attributes);
  if (bytes.has_error(ErrorCode::timeout)) co_return bytes.error();
  co_return std::nullopt;
}

void FileReader::add_fetched_data(std::span<const FetchedInode> inodes) {
  for (const FetchedInode& file : inodes) {
    if (file.extents_end == 0 || !check_extents(file.extents, 0, file.extents_end)) continue;
    cache_contents({file.attributes, file.extents, file.extents_end}, 0);
  }
}

void FileReader::prefetch_chunks(const FetchedInode& file, uint64_t size) {
  const auto contents =
      file.extents_end == 0
          ? std::nullopt
          : view_.get_cache().find_extents(file.attributes, 0, std::min(size, file.extents_end));
  if (!contents) return;
  for (const FileExtent& extent : contents->extents) {
    if (!extent.inline_data.empty() || !chunks_.may_prefetch()) continue;
    chunks_.request_range(extent.range);
  }
}

bool FileReader::needs_data(const Attributes& file) {
  if (!S_ISREG(file.mode) || file.size == 0) return false;
  // The data that a node would attach must come from the chunk_node or the disk cache instead.
  if (file.size > max_attached_size_ && file.size <= kMaxAttachedFileSize) return false;
  const auto contents = view_.get_cache().find_extents(file, 0, 1);
  if (!contents) return true;
  return !contents->extents.empty() && contents->extents.front().inline_data.empty() &&
         !chunks_.has_range(contents->extents.front().range);
}

bool FileReader::has_most_data(const Attributes& file) {
  constexpr uint64_t kSampleSize = 8;
  const auto is_cached = [this](const FileExtent& extent) {
    return !extent.inline_data.empty() || chunks_.has_range(extent.range);
  };
  for (uint64_t index = 0; index < kSampleSize; ++index) {
    const uint64_t offset = file.size / kSampleSize * index;
    const auto contents = view_.get_cache().find_extents(file, offset, offset + 1);
    if (!contents || !std::ranges::all_of(contents->extents, is_cached)) return false;
  }
  return true;
}

// Returns false unless the version is cached, as it is if a watch or a lease can prove it current.
bool FileReader::cache_contents(const FileContents& contents, uint64_t offset) {
  if (!view_.get_cache().add_extents(contents, offset)) return false;
  for (const FileExtent& extent : contents.extents) {
    if (extent.slice && extent.inline_data.empty()) chunks_.add_slice(extent.range, *extent.slice);
  }
  return true;
}

// In a fragmented file, one answer ends before `offset` unless it begins close to it.
Task<> FileReader::prefetch_extents(Caller caller, InodeId file, uint64_t offset) {
  for (const uint64_t window_size : kExtentWindowSizes) {
    const query::ReadFile read{.location = {file},
                               .offset = align_down(offset, window_size),
                               .size = window_size,
                               .is_open = true};
    const auto contents =
        take_answer<FileContents>(co_await view_.fetch_answer({.caller = caller, .query = read}));
    if (!contents || !check_extents(contents->extents, read.offset, contents->end_offset)) break;
    if (contents->end_offset <= offset) continue;
    cache_contents(*contents, read.offset);
    break;
  }
}

Task<Result<BufferChain>> FileReader::read_extents(const FileContents& contents, uint64_t offset,
                                                   uint64_t end, ReadPattern* stream) {
  absl::InlinedVector<ChunkCache::Entries, 2> requests;
  size_t prefetch_count = 0;
  auto chunk_ends =
      stream != nullptr ? find_chunk_ends(contents) : absl::btree_map<ChunkId, uint32_t>();
  for (const FileExtent& extent : contents.extents) {
    if (!extent.inline_data.empty()) continue;
    const uint32_t fetch_end = stream != nullptr ? chunk_ends[extent.range.chunk.id] : 0;
    if (extent.file_offset < end) {
      requests.push_back(chunks_.request_range(clip_range(extent, end), fetch_end));
    } else if (chunks_.may_prefetch() && prefetch_count < kMaxPrefetchCount) {
      if (!chunks_.request_range(extent.range, fetch_end).back()->bytes) ++prefetch_count;
    }
  }

  // A file that does not fit would only evict everything else, and touch all the cache's memory.
  // So its data stays only until the last of the streams that are close together has read it.
  const InodeId file = contents.attributes.inode;
  const uint64_t capacity = chunks_.get_capacity();
  const bool is_streaming = stream != nullptr && contents.attributes.size > capacity;
  if (is_streaming) large_streams_.record_read(*stream, file, router_.get_runtime().get_time());
  BufferChain chain;
  size_t request_index = 0;
  for (const FileExtent& extent : contents.extents) {
    if (extent.file_offset >= end) break;
    append_zeros(chain, extent.file_offset - offset);
    const ChunkRange range = clip_range(extent, end);
    offset = extent.file_offset + range.size;
    if (!extent.inline_data.empty()) {
      chain.push_back(extent.inline_data.slice(0, range.size));
      continue;
    }
    for (const auto& entry : requests[request_index++]) {
      Buffer bytes = QFS_CO_TRY(co_await ChunkCache::read_range(*entry, range));
      const uint64_t entry_end = extent.file_offset + entry->get_end() - range.offset;
      if (ChunkCache::consume_bytes(*entry, bytes.size()) && is_streaming &&
          !large_streams_.is_approaching(file, entry_end, capacity)) {
        chunks_.remove_entry(*entry);
      }
      chain.push_back(std::move(bytes));
    }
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
