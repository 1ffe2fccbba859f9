// The locks that let a ConcurrentReader on another thread read a tree that its loop changes. The
// loop is the only writer, so it reads without them. See journal/execution-thread.md.
#pragma once

#include <atomic>
#include <thread>

#include "btree/block_pool.h"

namespace quorumfs::btree {

// A spin lock for critical sections of a few microseconds.
class Latch {
 public:
  void lock() {
    while (is_locked_.exchange(true, std::memory_order_acquire)) wait_until_unlocked();
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  // After this many loads the holder is probably waiting for a core.
  static constexpr int kMaxSpinCount = 20'000;

  void wait_until_unlocked() const {
    for (int count = 0; is_locked_.load(std::memory_order_relaxed); ++count) {
      if (count < kMaxSpinCount) continue;
      count = 0;
      std::this_thread::yield();
    }
  }

  std::atomic<bool> is_locked_ = false;
};

// Guards all that leads to a leaf: the roots, the keys and page numbers in interior pages, and the
// frames of the page cache. The loop may nest calls of lock. It never holds the latch of a leaf
// meanwhile, because a reader takes this one first.
class StructureLatch {
 public:
  void lock() {
    if (writer_depth_++ == 0) latch_.lock();
  }
  void unlock() {
    if (--writer_depth_ == 0) latch_.unlock();
  }
  bool is_held_by_writer() const { return writer_depth_ > 0; }

  Latch& get_reader_latch() { return latch_; }

 private:
  alignas(kCacheLineSize) Latch latch_;
  alignas(kCacheLineSize) int writer_depth_ = 0;
};

}  // namespace quorumfs::btree
