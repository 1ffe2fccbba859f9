#include "simulation/simulated_cluster.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "node/start_node.h"
#include "protocol/enum_names.h"

namespace quorumfs {

void SimulatedNode::start_process() {
  if (is_running_) return;
  machine_.spawn_task(run_process());
  machine_.deliver_event([] {});
}

Task<> SimulatedNode::run_process() {
  is_running_ = true;
  const absl::Cleanup mark_stopped = [this] {
    is_running_ = false;
    node_ = nullptr;
  };
  const auto node =
      co_await node::start_node({machine_, machine_.get_network(), machine_.get_disk(),
                                 machine_.get_disk(), machine_.get_runtime_counter()},
                                options_);
  if (!node) co_await machine_.abort_process(node.error());
  options_.bootstraps = false;
  node_ = node->get();
  co_await std::suspend_always();
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, ClusterShape shape)
    : simulation_(simulation), shape_(std::move(shape)), admin_machine_(add_client_machine()) {
  for (const auto& [role, count] : {std::pair(NodeRole::master, shape_.master_count),
                                    std::pair(NodeRole::slave, shape_.slave_count),
                                    std::pair(NodeRole::cache, shape_.cache_count)}) {
    for (size_t number = 1; number <= count; ++number) add_descriptor(role, number);
  }
  for (const NodeDescriptor& descriptor : descriptors_) start_node(descriptor, true);
}

std::vector<SimulatedNode*> SimulatedCluster::get_masters() const {
  std::vector<SimulatedNode*> masters = active_nodes_;
  std::erase_if(masters, std::not_fn(&SimulatedNode::is_master));
  return masters;
}

SimulatedNode* SimulatedCluster::find_sequencer() const {
  for (SimulatedNode* master : get_masters()) {
    if (master->get_status().is_sequencer) return master;
  }
  return nullptr;
}

SimulatedNode& SimulatedCluster::start_new_master() {
  return start_node(add_descriptor(NodeRole::master, descriptors_.size() + 1), false);
}

SimulatedNode& SimulatedCluster::replace_machine(SimulatedNode& node) {
  SimulatedNode& replacement = add_node(node.get_descriptor(), false);
  std::ranges::replace(active_nodes_, &node, &replacement);
  return replacement;
}

void SimulatedCluster::retire_node(SimulatedNode& node) {
  node.get_machine().lose_power();
  std::erase(active_nodes_, &node);
}

client::ClientOptions SimulatedCluster::add_nodes(client::ClientOptions options) const {
  if (options.nodes.empty()) options.nodes = descriptors_;
  return options;
}

std::unique_ptr<client::Client> SimulatedCluster::create_client(
    SimulatedMachine& machine, client::ClientOptions options) const {
  return client::Client::create(machine, machine.get_network(), add_nodes(std::move(options)))
      .value();
}

SimulatedMachine& SimulatedCluster::add_client_machine(CredentialRole role,
                                                       std::optional<Confinement> confinement) {
  return simulation_.add_machine(
      {.name = fmt::format("client-{}", simulation_.get_machines().size()),
       .role = role,
       .allows_root = role == CredentialRole::admin,
       .confinement = std::move(confinement)});
}

Task<Result<ScrubProgress>> SimulatedCluster::scrub_node(const SimulatedNode& node) {
  ScrubProgress progress;
  while (!progress.is_finished) {
    progress = QFS_CO_TRY(co_await call_node(node, ScrubRequest{progress.scrub_id}));
    co_await admin_machine_.sleep_for(20ms);
  }
  co_return progress;
}

Status SimulatedCluster::wait_for_convergence(Duration timeout) {
  for (const MonotonicTime deadline = simulation_.get_time() + timeout;
       simulation_.get_time() < deadline;) {
    for (SimulatedNode* node : active_nodes_) node->start_process();
    simulation_.run_for(50ms);
    if (is_converged()) return {};
  }
  std::string description;
  for (const SimulatedNode* node : active_nodes_) {
    const NodeStatus status = node->get_status();
    description +=
        fmt::format("\n  {}: state={} txid={} digest={} data_complete={} {}",
                    node->get_descriptor().name, to_string(status.state), status.applied_txid,
                    to_string(status.root_digest), status.data_complete, status.state_reason);
    if (const auto error = node->get_machine().take_abort_error()) {
      description += fmt::format(" last_abort={}", *error);
    }
  }
  return make_error(ErrorCode::timeout, "the cluster did not converge:{}", description);
}

NodeDescriptor SimulatedCluster::add_descriptor(NodeRole role, size_t number) {
  const std::string name = fmt::format("{}-{}", to_string(role), number);
  return descriptors_.emplace_back(static_cast<NodeId>(descriptors_.size() + 1), name, role,
                                   name + ":7000", fmt::format("rack-{}", number % 3));
}

SimulatedNode& SimulatedCluster::add_node(const NodeDescriptor& descriptor, bool bootstraps) {
  node::NodeOptions options = shape_.node_options;
  options.self = descriptor;
  options.listen_address = descriptor.address;
  options.nodes = descriptors_;
  options.bootstraps = bootstraps;
  const CredentialRole role =
      descriptor.role == NodeRole::master ? CredentialRole::master : CredentialRole::read_node;
  return nodes_.emplace_back(simulation_.add_machine({descriptor.name, role, true}),
                             std::move(options));
}

SimulatedNode& SimulatedCluster::start_node(const NodeDescriptor& descriptor, bool bootstraps) {
  SimulatedNode& node = add_node(descriptor, bootstraps);
  active_nodes_.push_back(&node);
  node.start_process();
  return node;
}

bool SimulatedCluster::is_converged() const {
  const NodeStatus first = active_nodes_.front()->get_status();
  return std::ranges::all_of(active_nodes_, [&](const SimulatedNode* node) {
    const NodeStatus status = node->get_status();
    return status.state == NodeState::serving && status.data_complete &&
           status.applied_txid == first.applied_txid && status.root_digest == first.root_digest;
  });
}

}  // namespace quorumfs
