#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace quorumfs::mount {

// The largest size that the kernel may get while it has pages. The kernel pads the last page with
// zeros, and raises its size before it drops that page. So a size is allowed only after a drop that
// began when the file had it. See journal/promise-audit.md.
class SizeLimit {
 public:
  // One query of the file's size, whose result lowers the limit after a truncation.
  class Query {
   public:
    explicit Query(SizeLimit& limit) : limit_(limit) {
      if (limit_.query_count_++ == 0) limit_.max_recent_size_ = 0;
    }
    Query(Query&&) = delete;
    ~Query() { --limit_.query_count_; }

    // Returns the part of the queried `size` that is allowed.
    uint64_t clamp_size(uint64_t size) {
      const uint64_t max_size = std::max(size, limit_.max_recent_size_);
      if (max_size < limit_.max_size_) {
        limit_.max_size_ = max_size;
        ++limit_.reduction_count_;
      }
      return std::min(size, limit_.max_size_);
    }

   private:
    SizeLimit& limit_;
  };

  bool is_allowed(uint64_t size) const { return size <= max_size_; }

  void allow_size(uint64_t size) {
    max_size_ = std::max(max_size_, size);
    max_recent_size_ = std::max(max_recent_size_, size);
  }

  // Returns true if the kernel's size is at most `size` until the next drop.
  bool is_bounded_by(uint64_t size) const {
    return max_size_ <= size && applied_reduction_count_ == reduction_count_;
  }

  // A successful refresh applies the reductions from before its start.
  uint64_t get_reduction_count() const { return reduction_count_; }
  void apply_reductions(uint64_t count) {
    applied_reduction_count_ = std::max(applied_reduction_count_, count);
  }

 private:
  uint64_t reduction_count_ = 0;
  uint64_t applied_reduction_count_ = 0;
  uint64_t max_size_ = 0;
  uint64_t max_recent_size_ = 0;  // Of the sizes that may be newer than a query in progress.
  size_t query_count_ = 0;
};

}  // namespace quorumfs::mount
