#include "client/view/read_destination.h"

#include <algorithm>

namespace quorumfs::client {
namespace {

constexpr Duration kNormalFeedWait = 5ms;
// The client leaves once the waits beyond that have taken this long, on top of a tenth of its time.
constexpr Duration kMaxExcessWait = 30ms;
constexpr int kDrainDivisor = 10;
// A single wait may be for a failover of the read node's upstream, which has then ended.
constexpr Duration kMaxCountedWait = 20ms;
constexpr Duration kOwnChangeWindow = 1s;
constexpr Duration kMasterReadsDuration = 20s;

}  // namespace

void ReadDestination::record_feed_wait(MonotonicTime now, Duration feed_wait) {
  if (feed_wait <= kNormalFeedWait || now < master_reads_end_time_ ||
      now - feed_wait - kOwnChangeWindow >= own_change_time_) {
    return;
  }
  if (now - feed_wait < wait_end_time_) return;  // Concurrent waits count once.
  const Duration elapsed = now - std::exchange(wait_end_time_, now);
  const Duration excess = feed_wait - kNormalFeedWait;
  excess_wait_ = std::max(excess_wait_ - (elapsed - excess) / kDrainDivisor, Duration()) +
                 std::min(excess, kMaxCountedWait);
  if (excess_wait_ > kMaxExcessWait) master_reads_end_time_ = now + kMasterReadsDuration;
}

// Without a quorum there are no own changes, and the masters do not answer.
Destination ReadDestination::get_destination(MonotonicTime now) const {
  const bool is_writing = now < master_reads_end_time_ && now - kOwnChangeWindow < own_change_time_;
  return is_writing ? Destination::master : Destination::reader;
}

}  // namespace quorumfs::client
