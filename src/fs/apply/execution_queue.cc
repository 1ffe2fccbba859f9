#include "fs/apply/execution_queue.h"

namespace quorumfs::fs {
namespace {

// Each read of an execution searches every entry in the queue.
constexpr size_t kMaxEntryCount = 16;

}  // namespace

ExecutionQueue::ExecutionQueue(Runtime& runtime, SourceOpener open_tree)
    : open_tree_(std::move(open_tree)), applier_(runtime, [this](Txid snapshot) {
        auto source = open_tree_(snapshot);
        return snapshot == kNewestRoot ? changes_.open_source(std::move(source))
                                       : std::move(source);
      }) {}

Task<Result<consensus::AppliedState>> ExecutionQueue::load_applied_state() {
  QFS_ASSERT(entries_.empty(), "entry_count={}", entries_.size());
  consensus::AppliedState state = QFS_CO_TRY(co_await applier_.load_applied_state());
  volume_ = applier_.get_volume();
  membership_ = state.membership;
  co_return state;
}

bool ExecutionQueue::can_execute_entry() const {
  return entries_.empty() || (entries_.size() < kMaxEntryCount &&
                              !entries_.back().effects.changes.change_set.creates_snapshot);
}

Task<Status> ExecutionQueue::execute_entry(const consensus::LogEntry& entry) {
  QFS_ASSERT(can_execute_entry(), "txid={}", entry.position.txid);
  AppliedEntry effects = QFS_CO_TRY(co_await applier_.apply_entry(entry));
  entries_.push_back({std::move(effects), applier_.get_volume(), entry.membership});
  changes_.push_changes(entries_.back().effects.changes.change_set);
  co_return {};
}

AppliedEntry& ExecutionQueue::get_effects(const consensus::LogPosition& position) {
  const size_t index = position.txid - volume_.position.txid - 1;
  QFS_ASSERT(index < entries_.size() && entries_[index].volume.position == position,
             "the entry is not executed: term={} txid={} tree_txid={} entry_count={}",
             position.term, position.txid, volume_.position.txid, entries_.size());
  return entries_[index].effects;
}

AppliedEntry ExecutionQueue::take_oldest_effects() {
  changes_.pop_changes();
  ExecutedEntry entry = std::move(entries_.front());
  entries_.pop_front();
  volume_ = entry.volume;
  if (entry.membership) membership_ = std::move(*entry.membership);
  return std::move(entry.effects);
}

void ExecutionQueue::discard_entries() {
  changes_.clear();
  entries_.clear();
  applier_.discard_caches();
}

const consensus::Membership& ExecutionQueue::get_newest_membership() const {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->membership) return *entry->membership;
  }
  return membership_;
}

}  // namespace quorumfs::fs
