#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulation/recording_cache.h"
#include "simulation/simulated_cluster.h"

namespace quorumfs {

// A healthy cluster with a strict `writer`, and the `reader` under test with its ExternalCache.
class ClientFixture : public testing::Test {
 protected:
  explicit ClientFixture(ClusterShape shape = {}) : cluster(simulation, std::move(shape)) {
    QFS_ASSERT(cluster.wait_for_convergence());
  }

  void start_reader(client::ClientOptions options) {
    cache.reset();
    reader = cluster.create_client(reader_machine, std::move(options));
    cache.emplace(*reader);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation.run_task(std::move(task));
  }

  MutationResult mutate(Operation operation, std::string_view data = {}) {
    return run_task(writer->mutate({}, std::move(operation), Buffer::copy_from(data))).value();
  }

  InodeId create_file(Location location, std::string_view data = {},
                      uint32_t mode = S_IFREG | 0644) {
    return mutate(operation::Create{std::move(location), mode}, data).attributes->inode;
  }

  void append_text(InodeId file, std::string_view text) {
    mutate(operation::Write{.location = {file}, .appends = true}, text);
  }

  std::unique_ptr<client::FileHandle> open_file(InodeId inode, uint32_t access_mask = R_OK) {
    return run_task(cache->open_file(inode, access_mask)).value();
  }

  // Returns the contents, or the name of the error.
  std::string read_text(client::FileHandle& file) {
    const auto bytes = run_task(reader->read_file(file, 0, kMaxChunkSize));
    return std::string(bytes ? flatten_chain(*bytes).view() : to_string(bytes.error().code));
  }

  SimulatedNode& get_node(std::string_view name) const {
    return **std::ranges::find(cluster.get_nodes(), name, [](const SimulatedNode* node) {
      return node->get_descriptor().name;
    });
  }

  double get_metric(const SimulatedNode& node, std::string_view name) const {
    const std::vector<Metric> metrics = node.get_status().metrics;
    const auto metric = std::ranges::find(metrics, name, &Metric::name);
    return metric == metrics.end() ? 0 : metric->value;
  }

  double sum_metric(std::string_view name) const {
    double sum = 0;
    for (const SimulatedNode* node : cluster.get_nodes()) sum += get_metric(*node, name);
    return sum;
  }

  void pause_reader(Duration duration) {
    reader_machine.set_paused(true);
    simulation.run_for(duration);
    reader_machine.set_paused(false);
  }

  Simulation simulation;
  SimulatedCluster cluster;
  SimulatedMachine& writer_machine = cluster.add_client_machine();
  SimulatedMachine& reader_machine = cluster.add_client_machine();
  const std::unique_ptr<client::Client> writer =
      cluster.create_client(writer_machine, {.preferred_node = "master-1", .uses_leases = false});
  std::unique_ptr<client::Client> reader;
  std::optional<RecordingCache> cache;
};

}  // namespace quorumfs
