#include "io/event_loop.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/random.h>

#include <algorithm>
#include <cstdlib>

#include "base/assert.h"
#include "io/posix_time.h"
#include "io/stage_thread.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxWorkerCount = 16;

uint64_t generate_seed() {
  uint64_t seed = 0;
  QFS_ASSERT(getentropy(&seed, sizeof(seed)) == 0, "errno={}", errno);
  return seed;
}

// Returns the second of the numbers in a short /proc file.
std::optional<double> read_second_number(const FileDescriptor& file) {
  std::array<char, 80> text{};
  const ssize_t size = pread(file.get(), text.data(), text.size(), 0);
  if (size <= 0) return std::nullopt;
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), size), ' ');
  double value = 0;
  return absl::SimpleAtod(fields.second, &value) ? std::optional(value) : std::nullopt;
}

class WorkerStageThread final : public StageThread {
 public:
  WorkerStageThread(EventLoop& loop, const char* name) : loop_(loop), worker_(name, 1) {}

  bool should_offload() override { return has_spare_cores_ && loop_.is_busy(); }
  void post_to_thread(Callback callback) override { worker_.submit_job(std::move(callback)); }
  void post_to_loop(Callback callback) override { loop_.post(std::move(callback)); }

 private:
  EventLoop& loop_;
  const bool has_spare_cores_ = get_core_count() >= EventLoop::kMinOffloadCoreCount;
  WorkerPool worker_;
};

}  // namespace

DescriptorWatch::DescriptorWatch(EventLoop& loop, int descriptor, uint32_t events, Handler handler)
    : loop_(loop), descriptor_(descriptor), events_(events), handler_(std::move(handler)) {
  update_registration(EPOLL_CTL_ADD);
  ++loop_.watch_count_;
}

DescriptorWatch::~DescriptorWatch() {
  update_registration(EPOLL_CTL_DEL);
  --loop_.watch_count_;
  for (epoll_event& event : loop_.pending_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void DescriptorWatch::set_events(uint32_t events) {
  if (std::exchange(events_, events) != events) update_registration(EPOLL_CTL_MOD);
}

void DescriptorWatch::update_registration(int operation) {
  epoll_event event{.events = events_, .data = {.ptr = this}};
  QFS_ASSERT(epoll_ctl(loop_.epoll_.get(), operation, descriptor_, &event) == 0,
             "operation={} descriptor={} errno={}", operation, descriptor_, errno);
}

void DeferredCall::schedule() {
  if (!is_linked()) loop_.deferred_calls_.push_back(*this);
}

Result<EventLoop::Descriptors> EventLoop::open_descriptors() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return make_system_error(errno, "epoll_create1 failed");
  FileDescriptor wake_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wake_event.is_open()) return make_system_error(errno, "eventfd failed");
  return Descriptors{std::move(epoll), std::move(wake_event)};
}

Result<std::unique_ptr<EventLoop>> EventLoop::create() {
  Descriptors descriptors = QFS_TRY(open_descriptors());
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(descriptors)));
}

EventLoop::EventLoop() : EventLoop(open_descriptors().value()) {}

EventLoop::EventLoop(Descriptors descriptors)
    : random_(generate_seed()),
      epoll_(std::move(descriptors.epoll)),
      load_meter_(get_time()),
      wake_event_(std::move(descriptors.wake_event)),
      // Edge-triggered, so the counter never has to be read.
      wake_watch_(*this, wake_event_.get(), EPOLLIN | EPOLLET, [](uint32_t) {}),
      workers_("worker", std::clamp<size_t>(get_core_count(), 2, kMaxWorkerCount)) {}

std::string EventLoop::generate_secret() {
  std::string secret(16, '\0');
  QFS_ASSERT(getentropy(secret.data(), secret.size()) == 0, "errno={}", errno);
  return secret;
}

void EventLoop::run() {
  uptime_ = FileDescriptor(open("/proc/uptime", O_RDONLY | O_CLOEXEC));
  scheduler_statistics_ = FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  while (true) {
    run_coroutines(timer_expiry_time_);
    if (std::exchange(is_stopping_, false)) return;
    wait_for_events();
    dispatch_events();
    run_posted_callbacks();
  }
}

void EventLoop::stop() {
  post([this] { is_stopping_ = true; });
}

void EventLoop::post(Callback callback) {
  // The lock covers the wake-up too: once the callback has run, the loop may be destroyed.
  const std::lock_guard lock(post_mutex_);
  posted_callbacks_.push_back(std::move(callback));
  has_posted_callbacks_ = true;
  if (is_blocking_.exchange(false)) eventfd_write(wake_event_.get(), 1);
}

MonotonicTime EventLoop::get_time() { return MonotonicTime(read_clock(CLOCK_BOOTTIME)); }

WallTime EventLoop::get_wall_time() { return WallTime(read_clock(CLOCK_REALTIME)); }

