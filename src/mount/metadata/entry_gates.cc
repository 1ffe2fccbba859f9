#include "mount/metadata/entry_gates.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kCheckInterval = 2ms;
// The kernel rounds a timeout up and includes its last tick, and the clock may be a tick behind.
constexpr int kExtraTickCount = 3;
// The CallerTable lists the replies of dead daemons under this key.
constexpr std::pair kOldGroupKey{InodeId{}, ReplyKind::lookup};

}  // namespace

EntryGates::EntryGates(Runtime& runtime, GrantTimer& timer, CallerTable& callers,
                       bool may_have_left_entries)
    : runtime_(runtime),
      timer_(timer),
      callers_(callers),
      lifetime_(kWindowGrantTimeout + kExtraTickCount * timer.get_tick_length()) {
  if (may_have_left_entries) {
    groups_[kOldGroupKey] = {timer.get_kernel_time() + lifetime_, /*is_revoked=*/true};
  }
}

bool EntryGates::add_entry(Upcall& upcall, InodeId directory, ReplyKind kind) {
  if (!callers_.can_track_thread(upcall.thread_id) || groups_[{directory, kind}].is_revoked) {
    return false;
  }
  callers_.add_reply(upcall, directory, kind);
  return true;
}

void EntryGates::record_applied_reply(const CallerTable::Reply& reply) {
  const auto group = groups_.find(GroupKey{reply.inode, reply.kind});
  if (group != groups_.end()) group->second.expiry_time = timer_.get_kernel_time() + lifetime_;
}

void EntryGates::revoke_entries(InodeId directory, ReplyKind kind) {
  const auto group = groups_.find(GroupKey{directory, kind});
  if (group != groups_.end()) group->second.is_revoked = true;
}

void EntryGates::revoke_all_entries() {
  for (auto& [key, group] : groups_) group.is_revoked = true;
}

bool EntryGates::is_open(InodeId directory) {
  return !is_blocking({directory, ReplyKind::lookup}) &&
         !is_blocking({directory, ReplyKind::absence}) && !is_blocking(kOldGroupKey);
}

Task<> EntryGates::wait_until_open(InodeId directory) {
  while (!is_open(directory)) co_await runtime_.sleep_for(kCheckInterval);
}

bool EntryGates::try_clear() {
  bool have_all_expired = true;
  for (const auto& [key, group] : groups_) have_all_expired &= has_expired(key, group);
  if (have_all_expired) groups_.clear();
  return have_all_expired;
}

// Nothing blocks between the reply and the start of its timeout, since the kernel has the inode
// already. A caller that is blocked is therefore in a later step, and may wait for the gate.
bool EntryGates::has_expired(GroupKey key, const Group& group) {
  return callers_.retire_resumed_replies(key.first, key.second) &&
         timer_.get_kernel_time() >= group.expiry_time;
}

bool EntryGates::is_blocking(GroupKey key) {
  const auto group = groups_.find(key);
  return group != groups_.end() && group->second.is_revoked && !has_expired(key, group->second);
}

}  // namespace quorumfs::mount
