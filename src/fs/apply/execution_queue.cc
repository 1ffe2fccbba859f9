#include "fs/apply/execution_queue.h"

#include "btree/concurrent_reader.h"

namespace quorumfs::fs {
namespace {

// Each read of an execution searches every entry in the queue.
constexpr size_t kMaxEntryCount = 16;

// Fewer commands cost the loop less than waking the thread and receiving its outcome.
constexpr size_t kMinOffloadedCommandCount = 4;

constexpr Duration kMaxSliceDuration = 500us;

}  // namespace

ExecutionQueue::ExecutionQueue(Runtime& runtime, btree::Tree& tree, uint64_t path_cache_size)
    : runtime_(runtime),
      tree_(tree),
      stage_(runtime, "execution"),
      applier_([this] { return stage_.yield(); },
               std::bind_front(&ExecutionQueue::open_source, this)) {
  path_cache_.limit_victim_size(path_cache_size / 2);
  applier_.get_path_cache().limit_victim_size(path_cache_size / 2);
  tasks_.spawn(execute_entries());
}

Task<Result<consensus::AppliedState>> ExecutionQueue::load_applied_state() {
  QFS_ASSERT(entry_count_ == 0, "entry_count={}", entry_count_);
  path_cache_.reset_txid(tree_.get_txid());
  consensus::AppliedState state = QFS_CO_TRY(co_await applier_.load_applied_state());
  volume_ = applier_.get_volume();
  membership_ = state.membership;
  co_return state;
}

bool ExecutionQueue::is_full() const { return entry_count_ == kMaxEntryCount; }

void ExecutionQueue::add_entry(std::shared_ptr<const consensus::LogEntry> entry) {
  QFS_ASSERT(!is_full(), "txid={}", entry->position.txid);
  ++entry_count_;
  {
    const std::lock_guard lock(mutex_);
    mailbox_.command_count += entry->commands.size();
    mailbox_.entries.push_back(std::move(entry));
  }
  stage_.notify_work();
}

Task<Result<consensus::LogPosition>> ExecutionQueue::wait_for_execution() {
  while (true) {
    if (std::optional<Result<ExecutedEntry>> outcome = take_outcome()) {
      const ExecutedEntry& entry = entries_.emplace_back(QFS_CO_TRY(std::move(*outcome)));
      if (entry.was_offloaded) ++offloaded_count_;
      co_return entry.volume.position;
    }
    co_await outcome_delivered_.wait();
  }
}

AppliedEntry& ExecutionQueue::get_effects(const consensus::LogPosition& position) {
  const size_t index = position.txid - volume_.position.txid - 1;
  QFS_ASSERT(index < entries_.size() && entries_[index].volume.position == position,
             "the entry is not executed: term={} txid={} tree_txid={} entry_count={}",
             position.term, position.txid, volume_.position.txid, entries_.size());
  return entries_[index].effects;
}

AppliedEntry ExecutionQueue::take_oldest_effects() {
  ExecutedEntry entry = std::move(entries_.front());
  entries_.pop_front();
  --entry_count_;
  volume_ = entry.volume;
  if (entry.membership) membership_ = std::move(*entry.membership);
  for (const auto& [link, directory] : entry.invalidations) {
    path_cache_.invalidate_binding(link, directory);
  }
  path_cache_.advance_txid();
  if (entry.effects.changes.change_set.creates_snapshot) {
    const std::lock_guard lock(mutex_);
    mailbox_.awaits_snapshot = false;
    stage_.notify_work();
  }
  return std::move(entry.effects);
}

void ExecutionQueue::discard_entries() {
  stage_.cancel_work();
  tasks_.cancel_all();
  mailbox_ = {};
  entries_.clear();
  entry_count_ = 0;
  changes_.clear();
  applier_.discard_caches();
  tasks_.spawn(execute_entries());
}

const consensus::Membership& ExecutionQueue::get_newest_membership() const {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->membership) return *entry->membership;
  }
  return membership_;
}

std::optional<Result<ExecutionQueue::ExecutedEntry>> ExecutionQueue::take_outcome() {
  const std::lock_guard lock(mutex_);
  if (mailbox_.outcomes.empty()) return std::nullopt;
  Result<ExecutedEntry> outcome = std::move(mailbox_.outcomes.front());
  mailbox_.outcomes.pop_front();
  return outcome;
}

// On the loop, each slice starts after the pending messages and log writes have left.
Task<> ExecutionQueue::execute_entries() {
  while (true) {
    co_await stage_.wait_for_work();
    for (MonotonicTime slice_end; has_entry();) {
      if (!stage_.is_on_thread() && should_offload()) {
        co_await stage_.move_to_thread();
      } else if (stage_.is_on_thread() || runtime_.get_time() >= slice_end) {
        co_await stage_.yield();
        if (!stage_.is_on_thread()) slice_end = runtime_.get_time() + kMaxSliceDuration;
      }
      Result<ExecutedEntry> outcome = co_await execute_entry(*take_entry());
      const bool has_failed = !outcome;
      deliver_outcome(std::move(outcome));
      if (!has_failed) continue;
      co_await stage_.move_to_loop();
      co_return;
    }
  }
}

bool ExecutionQueue::has_entry() {
  const std::lock_guard lock(mutex_);
  return !mailbox_.entries.empty() && !mailbox_.awaits_snapshot;
}

bool ExecutionQueue::should_offload() {
  const std::lock_guard lock(mutex_);
  return mailbox_.command_count >= kMinOffloadedCommandCount && stage_.should_offload();
}

std::shared_ptr<const consensus::LogEntry> ExecutionQueue::take_entry() {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const consensus::LogEntry> entry = std::move(mailbox_.entries.front());
  mailbox_.entries.pop_front();
  mailbox_.command_count -= entry->commands.size();
  return entry;
}

Task<Result<ExecutionQueue::ExecutedEntry>> ExecutionQueue::execute_entry(
    const consensus::LogEntry& entry) {
  AppliedEntry effects = QFS_CO_TRY(co_await applier_.apply_entry(entry));
  changes_.push_changes(effects.changes);
  co_return ExecutedEntry{.effects = std::move(effects),
                          .volume = applier_.get_volume(),
                          .membership = entry.membership,
                          .invalidations = applier_.get_path_cache().get_last_invalidations(),
                          .was_offloaded = stage_.is_on_thread()};
}

void ExecutionQueue::deliver_outcome(Result<ExecutedEntry> outcome) {
  {
    const std::lock_guard lock(mutex_);
    mailbox_.awaits_snapshot = outcome && outcome->effects.changes.change_set.creates_snapshot;
    mailbox_.outcomes.push_back(std::move(outcome));
  }
  stage_.call_on_loop([this] { outcome_delivered_.notify_all(); });
}

// The pending changes cover every key that the tree's edits can change while the source is in use.
std::unique_ptr<btree::RecordSource> ExecutionQueue::open_source(Txid snapshot) {
  if (snapshot != kNewestRoot) return btree::ConcurrentReader::open(tree_, stage_, snapshot);
  std::unique_ptr<btree::RecordSource> tree = btree::ConcurrentReader::open(tree_, stage_);
  changes_.pop_changes(tree->get_txid());
  return changes_.open_source(std::move(tree));
}

}  // namespace quorumfs::fs
