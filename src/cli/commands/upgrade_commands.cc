#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/print.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/output.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kFinalizeTimeout = 30s;

struct UpgradeOptions {
  std::string config_path;
  bool prints_json = false;
};

struct UpgradeState {
  bool is_finalized() const { return volume_version == target_version; }

  std::vector<NodeStatus> nodes;
  uint32_t volume_version = 0;
  uint32_t target_version = 0;  // The newest that any node supports.
  std::vector<std::string> obstacles;
};

// A read node that is down does not hold up the others: with an older build it stops at its start.
std::optional<std::string> find_obstacle(const NodeStatus& status, uint32_t target_version) {
  if (status.state == NodeState::unreachable) {
    if (status.node.role != NodeRole::master) return std::nullopt;
    return fmt::format("{} does not answer ({}): upgrade and start it, or remove it",
                       status.node.name, status.state_reason);
  }
  if (status.max_semantics_version >= target_version) return std::nullopt;
  return fmt::format("{} supports only version {}: upgrade and restart it", status.node.name,
                     status.max_semantics_version);
}

Task<Result<UpgradeState>> fetch_upgrade_state(AdminClient& admin) {
  UpgradeState state{.nodes = (co_await admin.fetch_cluster_status()).nodes};
  for (const NodeStatus& status : state.nodes) {
    state.volume_version = std::max(state.volume_version, status.semantics_version);
    state.target_version = std::max(state.target_version, status.max_semantics_version);
  }
  if (state.volume_version == 0) {
    co_return make_error(ErrorCode::no_quorum, "no master reports a version; see quorumfs status");
  }
  for (const NodeStatus& status : state.nodes) {
    if (auto obstacle = find_obstacle(status, state.target_version)) {
      state.obstacles.push_back(std::move(*obstacle));
    }
  }
  co_return state;
}

void print_upgrade_state(const UpgradeState& state) {
  print_to(stdout, "The volume uses version {}. ", state.volume_version);
  if (state.is_finalized()) {
    print_to(stdout, "There is no upgrade to finalize.\n");
  } else if (state.obstacles.empty()) {
    print_to(stdout, "Run quorumfs upgrade finalize to use version {}.\n", state.target_version);
  } else {
    print_to(stdout, "Version {} cannot be finalized yet:\n  - {}\n", state.target_version,
             fmt::join(state.obstacles, "\n  - "));
  }
  std::vector<TableRow> rows{{"NODE", "SUPPORTS"}};
  for (const NodeStatus& status : state.nodes) {
    const uint32_t version = status.max_semantics_version;
    rows.push_back({status.node.name, version == 0 ? "unknown" : std::to_string(version)});
  }
  print_table(rows);
}

Json convert_to_json(const UpgradeState& state) {
  Json nodes = Json::array();
  for (const NodeStatus& status : state.nodes) {
    const uint32_t version = status.max_semantics_version;
    nodes.push_back({{"name", status.node.name},
                     {"max_semantics_version", version == 0 ? Json() : Json(version)}});
  }
  return {{"semantics_version", state.volume_version},
          {"target_version", state.target_version},
          {"is_finalized", state.is_finalized()},
          {"obstacles", state.obstacles},
          {"nodes", std::move(nodes)}};
}

Task<Status> report_upgrade(AdminClient& admin, const UpgradeOptions& options) {
  const UpgradeState state = QFS_CO_TRY(co_await fetch_upgrade_state(admin));
  options.prints_json ? print_json(convert_to_json(state)) : print_upgrade_state(state);
  co_return {};
}

// The request is sent even if the version is current, which completes an interrupted command.
Task<Status> finalize_upgrade(AdminClient& admin, const UpgradeOptions& /*options*/) {
  const NodeDescriptor sequencer = QFS_CO_TRY(co_await wait_for_sequencer(admin));
  const UpgradeState state = QFS_CO_TRY(co_await fetch_upgrade_state(admin));
  if (!state.is_finalized() && !state.obstacles.empty()) {
    co_return make_error(ErrorCode::version_mismatch, "cannot finalize version {}: {}",
                         state.target_version, fmt::join(state.obstacles, "; "));
  }
  QFS_CO_TRY(co_await admin.get_channel(sequencer).call(
      FinalizeUpgradeRequest{state.target_version}, kFinalizeTimeout));
  print_to(stdout, "The volume uses version {}.\n", state.target_version);
  co_return {};
}

}  // namespace

void add_upgrade_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "upgrade", "Finish the upgrade of a cluster");
  auto [parser, options] = add_remote_command(
      group, "status", "Show the volume's version and what each node supports", report_upgrade);
  parser.add_flag("--json", options.prints_json, "Print JSON");
  add_remote_command(group, "finalize", "Switch to the new version; older builds then cannot run",
                     finalize_upgrade);
}

}  // namespace quorumfs::cli
