#pragma once

#include <algorithm>

#include "base/semaphore.h"
#include "base/units.h"

namespace quorumfs::replication {

// Fits the bytes that wait for a majority to the rate at which the masters store them. The backlog
// of an overload then waits here, where it costs nothing, and not in the peers' connections, where
// it would time out. See journal/peak-on-separate-machines.md.
class StoreWindow {
 public:
  // Waits until a store of `size` bytes fits. Small chunks do not wait behind those of streams.
  Task<Semaphore::Permit> acquire_space(uint64_t size) {
    Semaphore& space = size <= kMaxSmallChunkSize ? small_chunk_space_ : large_chunk_space_;
    return space.acquire(size * kMaxSize / size_);
  }

  // A peer with more bytes in transit lags the majority. It is skipped, and has to backfill.
  uint64_t get_max_peer_size() const { return size_ * 7 / 3; }

  // Returns whether a chunk of `size` bytes should pass the queue of a peer with `peer_latency`.
  static bool should_overtake(uint64_t size, Duration peer_latency) {
    return size <= kMaxSmallChunkSize && peer_latency > kMaxLatency;
  }

  // One window of late stores halves the size, and one of timely stores adds a half.
  void record_store(uint64_t size, Duration latency) {
    size_ =
        std::clamp(latency > kMaxLatency ? size_ - size / 2 : size_ + size / 2, kMinSize, kMaxSize);
  }

 private:
  static constexpr uint64_t kMinSize = 3 * kMiB;
  static constexpr uint64_t kMaxSize = 24 * kMiB;
  static constexpr uint64_t kMaxSmallChunkSize = 257 * kKiB;
  static constexpr Duration kMaxLatency = 200ms;

  uint64_t size_ = kMaxSize;
  Semaphore small_chunk_space_{kMaxSize};
  Semaphore large_chunk_space_{kMaxSize};
};

}  // namespace quorumfs::replication
