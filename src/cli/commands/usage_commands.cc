#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/output.h"
#include "cli/unique_usage.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

struct UsageOptions {
  std::string config_path;
  std::vector<std::string> paths = {"/"};
  bool prints_json = false;
  bool measures_unique = false;
};

struct QuotaOptions {
  std::string config_path;
  std::string path;
  uint64_t max_bytes = 0;
  uint64_t max_file_count = 0;
};

Task<Result<DirectoryTotals>> read_totals(client::Client& client, std::string path) {
  const Caller caller = client::get_process_caller();
  const auto directory =
      QFS_CO_TRY(co_await resolve_existing_operand(make_path_context(client, caller), path));
  co_return co_await client.query(caller, query::GetDirectoryTotals{directory.location},
                                  directory.view_txid);
}

Task<Result<UniqueUsage>> read_unique_usage(client::Client& client, std::string path) {
  const auto directory =
      QFS_CO_TRY(co_await resolve_existing_operand(make_path_context(client, {}), path));
  QFS_CO_TRY(directory.check_writable());  // Nothing in a snapshot can be deleted.
  co_return co_await measure_unique_usage(client, directory.attributes->inode);
}

// Few JSON parsers accept an integer of more than 64 bits, so that is a string of digits.
Json convert_byte_count(const DirectoryTotals& totals) {
  if (totals.byte_count_high == 0) return totals.byte_count;
  return fmt::format("{}", totals.get_byte_count());
}

std::string format_byte_count(const DirectoryTotals& totals) {
  if (totals.byte_count_high == 0) return format_size(totals.byte_count);
  return fmt::format("{:.1f} EiB", static_cast<double>(totals.get_byte_count()) / 0x1p60);
}

Task<Status> report_usage(client::Client& client, const UsageOptions& options) {
  Json objects = Json::array();
  std::vector<TableRow> rows = {
      {"SIZE", "FILES", "DIRECTORIES", "LAST CHANGE", "SIZE QUOTA", "FILE QUOTA", "PATH"}};
  if (options.measures_unique) rows[0].insert(rows[0].begin(), {"UNIQUE", "IN SNAPSHOTS"});
  for (const std::string& path : options.paths) {
    const Result<DirectoryTotals> totals = co_await read_totals(client, path);
    if (!totals) co_return add_path_to_error(totals.error(), path);
    objects.push_back({{"path", escape_bytes(path)},
                       {"byte_count", convert_byte_count(*totals)},
                       {"file_count", totals->file_count},
                       {"directory_count", totals->directory_count},
                       {"last_change_txid", totals->last_change_txid},
                       {"max_bytes", totals->max_bytes},
                       {"max_file_count", totals->max_file_count}});
    rows.push_back({format_byte_count(*totals), std::to_string(totals->file_count),
                    std::to_string(totals->directory_count),
                    std::to_string(totals->last_change_txid),
                    totals->max_bytes == 0 ? "-" : format_size(totals->max_bytes),
                    totals->max_file_count == 0 ? "-" : std::to_string(totals->max_file_count),
                    escape_bytes(path)});
    if (!options.measures_unique) continue;
    const Result<UniqueUsage> usage = co_await read_unique_usage(client, path);
    if (!usage) co_return add_path_to_error(usage.error(), path);
    objects.back()["unique_bytes"] = usage->unique_bytes;
    objects.back()["snapshot_bytes"] = usage->snapshot_bytes;
    rows.back().insert(rows.back().begin(),
                       {format_size(usage->unique_bytes), format_size(usage->snapshot_bytes)});
  }
  if (options.prints_json) {
    print_json({{"directories", objects}});
  } else {
    print_table(rows);
  }
  co_return {};
}

Task<Status> replace_limits(client::Client& client, const QuotaOptions& options) {
  QFS_CO_TRY(co_await require_current_view(client));
  const auto directory =
      QFS_CO_TRY(co_await resolve_existing_operand(make_path_context(client, {}), options.path));
  QFS_CO_TRY(directory.check_writable());
  co_return co_await client::discard_result(client.mutate(
      {}, operation::SetQuota{directory.location, options.max_bytes, options.max_file_count}));
}

Task<Status> set_quota(client::Client& client, const QuotaOptions& options) {
  const Status status = co_await replace_limits(client, options);
  co_return status ? status : add_path_to_error(status.error(), options.path);
}

}  // namespace

void add_usage_commands(CLI::App& program) {
  const auto usage = add_remote_command(
      program, "du", "Show the recursive totals of directories, without a walk", report_usage);
  usage.parser.add_option("PATH", usage.options.paths, "Directories in the cluster; default: /");
  usage.parser.add_flag("--unique", usage.options.measures_unique,
                        "Also walk each directory, and show the space that deleting it would free");
  usage.parser.add_flag("--json", usage.options.prints_json, "Print JSON");

  CLI::App& group = add_command_group(program, "quota", "Limit the totals of a directory");
  const auto set = add_remote_command(group, "set", "Replace the limits of a directory", set_quota);
  const auto clear =
      add_remote_command(group, "clear", "Remove the limits of a directory", set_quota);
  for (auto [parser, options] : {set, clear}) {
    parser.add_option("PATH", options.path, "A directory in the cluster")->required();
  }
  // In SetQuota, zero means no limit.
  CLI::App& limits = *set.parser.add_option_group("Limits")->require_option();
  add_size_option(limits, "--size", set.options.max_bytes, "Limit of the total size", 1);
  limits.add_option("--files", set.options.max_file_count, "Limit of the file count")
      ->check(CLI::Range(uint64_t{1}, UINT64_MAX).description(""));
}

}  // namespace quorumfs::cli
