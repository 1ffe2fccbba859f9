#include "simulation/fence_model.h"

namespace quorumfs {
namespace {

class CallModel final : public mount::BlockedCall {
 public:
  CallModel(uint64_t node_id, pid_t thread_id, uint64_t number, Future<Status> verdict)
      : node_id_(node_id), thread_id_(thread_id), number_(number), verdict_(std::move(verdict)) {}
  ~CallModel() override { verdict_.set_value(ErrorCode::not_permitted); }

  uint64_t get_node_id() const override { return node_id_; }
  pid_t get_thread_id() const override { return thread_id_; }
  uint64_t get_number() const override { return number_; }
  void allow_call() override { verdict_.set_value({}); }

 private:
  const uint64_t node_id_;
  const pid_t thread_id_;
  const uint64_t number_;
  const Future<Status> verdict_;
};

}  // namespace

Task<Status> FenceModel::pass_fence(uint64_t node_id, pid_t thread_id) {
  if (!is_raised()) co_return {};
  const Future<Status> verdict;
  ++queued_call_count_;
  daemon_.post_event(event_delay_, [=, this, number = ++last_call_number_] {
    --queued_call_count_;
    handler_(std::make_unique<CallModel>(node_id, thread_id, number, verdict));
  });
  co_return co_await verdict;
}

void FenceModel::set_deadline(MonotonicTime deadline) {
  is_raised_ = is_raised();
  deadline_ = deadline;
}

void FenceModel::lower_fence() {
  if (queued_call_count_ == 0) is_raised_ = false;
}

bool FenceModel::is_raised() const {
  return is_available_ && (is_raised_ || daemon_.get_time() >= deadline_);
}

}  // namespace quorumfs
