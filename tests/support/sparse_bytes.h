#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/random.h"

namespace quorumfs {

// The contents of a sparse file. Copies share blocks until they are written.
class SparseBytes {
 public:
  uint64_t get_size() const { return size_; }
  uint64_t get_allocated_size() const { return blocks_.size() * kDiskBlockSize; }

  // Returns how many bytes a write to the range would allocate.
  uint64_t get_unallocated_size(uint64_t offset, uint64_t size) const;

  // Returns the offset of a random byte in a block that is not all zeros.
  std::optional<uint64_t> draw_data_offset(Random& random) const;

  Buffer read(uint64_t offset, uint64_t size) const;
  void write(uint64_t offset, std::string_view bytes);
  void punch_hole(uint64_t offset, uint64_t size);
  void truncate(uint64_t size);

 private:
  using Block = std::array<char, kDiskBlockSize>;

  static char* get_writable_data(std::shared_ptr<Block>& block);

  absl::btree_map<uint64_t, std::shared_ptr<Block>> blocks_;  // By offset. Null holds zeros.
  uint64_t size_ = 0;
};

}  // namespace quorumfs
