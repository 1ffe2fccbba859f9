#include "consensus/entry_pipeline.h"

#include "base/log.h"

namespace quorumfs::consensus {
namespace {

constexpr Duration kMaxSliceDuration = 500us;
constexpr Duration kResyncRetryInterval = 100ms;
constexpr Txid kMaxPrefetchDistance = 128;
constexpr size_t kMaxStepPrefetchCount = 256;  // In commands.

}  // namespace

EntryPipeline::EntryPipeline(Runtime& runtime, Replica& replica, StateMachine& state_machine,
                             Callbacks callbacks)
    : runtime_(runtime),
      replica_(replica),
      state_machine_(state_machine),
      callbacks_(std::move(callbacks)) {
  tasks_.spawn(run_execution());
  tasks_.spawn(run_apply());
}

void EntryPipeline::run_step() {
  report_commits();
  if (can_execute_entry()) execution_needed_.notify_all();
  if (!state_.needs_resync()) prefetch_entries();
}

bool EntryPipeline::can_execute_entry() const {
  return is_execution_valid() && executed_.txid < state_.log.get_last().txid &&
         state_machine_.can_execute_entry();
}

void EntryPipeline::report_commits() {
  if (!is_execution_valid()) return apply_needed_.notify_all();
  while (reported_txid_ < std::min(executed_.txid, state_.log.get_commit_txid())) {
    state_machine_.report_commit(state_.log.get_position(++reported_txid_));
    apply_needed_.notify_all();
  }
}

void EntryPipeline::prefetch_entries() {
  const Txid start_txid = std::max(executed_.txid, state_.log.get_base().txid);
  const Txid last_txid = std::min(state_.log.get_last().txid, start_txid + kMaxPrefetchDistance);
  prefetched_txid_ = std::max(std::min(prefetched_txid_, last_txid), start_txid);
  for (size_t count = 0; prefetched_txid_ < last_txid && count < kMaxStepPrefetchCount;) {
    const LogEntry& entry = *state_.log.get_entry(prefetched_txid_ + 1);
    if (!state_machine_.prefetch_entry(entry)) return;
    ++prefetched_txid_;
    count += entry.commands.size();
  }
}

// Both stages are long, so each starts after the messages and the write of a step.
Task<> EntryPipeline::run_execution() {
  while (true) {
    while (!can_execute_entry()) co_await execution_needed_.wait();
    co_await runtime_.yield();
    co_await execute_entries();
  }
}

Task<> EntryPipeline::execute_entries() {
  const MonotonicTime end_time = runtime_.get_time() + kMaxSliceDuration;
  while (can_execute_entry()) {
    const EntryPointer entry = state_.log.get_entry(executed_.txid + 1);
    is_executing_ = true;
    const Status status = co_await state_machine_.execute_entry(*entry);
    is_executing_ = false;
    if (status) {
      executed_ = entry->position;
    } else {
      QFS_LOG(error, "cannot execute txid={}: {}", entry->position.txid, status.error());
      callbacks_.request_resync();
    }
    report_commits();
    if (runtime_.get_time() >= end_time) co_return;
  }
}

Task<> EntryPipeline::run_apply() {
  while (true) {
    if (!is_execution_valid() && !is_executing_) {
      co_await restart_execution();
    } else if (can_apply_entry()) {
      co_await runtime_.yield();
      co_await apply_entries();
    } else {
      co_await apply_needed_.wait();
    }
  }
}

Task<> EntryPipeline::apply_entries() {
  const MonotonicTime end_time = runtime_.get_time() + kMaxSliceDuration;
  while (can_apply_entry()) {
    const EntryPointer entry = state_.log.get_entry(state_.applied.txid + 1);
    if (entry->membership) {
      const Status status = state_.identity.bind_volume(get_volume(*entry->membership));
      if (!status) co_await runtime_.abort_process(status.error());
    }
    if (const Status status = co_await state_machine_.apply_entry(*entry); !status) {
      QFS_LOG(error, "cannot apply txid={}: {}", entry->position.txid, status.error());
      co_return callbacks_.request_resync();
    }
    replica_.report_applied(state_machine_.get_applied_state());
    if (entry->membership) epoch_changed_.notify_all();
    callbacks_.request_step();
    if (runtime_.get_time() >= end_time) co_return;
  }
}

Task<> EntryPipeline::restart_execution() {
  state_machine_.discard_executed_entries();
  while (state_.needs_resync()) co_await resync_state();
  executed_ = state_.applied;
  reported_txid_ = executed_.txid;
  QFS_ASSERT(is_execution_valid(), "the log lacks the applied entry: txid={}", executed_.txid);
  callbacks_.request_step();
}

Task<> EntryPipeline::resync_state() {
  const Txid minimum_txid = std::max(state_.log.get_base().txid, state_.applied.txid);
  std::vector<NodeDescriptor> sources = replica_.find_resync_sources(minimum_txid);
  if (!sources.empty()) {
    const Status status = co_await state_machine_.resync_state(std::move(sources), minimum_txid);
    if (status) {
      replica_.report_resync(state_machine_.get_applied_state());
      epoch_changed_.notify_all();
      co_return callbacks_.request_step();
    }
    QFS_LOG(warning, "resync failed: minimum_txid={}: {}", minimum_txid, status.error());
  }
  co_await runtime_.sleep_for(kResyncRetryInterval);
}

}  // namespace quorumfs::consensus
