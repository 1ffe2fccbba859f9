#pragma once

#include <absl/functional/function_ref.h>

#include "consensus/log_status.h"

namespace quorumfs::consensus {

// Returns nullptr if `id` is not a member.
const Member* find_member(const Membership& membership, NodeId id);

bool is_voter(const Membership& membership, NodeId id);
size_t count_voters(const Membership& membership);

// What a voter outside a set contributes to that set's quorum: as little as a stale one.
constexpr DiskState kNotCounted = DiskState::stale;

// Returns whether a set of voters contains a majority that has forgotten nothing, even if the
// largest minority of the voters has unverified disks that are older copies. Votes,
// acknowledgements and read barriers all use this rule. `get_disk_state` defines the set.
bool has_quorum(const Membership& membership, absl::FunctionRef<DiskState(NodeId)> get_disk_state);

}  // namespace quorumfs::consensus
