#include "chunk/space_budget.h"

#include <algorithm>

namespace quorumfs::chunk {
namespace {

// This part of the disk stays available besides the reserved size, for the packed segments and the
// filesystem's own metadata.
constexpr uint64_t kReserveDivisor = 200;

// Other files grow too, so one measurement covers only a part of the space above the reserve.
constexpr uint64_t kUnmeasuredDivisor = 4;
constexpr uint64_t kMaxUnmeasuredSize = 64 * kMiB;

}  // namespace

Task<Status> SpaceBudget::admit_write(uint64_t size, uint64_t reserved_size) {
  if (admitted_size_ + size > measurement_limit_ ||
      admitted_size_ + size + reserved_size > full_limit_) {
    // The measurement may miss every write that has not finished before it starts.
    const uint64_t finished_size = finished_size_;
    const DiskSpace space = QFS_CO_TRY(co_await disk_.get_space());
    full_limit_ = finished_size + space.available_bytes -
                  std::min(space.available_bytes, space.total_bytes / kReserveDivisor);
    if (admitted_size_ + size + reserved_size > full_limit_) {
      co_return make_error(ErrorCode::no_space, "only reserved space is left: available_bytes={}",
                           space.available_bytes);
    }
    const uint64_t writable_size = full_limit_ - admitted_size_ - reserved_size;
    measurement_limit_ =
        admitted_size_ + std::min(writable_size / kUnmeasuredDivisor, kMaxUnmeasuredSize);
  }
  admitted_size_ += size;
  co_return {};
}

}  // namespace quorumfs::chunk
