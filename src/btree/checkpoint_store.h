#pragma once

#include <array>

#include "btree/pinned_root.h"
#include "btree/tree_options.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs::btree {

// All of a checkpoint except its pages. A tree without a checkpoint has no roots.
struct Manifest {
  std::vector<Root> roots;            // Those that are neither current nor a snapshot are released.
  Generation current_generation = 0;  // Identifies the root that a restart continues from.
  std::vector<Generation> snapshot_generations;
  Generation next_generation = 1;
  Buffer used_pages;  // A PageBitmap.
  Buffer reserved;    // Empty.
};

// The files of a tree, and the switch from one checkpoint to the next.
//
// Checkpoints alternate between two manifest files. The superblock, which names the manifest, has
// two copies, and a checkpoint is complete only when both are written. So if one copy is damaged,
// the other never refers to pages that were reused.
class CheckpointStore {
 public:
  static Task<Result<CheckpointStore>> open(Runtime& runtime, Disk& disk,
                                            const TreeOptions& options);

  const std::shared_ptr<File>& get_page_file() const { return page_file_; }
  size_t get_page_size() const { return superblock_.page_size; }

  // Fails with `corruption` if the manifest is damaged.
  Task<Result<Manifest>> read_manifest();

  // The next two must not overlap or be cancelled while the tree is in use.

  // The pages that `manifest` refers to must be durable.
  Task<> write_manifest(const Manifest& manifest);

  // Compares the superblocks and the manifest on disk with those in memory, and rewrites the
  // damaged ones. Returns their number.
  Task<uint64_t> repair_metadata();

 private:
  // Smaller than a sector, so a write of it is never torn.
  struct Superblock {
    Checksum compute_own_checksum() const;

    uint64_t magic = 0;
    uint32_t version = 0;
    uint32_t page_size = 0;
    uint64_t sequence = 0;  // 0 is an empty tree, which has no manifest.
    uint64_t manifest_size = 0;
    Checksum manifest_checksum = 0;
    Checksum checksum = 0;
  };
  static_assert(sizeof(Superblock) == 48);

  explicit CheckpointStore(Runtime& runtime) : runtime_(&runtime) {}

  File& get_manifest_file() const { return *manifest_files_[superblock_.sequence % 2]; }
  Task<Status> read_superblock(size_t default_page_size);
  Buffer encode_superblock() const;
  Task<> write_superblocks();
  Task<> write_block(File& file, uint64_t offset, Buffer block);
  Task<bool> repair_block(File& file, uint64_t offset, Buffer expected);

  Runtime* runtime_;
  std::shared_ptr<File> page_file_;
  std::array<std::shared_ptr<File>, 2> manifest_files_;
  Superblock superblock_;
  Buffer manifest_blocks_;
};

}  // namespace quorumfs::btree
