#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace quorumfs::mount {

// The bytes that a series of writes has changed in one file.
class DirtyRanges {
 public:
  struct Range {
    uint64_t offset = 0;
    std::string data;
  };

  void add_write(uint64_t offset, std::string_view data);

  uint64_t get_byte_count() const { return byte_count_; }
  uint64_t get_end_offset() const;
  bool has_gaps() const;
  bool covers_range(uint64_t offset, uint64_t size) const;

  // Returns what a read of `size` bytes at `offset` shows if the file has `stored_bytes` there.
  Buffer overlay_bytes(const BufferChain& stored_bytes, uint64_t offset, uint64_t size) const;

  // Removes all ranges and returns them in ascending order, adjacent ones joined up to `max_size`.
  std::vector<Range> take_ranges(size_t max_size);

 private:
  std::map<uint64_t, std::string> ranges_;  // By offset. They may touch, but do not overlap.
  uint64_t byte_count_ = 0;
};

}  // namespace quorumfs::mount
