#pragma once

#include <deque>

#include "client/client.h"
#include "node/node.h"
#include "protocol/rpc_channel.h"
#include "support/simulation.h"

namespace quorumfs {

// One node's machine, and the production code that runs on it.
class SimulatedNode {
 public:
  SimulatedNode(SimulatedMachine& machine, node::NodeOptions options)
      : machine_(machine), options_(std::move(options)) {}
  ~SimulatedNode() { machine_.crash_process(); }

  // Has no effect if the process runs.
  void start_process();
  bool is_running() const { return is_running_; }

  // Runs the handler of SIGTERM. The caller then ends the process.
  Task<> shut_down() { return node_->shut_down(); }

  NodeStatus get_status() const { return node_ == nullptr ? NodeStatus{} : node_->get_status(); }
  const NodeDescriptor& get_descriptor() const { return options_.self; }
  bool is_master() const { return options_.self.role == NodeRole::master; }
  SimulatedMachine& get_machine() const { return machine_; }

 private:
  Task<> run_process();

  SimulatedMachine& machine_;
  node::NodeOptions options_;
  node::Node* node_ = nullptr;
  bool is_running_ = false;
};

struct ClusterShape {
  size_t master_count = 5;
  size_t slave_count = 1;
  size_t cache_count = 2;
  node::NodeOptions node_options{.page_cache_size = 2 * kMiB,
                                 .log_size = 2 * kMiB,
                                 .cache_size = 4 * kMiB,
                                 .checkpoint_interval = 1s};
};

// A whole cluster in a Simulation. The constructor starts every node.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(Simulation& simulation, ClusterShape shape = {});

  Simulation& get_simulation() const { return simulation_; }
  const std::vector<SimulatedNode*>& get_nodes() const { return active_nodes_; }
  std::vector<SimulatedNode*> get_masters() const;
  SimulatedMachine& get_admin_machine() const { return admin_machine_; }

  // Returns null during a takeover.
  SimulatedNode* find_sequencer() const;

  // Starts a master with an empty disk that is not a member yet.
  SimulatedNode& start_new_master();

  // Adds a machine with the name and the address of `node`, and does not start its process. It
  // replaces `node` in get_nodes, but `node` keeps running.
  SimulatedNode& replace_machine(SimulatedNode& node);

  // Stops `node` and omits it from get_nodes.
  void retire_node(SimulatedNode& node);

  // Both use all nodes unless `options` lists some. The client must be destroyed before the
  // cluster.
  client::ClientOptions add_nodes(client::ClientOptions options) const;
  std::unique_ptr<client::Client> create_client(SimulatedMachine& machine,
                                                client::ClientOptions options) const;
  SimulatedMachine& add_client_machine(CredentialRole role = CredentialRole::admin,
                                       std::optional<Confinement> confinement = {});

  // Sends `request` with an admin credential.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(const SimulatedNode& node, Request request) {
    RpcChannel channel(admin_machine_, admin_machine_.get_network(), node.get_descriptor(),
                       TrafficClass::control);
    co_return co_await channel.call(request, 20s);
  }

  Task<Result<ScrubProgress>> scrub_node(const SimulatedNode& node);

  // Restarts stopped nodes and runs until all serve the same tree with complete data. The error
  // describes every node.
  Status wait_for_convergence(Duration timeout = 120s);

 private:
  NodeDescriptor add_descriptor(NodeRole role, size_t number);
  SimulatedNode& add_node(const NodeDescriptor& descriptor, bool bootstraps);
  SimulatedNode& start_node(const NodeDescriptor& descriptor, bool bootstraps);
  bool is_converged() const;

  Simulation& simulation_;
  const ClusterShape shape_;
  SimulatedMachine& admin_machine_;
  std::vector<NodeDescriptor> descriptors_;
  std::deque<SimulatedNode> nodes_;
  std::vector<SimulatedNode*> active_nodes_;
};

}  // namespace quorumfs
