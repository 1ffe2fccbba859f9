#include "client/staging/subtree_policy.h"

namespace quorumfs::client {
namespace {

constexpr Duration kAgingInterval = 1min;
constexpr size_t kMaxOwnDirectoryCount = 32'768;  // In each of the two sets.

constexpr uint64_t kMinRemovalCount = 3;
constexpr Duration kMaxRemovalPause = 1s;

// A lease costs about four requests, so one that ends with fewer changes was hardly of use. Each
// such lease doubles the number of changes that pass before the next.
constexpr uint64_t kMinUsefulChangeCount = 16;
constexpr uint64_t kMaxPenalty = 63;
constexpr Duration kPenaltyDuration = 2s;

}  // namespace

InodeId SubtreePolicy::select_root(const Operation& change, InodeId base, MonotonicTime now) {
  const bool is_unlink = std::holds_alternative<operation::Unlink>(change);
  InodeId root{};
  if (std::holds_alternative<operation::Create>(change)) {
    if (is_own_directory(base, now)) root = base;
  } else if (is_unlink || std::holds_alternative<operation::RemoveDirectory>(change)) {
    // The last rmdir of `rm -r` must not lease the directory that stays. A removal after it shows
    // that the walk goes on there.
    const InodeId parent = std::exchange(removal_parent_, {});
    if (removal_count_ > kMinRemovalCount) {
      root = parent > kRootInode ? parent : is_unlink ? base : InodeId{};
    }
  }
  if (root <= kRootInode) return {};
  if (now >= penalty_time_ + kPenaltyDuration) penalty_ = remaining_skip_count_ = 0;
  if (remaining_skip_count_ == 0) return root;
  --remaining_skip_count_;
  return {};
}

bool SubtreePolicy::is_own_directory(InodeId directory, MonotonicTime now) {
  age_directories(now);
  if (older_own_directories_.erase(directory) > 0) own_directories_.insert(directory);
  return own_directories_.contains(directory);
}

void SubtreePolicy::record_own_directory(InodeId directory, MonotonicTime now) {
  age_directories(now);
  own_directories_.insert(directory);
}

void SubtreePolicy::age_directories(MonotonicTime now) {
  if (now < aging_time_ && own_directories_.size() < kMaxOwnDirectoryCount) return;
  if (now >= aging_time_ + kAgingInterval) own_directories_.clear();
  older_own_directories_ = std::exchange(own_directories_, {});
  aging_time_ = now + kAgingInterval;
}

void SubtreePolicy::record_removal(MonotonicTime now) {
  if (now > std::exchange(removal_time_, now) + kMaxRemovalPause) {
    removal_count_ = 0;
    removal_parent_ = {};
  }
  ++removal_count_;
}

void SubtreePolicy::record_disturbance(uint64_t change_count, MonotonicTime now) {
  penalty_ = change_count >= kMinUsefulChangeCount ? 0 : std::min(2 * penalty_ + 1, kMaxPenalty);
  remaining_skip_count_ = penalty_;
  penalty_time_ = now;
}

}  // namespace quorumfs::client
