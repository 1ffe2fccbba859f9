#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/ids.h"

namespace quorumfs::mount {

// The results for the last two distinct names that each recent thread has looked up, in memory that
// survives the daemon's death at any instruction. It starts as zeros. A thread replaces another
// that has the same slot.
class SavedLookups {
 public:
  struct Lookup {
    uint64_t entry_hash = 0;  // Of the parent and the name.
    InodeId inode{};
    uint32_t generation = 0;  // Of the daemon that answered it.
  };

  // Returns the thread's last lookup of another name. That record is not written to, so a daemon
  // that repeats an interrupted call gets the same result.
  Lookup record_lookup(pid_t thread_id, Lookup lookup) {
    Slot& slot = slots_[static_cast<size_t>(thread_id) % kSlotCount];
    if (slot.thread_id != thread_id) {
      slot.lookups = {};
      slot.thread_id = thread_id;
    }
    size_t index = slot.current_index;
    if (slot.lookups[index].entry_hash != lookup.entry_hash) index ^= 1;
    slot.lookups[index] = lookup;
    slot.current_index.store(index, std::memory_order_release);
    return slot.lookups[index ^ 1];
  }

 private:
  // The default of kernel.pid_max on small machines, where no two threads then share a slot.
  static constexpr size_t kSlotCount = 32'768;

  struct Slot {
    std::atomic<pid_t> thread_id;
    std::atomic<uint8_t> current_index;
    std::array<Lookup, 2> lookups;
  };

  std::array<Slot, kSlotCount> slots_;
};

}  // namespace quorumfs::mount
