#pragma once

#include <algorithm>
#include <vector>

#include "consensus/log_entry.h"

namespace quorumfs::consensus {

// The last committed txid of each recent term. It outlives the entries, and lets a master that is
// behind the log find out which of its own entries have committed.
struct CommitHistory {
  static constexpr size_t kMaxTermCount = 128;

  struct TermEnd {
    Term term = 0;
    Txid txid = 0;
  };

  void record_commit(Term term, Txid txid) {
    auto end = std::ranges::lower_bound(term_ends, term, {}, &TermEnd::term);
    if (end == term_ends.end() || end->term != term) end = term_ends.insert(end, {term, txid});
    end->txid = std::max(end->txid, txid);
    if (term_ends.size() > kMaxTermCount) term_ends.erase(term_ends.begin());
  }

  // A term has one sequencer, so a commit includes all the earlier entries of its term.
  bool proves_commit(const LogPosition& position) const {
    const auto end = std::ranges::find(term_ends, position.term, &TermEnd::term);
    return end != term_ends.end() && position.txid <= end->txid;
  }

  std::vector<TermEnd> term_ends;  // By ascending term.
};

}  // namespace quorumfs::consensus
