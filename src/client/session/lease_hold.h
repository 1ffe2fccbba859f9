#pragma once

#include <array>
#include <memory>

#include "protocol/file_types.h"

namespace quorumfs::client {

class Session;

// Postpones the release of the leases on a subdirectory and its parent, for a copy of the entry in
// a cache that a recall cannot clear. Other sessions' changes wait meanwhile, so a hold must be
// short. It does not restrain the holder's own mutations.
class LeaseHold {
 public:
  LeaseHold(std::shared_ptr<Session> session, InodeId parent, InodeId directory);
  LeaseHold(LeaseHold&&) = default;
  ~LeaseHold();

  // Returns true if the leases are certain to be in force from the start of the hold until `time`.
  bool is_valid_until(MonotonicTime time) const;

 private:
  std::shared_ptr<Session> session_;
  uint64_t epoch_;
  std::array<InodeId, 2> directories_;
};

}  // namespace quorumfs::client
