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
  QuorumCounter counter;
  for (const Member& member : membership.members) {
    if (member.is_voter) counter.add_voter(get_answer(member.node.id));
  }
  return counter.has_quorum();
}

}  // namespace quorumfs::consensus
