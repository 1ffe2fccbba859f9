#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "io/event_loop.h"
#include "mount/kernel/proc_files.h"
#include "mount/kernel/reply.h"

namespace quorumfs::mount {

// Writes the replies to a dominant caller, the thread that makes most requests, from that thread's
// own core. Waking a thread on another core takes longer than all the rest of an upcall.
//
// The writing thread polls with SCHED_IDLE, so the scheduler regards the core as idle and leaves
// the caller there. Any other thread can therefore starve it, and the event loop never depends on
// it. It runs only while the loop polls too. See journal/upcall-cost.md.
class CallerFollower {
 public:
  CallerFollower(EventLoop& loop, FuseDevice& device);
  CallerFollower(CallerFollower&&) = delete;
  ~CallerFollower();

  // Call it for each reply.
  void record_caller(pid_t thread_id);
  bool has_dominant_caller() const;

  // Takes `reply` if it is for the dominant caller and the writing thread is running. Otherwise it
  // writes it on the calling thread.
  void write_reply(Reply reply);

 private:
  enum class State : uint32_t {
    sleeping,
    starting,
    polling,
    offered,  // Either thread may take `message_`.
    writing,  // The woken caller preempts the thread in this state.
    exiting,
  };

  bool change_state(State old_state, State new_state);
  void write_offered_replies();

  bool start_following();
  bool wait_while_in_state(State state, MonotonicTime deadline) const;
  void record_miss();
  bool move_to_caller();
  Task<> supervise_thread();
  void stop_following();

  EventLoop& loop_;
  FuseDevice& device_;
  bool is_enabled_;  // False if /proc does not show callers, or SCHED_IDLE is refused.
  ProcFileCache stat_files_{"stat"};

  pid_t caller_id_ = kAnonymousThreadId;
  int caller_score_ = 0;  // Its replies less those of other threads, within limits.
  pid_t last_thread_id_ = kAnonymousThreadId;
  int run_length_ = 0;  // The replies in a row to `last_thread_id_`, unless it is `caller_id_`.
  bool is_following_ = false;
  MonotonicTime earliest_start_time_;
  int miss_score_ = 0;  // Rises with each reply that the thread was not there to take.
  uint64_t handover_count_ = 0;
  std::optional<uint64_t> core_;  // To which `thread_` is bound.
  Notifier following_started_;

  std::optional<ReplyMessage> message_;  // The loop changes it, unless it is offered or written.
  std::atomic<State> state_ = State::sleeping;
  std::thread thread_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
