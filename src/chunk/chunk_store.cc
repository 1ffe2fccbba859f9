#include "chunk/chunk_store.h"

#include <algorithm>

#include "base/task_scope.h"
#include "chunk/chunk_codec.h"

namespace quorumfs::chunk {
namespace {

constexpr size_t kConcurrentOperationCount = 8;  // For the scattered chunks of one call.
constexpr uint64_t kMaxReadGapSize = 64 * kKiB;

struct Extent {
  ChunkId begin;
  Buffer data;
};

// No encoded chunk starts with a zero byte.
bool is_hole(const Buffer& prefix) { return prefix.view().starts_with('\0'); }

Status check_location(const ChunkReference& chunk) {
  const auto [segment, offset] = chunk.id;
  const uint64_t generation = get_generation(chunk.id);
  const uint64_t end = get_generation_end(segment, generation);
  if (offset % get_alignment(segment) == 0 && generation < kMaxGenerationCount &&
      offset >= get_generation_begin(generation) && offset < end &&
      get_next_id(chunk).offset <= end) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "invalid chunk location: {} stored_size={}",
                    format_chunk_id(chunk.id), chunk.stored_size);
}

// Reading a short gap, which is usually a hole, takes less time than another read.
bool can_share_read(const ChunkReference& previous, const ChunkReference& chunk) {
  const ChunkId gap = get_next_id(previous);
  return chunk.id.segment == gap.segment && chunk.id.offset >= gap.offset &&
         chunk.id.offset - gap.offset <=
             std::min<uint64_t>(2 * chunk.stored_size + kDiskBlockSize, kMaxReadGapSize);
}

// Calls `operation` for each index below `count`, with a bounded number in progress.
template <typename Operation>
Task<> run_operations(size_t count, Operation operation) {
  size_t next_index = 0;
  const auto run_next_operations = [&]() -> Task<> {
    while (next_index < count) co_await operation(next_index++);
  };
  TaskScope workers;
  for (size_t index = 1; index < std::min(count, kConcurrentOperationCount); ++index) {
    workers.spawn(run_next_operations());
  }
  co_await run_next_operations();
  co_await workers.join_all();
}

Extent concatenate_chunks(std::span<const EncodedChunk> chunks) {
  const ChunkId begin = chunks.front().chunk.id;
  Buffer data = Buffer::allocate_aligned(get_next_id(chunks.back().chunk).offset - begin.offset);
  char* output = data.mutable_data();
  for (const auto& [chunk, encoded] : chunks) {
    output = std::copy_n(encoded.data(), encoded.size(), output);
    output = std::fill_n(output, get_next_id(chunk).offset - chunk.id.offset - encoded.size(), 0);
  }
  return {begin, std::move(data)};
}

Result<std::vector<Extent>> build_extents(std::span<const EncodedChunk> chunks) {
  std::vector<Extent> extents;
  for (size_t begin = 0, end = 1; end <= chunks.size(); ++end) {
    const auto& [chunk, encoded] = chunks[end - 1];
    QFS_TRY(verify_chunk(encoded.view(), chunk));
    QFS_TRY(check_location(chunk));
    if (end < chunks.size() && chunks[end].chunk.id == get_next_id(chunk)) continue;
    extents.push_back(concatenate_chunks(chunks.subspan(begin, end - begin)));
    begin = end;
  }
  return extents;
}

// Returns `bytes` in aligned memory, padded with zeros to whole disk blocks.
BufferChain align_to_blocks(const Buffer& bytes) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(bytes.data()) % kDiskBlockSize == 0;
  const size_t shared_size = is_aligned ? align_down(bytes.size() - 1, kDiskBlockSize) : 0;
  Buffer tail = Buffer::allocate_aligned(align_up(bytes.size() - shared_size, kDiskBlockSize));
  const size_t size = bytes.view().copy(tail.mutable_data(), tail.size(), shared_size);
  std::fill_n(tail.mutable_data() + size, tail.size() - size, 0);
  if (shared_size == 0) return {std::move(tail)};
  return {bytes.slice(0, shared_size), std::move(tail)};
}

