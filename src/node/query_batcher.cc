#include "node/query_batcher.h"

#include "node/query_executor.h"

namespace quorumfs::node {

void QueryBatcher::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  waiter_.coroutine = coroutine;
  batcher_.queries_.push_back(*this);
  batcher_.query_added_.notify_all();
}

// A transaction can be applied between the batch and this call.
std::optional<QueryResponse> QueryBatcher::Awaiter::await_resume() {
  if (!response_ || response_->txid != batcher_.source_.get_txid()) return std::nullopt;
  if (needs_retained_view(request_, *response_)) return std::nullopt;
  ++batcher_.answered_count_;
  return std::move(response_);
}

QueryBatcher::QueryBatcher(Runtime& runtime, Source& source)
    : source_(source), runner_(runtime, "query") {
  tasks_.spawn(run_batches());
}

// It resumes after all coroutines that were ready when the first query was added.
Task<> QueryBatcher::run_batches() {
  for (std::vector<Awaiter*> batch;; batch.clear()) {
    while (queries_.empty()) co_await query_added_.wait();
    for (Awaiter& query : queries_) batch.push_back(&query);
    queries_.clear();
    source_.begin_batch();
    runner_.run_jobs(batch.size(), [&](size_t index) {
      batch[index]->response_ = source_.answer_from_memory(batch[index]->request_);
    });
    source_.end_batch();
    for (Awaiter* query : batch) query->waiter_.wake();
  }
}

}  // namespace quorumfs::node
