#pragma once

#include <functional>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace quorumfs::btree {

constexpr size_t kMinPageSize = 4 * kKiB;
constexpr size_t kMaxPageSize = 32 * kKiB;

struct TreeOptions {
  std::string directory = "tree";
  // A power of two in [kMinPageSize, kMaxPageSize]. An existing tree keeps its own page size.
  size_t page_size = 16 * kKiB;
  // Bounds all pages in memory: clean, dirty and those of old versions.
  uint64_t cache_size = 256 * kMiB;
  // A checkpoint is needed once this many bytes of pages were allocated since the last one.
  uint64_t checkpoint_threshold = 128 * kMiB;
  // Free space that is not returned to the filesystem, so that checkpoints work on a full disk.
  uint64_t reserve_size = 8 * kMiB;
};

struct CheckpointHooks {
  // Awaited after the root at the given txid is frozen and before the superblock is written. An
  // error abandons the checkpoint.
  std::function<Task<Status>(Txid)> before_commit;
};

}  // namespace quorumfs::btree
