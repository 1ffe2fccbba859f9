#pragma once

#include "base/notifier.h"
#include "btree/latch.h"
#include "btree/page.h"

namespace quorumfs::btree {

// What the EvictionPolicy knows about a page. A ConcurrentReader changes the first two fields, so
// the loop accesses them atomically or under the structure latch.
struct PageUsage {
  uint32_t access_tick = 0;
  uint8_t access_count = 0;
  bool is_protected = false;
};

// One page in memory. Its bytes directly follow this object. The cache does not evict a frame that
// has another owner.
struct Frame : AutoUnlinkHook {
  enum class State : uint8_t { loading, failed, clean, dirty, writing };

  char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
  Page get_page() { return {get_bytes(), page_size}; }

  Status load_status;
  Notifier load_finished;
  uint64_t dirty_sequence = 0;  // Orders frames by the time at which they became dirty.

  // Every access needs these, so they are next to the page's header.
  PageNumber page_number = 0;
  Generation birth_generation = 0;
  uint32_t page_size = 0;
  State state = State::loading;
  // While it is set, another thread reads the bytes, `page_number` and `birth_generation`.
  bool has_running_write = false;
  bool is_loaded = false;  // Guarded by the structure latch.
  Latch leaf_latch;        // Guards the bytes of a leaf.
  PageUsage usage;
};

}  // namespace quorumfs::btree
