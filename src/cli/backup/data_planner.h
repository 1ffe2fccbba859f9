#pragma once

#include <functional>
#include <span>

#include "cli/backup/source_index.h"
#include "cli/copy/extent_comparison.h"

namespace quorumfs::cli {

// Decides which bytes a stream must hold, and which the receiver can clone: those of a chunk that
// an earlier file of the stream, or any file of the base, shares. See journal/shared-backups.md.
class DataPlanner {
 public:
  // Returns the base path of a link, and declares its directory.
  using DeclareLink = std::function<Task<Result<std::string>>(Location)>;

  // Changed extents of one file. plan_windows fills `writes` and `clones`.
  struct Window {
    SourceIndex::SourcePointer file;
    std::vector<FileExtent> extents;
    std::vector<ByteRange> writes;
    std::vector<backup::CloneData> clones;
  };

  DataPlanner(client::Client& client, Txid base_txid, Txid target_txid)
      : client_(client), base_txid_(base_txid), target_txid_(target_txid) {}

  // An incremental stream first calls this for each changed regular file. The second call finds out
  // which chunks of the files so far are in the base, and the third which files have them there.
  Task<Status> examine_file(Attributes file, bool has_base);
  Task<Status> select_base_chunks();
  Task<Status> find_base_sources(DeclareLink declare_link);

  // One count for each chunk, or nullopt if the node is too old to answer.
  using ReferenceCounts = std::optional<std::vector<uint64_t>>;

  // The second call takes the result of the first, and all windows in the order of the stream.
  Task<Result<ReferenceCounts>> count_window_references(std::span<Window* const> windows);
  void plan_windows(std::span<Window* const> windows, const ReferenceCounts& counts);

 private:
  struct BaseChunk {
    ChunkRange range;  // Spans all parts that the changed files use.
    uint64_t unseen_reference_count = 0;
  };

  using BaseChunkMap = absl::btree_map<ChunkId, BaseChunk>;

  static BaseChunk& add_range(BaseChunkMap& chunks, const ChunkRange& range);

  Task<Result<ReferenceCounts>> count_references(std::vector<ChunkId> chunks, Txid view_txid);
  Task<Status> scan_base(InodeId begin_inode, InodeId end_inode, const DeclareLink& declare_link);
  Task<Status> add_base_source(const SegmentUser& file, const DeclareLink& declare_link);
  void plan_extent(Window& window, ChunkExtent extent, bool is_shared);

  client::Client& client_;
  const Txid base_txid_;
  const Txid target_txid_;
  bool has_warned_ = false;
  InodeId last_changed_inode_{};
  BaseChunkMap changed_chunks_;    // Since the last select_base_chunks.
  BaseChunkMap unlocated_chunks_;  // The base has them, in files that are not yet known.
  SourceIndex sources_;
};

}  // namespace quorumfs::cli
