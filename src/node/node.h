#pragma once

#include <memory>
#include <vector>

#include "io/disk.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/admin_messages.h"

namespace quorumfs::node {

// The real or simulated machine. Everything in it outlives the node.
struct Environment {
  Runtime& runtime;
  Network& network;
  Disk& data_disk;
  Disk& log_disk;  // May be data_disk.
  RuntimeCounter& runtime_counter;
};

struct NodeOptions {
  NodeDescriptor self;
  std::string listen_address;
  // The nodes known from the configuration. The replicated membership overrides its masters.
  std::vector<NodeDescriptor> nodes;
  // True only on the first start of a master that `init` created. Then an empty disk holds the
  // start of a new cluster of the masters in `nodes`; otherwise an empty disk is stale.
  bool bootstraps = false;
  // Read nodes: the names of the preferred upstream nodes, best first.
  std::vector<std::string> upstreams;

  uint64_t page_cache_size = kGiB;

  // Applies when the tree is created. 8 KiB cuts the disk traffic of cache misses by about a
  // quarter, but costs more CPU per operation: choose it if the tree is far larger than
  // page_cache_size and the disk is the limit. See journal/btree-page-layout.md.
  uint64_t tree_page_size = 16 * kKiB;

  uint64_t feed_size = 128 * kMiB;  // The memory for recent transactions that followers poll.
  uint64_t log_size = 256 * kMiB;   // Masters.
  uint64_t capacity = 0;            // Masters: the volume's size. Zero derives it from the disks.
  uint64_t cache_size = 10 * kGiB;  // Caches: the limit of records and chunks on disk.
  uint64_t match_index_size = 256 * kMiB;  // Masters: memory. Zero disables matching.
  Duration checkpoint_interval = 5s;
};

// A running master, slave or cache. Destroying it is equivalent to a process crash.
class Node {
 public:
  virtual ~Node() = default;
  virtual NodeStatus get_status() = 0;

  // Stops serving and saves what shortens the next start. Only destruction may follow, at any time.
  virtual Task<> shut_down() { co_return; }
};

}  // namespace quorumfs::node
