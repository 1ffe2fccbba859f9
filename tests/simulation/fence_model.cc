#include "simulation/fence_model.h"

namespace quorumfs {
namespace {

class CallModel final : public mount::BlockedCall {
 public:
  CallModel(uint64_t node_id, pid_t thread_id, Future<Status> verdict)
      : node_id_(node_id), thread_id_(thread_id), verdict_(std::move(verdict)) {}
  ~CallModel() override { verdict_.set_value(ErrorCode::not_permitted); }

  uint64_t get_node_id() const override { return node_id_; }
  pid_t get_thread_id() const override { return thread_id_; }
  void allow_call() override { verdict_.set_value({}); }

 private:
  const uint64_t node_id_;
  const pid_t thread_id_;
  const Future<Status> verdict_;
};

}  // namespace

Task<Status> FenceModel::pass_fence(uint64_t node_id, pid_t thread_id) {
  if (!is_raised() && !is_held(node_id)) co_return {};
  const Future<Status> verdict;
  daemon_.post_event(event_delay_, [=, this] {
    handler_(std::make_unique<CallModel>(node_id, thread_id, verdict));
  });
  co_return co_await verdict;
}

void FenceModel::set_deadline(MonotonicTime deadline) {
  is_raised_ = is_raised();
  deadline_ = deadline;
}

bool FenceModel::is_raised() const {
  return is_available_ && (is_raised_ || daemon_.get_time() >= deadline_);
}

}  // namespace quorumfs
