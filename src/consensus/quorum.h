#pragma once

#include <absl/functional/function_ref.h>

#include "consensus/log_status.h"

namespace quorumfs::consensus {

// Returns nullptr if `id` is not a member.
const Member* find_member(const Membership& membership, NodeId id);

// Returns the volume of a membership from a log entry, or kNoVolume for an unknown membership.
VolumeId get_volume(const Membership& membership);

bool is_voter(const Membership& membership, NodeId id);
size_t count_voters(const Membership& membership);

// The disk state with which a master answered, or kNoAnswer.
using Answer = std::optional<DiskState>;
constexpr Answer kNoAnswer;

// Applies QuorumCounter to the voters of `membership`.
bool has_quorum(const Membership& membership, absl::FunctionRef<Answer(NodeId)> get_answer);

}  // namespace quorumfs::consensus
