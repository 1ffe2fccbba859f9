#include "replication/chunk_cluster.h"

#include <absl/cleanup/cleanup.h>

#include "btree/tree.h"
#include "chunk/segment_files.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kCheckpointInterval = 2s;
constexpr uint64_t kStampSize = 2 * kDiskBlockSize;  // In each segment file.

}  // namespace

std::string ChunkCluster::get_path(const ChunkReference& chunk) {
  return chunk::get_segment_path("chunks", chunk.id.segment, chunk::SegmentLayout::framed);
}

uint64_t ChunkCluster::get_file_offset(const ChunkReference& chunk) {
  return chunk::get_data_offset(chunk::SegmentLayout::framed) + chunk.id.offset;
}

ChunkCluster::ChunkCluster(uint64_t seed) : simulation(seed) {
  for (uint32_t index = 0; index < kCacheIndex + 2; ++index) {
    const bool is_master = index < kMasterCount;
    const NodeRole read_role = index == kSlaveIndex ? NodeRole::slave : NodeRole::cache;
    const std::string name = fmt::format("node-{}", index);
    const NodeDescriptor descriptor{NodeId{index + 1}, name,
                                    is_master ? NodeRole::master : read_role, name + ":1"};
    SimulatedMachine& machine = simulation.add_machine(
        {name, is_master ? CredentialRole::master : CredentialRole::read_node});
    nodes.push_back({descriptor, machine, machine.get_disk()});
    if (is_master) membership.members.push_back({descriptor, 1});
  }
  for (Node& node : nodes) {
    for (const consensus::Member& member : membership.members) node.sources.push_back(member.node);
    start_node(node);
  }
  simulation.run_for(100ms);
}

ChunkCluster::~ChunkCluster() {
  for (Node& node : nodes) node.machine.crash_process();
}

void ChunkCluster::start_node(Node& node) {
  node.machine.spawn_task(run_process(node));
  ASSERT_TRUE(simulation.run_until([&] { return node.service != nullptr; }));
}

void ChunkCluster::restart_node(Node& node) {
  node.machine.crash_process();
  start_node(node);
}

Result<fs::StoredChunk> ChunkCluster::store_chunk(Node& node, size_t size) {
  const Buffer encoded = chunk::make_random_chunk(random, {}, size).encoded;
  return simulation.run_task(
      node.master->store_chunk(std::make_shared<chunk::ArrivingChunk>(node.machine, encoded), 3s));
}

Status ChunkCluster::commit_chunk(const fs::StoredChunk& stored) {
  if (stored.membership_epoch != membership.epoch || segments[stored.chunk.id.segment].is_sealed) {
    return ErrorCode::retry;
  }
  add_chunk(stored.chunk);
  return {};
}

ChunkReference ChunkCluster::write_chunk(Node& node, size_t size) {
  const fs::StoredChunk stored = store_chunk(node, size).value();
  EXPECT_TRUE(commit_chunk(stored));
  return stored.chunk;
}

ChunkReference ChunkCluster::write_embedded_chunk(size_t size) {
  if (segments[embedded_segment_].end_offset > kMiB / 2) {
    seal_segment(std::exchange(embedded_segment_, SegmentId{to_underlying(embedded_segment_) + 1}));
  }
  const ChunkId id{embedded_segment_, segments[embedded_segment_].end_offset};
  const auto [chunk, encoded] = chunk::make_random_chunk(random, id, size);
  add_chunk(chunk).embedded_chunks.push_back({chunk, encoded});
  return chunk;
}

void ChunkCluster::free_chunk(ChunkId id) {
  segments[id.segment].stored_bytes -= chunks.extract(id).mapped().stored_size;
  --segments[id.segment].chunk_count;
  add_transaction(id.segment).changes[fs::encode_chunk_key(id)] = std::nullopt;
}

void ChunkCluster::seal_segment(SegmentId id) {
  if (!std::exchange(segments[id].is_sealed, true)) add_transaction(id);
}

Status ChunkCluster::read_chunk(Node& node, const ChunkReference& chunk) {
  const ChunkRange range{chunk, 0, chunk.logical_size};
  return chunk::verify_slice(QFS_TRY(simulation.run_task(node.service->read_slice(range))), range);
}

void ChunkCluster::wait_for_data(Node& node) {
  simulation.run_task(node.replica->wait_for_data(transactions_.size()), 20s);
}

double ChunkCluster::get_metric(const Node& node, std::string_view name) {
  std::vector<Metric> metrics;
  node.service->append_metrics(metrics);
  const auto metric = std::ranges::find(metrics, name, &Metric::name);
  QFS_ASSERT(metric != metrics.end(), "name={}", name);
  return metric->value;
}

void ChunkCluster::damage_chunk(Node& node, const ChunkReference& chunk) {
  node.disk.flip_bit(get_path(chunk), get_file_offset(chunk) + chunk.stored_size / 2);
}

bool ChunkCluster::has_durable_copy(const SimulatedDisk::Image& image,
                                    const ChunkReference& chunk) {
  for (const auto layout : {chunk::SegmentLayout::framed, chunk::SegmentLayout::bare}) {
    const auto file = image.find(chunk::get_segment_path("chunks", chunk.id.segment, layout));
    if (file == image.end()) continue;
    const uint64_t offset = chunk::get_data_offset(layout) + chunk.id.offset;
    return chunk::verify_chunk(file->second.read(offset, chunk.stored_size).view(), chunk)
        .has_value();
  }
  return false;
}

