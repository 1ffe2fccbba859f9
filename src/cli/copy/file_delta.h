// Finds the bytes of a file that an earlier version on the other side of the link already has. See
// journal/sync-delta.md.
#pragma once

#include <span>

#include "base/semaphore.h"
#include "cli/copy/copy_context.h"
#include "protocol/piece_messages.h"

namespace quorumfs::cli {

// A piece of the source, and where the base has the same bytes.
struct SharedPiece {
  Piece piece;
  uint64_t base_offset = 0;
};

// A range of the source, of which the base has either all or nothing.
struct DeltaRun {
  ByteRange range;
  std::span<const SharedPiece> pieces;  // Adjacent in both files. They may extend beyond `range`.

  uint64_t get_base_offset() const {
    return pieces.front().base_offset + (range.begin - pieces.front().piece.offset);
  }
};

struct FileDelta {
  // Returns runs that cover `range`. Shorter shared ones than `min_shared_size` count as new.
  std::vector<DeltaRun> list_runs(ByteRange range, uint64_t min_shared_size) const;

  const TreeFile* base = nullptr;
  PieceScheme scheme;
  std::vector<SharedPiece> pieces;  // In the order of the source.
  bool is_equal = false;
};

// For a copy of which exactly one side is the cluster. It bounds the memory of all its calls.
class DeltaFinder {
 public:
  explicit DeltaFinder(CopyContext& context);

  // Both are regular files, and `base` is in the destination's tree and outlives the result. Fails
  // if either cannot be hashed. The result may omit the common pieces of files that have few.
  Task<Result<FileDelta>> find_delta(const TreeFile& source, const TreeFile& base);

  // Returns `range` of `source`, in the cluster, with the shared pieces from the local base.
  Task<Result<Buffer>> read_range(const TreeFile& source, const FileDelta& delta, ByteRange range);

 private:
  class Scan;

  Task<Result<std::vector<Piece>>> hash_window(FileTree& tree, const TreeFile& file,
                                               PieceWindow window);
  Task<Status> read_shared_run(const FileDelta& delta, DeltaRun run, Buffer& output);
  Task<Status> fetch_new_runs(const TreeFile& source, const std::vector<DeltaRun>& runs,
                              BufferChain& outputs);

  CopyContext& context_;
  Semaphore local_memory_;
  Semaphore stored_memory_;   // What the requests in flight take on their node.
  bool is_supported_ = true;  // False once a node of 0.3.0 has answered.
};

}  // namespace quorumfs::cli