std::unique_ptr<StageThread> EventLoop::create_stage_thread(const char* name) {
  return std::make_unique<WorkerStageThread>(*this, name);
}

std::suspend_always EventLoop::abort_process(const Error& error) {
  // The asynchronous log would lose the line. SIGALRM ends the process if stderr is stalled.
  alarm(1);
  std::fputs(fmt::format("fatal error: {}\n", error).c_str(), stderr);
  std::_Exit(EXIT_FAILURE);
}

void EventLoop::submit_work(Callback work, Callback completion) {
  workers_.submit_job([this, work = std::move(work), completion = std::move(completion)]() mutable {
    std::exchange(work, nullptr)();
    post(std::move(completion));
  });
}

void EventLoop::run_deferred_calls() {
  while (!deferred_calls_.empty()) {
    DeferredCall& call = deferred_calls_.front();
    call.unlink();
    call.function_();
    while (resume_ready_coroutine()) {
    }
  }
}

void EventLoop::wait_for_events() {
  const MonotonicTime start_time = get_time();
  const std::optional<MonotonicTime> deadline = get_next_deadline();
  if (has_posted_callbacks_ || (deadline && *deadline <= start_time)) {
    fetch_events(start_time, 0ns);
    return load_meter_.record_idle_period(start_time, 0ns);
  }
  const bool is_between_calls = has_waiting_caller_ && !has_waiting_caller_();
  const bool may_poll =
      allows_polling_ && (!is_between_calls || polling_policy_.are_calls_frequent());
  if (!may_poll || !poll_briefly(start_time, deadline)) block_until(deadline);
  const MonotonicTime end_time = get_time();
  polling_policy_.record_idle_period(end_time - start_time);
  if (is_between_calls) polling_policy_.record_call_gap(end_time - start_time);
  load_meter_.record_idle_period(end_time, end_time - start_time);
}

// Returns true if there is something to do.
bool EventLoop::poll_briefly(MonotonicTime start_time, std::optional<MonotonicTime> deadline) {
  if (polling_policy_.should_poll(start_time) && polling_policy_.is_sample_due(start_time)) {
    const std::optional<double> run_delay_ns = read_second_number(scheduler_statistics_);
    const std::optional<double> idle_seconds = read_second_number(uptime_);
    if (!run_delay_ns || !idle_seconds) return false;
    static const double core_count = std::thread::hardware_concurrency();
    polling_policy_.record_load(
        start_time,
        {.total_run_delay = std::chrono::round<Duration>(*run_delay_ns * 1ns),
         .total_idle_time = std::chrono::round<Duration>(*idle_seconds / core_count * 1s),
         .utilization = get_utilization()});
  }
  if (!polling_policy_.should_poll(start_time)) return false;
  const MonotonicTime end_time = std::min(start_time + PollingPolicy::kMaxPollDuration,
                                          deadline.value_or(MonotonicTime::max()));
  for (MonotonicTime now = start_time; now < end_time; now = get_time()) {
    if (fetch_events(now, 0ns) || has_posted_callbacks_) return true;
    // The thread that will produce the event may be waiting for this core.
    sched_yield();
  }
  return false;
}

void EventLoop::block_until(std::optional<MonotonicTime> deadline) {
  const MonotonicTime now = get_time();
  std::optional<Duration> timeout;
  if (deadline) timeout = std::max(*deadline - now, 0ns);
  is_blocking_ = true;
  fetch_events(now, has_posted_callbacks_ ? 0ns : timeout);
  is_blocking_ = false;
}

bool EventLoop::fetch_events(MonotonicTime now, std::optional<Duration> timeout) {
  const Duration duration = timeout.value_or(0ns);
  const timespec limit{.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
  const int count = epoll_pwait2(epoll_.get(), event_storage_.data(), kMaxEventCount,
                                 timeout ? &limit : nullptr, nullptr);
  if (count < 0) {
    QFS_ASSERT(errno == EINTR, "epoll_pwait2 (Linux 5.11 or later) failed: errno={}", errno);
    return false;
  }
  pending_events_ = std::span(event_storage_).first(count);
  if (sweep_event_count_ == 0) sweep_start_time_ = now;
  sweep_event_count_ += pending_events_.size();
  if (pending_events_.size() < kMaxEventCount || sweep_event_count_ >= watch_count_) {
    sweep_event_count_ = 0;
    timer_expiry_time_ = sweep_start_time_;
  }
  return count > 0;
}

void EventLoop::dispatch_events() {
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (auto* watch = static_cast<DescriptorWatch*>(event.data.ptr)) {
      watch->handler_(uint32_t{event.events});
    }
  }
}

void EventLoop::run_posted_callbacks() {
  if (!has_posted_callbacks_) return;
  {
    const std::lock_guard lock(post_mutex_);
    running_callbacks_.swap(posted_callbacks_);
    has_posted_callbacks_ = false;
  }
  for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
  running_callbacks_.clear();
}

}  // namespace quorumfs
