#pragma once

#include <deque>

#include "fs/apply/applier.h"
#include "node/node.h"
#include "protocol/rpc_channel.h"
#include "record_history.h"
#include "support/simulation.h"

namespace quorumfs::node {

// Real read nodes behind masters without consensus, which apply whatever the test commits.
class ScriptedCluster {
 public:
  struct Member {
    SimulatedMachine& machine;
    NodeOptions options;
    std::unique_ptr<RpcChannel> channel;          // From the client.
    std::deque<fs::AppliedEntry> forked_entries;  // If not empty, a master serves these instead.
    std::unique_ptr<Node> node;

    double get_metric(std::string_view name) const;
  };

  explicit ScriptedCluster(uint64_t seed = 1);

  Member& add_member(NodeRole role, std::string name, std::vector<std::string> upstreams = {});
  void start_member(Member& member);
  void start_all_members();
  static void cut_power(Member& member);

  // Commits one transaction, as root.
  Result<MutationResult> run_mutation(Operation operation, std::string_view data = {});
  void create_files(const std::string& directory, size_t count, size_t file_size = 10);

  // Runs until every running node serves the newest transaction with all its data.
  [[nodiscard]] bool wait_for_convergence();

  // Sends `request`, and checks an answer against the model at the txid of that answer.
  Task<Result<QueryResponse>> send_checked_query(Member& member, QueryRequest request);
  Result<QueryResponse> run_query(Member& member, Query query, Txid view_txid = 0);

  Simulation simulation;
  SimulatedMachine& client = simulation.add_machine({"client", CredentialRole::admin, true});
  RecordHistory history;
  std::deque<fs::AppliedEntry> entries;
  std::deque<Member> members;

 private:
  const fs::AppliedEntry& commit_command(fs::CommandBody command);

  fs::Applier applier_{client, [this](Txid txid) { return history.open_source(txid); }};
  RequestId request_id_;
};

// Starts a master that serves `entries`, which may grow.
Task<Result<std::unique_ptr<Node>>> start_scripted_master(
    Environment environment, NodeOptions options, const std::deque<fs::AppliedEntry>& entries);

}  // namespace quorumfs::node