size_t ChunkCluster::count_durable_copies(const ChunkReference& chunk) const {
  return std::count_if(nodes.begin(), nodes.begin() + kMasterCount, [&](const Node& node) {
    return has_durable_copy(node.disk.save_image(), chunk);
  });
}

size_t ChunkCluster::count_missing_chunks(const Node& node) const {
  const SimulatedDisk::Image image = node.disk.save_image();
  return std::ranges::count_if(
      chunks, [&](const auto& entry) { return !has_durable_copy(image, entry.second); });
}

uint64_t ChunkCluster::get_segment_disk_usage(const Node& node) {
  uint64_t size = 0;
  for (const std::string& path : node.disk.list_paths()) {
    if (!path.starts_with("chunks/") || path.ends_with(".state")) continue;
    size += node.disk.get_contents(path).get_allocated_size() - kStampSize;
  }
  return size;
}

ChunkCluster::Transaction& ChunkCluster::add_transaction(SegmentId changed_segment) {
  fs::SegmentRecord& segment = segments[changed_segment];
  segment.id = changed_segment;
  Transaction& transaction = transactions_.emplace_back();
  transaction.changes[fs::encode_segment_key(segment.id)] = encode_to_string(segment);
  // An event of its own machine wakes each node, so that a paused one stays paused.
  for (Node& node : nodes) {
    node.machine.post_event(random.draw_duration(0us, 300us),
                            [&node] { node.transaction_added.notify_all(); });
  }
  return transaction;
}

ChunkCluster::Transaction& ChunkCluster::add_chunk(const ChunkReference& chunk) {
  chunks[chunk.id] = chunk;
  fs::SegmentRecord& segment = segments[chunk.id.segment];
  ++segment.chunk_count;
  segment.stored_bytes += chunk.stored_size;
  segment.end_offset = std::max(segment.end_offset, chunk.id.offset + chunk.stored_size);
  Transaction& transaction = add_transaction(chunk.id.segment);
  transaction.changes[fs::encode_chunk_key(chunk.id)] =
      encode_to_string(fs::ChunkRecord{.chunk = chunk, .birth_txid = transactions_.size()});
  return transaction;
}

Task<> ChunkCluster::run_process(Node& node) {
  RpcServer server(node.machine, node.machine.get_network());
  const auto tree =
      (co_await btree::Tree::open(node.machine, node.disk,
                                  {.page_size = btree::kMinPageSize, .reserve_size = 0}))
          .value();
  const ChunkEnvironment environment{node.machine, node.machine.get_network(), server, node.disk};
  const ChunkOptions options{.self = node.descriptor.id,
                             .get_sources = [&] { return node.sources; },
                             .memory_cache_size = 4 * kMiB,
                             .fallback_sources = node.fallback_sources,
                             .is_live = [&] { return node.is_live; }};
  std::unique_ptr<ChunkService> service;
  if (node.descriptor.role == NodeRole::cache) {
    service = (co_await open_cache_chunks(environment, options, 64 * kMiB)).value();
  } else if (node.descriptor.role == NodeRole::slave) {
    service = (co_await open_slave_chunks(environment, options, *tree)).value();
  } else {
    const MasterChunkCallbacks callbacks{
        .get_membership = [&]() -> const consensus::Membership& { return membership; },
        .is_stale = [&] { return node.is_stale; },
        .propose_command =
            [&](fs::CommandBody body) { seal_segment(std::get<fs::SealSegment>(body).segment); }};
    service = (co_await open_master_chunks(environment, options, *tree, callbacks)).value();
  }
  EXPECT_TRUE(server.listen(node.descriptor.address));
  node.tree = tree.get();
  node.service = service.get();
  node.replica = dynamic_cast<ChunkReplica*>(node.service);
  node.master = dynamic_cast<MasterChunkReplica*>(node.service);
  const absl::Cleanup stop_node = [&] {
    server.stop();
    node.service = node.replica = node.master = nullptr;
  };
  if (node.replica != nullptr && node.applies_transactions) {
    co_await follow_transactions(node, *tree);
  }
  co_await std::suspend_always();
}

Task<> ChunkCluster::follow_transactions(Node& node, btree::Tree& tree) {
  while (tree.get_txid() < transactions_.size()) co_await apply_next_transaction(tree);
  node.replica->record_resync();
  for (MonotonicTime checkpoint_time;;) {
    while (tree.get_txid() < transactions_.size()) {
      std::span<const fs::EmbeddedChunk> embedded_chunks;
      if (node.descriptor.role == NodeRole::master) {
        embedded_chunks = transactions_[tree.get_txid()].embedded_chunks;
      }
      node.replica->record_transaction(co_await apply_next_transaction(tree), embedded_chunks);
    }
    if (co_await node.machine.wait_until(node.transaction_added, checkpoint_time)) continue;
    checkpoint_time = simulation.get_time() + kCheckpointInterval;
    if (!node.writes_checkpoints) continue;
    co_await node.replica->sync_embedded_chunks();
    EXPECT_TRUE(co_await tree.write_checkpoint());
    node.replica->report_checkpoint(tree.get_txid());
  }
}

Task<btree::ChangeSet> ChunkCluster::apply_next_transaction(btree::Tree& tree) {
  btree::ChangeSet change_set{.txid = tree.get_txid() + 1};
  for (const auto& [key, value] : transactions_[tree.get_txid()].changes) {
    change_set.changes.push_back({key, value});
  }
  EXPECT_TRUE(co_await tree.apply(change_set));
  co_return change_set;
}

}  // namespace quorumfs::replication
