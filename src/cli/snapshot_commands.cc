#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/output.h"
#include "cli/remote_command.h"

namespace quorumfs::cli {
namespace {

struct SnapshotOptions {
  std::string config_path;
  std::string name;
  bool prints_json = false;
};

template <typename SnapshotOperation>
Task<Status> change_snapshot(client::Client& client, const SnapshotOptions& options) {
  const auto result = co_await client.mutate({}, SnapshotOperation{options.name});
  if (result) co_return {};
  const Error& error = result.error();
  co_return make_error(error.code, R"(snapshot "{}": {})", escape_bytes(options.name),
                       error.code == ErrorCode::not_found        ? "does not exist"
                       : error.code == ErrorCode::already_exists ? "already exists"
                                                                 : to_string(error));
}

Task<Status> list_snapshots(client::Client& client, const SnapshotOptions& options) {
  const auto snapshots = QFS_CO_TRY(co_await client.query({}, query::ListSnapshots{}));
  Json objects = Json::array();
  std::vector<TableRow> rows = {{"NAME", "TXID", "CREATED"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    const std::string name = escape_bytes(snapshot.name);
    const std::string create_time = format_time(snapshot.create_time);
    objects.push_back({{"name", name}, {"txid", snapshot.txid}, {"create_time", create_time}});
    rows.push_back({name, std::to_string(snapshot.txid), create_time});
  }
  if (options.prints_json) {
    print_json({{"snapshots", objects}});
  } else {
    print_table(rows);
  }
  co_return {};
}

}  // namespace

void add_snapshot_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "snapshot", "Create, delete and list snapshots");
  for (auto [parser, options] :
       {add_remote_command(group, "create", "Retain the tree as it is now",
                           change_snapshot<operation::CreateSnapshot>),
        add_remote_command(group, "delete", "Delete a snapshot and free its space",
                           change_snapshot<operation::DeleteSnapshot>)}) {
    parser.add_option("NAME", options.name, "The name under .snapshots")->required();
  }
  auto [parser, options] = add_remote_command(group, "list", "List the snapshots", list_snapshots);
  parser.add_flag("--json", options.prints_json, "Print JSON");
}

}  // namespace quorumfs::cli
