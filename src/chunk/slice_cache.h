#pragma once

#include "chunk/disk_cache.h"
#include "io/lossy_disk.h"

namespace quorumfs::chunk {

// The persistent cache of a client: the slices that it has fetched, each an entry of a DiskCache.
// Every read verifies its slice against the caller's ChunkReference, so nothing is invalidated, and
// any fault of the disk only causes misses. See journal/client-disk-cache.md.
class SliceCache {
 public:
  // Opens the cache in the background.
  SliceCache(Runtime& runtime, Disk& disk, uint64_t capacity);

  // Returns the decoded bytes of the valid `range`, if the disk has all of them and answers soon.
  Task<std::optional<Buffer>> read_range(ChunkRange range);

  // `slice` has been verified for `range`. Does nothing if the disk is not keeping up.
  void insert_slice(const ChunkRange& range, const ChunkSlice& slice);

  // The same for the `bytes` of a sealed range, which come without the chunk's header.
  void insert_sealed_range(const ChunkRange& range, std::string_view bytes);

  // Makes the insertions survive the process, unless the disk is too slow.
  Task<> flush_cache();

 private:
  // A part of a range, and the entry that holds it.
  struct Part {
    ChunkRange range;
    ChunkId entry_id;
  };

  Task<> open_cache();
  Task<bool> run_with_timeout(Task<> task);
  std::optional<Part> find_first_part(const ChunkRange& range) const;
  Task<> read_parts(ChunkRange range, std::optional<Buffer>& bytes);
  Task<Result<Buffer>> read_part(Part part);
  Task<std::optional<ChunkRange>> find_unsealed_range(ChunkRange range);
  Task<std::optional<Buffer>> read_sealed_range(ChunkRange range);
  Task<std::optional<Buffer>> read_sealed_block(ChunkRange range);

  Runtime& runtime_;
  LossyDisk disk_;
  DiskCache entries_;
  std::optional<bool> is_open_;  // Unset while it is being opened.
  Notifier opening_finished_;
  MonotonicTime resume_time_;  // After a timeout, reads bypass the disk until then.
  TaskScope tasks_;
};

}  // namespace quorumfs::chunk
