#pragma once

#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "base/notifier.h"
#include "base/units.h"

namespace quorumfs::client {

// The recent reads of one descriptor, from which read-ahead is sized. Threads that share the
// descriptor or a mapping make several streams of adjacent reads, and each has its own window.
class ReadPattern : public AutoUnlinkHook {
 public:
  struct Plan {
    bool is_sequential = false;
    uint64_t query_end = 0;  // The extents up to this offset should be queried and prefetched.
  };

  // Records a read of [offset, end). `max_window_size` bounds the read-ahead of all streams.
  Plan record_read(uint64_t offset, uint64_t end, uint64_t max_window_size);

  // True if a sequential stream has yet to reach `offset`, and is within `max_distance` of it.
  bool is_approaching(uint64_t offset, uint64_t max_distance) const;

  // Counts a read whose extents were not cached, and returns the new count.
  uint32_t count_miss() { return ++miss_count_; }

 private:
  friend class StreamTable;

  struct Stream {
    bool is_sequential() const { return prefetch_end > 0; }

    uint64_t next_offset = 0;
    uint64_t size = 0;          // The sum of its reads.
    uint64_t prefetch_end = 0;  // Read-ahead has been started up to this offset.
    uint32_t read_count = 0;
    bool is_from_start = false;  // Its first read was at offset 0.
  };

  bool is_continued(const Stream& stream, uint64_t offset) const;

  absl::InlinedVector<Stream, 1> streams_;  // The most recently used is first.
  uint32_t miss_count_ = 0;
  InodeId file_{};  // Both are set by StreamTable.
  MonotonicTime read_time_;
};

// The descriptors that have recently read a file that is too large for the cache.
class StreamTable {
 public:
  void record_read(ReadPattern& pattern, InodeId file, MonotonicTime now);

  // Like ReadPattern::is_approaching, for all those descriptors of `file`.
  bool is_approaching(InodeId file, uint64_t offset, uint64_t max_distance) const;

 private:
  AutoUnlinkList<ReadPattern> patterns_;  // The least recently used is first.
};

}  // namespace quorumfs::client
