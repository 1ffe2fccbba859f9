#include "scripted_cluster.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "chunk/chunk_codec.h"
#include "fs/queries/query.h"
#include "node/cache.h"
#include "node/slave.h"

namespace quorumfs::node {
namespace {

void verify_and_remove_slices(Result<QueryAnswer>& answer) {
  auto* contents = answer.has_value() ? std::get_if<FileContents>(&*answer) : nullptr;
  if (contents == nullptr) return;
  for (FileExtent& extent : contents->extents) {
    if (!extent.slice.has_value()) continue;
    EXPECT_TRUE(chunk::verify_slice(*extent.slice, extent.range));
    extent.slice.reset();
  }
}

}  // namespace

double ScriptedCluster::Member::get_metric(std::string_view name) const {
  const NodeStatus status = node->get_status();
  const auto metric = std::ranges::find(status.metrics, name, &Metric::name);
  QFS_ASSERT(metric != status.metrics.end(), "name={}", name);
  return metric->value;
}

ScriptedCluster::ScriptedCluster(uint64_t seed) : simulation(seed) {
  const fs::AppliedEntry& entry =
      commit_command(fs::ClientMutation{.operation = operation::OpenSession{"test"}});
  request_id_.session = entry.results.at(0).result.value().session->session;
}

ScriptedCluster::Member& ScriptedCluster::add_member(NodeRole role, std::string name,
                                                     std::vector<std::string> upstreams) {
  const NodeDescriptor node{static_cast<NodeId>(members.size() + 1), name, role, name + ":1"};
  SimulatedMachine& machine = simulation.add_machine(
      {name, role == NodeRole::master ? CredentialRole::master : CredentialRole::read_node});
  members.push_back(
      {machine,
       {.self = node,
        .listen_address = node.address,
        .upstreams = std::move(upstreams),
        .feed_size = 64 * kKiB,
        .checkpoint_interval = 500ms},
       std::make_unique<RpcChannel>(client, client.get_network(), node, TrafficClass::control)});
  return members.back();
}

void ScriptedCluster::start_member(Member& member) {
  NodeOptions options = member.options;
  for (const Member& other : members) options.nodes.push_back(other.options.self);
  SimulatedMachine& machine = member.machine;
  const Environment environment{machine, machine.get_network(), machine.get_disk(),
                                machine.get_disk(), machine.get_runtime_counter()};
  const auto start_read_node = options.self.role == NodeRole::slave ? start_slave : start_cache;
  const auto& served_entries = member.forked_entries.empty() ? entries : member.forked_entries;
  auto node = simulation.run_task(options.self.role == NodeRole::master
                                      ? start_scripted_master(environment, options, served_entries)
                                      : start_read_node(environment, options));
  QFS_ASSERT(node.has_value(), "{}", node.error());
  member.node = node.take_value();
}

void ScriptedCluster::start_all_members() {
  for (Member& member : members) {
    if (member.node == nullptr) start_member(member);
  }
}

void ScriptedCluster::cut_power(Member& member) {
  member.machine.lose_power();
  member.node.reset();
  member.channel->reset_connection();
}

Result<MutationResult> ScriptedCluster::run_mutation(Operation operation, std::string_view data) {
  request_id_.sequence_floor = ++request_id_.sequence;
  const fs::ClientMutation mutation{
      .id = request_id_, .operation = std::move(operation), .data = chunk::encode_chunk(data)};
  return commit_command(mutation).results.at(0).result;
}

void ScriptedCluster::create_files(const std::string& directory, size_t count, size_t file_size) {
  EXPECT_TRUE(run_mutation(operation::Create{{.path = directory}, S_IFDIR | 0755}));
  std::string data(file_size, '\0');
  for (size_t index = 0; index < count; ++index) {
    std::ranges::generate(data, std::ref(simulation.get_random()));
    const Location location{.path = fmt::format("{}/{}", directory, index)};
    EXPECT_TRUE(run_mutation(operation::Create{location, S_IFREG | 0644}, data));
  }
}

bool ScriptedCluster::wait_for_convergence() {
  const auto has_converged = [this](const Member& member) {
    if (member.node == nullptr) return true;
    const NodeStatus status = member.node->get_status();
    return status.state == NodeState::serving && status.applied_txid == history.get_txid() &&
           status.data_complete;
  };
  const MonotonicTime deadline = simulation.get_time() + 60s;
  while (simulation.get_time() < deadline) {
    if (std::ranges::all_of(members, has_converged)) return true;
    simulation.run_for(10ms);
  }
  return false;
}

Task<Result<QueryResponse>> ScriptedCluster::send_checked_query(Member& member,
                                                                QueryRequest request) {
  const QueryResponse response = QFS_CO_TRY(co_await member.channel->call(request, 1s));
  if (request.view_txid == 0) {
    EXPECT_GE(response.txid, request.minimum_txid);
  } else {
    EXPECT_EQ(response.txid, request.view_txid);
  }
  Result<QueryAnswer> answer = response.answer;
  verify_and_remove_slices(answer);
  const Result<QueryAnswer> expected =
      fs::run_query(*history.open_source(response.txid), request.caller, request.query);
  EXPECT_TRUE(encode_to_string(answer) == encode_to_string(expected))
      << fmt::format("node={} txid={} query_index={}", member.options.self.name, response.txid,
                     request.query.index());
  co_return response;
}

Result<QueryResponse> ScriptedCluster::run_query(Member& member, Query query, Txid view_txid) {
  return simulation.run_task(send_checked_query(
      member,
      {.query = std::move(query), .minimum_txid = history.get_txid(), .view_txid = view_txid}));
}

const fs::AppliedEntry& ScriptedCluster::commit_command(fs::CommandBody command) {
  consensus::LogEntry entry{{1, history.get_txid() + 1}, client.get_wall_time()};
  if (entries.empty()) entry.membership = {.epoch = 1};
  entry.commands.push_back(encode_to_buffer(fs::Command{0, std::move(command)}));
  entries.push_back(simulation.run_task(applier_.apply_entry(entry)).value());
  history.apply_changes(entries.back().changes.change_set);
  return entries.back();
}

}  // namespace quorumfs::node
