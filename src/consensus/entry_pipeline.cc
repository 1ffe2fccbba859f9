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
  tasks_.spawn(follow_executions());
  tasks_.spawn(run_apply());
}

void EntryPipeline::run_step() {
  report_commits();
  start_executions();
  if (!state_.needs_resync()) prefetch_entries();
}

void EntryPipeline::start_executions() {
  while (is_execution_valid() && started_.txid < state_.log.get_last().txid &&
         state_machine_.can_start_execution()) {
    const EntryPointer entry = state_.log.get_entry(started_.txid + 1);
    started_ = entry->position;
    state_machine_.start_execution(entry);
  }
}

void EntryPipeline::report_commits() {
  if (!is_execution_valid()) return apply_needed_.notify_all();
  while (reported_txid_ < std::min(executed_txid_, state_.log.get_commit_txid())) {
    state_machine_.report_commit(state_.log.get_position(++reported_txid_));
    apply_needed_.notify_all();
  }
}

void EntryPipeline::prefetch_entries() {
  const Txid start_txid = std::max(executed_txid_, state_.log.get_base().txid);
  const Txid last_txid = std::min(state_.log.get_last().txid, start_txid + kMaxPrefetchDistance);
  prefetched_txid_ = std::max(std::min(prefetched_txid_, last_txid), start_txid);
  for (size_t count = 0; prefetched_txid_ < last_txid && count < kMaxStepPrefetchCount;) {
    const LogEntry& entry = *state_.log.get_entry(prefetched_txid_ + 1);
    if (!state_machine_.prefetch_entry(entry)) return;
    ++prefetched_txid_;
    count += entry.commands.size();
  }
}

Task<> EntryPipeline::follow_executions() {
  while (true) {
    if (const Result<LogPosition> position = co_await state_machine_.wait_for_execution()) {
      executed_txid_ = position->txid;
    } else {
      QFS_LOG(error, "cannot execute txid={}: {}", executed_txid_ + 1, position.error());
      callbacks_.request_resync();
    }
    report_commits();
  }
}

// Apply is long, so it starts after the messages and the write of a step.
Task<> EntryPipeline::run_apply() {
  while (true) {
    if (!is_execution_valid()) {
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
  is_restarting_ = true;
  state_machine_.discard_executed_entries();
  while (state_.needs_resync()) co_await resync_state();
  is_restarting_ = false;
  started_ = state_.applied;
  executed_txid_ = reported_txid_ = started_.txid;
  QFS_ASSERT(is_execution_valid(), "the log lacks the applied entry: txid={}", started_.txid);
  callbacks_.request_step();
}

Task<> EntryPipeline::resync_state() {
  const Txid minimum_txid = std::max(state_.log.get_base().txid, state_.applied.txid);
  std::vector<NodeDescriptor> sources = replica_.find_resync_sources(minimum_txid);
  // Damage may be repaired without a master that is as far: from a slave, or page by page.
  // A master that has kept its log and lost its tree may have no other master.
  const bool is_source_expected = !sources.empty() || !state_.has_log_gap();
  if (is_source_expected || state_.hard_state.disk_state != DiskState::stale) {
    const Status status = co_await state_machine_.resync_state(std::move(sources), minimum_txid);
    if (status) {
      replica_.report_resync(state_machine_.get_applied_state());
      epoch_changed_.notify_all();
      co_return callbacks_.request_step();
    }
    if (is_source_expected) {
      QFS_LOG(warning, "resync failed: minimum_txid={}: {}", minimum_txid, status.error());
    }
  }
  co_await runtime_.sleep_for(kResyncRetryInterval);
}

}  // namespace quorumfs::consensus
