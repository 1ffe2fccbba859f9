#include "consensus/recovery.h"

#include <limits>

#include "base/log.h"

namespace quorumfs::consensus {

Recovery::Recovery(ReplicaState& state, MembershipManager& membership_manager,
                   DiskVersion initial_disk_version)
    : state_(state),
      membership_manager_(membership_manager),
      initial_disk_version_(initial_disk_version) {
  // A master that lost its tree but not its log may also have lost chunks that it acknowledged.
  if (state.hard_state.disk_state != DiskState::verified || state.hard_state.claim_id != 0 ||
      state.has_log_gap()) {
    start_renewal();
  }
}

void Recovery::check_disk_version(const Peer& peer, DiskVersion version) {
  if (state_.hard_state.disk_state != DiskState::unverified || version <= initial_disk_version_) {
    return;
  }
  QFS_LOG(warning, "the disk of {} is older than {} has seen it: write_sequence={} expected={}",
          state_.self.name, peer.node.name, initial_disk_version_.write_sequence,
          version.write_sequence);
  state_.hard_state.disk_state = DiskState::stale;
}

void Recovery::check_sole_voter(const Peer& peer, const LogPosition& commit) {
  const Membership& membership = state_.log.get_membership();
  if (state_.hard_state.disk_state == DiskState::stale || count_voters(membership) != 1 ||
      !is_voter(membership, state_.self.id) || state_.log.can_merge_after(commit)) {
    return;
  }
  QFS_LOG(warning, "the disk of {} lacks an entry that {} has committed: term={} txid={}",
          state_.self.name, peer.node.name, commit.term, commit.txid);
  state_.hard_state.disk_state = DiskState::stale;
  state_.sequencer = {};
  start_renewal();
}

void Recovery::check_incarnation(uint64_t incarnation, uint64_t claim_id) {
  HardState& hard_state = state_.hard_state;
  if (incarnation <= hard_state.incarnation || state_.is_superseded) return;
  if (claim_id == 0 || claim_id != hard_state.claim_id) {
    if (std::exchange(hard_state.disk_state, DiskState::stale) != DiskState::stale) {
      QFS_LOG(warning, "{} was superseded by another disk: incarnation={} current_incarnation={}",
              state_.self.name, hard_state.incarnation, incarnation);
    }
    state_.is_superseded = state_.has_served;
    if (state_.is_superseded) return cancel_renewal();
    start_renewal();
  }
  hard_state.incarnation = incarnation;
}

void Recovery::check_volume() {
  const VolumeId volume = state_.identity.get_volume();
  const MemoryLog& log = state_.log;
  if (log.get_commit_txid() > 0 || volume == kNoVolume ||
      state_.hard_state.disk_state == DiskState::stale ||
      (log.get_last().txid > 0 && can_be_same_volume(get_volume(log.get_membership()), volume))) {
    return;
  }
  QFS_LOG(info, "{} joins a volume that already exists: volume={}", state_.self.name,
          format_volume_id(volume));
  state_.hard_state.disk_state = DiskState::stale;
  start_renewal();
}

void Recovery::observe_applied_state(const AppliedState& applied) {
  if (!renewal_ || renewal_->target) return;
  const Member* member = find_member(applied.membership, state_.self.id);
  if (member == nullptr || member->request_id != renewal_->request_id) return;
  renewal_->target = Target{applied.position.txid, applied.membership.epoch, member->incarnation};
  state_.acknowledged_txid = applied.position.txid;
  stop_requests();
}

Status Recovery::trust_disk() {
  if (state_.hard_state.disk_state == DiskState::stale) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk of {} is known to be empty, older or damaged", state_.self.name);
  }
  state_.hard_state.disk_state = DiskState::verified;
  state_.secured_txid = std::numeric_limits<Txid>::max();
  return {};
}

void Recovery::run_step() {
  if (!renewal_) return;
  HardState& hard_state = state_.hard_state;
  const std::optional<Target>& target = renewal_->target;
  if (!target) {
    // The next start must recognize an incarnation that this one obtains.
    if (!renewal_->change_id && state_.durable_hard_state.claim_id == hard_state.claim_id) {
      renewal_->change_id = membership_manager_.start_change(
          RenewIncarnation{renewal_->request_id, hard_state.claim_id});
    }
    return;
  }
  if (!state_.log.is_durable(target->txid) || state_.has_unsecured_data()) return;
  if (hard_state.disk_state == DiskState::stale && state_.data_epoch < target->epoch) return;
  QFS_LOG(info, "{} has caught up: txid={} incarnation={}", state_.self.name, target->txid,
          target->incarnation);
  hard_state.disk_state = DiskState::verified;
  hard_state.incarnation = target->incarnation;
  hard_state.claim_id = 0;
  renewal_.reset();
}

void Recovery::start_renewal() {
  cancel_renewal();
  renewal_ = Renewal{.request_id = state_.random()};
  if (state_.hard_state.claim_id == 0) state_.hard_state.claim_id = renewal_->request_id;
}

void Recovery::cancel_renewal() {
  if (renewal_) stop_requests();
  renewal_.reset();
}

void Recovery::stop_requests() {
  if (renewal_->change_id) membership_manager_.forget_change(*renewal_->change_id);
  renewal_->change_id.reset();
}

}  // namespace quorumfs::consensus
