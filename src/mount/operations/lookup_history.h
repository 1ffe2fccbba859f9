// The latest lookups of each calling thread. See journal/mount-rename-race.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <utility>

#include "protocol/file_types.h"

namespace quorumfs::mount {

class LookupHistory {
 public:
  struct Lookup {
    size_t entry_hash = 0;  // Of the parent and the name.
    InodeId inode{};        // Zero if the lookup failed or was answered with an alias.
  };

  // The last results for the last two distinct names.
  struct Lookups {
    Lookup previous;
    Lookup current;
    uint32_t attempted_move = 0;    // The alias number of a DirectoryTable::Move.
    bool may_be_restarted = false;  // The thread's system call may already have met ESTALE.
  };

  // The reference is valid until the next call.
  Lookups& get_lookups(pid_t thread_id) {
    if (recent_.size() >= kMaxThreadCount) older_ = std::exchange(recent_, {});
    const auto [entry, is_new] = recent_.try_emplace(thread_id);
    if (is_new && older_.contains(thread_id)) entry->second = older_.at(thread_id);
    return entry->second;
  }

 private:
  // A thread is forgotten only after this many other threads have made lookups.
  static constexpr size_t kMaxThreadCount = 16384;

  absl::flat_hash_map<pid_t, Lookups> recent_;
  absl::flat_hash_map<pid_t, Lookups> older_;
};

}  // namespace quorumfs::mount
