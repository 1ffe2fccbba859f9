#include "mount/operations/background_queue.h"

#include "mount/coherence/readahead_limiter.h"

namespace quorumfs::mount {
namespace {

// READs and RELEASEs may occupy the other slots.
constexpr size_t kMinFullCount = kMaxBackgroundRequestCount / 2;
// For this long, a request that has taken the slot of an answered one may still be unread.
constexpr Duration kArrivalTime = 100ms;
constexpr Duration kCheckInterval = 1ms;

}  // namespace

void BackgroundQueue::finish_write_back() {
  --unanswered_count_;
  if (reply_times_.size() == kMinFullCount) reply_times_.pop_front();
  reply_times_.push_back(client_.get_runtime().get_time());
}

bool BackgroundQueue::may_be_full() const {
  const MonotonicTime min_time = client_.get_runtime().get_time() - kArrivalTime;
  const size_t recent_count = reply_times_.end() - std::ranges::lower_bound(reply_times_, min_time);
  return unanswered_count_ + recent_count >= kMinFullCount;
}

Task<> BackgroundQueue::wait_for_release(absl::FunctionRef<bool()> is_open) {
  Runtime& runtime = client_.get_runtime();
  const MonotonicTime deadline = runtime.get_time() + client_.get_timeout();
  while (is_open() && may_be_full() && runtime.get_time() < deadline)
    co_await runtime.sleep_for(kCheckInterval);
}

}  // namespace quorumfs::mount
