#include "io/send_window.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace quorumfs {
namespace {

// The round trip may grow to this multiple of the shortest one, plus the allowance.
constexpr int kMaxRoundTripRatio = 2;
constexpr Duration kQueueAllowance = 1ms;

// The minimum keeps a share of a link whose queue other programs fill. With fewer segments, each
// would wait for the acknowledgement of the previous ones.
constexpr size_t kMinSize = 128 * kKiB;
constexpr size_t kMinSegmentCount = 7;
constexpr size_t kMaxSize = 16 * kMiB;

// The kernel's average follows a change only after several round trips, so each step is small.
constexpr double kMinStep = 0.8;
constexpr double kMaxStep = 1.25;
constexpr Duration kMinUpdateInterval = 1ms;

// The send buffer holds every unacknowledged byte. The kernel doubles the given value, after it has
// capped that at net.core.wmem_max. Beyond the cap only its automatic tuning can go.
void set_send_buffer_size(int descriptor, size_t size) {
  const int requested_size = static_cast<int>(size / 2);
  int actual_size = 0;
  socklen_t length = sizeof(actual_size);
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &requested_size, sizeof(requested_size));
  getsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &actual_size, &length);
  if (actual_size >= 2 * requested_size) return;
  const int locked_buffers = 0;
  setsockopt(descriptor, SOL_SOCKET, SO_BUF_LOCK, &locked_buffers, sizeof(locked_buffers));
}

// A socket stops being writable when this, with the kernel's overhead, is two thirds of its buffer.
size_t get_buffered_size(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCOUTQ, &size);
  return size;
}

}  // namespace

void SendWindow::record_send(int descriptor, MonotonicTime now, bool has_backlog) {
  if (has_backlog && !was_full_) was_full_ = get_buffered_size(descriptor) >= size_ / 2;
  if (now < next_update_time_) return;
  tcp_info info{};
  socklen_t length = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) != 0) return;
  const Path path{std::chrono::microseconds(info.tcpi_rtt),
                  std::chrono::microseconds(info.tcpi_min_rtt), info.tcpi_snd_mss};
  const bool is_first = next_update_time_ == MonotonicTime();
  next_update_time_ = now + std::max(path.round_trip, kMinUpdateInterval);
  const size_t size = compute_size(size_, path, std::exchange(was_full_, false));
  if (std::exchange(size_, size) != size || is_first) set_send_buffer_size(descriptor, size);
}

size_t SendWindow::compute_size(size_t size, const Path& path, bool was_full) {
  const Duration limit = kMaxRoundTripRatio * path.min_round_trip + kQueueAllowance;
  const double step =
      (1 + to_seconds(limit) / to_seconds(std::max<Duration>(path.round_trip, 1us))) / 2;
  const size_t min_size = std::max(kMinSize, kMinSegmentCount * path.segment_size);
  return std::clamp<size_t>(size * std::clamp(step, kMinStep, was_full ? kMaxStep : 1), min_size,
                            kMaxSize);
}

}  // namespace quorumfs
