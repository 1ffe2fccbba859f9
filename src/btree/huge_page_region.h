#pragma once

#include <memory>

#include "base/units.h"

namespace quorumfs::btree {

constexpr size_t kHugePageSize = 2 * kMiB;

// Zero-filled memory for data that is accessed at random. The kernel backs it on first access, with
// transparent huge pages if they are enabled.
class HugePageRegion {
 public:
  explicit HugePageRegion(size_t size);

  char* data() const { return data_; }

 private:
  struct Unmapper {
    void operator()(void* address) const;

    size_t size;
  };

  std::unique_ptr<void, Unmapper> mapping_;
  char* data_ = nullptr;
};

}  // namespace quorumfs::btree
