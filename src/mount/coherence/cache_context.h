#pragma once

#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/late_copies.h"
#include "mount/coherence/readahead_limiter.h"
#include "mount/coherence/reply_tracker.h"
#include "mount/coherence/served_pages.h"
#include "mount/coherence/space_budget.h"
#include "mount/coherence/write_buffers.h"
#include "mount/kernel/fence.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// With this size and no pages, every call on a file reaches the daemon. As a multiple of 2^32, it
// makes FIONREAD show no data at offset zero.
constexpr uint64_t kInflatedSize = uint64_t{1} << 62;

// What the CachedInodes of one CacheOwner share.
struct CacheContext {
  bool is_lease_valid() const { return runtime.get_time() < lease_deadline; }

  // Returns when a call that starts now must fail.
  MonotonicTime get_call_deadline() const { return runtime.get_time() + client.get_timeout(); }

  // If they are asynchronous, the WRITEs may occupy the kernel's background slots. A drop can wait
  // for a READ or a write-back that is queued behind them, so they must not wait for it.
  bool has_many_writes() const { return write_count >= kMaxBackgroundRequestCount / 2; }

  void add_fence_holder() {
    if (fence_holder_count++ == 0) fence.raise_fence();
  }

  void remove_fence_holder() {
    --fence_holder_count;
    lower_unneeded_fence();
  }

  void lower_unneeded_fence() {
    if (fence_holder_count == 0 && fence.is_raised()) fence.lower_fence();
  }

  Runtime& runtime;
  client::Client& client;
  Kernel& kernel;
  Fence& fence;
  WriteBuffers& write_buffers;
  TaskScope& tasks;
  const size_t max_served_size;  // Of `served_pages`.
  ServedPages served_pages{kernel.get_page_size()};
  SpaceBudget space{client, served_pages};
  ReplyTracker replies{kernel};
  ReadaheadLimiter readahead{runtime, kernel.get_page_size()};
  LateCopies late_copies{runtime, kernel, fence};
  MonotonicTime lease_deadline = MonotonicTime::max();
  bool is_suspended = false;  // There is no fence, and `lease_deadline` is near or has passed.
  size_t fence_holder_count = 0;
  absl::btree_set<uint64_t> dropping_node_ids;
  absl::btree_set<uint64_t> mappable_node_ids;
  size_t write_count = 0;  // Of the unanswered WRITEs from callers' buffers.
  uint64_t ended_lapse_count = 0;
  Notifier state_changed;  // For the lease, the suspension and room in `served_pages`.
  Notifier pages_served;
};

}  // namespace quorumfs::mount
