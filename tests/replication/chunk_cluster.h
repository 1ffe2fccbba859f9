#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "fs/schema/chunk_table.h"
#include "replication/chunks/chunk_service.h"
#include "support/random_chunks.h"
#include "support/simulation.h"

namespace quorumfs::replication {

// The chunk services and trees of five masters, a slave and two caches. A model of the chunk table
// takes the place of the log and of apply.
class ChunkCluster : public testing::Test {
 protected:
  static constexpr size_t kMasterCount = 5;
  static constexpr size_t kSlaveIndex = 5;
  static constexpr size_t kCacheIndex = 6;

  struct Node {
    NodeDescriptor descriptor;
    SimulatedMachine& machine;
    SimulatedDisk& disk;
    std::vector<NodeDescriptor> sources;
    std::vector<NodeDescriptor> fallback_sources;
    bool is_live = true;
    bool is_stale = false;
    bool applies_transactions = true;
    bool writes_checkpoints = true;
    ChunkService* service = nullptr;  // The pointers are set while the process runs.
    ChunkReplica* replica = nullptr;
    MasterChunkReplica* master = nullptr;
    btree::Tree* tree = nullptr;
    Notifier transaction_added;
  };

  explicit ChunkCluster(uint64_t seed = 1);
  ~ChunkCluster() override;

  // The node receives the transactions since its checkpoint as a resync.
  void start_node(Node& node);
  void restart_node(Node& node);

  Result<fs::StoredChunk> store_chunk(Node& node, size_t size = 100'000);
  Status commit_chunk(const fs::StoredChunk& stored);
  ChunkReference write_chunk(Node& node, size_t size = 100'000);
  ChunkReference write_embedded_chunk(size_t size);
  void free_chunk(ChunkId id);
  void seal_segment(SegmentId id);

  Status read_chunk(Node& node, const ChunkReference& chunk);
  void wait_for_data(Node& node);
  static std::string get_path(const ChunkReference& chunk);
  static uint64_t get_file_offset(const ChunkReference& chunk);
  static double get_metric(const Node& node, std::string_view name);
  static void damage_chunk(Node& node, const ChunkReference& chunk);
  static bool has_durable_copy(const SimulatedDisk::Image& image, const ChunkReference& chunk);
  size_t count_durable_copies(const ChunkReference& chunk) const;
  size_t count_missing_chunks(const Node& node) const;
  static uint64_t get_segment_disk_usage(const Node& node);

  Simulation simulation;
  Random& random = simulation.get_random();
  std::deque<Node> nodes;
  consensus::Membership membership{.epoch = 1};
  std::map<ChunkId, ChunkReference> chunks;
  std::map<SegmentId, fs::SegmentRecord> segments;

 private:
  struct Transaction {
    std::map<std::string, std::optional<std::string>> changes;
    std::vector<fs::EmbeddedChunk> embedded_chunks;
  };

  Transaction& add_transaction(SegmentId changed_segment);
  Transaction& add_chunk(const ChunkReference& chunk);
  Task<> run_process(Node& node);
  Task<> follow_transactions(Node& node, btree::Tree& tree);
  Task<btree::ChangeSet> apply_next_transaction(btree::Tree& tree);

  std::deque<Transaction> transactions_;
  SegmentId embedded_segment_{1};
};

}  // namespace quorumfs::replication
