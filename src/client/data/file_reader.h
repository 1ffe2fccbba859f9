#pragma once

#include "client/data/chunk_cache.h"
#include "client/session/file_handle.h"
#include "client/view/tree_view.h"

namespace quorumfs::client {

struct ReadOptions {
  Txid view_txid = 0;
  ReadPattern* pattern = nullptr;  // The descriptor's, or null for no read-ahead.
  // A version that the read may show, so that its cached extents need no query.
  std::optional<FileVersion> known_version;
  bool is_leased = false;  // See QueryRequest.
  bool waits_for_view = true;
};

// Reads file contents. Unless a lease or the view proves that the cached extents are current, a
// read queries them anew, which makes it as consistent as any query. The immutable chunks to which
// they refer are cached and read ahead.
class FileReader {
 public:
  FileReader(Router& router, TreeView& view, ChunkCache& chunks, const ClientOptions& options);

  // Reads the range in `read`. A read of up to kMaxChunkSize shows one version of the file.
  Task<Result<FileData>> read_file(Caller caller, query::ReadFile read, ReadOptions options);

  uint64_t get_capacity() const { return chunks_.get_reserved_capacity(); }

  // Keeps the extents and the attached data of those of `inodes` whose version is cached.
  void add_fetched_data(std::span<const FetchedInode> inodes);

  // Starts to fetch the chunks that hold the first `size` bytes, after add_fetched_data.
  void prefetch_chunks(const FetchedInode& file, uint64_t size);

  // True if a read at the start of `file` would send a request that a FetchInodes could save.
  bool needs_data(const Attributes& file);

  // True if a sample suggests that all the data of the nonempty `file` is cached.
  bool has_most_data(const Attributes& file);

 private:
  struct RestartState {
    std::optional<Attributes> failed_version;
    size_t restart_count = 0;
    MonotonicTime deadline;
  };

  static Status count_restart(RestartState& state, InodeId inode);

  // Succeeds when a read of `version` that failed with `error` should start again.
  Task<Status> prepare_restart(RestartState& state, const Attributes& version, uint64_t offset,
                               const Error& error);

  // Returns nullopt if the extents of `version` up to `end` are not cached, or no longer readable.
  Task<std::optional<Result<FileData>>> read_cached_extents(const FileVersion& version,
                                                            uint64_t offset, uint64_t end,
                                                            uint64_t query_end,
                                                            ReadPattern* stream);
  bool cache_contents(const FileContents& contents, uint64_t offset);
  Task<> prefetch_extents(Caller caller, InodeId file, uint64_t offset);

  // Returns the bytes in [offset, end), and prefetches the extents after them. `stream` is the
  // descriptor's pattern if the read is sequential, and else null.
  Task<Result<BufferChain>> read_extents(const FileContents& contents, uint64_t offset,
                                         uint64_t end, ReadPattern* stream);
  void append_zeros(BufferChain& chain, uint64_t size);

  Router& router_;
  TreeView& view_;
  const uint32_t max_attached_size_;
  ChunkCache& chunks_;
  StreamTable large_streams_;
  Buffer zeros_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