Result<Buffer> verify_copy(Result<Buffer> copy, const ChunkReference& chunk) {
  if (!copy) return copy;
  if (is_hole(*copy)) return ErrorCode::not_found;
  QFS_TRY(verify_chunk(copy->view(), chunk));
  return copy;
}

}  // namespace

Task<Status> ChunkStore::write_chunks(std::vector<EncodedChunk> chunks) {
  size_t size = 0;
  for (const EncodedChunk& chunk : chunks) size += chunk.encoded.size();
  const auto extents = QFS_CO_TRY(co_await process_bytes(
      runtime_, size, [input = std::move(chunks)] { return build_extents(input); }));
  co_await run_operations(extents.size(), [&](size_t index) {
    return files_.write_range(extents[index].begin, {extents[index].data});
  });
  std::vector<SegmentId> segments;
  for (const Extent& extent : extents) {
    if (segments.empty() || segments.back() != extent.begin.segment) {
      segments.push_back(extent.begin.segment);
    }
  }
  co_await run_operations(segments.size(),
                          [&](size_t index) { return files_.sync_segment(segments[index]); });
  co_return {};
}

Task<Status> ChunkStore::write_new_chunk(ChunkReference chunk, ArrivingChunk& data) {
  // With the right size and location, the write cannot reach another chunk.
  QFS_CO_TRY(locate_slice(data.get_prefix().view(), {chunk, 0, chunk.logical_size}));
  QFS_CO_TRY(check_size(chunk.stored_size, data.get_size()));
  QFS_CO_TRY(check_location(chunk));
  if (!is_aligned_segment(chunk.id.segment)) {
    co_return make_error(ErrorCode::invalid_argument, "the segment is not aligned: {}",
                         format_chunk_id(chunk.id));
  }
  const auto write_durably = [&]() -> Task<Status> {
    for (size_t offset = 0; offset < chunk.stored_size;) {
      QFS_CO_TRY(co_await data.wait_for_part(offset));
      const Buffer prefix = data.get_prefix();
      QFS_CO_TRY(co_await files_.write_new_range(
          {chunk.id.segment, chunk.id.offset + offset},
          align_to_blocks(prefix.slice(offset, prefix.size() - offset))));
      offset = prefix.size();
    }
    co_await files_.sync_segment(chunk.id.segment);
    co_return {};
  };
  if (data.is_validated_separately()) co_return co_await write_durably();
  const auto verify_bytes = [&]() -> Task<Status> {
    const Buffer encoded = QFS_CO_TRY(co_await data.wait_for_all_parts());
    co_return co_await process_bytes(runtime_, encoded.size(),
                                     [=] { return verify_chunk(encoded.view(), chunk); });
  };
  std::vector<Task<Status>> tasks;
  tasks.push_back(write_durably());
  tasks.push_back(verify_bytes());
  co_return co_await run_concurrently(std::move(tasks));
}

Task<> ChunkStore::sync_buffered_chunks() {
  co_await buffer_.wait_until_written();
  co_await files_.sync_written_segments();
}

Task<Result<Buffer>> ChunkStore::read_chunk(ChunkReference chunk) {
  co_return std::move((co_await read_chunks({&chunk, 1})).front());
}

Task<Result<ChunkSlice>> ChunkStore::read_slice(ChunkRange range) {
  const ChunkReference& chunk = range.chunk;
  if (const auto encoded = buffer_.find_chunk(chunk)) co_return slice_chunk(*encoded, range);
  const Buffer prefix = QFS_CO_TRY(co_await read_prefix(chunk));
  if (is_hole(prefix)) co_return ErrorCode::not_found;
  const SliceBounds bounds = QFS_CO_TRY(locate_slice(prefix.view(), range));
  ChunkSlice slice{.header = prefix.slice(0, bounds.header_size)};
  slice.blocks = QFS_CO_TRY(
      co_await files_.read_range({chunk.id.segment, chunk.id.offset + bounds.blocks_offset},
                                 bounds.blocks_size, ReadPath::cached));
  QFS_CO_TRY(co_await process_bytes(runtime_, bounds.blocks_size,
                                    [slice, range] { return verify_slice(slice, range); }));
  co_return slice;
}

