#include "mount/coherence/readahead_limiter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kCheckInterval = 20ms;

// The READs of anonymous threads may all be page faults, so failing them is a last resort.
constexpr size_t kAnonymousCheckCount = 50;

}  // namespace

Task<Result<BufferChain>> ReadaheadLimiter::run_read(Task<Result<BufferChain>> answer,
                                                     ByteRange range, pid_t thread_id) {
  Read read{.size = range.end - range.begin, .thread_id = thread_id};
  reads_.push_back(read);
  ++read_count_;
  const absl::Cleanup finish_read = [this] {
    --read_count_;
    has_finished_read_ = true;
  };
  if (is_congested() && !std::exchange(is_watching_, true)) tasks_.spawn(watch_reads());
  auto result = co_await run_until(std::move(answer), read.wait_for_cancellation());
  if (!result) co_return ErrorCode::interrupted;
  co_return std::move(*result);
}

Task<> ReadaheadLimiter::watch_reads() {
  for (size_t stall_count = 0; is_congested();) {
    has_finished_read_ = false;
    co_await runtime_.sleep_for(kCheckInterval);
    stall_count = !has_finished_read_ && drop_count_ > 0 ? stall_count + 1 : 0;
    if (stall_count > 0) cancel_readahead(stall_count >= kAnonymousCheckCount);
  }
  is_watching_ = false;
}

// A READ whose failure would fail its call has one page, and is the last of its thread.
void ReadaheadLimiter::cancel_readahead(bool includes_anonymous) {
  absl::flat_hash_map<pid_t, Read*> last_reads;
  for (Read& read : reads_) {
    if (read.size > page_size_) read.cancelled.notify_all();
    Read* previous = std::exchange(last_reads[read.thread_id], &read);
    if (previous != nullptr && (includes_anonymous || read.thread_id != kAnonymousThreadId)) {
      previous->cancelled.notify_all();
    }
  }
}

}  // namespace quorumfs::mount
