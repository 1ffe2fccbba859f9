#include "protocol/quorum_rule.h"

#include <algorithm>

namespace quorumfs {

void QuorumCounter::add_voter(std::optional<DiskState> answer) {
  ++voter_count_;
  if (answer == DiskState::verified) ++verified_count_;
  if (answer == DiskState::unverified) ++unverified_count_;
  if (answer == DiskState::stale) ++stale_count_;
}

bool QuorumCounter::has_quorum() const {
  const size_t majority = voter_count_ / 2 + 1;
  if (voter_count_ < majority + stale_count_) return false;
  const size_t possibly_restored_count =
      std::min(unverified_count_, voter_count_ - majority - stale_count_);
  return verified_count_ + unverified_count_ >= majority + possibly_restored_count;
}

}  // namespace quorumfs