Task<std::vector<Result<Buffer>>> ChunkStore::read_chunks(std::span<const ChunkReference> chunks,
                                                          ReadPath path) {
  std::vector<Result<Buffer>> copies(chunks.size());
  size_t size = 0;
  absl::InlinedVector<size_t, 2> run_bounds{0};
  for (size_t end = 1; end <= chunks.size(); ++end) {
    size += chunks[end - 1].stored_size;
    if (end == chunks.size() || !can_share_read(chunks[end - 1], chunks[end])) {
      run_bounds.push_back(end);
    }
  }
  co_await run_operations(run_bounds.size() - 1, [&](size_t index) {
    const size_t begin = run_bounds[index];
    const size_t count = run_bounds[index + 1] - begin;
    return read_nearby_chunks(chunks.subspan(begin, count), std::span(copies).subspan(begin, count),
                              path);
  });
  co_return co_await process_bytes(
      runtime_, size,
      [results = std::move(copies),
       expected = std::vector(chunks.begin(), chunks.end())]() mutable {
        for (size_t index = 0; index < results.size(); ++index) {
          results[index] = verify_copy(std::move(results[index]), expected[index]);
        }
        return std::move(results);
      });
}

Task<Buffer> ChunkStore::read_damaged_copy(ChunkReference chunk) {
  Result<Buffer> copy = co_await files_.read_range(chunk.id, chunk.stored_size, ReadPath::uncached);
  if (copy.has_error(ErrorCode::io_error)) {
    std::string bytes(chunk.stored_size, '\0');
    for (size_t offset = 0, size = 0; offset < bytes.size(); offset += size) {
      const ChunkId begin{chunk.id.segment, chunk.id.offset + offset};
      size = std::min(kDiskBlockSize - begin.offset % kDiskBlockSize, bytes.size() - offset);
      const Result<Buffer> block = co_await files_.read_range(begin, size, ReadPath::uncached);
      if (block) block->view().copy(bytes.data() + offset, size);
    }
    copy = Buffer::copy_from(bytes);
  }
  const bool has_data = copy && copy->view().find_first_not_of('\0') != std::string_view::npos;
  co_return has_data ? *copy : Buffer();
}

Task<bool> ChunkStore::has_header(ChunkReference chunk) {
  if (buffer_.find_chunk(chunk)) co_return true;
  const Result<Buffer> prefix = co_await read_prefix(chunk);
  co_return prefix.has_value() && locate_slice(prefix->view(), {chunk, 0, chunk.logical_size});
}

Task<Result<Buffer>> ChunkStore::read_prefix(const ChunkReference& chunk) {
  return files_.read_range(chunk.id, std::min<size_t>(kMaxHeaderSize, chunk.stored_size),
                           ReadPath::cached);
}

Task<> ChunkStore::read_nearby_chunks(std::span<const ChunkReference> chunks,
                                      std::span<Result<Buffer>> copies, ReadPath path) {
  const ChunkId begin = chunks.front().id;
  const uint32_t size = chunks.back().id.offset + chunks.back().stored_size - begin.offset;
  Result<Buffer> data = ErrorCode::not_found;
  if (auto buffered = buffer_.find_chunk({.id = begin, .stored_size = size})) {
    data = std::move(*buffered);
  } else if (std::ranges::none_of(chunks, [&](const auto& chunk) {
               return buffer_.find_chunk(chunk).has_value();
             })) {
    data = co_await files_.read_range(begin, size, path);
  }
  if (data) {
    for (size_t index = 0; index < chunks.size(); ++index) {
      copies[index] =
          data->slice(chunks[index].id.offset - begin.offset, chunks[index].stored_size);
    }
  } else if (chunks.size() == 1) {
    copies.front() = std::move(data);
  } else {
    // A part is buffered, unreadable or beyond the end of the file. The rest may be good.
    const size_t middle = chunks.size() / 2;
    co_await read_nearby_chunks(chunks.first(middle), copies.first(middle), path);
    co_await read_nearby_chunks(chunks.subspan(middle), copies.subspan(middle), path);
  }
}

}  // namespace quorumfs::chunk
