#pragma once

#include "client/data/chunk_cache.h"
#include "client/session/file_handle.h"
#include "client/view/query_sender.h"

namespace quorumfs::client {

// Reads file contents. Each read of a strict client queries the extents anew, which makes it as
// consistent as any query; only the immutable chunks to which they refer are cached and read ahead.
// A lagging client briefly reuses the extents of its read-ahead, unless it has seen a newer txid.
class FileReader {
 public:
  FileReader(Router& router, QuerySender& queries, const ClientOptions& options);

  // Reads the range in `read`. `pattern` is the descriptor's, or null for no read-ahead. See
  // QueryRequest for `is_leased`. A read of up to kMaxChunkSize shows one version of the file.
  Task<Result<BufferChain>> read_file(Caller caller, query::ReadFile read, Txid view_txid,
                                      ReadPattern* pattern, bool is_leased = false);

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

  // Records a read, and returns the offset up to which extents should be queried.
  uint64_t plan_read_ahead(ReadPattern& pattern, uint64_t offset, uint64_t end) const;

  // Returns the extents of exactly [offset, end), if `pattern` has them and they may be used.
  std::optional<FileContents> find_recent_extents(const ReadPattern& pattern, uint64_t offset,
                                                  uint64_t end) const;

  // Returns the bytes in [offset, end), and prefetches the extents after them.
  Task<Result<BufferChain>> read_extents(const FileContents& contents, uint64_t offset,
                                         uint64_t end, bool is_sequential);
  void append_zeros(BufferChain& chain, uint64_t size);

  Router& router_;
  QuerySender& queries_;
  const uint32_t max_attached_size_;
  ChunkCache chunks_;
  Buffer zeros_;
};

}  // namespace quorumfs::client
