#pragma once

#include "base/result.h"
#include "io/runtime.h"

namespace quorumfs::client {

// Limits a client's queries, or its mutations, in flight. The limit falls while the nodes report
// congestion, so the backlog of an overload waits here, where it costs the nodes nothing and does
// not time out. See journal/admission-control.md.
class CallWindow {
 public:
  static constexpr size_t kMinLimit = 4;
  // More calls would make a node stop reading the connection, and so miss its probes.
  static constexpr size_t kMaxLimit = 1024;
  // Heartbeats and probes queue behind the data on a control connection. So beyond this size, only
  // as much is in flight as was answered in about the last second.
  static constexpr size_t kMinSizeLimit = 256 * kKiB;

  // One call, from its arrival until it is destroyed. Await it before sending the request.
  class Slot : public AutoUnlinkHook {
   public:
    // `data_size` is what the call sends on a control connection.
    explicit Slot(CallWindow& window, size_t data_size = 0);
    Slot(Slot&&) = delete;
    ~Slot();

    bool await_ready() const { return !is_linked(); }
    void await_suspend(std::coroutine_handle<> coroutine) { waiter_.coroutine = coroutine; }
    void await_resume() const {}

    // Returns the part of the wait for this slot that counts toward the call's timeout: that in
    // which earlier calls were timing out and none was answered.
    Duration get_stalled_duration() const;

    // Returns when a congested node last answered any call of the window.
    MonotonicTime get_congestion_time() const { return window_.congestion_time_; }

    // After a node has refused the call as overloaded, lowers the limit and makes the call wait
    // again, ahead of all others. At kMinLimit it therefore keeps its slot and can time out. Await
    // the slot afterwards.
    void requeue_call();

    template <typename Response>
    void record_result(const Result<Response>& result) {
      result ? record_response(result->is_congested) : record_error(result.error());
    }

   private:
    friend class CallWindow;

    void record_response(bool is_congested);
    void record_error(const Error& error);

    CallWindow& window_;
    const size_t data_size_;
    const MonotonicTime arrival_time_;
    MonotonicTime queue_time_ = arrival_time_;
    MonotonicTime start_time_;
    Waiter waiter_;
  };

  explicit CallWindow(Runtime& runtime) : runtime_(runtime) {}

 private:
  double get_answered_size(MonotonicTime now) const;
  bool can_start_call(const Slot& slot, MonotonicTime now) const;
  void record_progress(MonotonicTime now);
  void lower_limit(double step, MonotonicTime now);
  void start_waiting_calls(MonotonicTime now);

  Runtime& runtime_;
  double limit_ = kMaxLimit;
  size_t running_count_ = 0;
  size_t running_size_ = 0;
  double answered_size_ = 0;  // At response_time_, from which on it decays.
  AutoUnlinkList<Slot> waiting_slots_;
  MonotonicTime limit_reset_time_;
  MonotonicTime congestion_time_;
  MonotonicTime response_time_;
  std::optional<MonotonicTime> stall_start_time_;
};

}  // namespace quorumfs::client
