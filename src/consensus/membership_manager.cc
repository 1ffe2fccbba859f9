#include "consensus/membership_manager.h"

#include "base/log.h"

namespace quorumfs::consensus {
namespace {

constexpr Duration kRequestInterval = 20ms;
constexpr size_t kMaxDescriptorSize = kKiB;

Status check_new_member(const Membership& membership, const NodeDescriptor& node) {
  if (node.id == NodeId{} || node.role != NodeRole::master || node.name.empty() ||
      node.address.empty() ||
      node.name.size() + node.address.size() + node.rack.size() > kMaxDescriptorSize) {
    return make_error(ErrorCode::invalid_argument,
                      "a member needs the master role, an ID, and a name and address of at most {} "
                      "bytes: id={} name={:.100} address={:.100}",
                      kMaxDescriptorSize, node.id, node.name, node.address);
  }
  for (const Member& member : membership.members) {
    const NodeDescriptor& other = member.node;
    if (other.id == node.id || other.name == node.name || other.address == node.address) {
      return make_error(ErrorCode::already_exists,
                        "a member has the same ID, name or address: id={} name={} address={}",
                        other.id, other.name, other.address);
    }
  }
  if (membership.members.size() >= kMaxMemberCount) {
    return make_error(ErrorCode::invalid_argument, "too many masters: limit={}", kMaxMemberCount);
  }
  return {};
}

const Member* find_member_by_name(const Membership& membership, const std::string& name) {
  for (const Member& member : membership.members) {
    if (member.node.name == name) return &member;
  }
  return nullptr;
}

}  // namespace

uint64_t MembershipManager::start_change(MembershipChange change) {
  const uint64_t change_id = state_.random();
  changes_[change_id] = {.change = std::move(change)};
  return change_id;
}

void MembershipManager::handle_request(Peer& peer, const ChangeRequest& request) {
  if (std::optional<Status> result = advance_change(peer.node.id, request.change)) {
    state_.send_message(peer, ChangeResponse{request.change_id, std::move(*result)});
  }
}

void MembershipManager::handle_response(const ChangeResponse& response) {
  const auto pending = changes_.find(response.change_id);
  if (pending != changes_.end()) pending->second.result = response.status;
}

void MembershipManager::run_step() {
  for (auto& [change_id, pending] : changes_) {
    if (!pending.result) request_change(change_id, pending);
  }
  if (can_change_membership()) advance_non_voters();
}

void MembershipManager::request_change(uint64_t change_id, PendingChange& pending) {
  if (state_.is_sequencer()) {
    pending.result = advance_change(state_.self.id, pending.change);
  } else if (Peer* sequencer = state_.find_peer(state_.get_responsive_sequencer())) {
    if (state_.now >= pending.next_request_time) {
      pending.next_request_time = state_.now + kRequestInterval;
      state_.send_message(*sequencer, ChangeRequest{change_id, pending.change});
    }
    state_.schedule_step(pending.next_request_time);
  }
}

std::optional<Status> MembershipManager::advance_change(NodeId requester,
                                                        const MembershipChange& change) {
  if (!can_change_membership()) return std::nullopt;
  if (const auto* addition = std::get_if<AddMember>(&change)) {
    return advance_addition(addition->node);
  }
  if (const auto* removal = std::get_if<RemoveMember>(&change)) {
    return advance_removal(removal->name);
  }
  if (std::holds_alternative<AssignVolumeId>(change)) return advance_volume_assignment();
  // The requester sees its new incarnation in its applied state, and needs no response.
  renew_incarnation(requester, std::get<RenewIncarnation>(change));
  return std::nullopt;
}

std::optional<Status> MembershipManager::advance_addition(const NodeDescriptor& node) {
  const Member* member = find_member(state_.log.get_membership(), node.id);
  if (member != nullptr && member->node == node) {
    if (member->is_leaving) {
      return make_error(ErrorCode::busy, "the master is being removed: name={}", node.name);
    }
    if (member->is_voter && does_quorum_hold_data()) return Status();
    return std::nullopt;
  }
  Membership membership = state_.log.get_membership();
  if (Status status = check_new_member(membership, node); !status) return status;
  membership.members.push_back({.node = node, .is_voter = false});
  append_membership(std::move(membership));
  return std::nullopt;
}

std::optional<Status> MembershipManager::advance_removal(const std::string& name) {
  const Member* member = find_member_by_name(state_.log.get_membership(), name);
  if (member == nullptr) return Status();
  if (member->is_leaving) return std::nullopt;
  if (member->is_voter && count_voters(state_.log.get_membership()) == 1) {
    return make_error(ErrorCode::invalid_argument, "cannot remove the last master: name={}", name);
  }
  Member leaving = *member;
  leaving.is_voter = false;
  leaving.is_leaving = true;
  try_change_voters(replace_member(leaving));
  return std::nullopt;
}

std::optional<Status> MembershipManager::advance_volume_assignment() {
  Membership membership = state_.log.get_membership();
  if (membership.volume != kNoVolume) return Status();
  membership.volume = draw_upgraded_volume_id(state_.random);
  append_membership(std::move(membership));
  return std::nullopt;
}

void MembershipManager::renew_incarnation(NodeId id, const RenewIncarnation& renewal) {
  const Member* member = find_member(state_.log.get_membership(), id);
  if (member != nullptr && member->request_id != renewal.request_id) {
    Member renewed = *member;
    // Unlike a count, the epoch also rises across a removal and a new addition.
    renewed.incarnation = state_.log.get_membership().epoch + 1;
    renewed.request_id = renewal.request_id;
    renewed.claim_id = renewal.claim_id;
    append_membership(replace_member(renewed));
  }
}

void MembershipManager::advance_non_voters() {
  const Membership& current = state_.log.get_membership();
  for (const Member& member : current.members) {
    if (member.is_voter || !does_quorum_hold_data()) continue;
    if (member.is_leaving) {
      Membership membership = current;
      std::erase(membership.members, member);
      return append_membership(std::move(membership));
    }
    const Peer* peer = state_.find_peer(member.node.id);
    if (peer != nullptr && peer->detector.is_responsive() && peer->report.is_healthy &&
        peer->report.data_epoch >= current.epoch) {
      Member voter = member;
      voter.is_voter = true;
      if (try_change_voters(replace_member(voter))) return;
    }
  }
}

bool MembershipManager::can_change_membership() const {
  return state_.is_sequencer() && state_.has_committed_in_term() &&
         state_.log.is_membership_committed();
}

bool MembershipManager::does_quorum_hold_data() const {
  const Membership& membership = state_.log.get_membership();
  return state_.has_quorum_with(
      membership, state_.data_epoch >= membership.epoch, [&](const Peer& peer) {
        return peer.detector.is_reachable() && peer.report.data_epoch >= membership.epoch;
      });
}

Membership MembershipManager::replace_member(const Member& member) const {
  Membership membership = state_.log.get_membership();
  for (Member& other : membership.members) {
    if (other.node.id == member.node.id) other = member;
  }
  return membership;
}

// The previous change must be complete, and the new voters able to commit this one.
bool MembershipManager::try_change_voters(Membership membership) {
  if (!does_quorum_hold_data() || !state_.can_reach_quorum(membership)) return false;
  append_membership(std::move(membership));
  return true;
}

void MembershipManager::append_membership(Membership membership) {
  const size_t old_voter_count = count_voters(state_.log.get_membership());
  const size_t voter_count = count_voters(membership);
  QFS_ASSERT(
      can_change_membership() && voter_count > 0 &&
          std::max(voter_count, old_voter_count) - std::min(voter_count, old_voter_count) <= 1,
      "epoch={} voter_count={} old_voter_count={}", membership.epoch, voter_count, old_voter_count);
  ++membership.epoch;
  QFS_LOG(info, "changing the membership: epoch={} member_count={} voter_count={}",
          membership.epoch, membership.members.size(), voter_count);
  state_.create_entry(std::move(membership), {});
}

}  // namespace quorumfs::consensus
