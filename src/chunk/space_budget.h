#pragma once

#include "base/task.h"
#include "base/units.h"
#include "io/disk.h"

namespace quorumfs::chunk {

// The bytes of the disk that a write of a chunk must leave available.
struct ReservedSizes {
  uint64_t for_new_chunks = 0;          // Those that no transaction refers to yet.
  uint64_t for_missing_chunks = 0;      // Those that the tree lists.
  bool limits_embedded_chunks = false;  // They could reach `for_missing_chunks` soon.
  bool is_exhausted = false;            // The disk cannot take the next checkpoint.
};

// Keeps concurrent writes from using the reserved part of a disk, without a statfs for each.
class SpaceBudget {
 public:
  explicit SpaceBudget(Disk& disk) : disk_(disk) {}

  // Fails with no_space if `size` more bytes would leave less than `reserved_size` available.
  // Otherwise call finish_write when the write has ended.
  Task<Status> admit_write(uint64_t size, uint64_t reserved_size);
  void finish_write(uint64_t size) { finished_size_ += size; }

  // Makes the next write measure the disk, on which other files may have grown.
  void expire_measurement() { measurement_limit_ = 0; }

 private:
  Disk& disk_;
  uint64_t admitted_size_ = 0;
  uint64_t finished_size_ = 0;
  // The values of `admitted_size_` at which the disk is full, and at which it is measured again.
  uint64_t full_limit_ = 0;
  uint64_t measurement_limit_ = 0;
};

}  // namespace quorumfs::chunk
