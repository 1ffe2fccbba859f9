#pragma once

#include <algorithm>

#include "base/semaphore.h"
#include "base/units.h"
#include "replication/chunks/chunk_messages.h"

namespace quorumfs::replication {

// Fits the fetches of one node to the rate at which it receives them. The bytes in flight fill the
// link without building a long queue, and a response is late only if that rate does not explain it.
// See journal/slow-link-backfill.md.
class FetchWindow {
 public:
  // Waits, in order of arrival, until a fetch of `size` bytes fits. Any two fit together, so that
  // the link is not idle while one is written.
  Task<Semaphore::Permit> acquire_space(uint64_t size) {
    return space_.acquire(std::min(size * kMaxSize / get_size(), kMaxSize / 2));
  }

  uint64_t get_batch_size() const { return std::min<uint64_t>(get_size() / 4, kMaxFetchSize); }

  // Returns when to ask another source, for a fetch that leaves `pending_size` bytes in flight.
  Duration get_hedge_delay(uint64_t pending_size) const {
    const std::chrono::duration<double> expected(pending_size / bytes_per_second_);
    return std::max(kMinHedgeDelay, std::chrono::duration_cast<Duration>(expected * kHedgeFactor));
  }

  void record_response(uint64_t pending_size, Duration latency) {
    const double sample = pending_size / to_seconds(std::max<Duration>(latency, 1us));
    // A slower link must show at once, or its responses would all be hedged.
    bytes_per_second_ += (sample - bytes_per_second_) / (sample < bytes_per_second_ ? 2 : 8);
    bytes_per_second_ = std::max(bytes_per_second_, kMinBytesPerSecond);
  }

  void record_late_response() {
    bytes_per_second_ = std::max(bytes_per_second_ / 2, kMinBytesPerSecond);
  }

  static constexpr Duration kMinHedgeDelay = 250ms;

 private:
  static constexpr uint64_t kMinSize = 256 * kKiB;
  static constexpr uint64_t kMaxSize = 32 * kMiB;
  static constexpr double kQueueSeconds = 0.5;
  static constexpr double kHedgeFactor = 4;
  static constexpr double kMinBytesPerSecond = 64 * kKiB;

  uint64_t get_size() const {
    return std::clamp<double>(bytes_per_second_ * kQueueSeconds, kMinSize, kMaxSize);
  }

  double bytes_per_second_ = 4 * kMiB;
  Semaphore space_{kMaxSize};
};

}  // namespace quorumfs::replication
