#pragma once

#include <span>

#include "chunk/arriving_chunk.h"
#include "chunk/chunk_source.h"
#include "chunk/write_behind_buffer.h"

namespace quorumfs::chunk {

// Encoded chunks in segment files. There is no index: a ChunkReference locates and verifies its
// chunk. A write covers only the bytes of its own chunks, so tearing it cannot damage another one.
class ChunkStore : public ChunkSource {
 public:
  ChunkStore(Runtime& runtime, Disk& disk, std::string directory,
             SegmentLayout layout = SegmentLayout::framed)
      : runtime_(runtime),
        files_(runtime, disk, std::move(directory), layout),
        buffer_(runtime, files_) {}

  // Call it first.
  Task<Status> open_store() { return files_.load_segments(); }

  // Verifies `chunks`, which are sorted by ID, and returns once they are durable. Fails, having
  // written nothing, if one is damaged or its ID is invalid. Waits while the disk is full.
  Task<Status> write_chunks(std::vector<EncodedChunk> chunks);

  // Like write_chunks for a chunk of an aligned segment that has no local copy yet. It writes the
  // parts as they arrive and verifies them meanwhile, so a failure may leave a damaged copy.
  // Fails with no_space if the disk is full. Aligned memory is not copied.
  Task<Status> write_new_chunk(ChunkReference chunk, ArrivingChunk& data);

  // Takes small chunks, which are readable at once and durable after sync_buffered_chunks.
  WriteBehindBuffer& get_buffer() { return buffer_; }
  const WriteBehindBuffer& get_buffer() const { return buffer_; }
  Task<> sync_buffered_chunks();

  Task<Result<Buffer>> read_chunk(ChunkReference chunk) override;
  Task<Result<ChunkSlice>> read_slice(ChunkRange range) override;
  Task<Result<std::vector<Result<Buffer>>>> read_run(
      std::span<const ChunkReference> chunks) override {
    co_return co_await read_chunks(chunks);
  }

  // Like read_chunk for each of `chunks`, with one disk read for those that are close together.
  Task<std::vector<Result<Buffer>>> read_chunks(std::span<const ChunkReference> chunks,
                                                ReadPath path = ReadPath::cached);

  // Returns the unverified bytes at the location of `chunk`, with zeros for those that cannot be
  // read, or no bytes if nothing is left of it.
  Task<Buffer> read_damaged_copy(ChunkReference chunk);

  // A cheap test for the presence of `chunk`, which does not read its blocks.
  Task<bool> has_header(ChunkReference chunk);

  SegmentFiles& get_files() { return files_; }
  const SegmentFiles& get_files() const { return files_; }

 private:
  Task<Result<Buffer>> read_prefix(const ChunkReference& chunk);
  Task<> read_nearby_chunks(std::span<const ChunkReference> chunks,
                            std::span<Result<Buffer>> copies, ReadPath path);

  Runtime& runtime_;
  SegmentFiles files_;
  WriteBehindBuffer buffer_;
};

}  // namespace quorumfs::chunk
