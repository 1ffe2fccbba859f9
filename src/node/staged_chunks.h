#pragma once

#include <absl/container/btree_map.h>

#include "io/runtime.h"
#include "node/large_write_store.h"

namespace quorumfs::node {

// The chunks for which this master has issued a StagingTicket. One whose ticket is never used has
// no reference, and is reclaimed with the rest of its segment's garbage.
class StagedChunks {
 public:
  static constexpr Duration kLifetime = 5s;

  // The IDs follow `initial_id`. It is random, so that a ticket of an earlier process matches none.
  StagedChunks(Runtime& runtime, uint64_t initial_id) : runtime_(runtime), last_id_(initial_id) {}

  // Returns the ticket's ID.
  uint64_t add_chunk(uint64_t owner, StoredWrite write) {
    erase_expired_entries();
    entries_.emplace(++last_id_, Entry{owner, std::move(write), runtime_.get_time() + kLifetime});
    return last_id_;
  }

  std::optional<StoredWrite> take_chunk(uint64_t owner, uint64_t id) {
    erase_expired_entries();
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.owner != owner) return std::nullopt;
    return std::move(entries_.extract(entry).mapped().write);
  }

 private:
  struct Entry {
    uint64_t owner = 0;
    StoredWrite write;
    MonotonicTime expiry_time;
  };

  void erase_expired_entries() {
    while (!entries_.empty() && entries_.begin()->second.expiry_time <= runtime_.get_time()) {
      entries_.erase(entries_.begin());
    }
  }

  Runtime& runtime_;
  uint64_t last_id_;
  absl::btree_map<uint64_t, Entry> entries_;
};

}  // namespace quorumfs::node
