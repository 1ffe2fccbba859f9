#include <nlohmann/json.hpp>

#include "cli/change_format.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/snapshot_access.h"
#include "client/pins/tree_pin.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kPinLifetime = 1h;  // A pager may suspend the command.

struct DiffOptions {
  std::string config_path;
  std::string base_name;
  std::string target_name;
  std::string path = "/";
  bool prints_json = false;
};

Task<Status> print_diff(client::Client& client, const DiffOptions& options, Txid base_txid,
                        Txid target_txid) {
  const auto resolved =
      co_await resolve_changed_operand(client, options.path, base_txid, target_txid);
  if (const auto file = resolved ? resolved->get_attributes() : resolved.error(); !file) {
    co_return add_path_to_error(file.error(), options.path);
  }
  // The JSON object is printed page by page, because a diff can exceed the memory.
  std::string text;
  if (options.prints_json) {
    text = fmt::format(R"({{"base_txid":{},"target_txid":{},"changes":[)", base_txid, target_txid);
  }
  const char* separator = "\n";
  QFS_CO_TRY(co_await visit_changes(
      client, {base_txid, resolved->path}, target_txid, [&](const auto& changes) {
        for (const PathChange& change : changes) {
          text += options.prints_json
                      ? std::exchange(separator, ",\n") + convert_change_to_json(change).dump()
                      : format_change(change);
        }
        return print_text(client, std::exchange(text, {}));
      }));
  co_return co_await print_text(client, options.prints_json ? text + "\n]}\n" : "");
}

Task<Status> run_diff(client::Client& client, const DiffOptions& options) {
  const SnapshotInfo base = QFS_CO_TRY(co_await find_snapshot(client, options.base_name));
  if (!options.target_name.empty()) {
    const SnapshotInfo target = QFS_CO_TRY(co_await find_snapshot(client, options.target_name));
    co_return co_await print_diff(client, options, base.txid, target.txid);
  }
  const auto pin = QFS_CO_TRY(co_await client::TreePin::acquire(client, kPinLifetime));
  const Status status = co_await print_diff(client, options, base.txid, pin->get_txid());
  co_await pin->release();
  co_return status;
}

}  // namespace

void add_diff_command(CLI::App& program) {
  auto [parser, options] =
      add_remote_command(program, "diff", "List the paths that changed since a snapshot", run_diff);
  parser.add_option("SNAPSHOT", options.base_name, "The older snapshot")->required();
  parser.add_option("TARGET", options.target_name, "The newer snapshot; default: the live tree");
  parser.add_option("--path", options.path, "Only changes at or below this path")
      ->type_name("PATH");
  parser.add_flag("--json", options.prints_json, "Print JSON");
}

}  // namespace quorumfs::cli
