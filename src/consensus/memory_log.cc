#include "consensus/memory_log.h"

#include <algorithm>

namespace quorumfs::consensus {
namespace {

uint64_t get_memory_size(const EncodedEntry& entry) {
  return sizeof entry + entry.bytes.size() + entry.commands.size() * sizeof(Buffer);
}

}  // namespace

const MemoryLog::Slot& MemoryLog::get_slot(Txid txid) const {
  QFS_ASSERT(txid > base_.txid && txid - base_.txid <= slots_.size(),
             "txid={} base_txid={} entry_count={}", txid, base_.txid, slots_.size());
  return slots_[txid - base_.txid - 1];
}

const LogPosition& MemoryLog::get_position(Txid txid) const {
  return txid == base_.txid ? base_ : get_entry(txid)->position;
}

bool MemoryLog::contains(const LogPosition& position) const {
  return position.txid >= base_.txid && position.txid <= get_last().txid &&
         get_position(position.txid) == position;
}

uint64_t MemoryLog::get_size_after(Txid txid) const {
  txid = std::max(txid, base_.txid);
  return txid >= get_last().txid ? 0 : appended_size_ - get_slot(txid + 1).preceding_size;
}

EntryBatch MemoryLog::read_batch(Txid previous_txid, uint64_t max_size) const {
  EntryBatch batch{.previous = get_position(previous_txid)};
  uint64_t size = 0;
  for (Txid txid = previous_txid; txid < get_last().txid; ++txid) {
    const EncodedEntry& entry = *get_entry(txid + 1);
    size += get_memory_size(entry);
    if (size > max_size && !batch.entries.empty()) break;
    batch.entries.push_back(entry.bytes);
  }
  batch.commit_txid = std::min(commit_txid_, batch.get_last_txid());
  return batch;
}

LogSummary MemoryLog::make_summary() const {
  LogSummary summary{.commit_txid = commit_txid_};
  for (Txid txid = commit_txid_; txid < get_last().txid; ++txid) {
    summary.uncommitted.push_back(get_position(txid + 1));
  }
  return summary;
}

Txid MemoryLog::find_common_txid(const LogSummary& summary) const {
  Txid txid = std::clamp(summary.commit_txid, base_.txid, get_last().txid);
  for (const LogPosition& position : summary.uncommitted) {
    if (contains(position)) txid = position.txid;
  }
  return txid;
}

void MemoryLog::append_entry(EntryPointer entry) {
  QFS_ASSERT(entry->position.txid == get_last().txid + 1, "txid={} last_txid={}",
             entry->position.txid, get_last().txid);
  if (entry->membership) {
    memberships_.push_back({entry->position.txid, *entry->membership});
    ++membership_version_;
  }
  const uint64_t size = get_memory_size(*entry);
  slots_.push_back({std::move(entry), appended_size_});
  appended_size_ += size;
}

bool MemoryLog::can_merge_after(const LogPosition& previous) const {
  return previous.txid < base_.txid || contains(previous);
}

Status MemoryLog::merge_batch(const EntryBatch& batch) {
  std::vector<EntryPointer> entries = QFS_TRY(decode_entries(batch));
  for (EntryPointer& entry : entries) {
    const LogPosition position = entry->position;
    if (can_merge_after(position)) continue;
    if (position.txid <= commit_txid_) {
      return make_error(ErrorCode::corruption,
                        "log entry conflicts with a committed one: txid={} term={} commit_txid={}",
                        position.txid, position.term, commit_txid_);
    }
    truncate_after(position.txid - 1);
    append_entry(std::move(entry));
  }
  advance_commit(std::min(batch.commit_txid, batch.get_last_txid()));
  return {};
}

void MemoryLog::truncate_after(Txid txid) {
  QFS_ASSERT(txid >= commit_txid_, "truncating a committed entry: txid={} commit_txid={}", txid,
             commit_txid_);
  appended_size_ -= get_size_after(txid);
  slots_.resize(txid - base_.txid);
  durable_txid_ = std::min(durable_txid_, txid);
  while (memberships_.back().txid > txid) {
    memberships_.pop_back();
    ++membership_version_;
  }
}

void MemoryLog::reset(const LogPosition& base) {
  base_ = base;
  slots_.clear();
  commit_txid_ = durable_txid_ = base_.txid;
  is_base_durable_ = false;
  memberships_.assign(1, {});
  ++membership_version_;
}

void MemoryLog::install_state(const AppliedState& state) {
  if (!contains(state.position)) reset(state.position);
  advance_commit(state.position.txid);
  if (memberships_.front().txid <= state.position.txid) {
    memberships_.front().membership = state.membership;
    ++membership_version_;
  }
}

void MemoryLog::advance_commit(Txid txid) {
  while (commit_txid_ < std::min(txid, get_last().txid)) {
    ++commit_txid_;
    commit_history_.record_commit(get_position(commit_txid_).term, commit_txid_);
  }
  while (memberships_.size() > 1 && memberships_[1].txid <= commit_txid_) {
    memberships_.erase(memberships_.begin());
  }
}

void MemoryLog::merge_commit_history(const CommitHistory& history) {
  for (const auto& [term, txid] : history.term_ends) commit_history_.record_commit(term, txid);
  for (Txid txid = get_last().txid; txid > commit_txid_; --txid) {
    if (commit_history_.proves_commit(get_position(txid))) advance_commit(txid);
  }
}

void MemoryLog::mark_durable(const LogPosition& position) {
  if (!contains(position)) return;
  durable_txid_ = position.txid;
  is_base_durable_ = true;
}

void MemoryLog::evict_entries(Txid max_txid, uint64_t retained_size) {
  QFS_ASSERT(max_txid <= commit_txid_, "max_txid={} commit_txid={}", max_txid, commit_txid_);
  while (base_.txid < max_txid && get_size_after(base_.txid) > retained_size) {
    base_ = slots_.front().entry->position;
    slots_.pop_front();
  }
  if (durable_txid_ < base_.txid) {
    durable_txid_ = base_.txid;
    is_base_durable_ = false;
  }
}

}  // namespace quorumfs::consensus
