#include "client/session/lease_hold.h"

#include "client/session/session.h"

namespace quorumfs::client {

LeaseHold::LeaseHold(std::shared_ptr<Session> session, InodeId parent, InodeId directory)
    : session_(std::move(session)),
      epoch_(session_->get_leases()->get_epoch()),
      directories_{parent, directory} {
  for (const InodeId inode : directories_) session_->get_leases()->add_hold(inode);
}

LeaseHold::~LeaseHold() {
  if (!session_) return;
  for (const InodeId inode : directories_) session_->get_leases()->remove_hold(inode);
}

bool LeaseHold::is_valid_until(MonotonicTime time) const {
  const LeaseCache& leases = *session_->get_leases();
  return !session_->has_ended() && leases.get_epoch() == epoch_ && leases.is_term_valid(time);
}

}  // namespace quorumfs::client
