#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/output.h"

namespace quorumfs::cli {
namespace {

struct SnapshotOptions {
  std::string config_path;
  std::string name;
  Duration interval{};
  uint32_t keep_count = 0;
  bool includes_temporary = false;
  bool prints_json = false;
};

// `subject` is "snapshot" or "schedule".
Task<Status> run_mutation(client::Client& client, std::string_view subject, const std::string& name,
                          Operation operation) {
  const auto result = co_await client.mutate({}, std::move(operation));
  if (result) co_return {};
  const Error& error = result.error();
  co_return make_error(error.code, R"({} "{}": {})", subject, escape_bytes(name),
                       error.code == ErrorCode::not_found        ? "does not exist"
                       : error.code == ErrorCode::already_exists ? "already exists"
                                                                 : to_string(error));
}

template <typename SnapshotOperation>
Task<Status> change_snapshot(client::Client& client, const SnapshotOptions& options) {
  return run_mutation(client, "snapshot", options.name, SnapshotOperation{options.name});
}

Task<Status> set_schedule(client::Client& client, const SnapshotOptions& options) {
  return run_mutation(
      client, "schedule", options.name,
      operation::SetSnapshotSchedule{options.name, options.interval, options.keep_count});
}

Task<Status> delete_schedule(client::Client& client, const SnapshotOptions& options) {
  return run_mutation(client, "schedule", options.name,
                      operation::DeleteSnapshotSchedule{options.name});
}

Task<Status> list_snapshots(client::Client& client, const SnapshotOptions& options) {
  const auto snapshots =
      QFS_CO_TRY(co_await client.query({}, query::ListSnapshots{options.includes_temporary}));
  Json objects = Json::array();
  std::vector<TableRow> rows = {{"NAME", "TXID", "CREATED", "SCHEDULE", "EXPIRES"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    const std::string name = escape_bytes(snapshot.name);
    const std::string create_time = format_time(snapshot.create_time);
    Json object = {{"name", name}, {"txid", snapshot.txid}, {"create_time", create_time}};
    if (!snapshot.schedule_name.empty()) object["schedule"] = escape_bytes(snapshot.schedule_name);
    if (snapshot.expiry_time == kPinnedExpiryTime) {
      object["is_pinned"] = true;
    } else if (snapshot.expiry_time) {
      object["expiry_time"] = format_time(*snapshot.expiry_time);
    }
    rows.push_back(
        {name, std::to_string(snapshot.txid), create_time, object.value("schedule", "-"),
         object.value("expiry_time", object.contains("is_pinned") ? "when unpinned" : "-")});
    objects.push_back(std::move(object));
  }
  options.prints_json ? print_json({{"snapshots", objects}}) : print_table(rows);
  co_return {};
}

Task<Status> list_schedules(client::Client& client, const SnapshotOptions& options) {
  const auto schedules = QFS_CO_TRY(co_await client.query({}, query::ListSnapshotSchedules{}));
  Json objects = Json::array();
  std::vector<TableRow> rows = {{"NAME", "EVERY", "KEEP", "NEXT"}};
  for (const SnapshotSchedule& schedule : schedules) {
    const std::string name = escape_bytes(schedule.name);
    const std::string next_time = format_time(schedule.next_time);
    objects.push_back({{"name", name},
                       {"interval_seconds", to_seconds(schedule.interval)},
                       {"keep_count", schedule.keep_count},
                       {"next_time", next_time}});
    rows.push_back(
        {name, format_duration(schedule.interval), std::to_string(schedule.keep_count), next_time});
  }
  options.prints_json ? print_json({{"schedules", objects}}) : print_table(rows);
  co_return {};
}

void add_schedule_commands(CLI::App& parent) {
  CLI::App& group = add_command_group(parent, "schedule", "Create snapshots periodically");
  const auto set = add_remote_command(group, "set", "Create or replace a schedule", set_schedule);
  const auto removal = add_remote_command(
      group, "delete", "Delete a schedule and keep its snapshots", delete_schedule);
  for (auto [parser, options] : {set, removal}) {
    parser.add_option("NAME", options.name, "The prefix of the snapshots' names")->required();
  }
  add_duration_option(set.parser, "--every", set.options.interval, "Time between snapshots")
      ->required();
  set.parser.add_option("--keep", set.options.keep_count, "Number of snapshots to retain")
      ->required();
  auto [parser, options] = add_remote_command(group, "list", "List the schedules", list_schedules);
  parser.add_flag("--json", options.prints_json, "Print JSON");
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
  parser.add_flag("--all", options.includes_temporary,
                  "Include the hidden snapshots that cp, diff and watch pin");
  add_schedule_commands(group);
}

}  // namespace quorumfs::cli
