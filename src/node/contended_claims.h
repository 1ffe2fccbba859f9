#pragma once

#include <absl/container/btree_map.h>

#include "fs/schema/claims.h"

namespace quorumfs::node {

// The claims that keep a node's subscribers from caching an inode. The node asks the masters to
// release each once its owner has stopped using it. It does no I/O.
class ContendedClaims {
 public:
  // `inode` is watched, and has the claim of `target`, whose record was written at `write_time`.
  void add_claim(fs::ClaimTarget target, InodeId inode, MonotonicTime write_time) {
    if (claims_.try_emplace(target, inode).second) {
      due_time_ = std::min(due_time_, write_time + fs::kMinClaimIdleTime);
    }
  }

  bool is_request_due(MonotonicTime now) const { return now >= due_time_; }

  // Returns an inode of each idle claim. `find_write_time` returns nullopt for a released one.
  template <typename FindWriteTime>
  std::vector<InodeId> take_request(MonotonicTime now, FindWriteTime find_write_time) {
    std::vector<InodeId> inodes;
    absl::erase_if(claims_, [&](const auto& claim) {
      const std::optional<MonotonicTime> write_time = find_write_time(claim.first);
      if (write_time && now >= *write_time + fs::kMinClaimIdleTime &&
          inodes.size() < kMaxReleasedClaimCount) {
        inodes.push_back(claim.second);
      }
      return !write_time;
    });
    due_time_ = claims_.empty() ? MonotonicTime::max() : now + kRequestInterval;
    return inodes;
  }

  // Call it when the owner of `target` has changed.
  void remove_claim(fs::ClaimTarget target) { claims_.erase(target); }

 private:
  static constexpr Duration kRequestInterval = 100ms;

  absl::btree_map<fs::ClaimTarget, InodeId> claims_;
  MonotonicTime due_time_ = MonotonicTime::max();
};

}  // namespace quorumfs::node
