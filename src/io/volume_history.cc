#include "io/volume_history.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr size_t kMaxAdoptedTermCount = 1024;

}  // namespace

HistoryPosition VolumeHistory::get_position() const {
  return term_starts_.empty() ? HistoryPosition() : HistoryPosition{term_starts_.back(), txid_};
}

HistoryMatch VolumeHistory::match_position(const HistoryPosition& position) const {
  if (position.txid == 0) return HistoryMatch::same;
  const auto next = std::ranges::upper_bound(term_starts_, position.txid, {}, &TermStart::txid);
  if (next == term_starts_.begin()) return HistoryMatch::unknown_term;
  const TermStart& start = *std::prev(next);
  if (start == position.term_start) {
    return position.txid <= txid_ ? HistoryMatch::same : HistoryMatch::later_in_term;
  }
  // The last txid that is known to lie in the term of `start`.
  const Txid end_txid = next == term_starts_.end() ? txid_
                        : is_complete_             ? next->txid - 1
                                                   : start.txid;
  return end_txid >= position.term_start.txid ? HistoryMatch::different
                                              : HistoryMatch::unknown_term;
}

void VolumeHistory::load_tree_history(std::vector<TermStart> term_starts, Txid txid) {
  term_starts_ = std::move(term_starts);
  term_starts_.insert(term_starts_.begin(), TermStart());
  txid_ = txid;
  is_complete_ = true;
}

bool VolumeHistory::adopt_position(const HistoryPosition& position) {
  if (match_position(position) == HistoryMatch::different) return false;
  if (is_complete_ || position.txid <= txid_) return true;
  if (term_starts_.empty() || term_starts_.back() != position.term_start) {
    if (term_starts_.size() == kMaxAdoptedTermCount) term_starts_.erase(term_starts_.begin());
    term_starts_.push_back(position.term_start);
  }
  txid_ = position.txid;
  return true;
}

}  // namespace quorumfs
