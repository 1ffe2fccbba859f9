#include "io/process_identity.h"

#include <algorithm>

#include "base/log.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxRefusalCount = 256;
constexpr Duration kRefusalLifetime = 3s;
// A process that keeps running sends several heartbeats a second.
constexpr Duration kMaxRefusalGap = 1s;
constexpr Duration kMinConflictDuration = 1500ms;
constexpr Duration kLogInterval = 1min;

std::string describe_refusal(const std::string& name, const std::string& host, const Error& error) {
  return fmt::format("refuses {}{}{}: {}", name, host.empty() ? "" : " at ", host, error.message);
}

}  // namespace

Status ProcessIdentity::bind_volume(VolumeId volume) {
  if (!can_be_same_volume(stamp_.volume, volume)) {
    return make_error(ErrorCode::volume_mismatch,
                      "the node's directories hold data of two volumes: volume={} other_volume={}",
                      format_volume_id(stamp_.volume), format_volume_id(volume));
  }
  adopt_volume(volume);
  return {};
}

void ProcessIdentity::adopt_volume(VolumeId volume) {
  if (!can_become_volume(stamp_.volume, volume)) return;
  stamp_.volume = volume;
  volume_changed_.notify_all();
}

void ProcessIdentity::record_master_volume(const std::string& name, const SenderStamp& stamp) {
  if (stamp_.volume == kNoVolume && !stamp.is_volume_confirmed) {
    master_volumes_[name] = stamp.volume;
    const size_t master_count = std::ranges::count_if(
        master_volumes_, [&](const auto& entry) { return entry.second == stamp.volume; });
    if (master_count < adoption_threshold_) return;
  }
  adopt_volume(stamp.volume);
}

void ProcessIdentity::set_own_incarnation(uint64_t incarnation) {
  is_master_ = true;
  stamp_.incarnation = incarnation;
}

Status ProcessIdentity::check_sender(const PeerIdentity& peer, const SenderStamp& stamp) {
  const bool is_from_master = peer.role == CredentialRole::master;
  if (!is_master_ && is_from_master && stamp.is_volume_confirmed) {
    is_volume_replaced_ = !can_be_same_volume(stamp_.volume, stamp.volume);
    if (is_volume_replaced_) stamp_.is_volume_confirmed = false;
  }
  if (!can_be_same_volume(stamp_.volume, stamp.volume)) {
    return make_error(ErrorCode::volume_mismatch,
                      "it belongs to another volume, as after a reinstall or with the directory of "
                      "another cluster: its_volume={} own_volume={}",
                      format_volume_id(stamp.volume), format_volume_id(stamp_.volume));
  }
  if (is_master_) {
    if (!is_from_master) return {};
    record_master_volume(peer.name, stamp);
    return check_incarnation(peer, stamp.incarnation);
  }
  if (!is_from_master && peer.role != CredentialRole::read_node) return {};
  peer_volume_ = stamp.volume;
  if (stamp.is_volume_confirmed && !is_volume_replaced_) {
    adopt_volume(stamp.volume);
    confirm_volume();
  }
  return {};
}

Status ProcessIdentity::check_incarnation(const PeerIdentity& peer, uint64_t incarnation) const {
  const auto member = member_incarnations_.find(peer.name);
  if (member == member_incarnations_.end() || incarnation >= member->second) return {};
  return make_error(ErrorCode::superseded,
                    "that process was superseded by a replacement, so stop it: incarnation={} "
                    "current_incarnation={}",
                    incarnation, member->second);
}

bool ProcessIdentity::Refusal::is_current(MonotonicTime now) const {
  return now - last_time < kRefusalLifetime;
}

// Around any restart of a master, a few of its frames come from an earlier process or incarnation.
bool ProcessIdentity::Refusal::is_reportable() const {
  return error.code != ErrorCode::superseded || last_time - first_time >= kMinConflictDuration;
}

void ProcessIdentity::record_refusal(const PeerIdentity& peer, const Error& error,
                                     MonotonicTime now) {
  const std::tuple key(peer.name, peer.host, error.code);
  if (refusals_.size() >= kMaxRefusalCount && !refusals_.contains(key)) {
    refusals_.erase(std::ranges::min_element(refusals_, {}, [](const auto& entry) {
      return std::pair(entry.second.is_node, entry.second.last_time);
    }));
  }
  const auto [entry, is_new] = refusals_.try_emplace(key);
  Refusal& refusal = entry->second;
  if (is_new || now - refusal.last_time >= kMaxRefusalGap) refusal.first_time = now;
  refusal.last_time = now;
  refusal.error = error;
  refusal.is_node = peer.role == CredentialRole::master || peer.role == CredentialRole::read_node;
  if (!refusal.is_reportable() || now < refusal.next_log_time) return;
  refusal.next_log_time = now + kLogInterval;
  QFS_LOG(warning, "this process {}", describe_refusal(peer.name, peer.host, error));
}

std::vector<std::string> ProcessIdentity::list_refusals(MonotonicTime now) const {
  std::vector<std::string> descriptions;
  for (const auto& [key, refusal] : refusals_) {
    if (!refusal.is_node || !refusal.is_current(now) || !refusal.is_reportable()) continue;
    descriptions.push_back(describe_refusal(get<0>(key), get<1>(key), refusal.error));
  }
  return descriptions;
}

void ProcessIdentity::record_handshake(const PeerIdentity& peer, MonotonicTime now) {
  if (peer.role == CredentialRole::master || peer.role == CredentialRole::read_node) {
    handshake_times_[peer.name] = now;
  }
}

MonotonicTime ProcessIdentity::get_handshake_time(const std::string& node_name) const {
  const auto entry = handshake_times_.find(node_name);
  return entry == handshake_times_.end() ? MonotonicTime::min() : entry->second;
}

void ProcessIdentity::reset() {
  handshake_times_.clear();
  stamp_ = {};
  peer_volume_ = kNoVolume;
  history_ = {};
  is_master_ = false;
  is_volume_replaced_ = false;
  adoption_threshold_ = 1;
  master_volumes_.clear();
  member_incarnations_.clear();
  refusals_.clear();
}

}  // namespace quorumfs
