// Predicts what a caller uses next, by continuing its walk through the cached tree.
#pragma once

#include "client/fetch/walk_order.h"
#include "client/view/inode_cache.h"

namespace quorumfs::client {

// Of a larger file, only this much is fetched before its first read.
constexpr uint64_t kMaxPrefetchedFileSize = kMiB;

// What a plan must know beyond the InodeCache.
class PlanContext {
 public:
  virtual ~PlanContext() = default;

  // True if a Validator vouches for the cached version, or is about to.
  virtual bool is_tracked(InodeId inode) = 0;
  // False if nothing that is fetched from `directory` could be kept current.
  virtual bool may_fetch(InodeId directory) = 0;
  // Returns up to where a lease has kept the names of earlier versions of `directory`, or zero.
  virtual uint64_t get_listing_offset(InodeId directory) = 0;
  virtual bool is_in_flight(InodeId inode) const = 0;
  virtual bool needs_data(const Attributes& file) = 0;
};

struct PlanLimits {
  size_t max_inode_count = 0;  // Of the listings.
  size_t max_file_count = 0;   // Zero for a caller that reads no data.
  uint64_t max_data_size = 0;
};

struct PrefetchPlan {
  std::vector<DirectoryCursor> directories;
  std::vector<InodeId> files;
  uint64_t data_size = 0;
  bool is_recursive = true;
  size_t ahead_count = 0;    // The files, or else entries, that were already fetched in advance.
  size_t scanned_count = 0;  // A measure of the time that the plan took.
};

// The caller has last used the name at `offset` in `directory`. The plan is empty if enough of what
// follows is cached.
PrefetchPlan plan_prefetch(InodeCache& cache, PlanContext& context, const WalkOrder& order,
                           DirectoryCursor position, const PlanLimits& limits);

}  // namespace quorumfs::client
