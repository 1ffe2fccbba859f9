#include "client/routing/acknowledgement_table.h"

namespace quorumfs::client {

bool AcknowledgementTable::proves_commit(const TentativeResult& result) const {
  QuorumCounter counter;
  for (const Voter& voter : result.voters) counter.add_voter(find_answer(voter, result));
  return counter.has_quorum();
}

// The log of another term may hold another entry at that txid, and a process of another incarnation
// may have been replaced.
std::optional<DiskState> AcknowledgementTable::find_answer(const Voter& voter,
                                                           const TentativeResult& result) const {
  const auto entry = acknowledgements_.find(voter.node);
  if (entry == acknowledgements_.end()) return std::nullopt;
  const auto& [sender, disk_state, term, durable_txid] = entry->second;
  if (sender.incarnation != voter.incarnation) return std::nullopt;
  if (term != result.term || durable_txid < result.txid) return std::nullopt;
  return disk_state;
}

}  // namespace quorumfs::client
