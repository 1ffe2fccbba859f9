#pragma once

#include <string>
#include <vector>

#include "consensus/log_entry.h"
#include "protocol/quorum_rule.h"

namespace quorumfs::consensus {

using quorumfs::DiskState;

enum class Availability : uint8_t {
  serving,
  electing,     // A majority is reachable and a takeover is in progress.
  no_quorum,    // No majority that can commit is reachable.
  catching_up,  // This master must not answer yet. Others may.
};

struct LogStatus {
  Availability availability = Availability::catching_up;
  std::string reason;  // In plain words, unless the master is serving.
  DiskState disk_state = DiskState::stale;
  NodeId sequencer{};  // Zero if unknown.
  Term term = 0;
  Txid commit_txid = 0;
  Txid durable_txid = 0;
  Duration disk_latency{};
  uint64_t takeover_count = 0;  // Changes of sequencer seen since this master started.
  Duration clock_error{};       // How far the local clock is ahead, or zero if it agrees.
  Membership membership;
  bool has_gap = false;                // The log starts after the applied state.
  size_t unreachable_voter_count = 0;  // Those that have not answered for several seconds.
  Duration peer_round_trip{};          // The median over the peers that respond.
};

}  // namespace quorumfs::consensus
