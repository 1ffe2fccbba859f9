#include "consensus/quorum.h"

#include <algorithm>

#include "io/volume_id.h"

namespace quorumfs::consensus {

const Member* find_member(const Membership& membership, NodeId id) {
  for (const Member& member : membership.members) {
    if (member.node.id == id) return &member;
  }
  return nullptr;
}

VolumeId get_volume(const Membership& membership) {
  if (membership.members.empty()) return kNoVolume;
  return membership.volume == kNoVolume ? kUnnamedVolume : membership.volume;
}

bool is_voter(const Membership& membership, NodeId id) {
  const Member* member = find_member(membership, id);
  return member != nullptr && member->is_voter;
}

size_t count_voters(const Membership& membership) {
  return std::ranges::count_if(membership.members, &Member::is_voter);
}

bool has_quorum(const Membership& membership, absl::FunctionRef<Answer(NodeId)> get_answer) {
  size_t voter_count = 0;
  size_t verified_count = 0;
  size_t unverified_count = 0;
  size_t stale_count = 0;
  for (const Member& member : membership.members) {
    if (!member.is_voter) continue;
    const Answer answer = get_answer(member.node.id);
    ++voter_count;
    if (answer == DiskState::verified) ++verified_count;
    if (answer == DiskState::unverified) ++unverified_count;
    if (answer == DiskState::stale) ++stale_count;
  }
  const size_t majority = voter_count / 2 + 1;
  if (voter_count < majority + stale_count) return false;
  const size_t possibly_restored_count =
      std::min(unverified_count, voter_count - majority - stale_count);
  return verified_count + unverified_count >= majority + possibly_restored_count;
}

}  // namespace quorumfs::consensus
