#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace quorumfs::mount {

// Decides whether a listing grants its entries. That saves a LOOKUP for each if the caller goes on
// to use them. Otherwise it only fills the kernel's cache, and each must be expired again later.
//
// The use of a granted entry is invisible. So a credit of listings runs out, and lookups that
// follow a listing without grants renew it.
class ListingPolicy {
 public:
  // Returns true if the listing that the thread begins should grant its entries.
  bool record_listing(pid_t thread_id, InodeId directory, MonotonicTime now) {
    if (now > std::exchange(last_listing_time_, now) + kMaxListingInterval) {
      credit_ = std::max(credit_, kInitialCredit);
    }
    if (credit_ == 0) {
      get_probe(thread_id) = {thread_id, directory};
      return false;
    }
    --credit_;
    return true;
  }

  void record_lookup(pid_t thread_id, InodeId directory) {
    Probe& probe = get_probe(thread_id);
    if (probe.thread_id != thread_id) return;
    if (probe.directory != directory) {
      probe = {};
    } else if (++probe.lookup_count == kMinLookupCount) {
      credit_ = kRenewedCredit;
    }
  }

 private:
  static constexpr size_t kInitialCredit = 32;
  static constexpr size_t kRenewedCredit = 256;
  static constexpr size_t kMinLookupCount = 3;
  // After this pause, the next caller may be of another kind.
  static constexpr Duration kMaxListingInterval = 1s;

  // A thread's last listing without grants, and its lookups there since.
  struct Probe {
    pid_t thread_id = 0;
    InodeId directory{};
    size_t lookup_count = 0;
  };

  Probe& get_probe(pid_t thread_id) { return probes_[thread_id % probes_.size()]; }

  std::array<Probe, 64> probes_;
  size_t credit_ = kInitialCredit;
  MonotonicTime last_listing_time_;
};

}  // namespace quorumfs::mount
