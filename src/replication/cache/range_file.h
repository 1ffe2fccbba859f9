// The copy of a RangeCache on disk, specified in docs/formats/cache-ranges.md. Each range carries
// the txid at which it was valid, so the file need not show one transaction, and any prefix of it
// is usable.
#pragma once

#include "base/task.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "replication/cache/range_cache.h"

namespace quorumfs::replication {

// Replaces the file atomically. `cache` may change meanwhile.
Task<Status> save_ranges(Runtime& runtime, Disk& disk, const RangeCache& cache);

// Adds the saved ranges to the empty `cache`, as stale. After an error `cache` holds the ranges
// before the damage. A missing file is not an error.
Task<Status> load_saved_ranges(Disk& disk, RangeCache& cache);

}  // namespace quorumfs::replication
