#include "mount/supervisor/aio_grant_timer.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <ctime>

#include "base/log.h"
#include "io/posix_time.h"
#include "mount/supervisor/descriptor_events.h"

namespace quorumfs::mount {
namespace {

// packaging/quorumfs-sleep creates it before a suspend, which would prolong the kernel's timeouts.
constexpr char kSleepMarkerPath[] = "/run/quorumfs-sleep";

// The memory at the address of an AIO context, as in fs/aio.c and libaio. The events follow.
struct AioRing {
  static constexpr uint32_t kMagic = 0xa10a10a1;

  uint32_t id;
  uint32_t event_count;
  uint32_t head;
  uint32_t tail;
  uint32_t magic;
  uint32_t compatible_features;
  uint32_t incompatible_features;
  uint32_t header_size;
};

}  // namespace

bool AioGrantTimer::set_expiry(MonotonicTime time) {
  if (has_failed_ || access(kSleepMarkerPath, F_OK) == 0) return false;
  set_timer(timer_, time);
  if (timeout_ != nullptr && std::atomic_ref(*timeout_).load() != 0) return true;
  has_failed_ = !start_poll();
  if (has_failed_) {
    QFS_LOG(warning, "the kernel will cache no names: {}",
            make_system_error(errno, "cannot poll a timer with Linux AIO"));
  }
  return !has_failed_;
}

bool AioGrantTimer::start_poll() {
  if (context_ == 0) {
    if (syscall(SYS_io_setup, 1, &context_) != 0) return false;
  } else {
    io_event event{};
    while (syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr) != 1) {
      if (errno != EINTR) return false;
    }
  }
  auto* ring = reinterpret_cast<AioRing*>(context_);  // NOLINT(performance-no-int-to-ptr)
  errno = ENOTSUP;
  if (ring->magic != AioRing::kMagic || ring->incompatible_features != 0) return false;
  // The completion of a poll has zero in `res2`.
  timeout_ = reinterpret_cast<uint32_t*>(&reinterpret_cast<io_event*>(ring + 1)[ring->tail].res2);
  std::atomic_ref(*timeout_).store(kWindowGrantNanoseconds);
  iocb request{.aio_lio_opcode = IOCB_CMD_POLL,
               .aio_fildes = static_cast<uint32_t>(timer_),
               .aio_buf = POLLIN};
  iocb* requests[] = {&request};
  return syscall(SYS_io_submit, context_, 1, requests) == 1;
}

Duration AioGrantTimer::get_kernel_time() const { return read_clock(CLOCK_MONOTONIC_COARSE); }

Duration AioGrantTimer::get_tick_length() const {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  return std::chrono::nanoseconds(resolution.tv_nsec);
}

}  // namespace quorumfs::mount
