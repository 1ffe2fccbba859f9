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
  if (state.hard_state.disk_state != DiskState::verified || state.has_log_gap()) {
    change_id_ = membership_manager.start_change(RenewIncarnation{state.run_id});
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

void Recovery::observe_applied_state(const AppliedState& applied) {
  if (!change_id_) return;
  const Member* member = find_member(applied.membership, state_.self.id);
  if (member == nullptr || member->run_id != state_.run_id) return;
  target_ = Target{applied.position.txid, applied.membership.epoch, member->incarnation};
  state_.acknowledged_txid = target_->txid;
  membership_manager_.forget_change(*change_id_);
  change_id_.reset();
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
  if (!target_ || !state_.log.is_durable(target_->txid) || state_.has_unsecured_data()) return;
  if (state_.hard_state.disk_state == DiskState::stale && state_.data_epoch < target_->epoch) {
    return;
  }
  QFS_LOG(info, "{} has caught up: txid={} incarnation={}", state_.self.name, target_->txid,
          target_->incarnation);
  state_.hard_state.disk_state = DiskState::verified;
  state_.hard_state.incarnation = target_->incarnation;
  target_.reset();
}

}  // namespace quorumfs::consensus
