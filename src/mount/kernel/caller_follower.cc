#include "mount/kernel/caller_follower.h"

#include <pthread.h>
#include <sched.h>

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {
namespace {

// More than the upcalls of one system call, so that a thread of a busy pool is not followed.
constexpr int kMinDominantScore = 64;
constexpr int kMaxScore = 2 * kMinDominantScore;
// After this many replies in a row, another thread inherits the score, less the cost of moving.
constexpr int kTakeoverReplyCount = 4;
constexpr int kTakeoverPenalty = 16;
// A miss delays the reply by about as much as two handovers save.
constexpr int kMissPenalty = 4;
constexpr int kMaxMissScore = 8 * kMissPenalty;
constexpr Duration kRestartDelay = 4ms;
// The thread can run as soon as the caller has begun to wait.
constexpr Duration kMaxHandoverTime = 30us;
constexpr Duration kCheckInterval = 2ms;

// Returns the cores that the calling thread may use, or none if the set cannot hold them.
cpu_set_t get_allowed_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

bool set_allowed_cores(std::thread& thread, const cpu_set_t& cores) {
  return pthread_setaffinity_np(thread.native_handle(), sizeof(cores), &cores) == 0;
}

}  // namespace

CallerFollower::CallerFollower(EventLoop& loop, FuseDevice& device)
    : loop_(loop), device_(device), is_enabled_(has_own_proc_filesystem()) {
  tasks_.spawn(supervise_thread());
}

CallerFollower::~CallerFollower() {
  if (!thread_.joinable()) return;
  stop_following();
  state_ = State::exiting;
  state_.notify_one();
  thread_.join();
}

// The majority vote algorithm of Boyer and Moore, with takeovers for the successive processes of a
// script.
void CallerFollower::record_caller(pid_t thread_id) {
  if (thread_id == kAnonymousThreadId) return;  // Also that of a RELEASE, for which nobody waits.
  if (caller_score_ == 0) caller_id_ = thread_id;
  caller_score_ =
      thread_id == caller_id_ ? std::min(caller_score_ + 1, kMaxScore) : caller_score_ - 1;
  if (std::exchange(last_thread_id_, thread_id) != thread_id) run_length_ = 0;
  if (thread_id == caller_id_ || ++run_length_ < kTakeoverReplyCount) return;
  caller_id_ = thread_id;
  caller_score_ = std::max(caller_score_ - kTakeoverPenalty, 0);
  if (is_following_ && (!has_dominant_caller() || !move_to_caller())) stop_following();
}

bool CallerFollower::has_dominant_caller() const { return caller_score_ >= kMinDominantScore; }

void CallerFollower::write_reply(Reply reply) {
  if (reply.thread_id != caller_id_ || !has_dominant_caller() ||
      (!is_following_ && !start_following())) {
    return ReplyMessage(std::move(reply)).write_to(device_);
  }
  const MonotonicTime deadline = loop_.get_time() + kMaxHandoverTime;
  const bool has_finished_write = wait_while_in_state(State::writing, deadline);
  if (state_ != State::polling) {
    if (!has_finished_write) record_miss();
    return ReplyMessage(std::move(reply)).write_to(device_);
  }
  message_.emplace(std::move(reply));
  state_ = State::offered;
  if (wait_while_in_state(State::offered, deadline) ||
      !change_state(State::offered, State::polling)) {
    ++handover_count_;
    miss_score_ = std::max(miss_score_ - 1, 0);
    return;
  }
  message_->write_to(device_);
  record_miss();
}

void CallerFollower::record_miss() {
  miss_score_ += kMissPenalty;
  if (miss_score_ < kMaxMissScore) return;
  miss_score_ = 0;
  earliest_start_time_ = loop_.get_time() + kRestartDelay;
  stop_following();
}

bool CallerFollower::change_state(State old_state, State new_state) {
  return state_.compare_exchange_strong(old_state, new_state);
}

// Runs on `thread_`, which must take no lock that the loop could need.
void CallerFollower::write_offered_replies() {
  for (State state = state_; state != State::exiting; state = state_) {
    if (state == State::sleeping) {
      state_.wait(state);
    } else if (state == State::starting) {
      change_state(state, State::polling);
    } else if (state == State::offered && change_state(state, State::writing)) {
      message_->write_to(device_);
      change_state(State::writing, State::polling);
    } else {
      sched_yield();  // A caller in another control group may not preempt this thread.
    }
  }
}

bool CallerFollower::start_following() {
  if (!is_enabled_ || !loop_.is_polling() || loop_.get_time() < earliest_start_time_) return false;
  if (!thread_.joinable()) {
    thread_ = std::thread([this] { write_offered_replies(); });
    pthread_setname_np(thread_.native_handle(), "fuse-follow");
    const sched_param parameters{};
    is_enabled_ = pthread_setschedparam(thread_.native_handle(), SCHED_IDLE, &parameters) == 0;
  }
  if (!is_enabled_ || !move_to_caller()) {
    earliest_start_time_ = loop_.get_time() + kRestartDelay;
    return false;
  }
  is_following_ = true;
  if (change_state(State::sleeping, State::starting)) state_.notify_one();
  following_started_.notify_all();
  return true;
}

// Returns false at `deadline`.
bool CallerFollower::wait_while_in_state(State state, MonotonicTime deadline) const {
  while (state_ == state) {
    if (loop_.get_time() >= deadline) return false;
  }
  return true;
}

bool CallerFollower::move_to_caller() {
  const std::optional<uint64_t> core =
      parse_stat_field(stat_files_.read_file(caller_id_), StatField::last_core);
  if (!core || std::cmp_equal(*core, sched_getcpu())) return false;
  if (core == core_) return true;
  cpu_set_t cores = get_allowed_cores();
  if (!CPU_ISSET(*core, &cores)) return false;
  CPU_ZERO(&cores);
  CPU_SET(*core, &cores);
  core_ = core;
  return set_allowed_cores(thread_, cores);
}

Task<> CallerFollower::supervise_thread() {
  while (true) {
    while (!is_following_ && state_ == State::sleeping) co_await following_started_.wait();
    const uint64_t handover_count = handover_count_;
    co_await loop_.sleep_for(kCheckInterval);
    if (!is_following_ || handover_count_ == handover_count || !has_dominant_caller() ||
        !loop_.is_polling() || !move_to_caller()) {
      stop_following();
    }
  }
}

void CallerFollower::stop_following() {
  is_following_ = false;
  if (change_state(State::starting, State::sleeping) ||
      change_state(State::polling, State::sleeping)) {
    return message_.reset();
  }
  if (state_ == State::sleeping || !core_) return;
  // The thread was preempted: after its write by the caller, or before or in it by another thread.
  message_->write_duplicate(device_);
  cpu_set_t cores = get_allowed_cores();
  CPU_CLR(*core_, &cores);
  core_.reset();
  set_allowed_cores(thread_, cores);
}

}  // namespace quorumfs::mount
