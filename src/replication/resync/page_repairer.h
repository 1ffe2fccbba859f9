#pragma once

#include <list>

#include "base/semaphore.h"
#include "btree/page_repair.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::replication {

// Repairs the pages of a tree whose reads have failed, while the node keeps serving all others. A
// leaf is rewritten with records from any other node. Other damage needs a copy of the whole tree.
class PageRepairer {
 public:
  enum class Outcome : uint8_t {
    intact,
    postponed,  // No node can help now, or the disk may still recover.
    needs_copy,
  };

  struct Callbacks {
    std::function<std::vector<NodeDescriptor>()> list_sources;  // Other masters and slaves.
    std::function<void()> request_copy;  // Repeated, with a back-off, while it has no effect.
  };

  PageRepairer(Runtime& runtime, Network& network, btree::Tree& tree, Callbacks callbacks);

  // Makes one attempt for each damaged page. A background task does that too.
  Task<Outcome> repair_pages();

  uint64_t get_restored_count() const { return restored_count_; }

 private:
  using Channels = std::list<RpcChannel>;

  Task<> run_repairs();
  Task<Outcome> repair_leaf(const btree::DamagedPage& page, Channels& channels);
  Task<bool> has_current_source(Channels& channels);

  Runtime& runtime_;
  Network& network_;
  btree::Tree& tree_;
  const Callbacks callbacks_;
  std::optional<MonotonicTime> damage_time_;  // Since when every attempt has left damage.
  uint64_t restored_count_ = 0;
  Semaphore repair_mutex_{1};
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
