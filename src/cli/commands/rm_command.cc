#include <sys/stat.h>

#include "base/print.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/copy/dry_run_tree.h"
#include "cli/copy/placement.h"
#include "cli/progress_line.h"
#include "client/path_access.h"
#include "client/tree_remover.h"

namespace quorumfs::cli {
namespace {

struct RemoveOptions {
  std::string config_path;
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool ignores_missing = false;
  bool is_dry_run = false;
};

// The refusals of rm(1). Resolving the path first would hide them.
Status check_last_component(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (!name.empty() && name != "." && name != "..") return {};
  return make_error(ErrorCode::invalid_argument, "refusing to remove the root, '.' or '..'");
}

Task<Status> remove_path(client::Client& client, const RemoveOptions& options, std::string path,
                         client::RemovalTotals& totals) {
  QFS_CO_TRY(check_last_component(path));
  QFS_CO_TRY(co_await require_current_view(client));
  const Caller caller = client::get_process_caller();
  const client::ResolvedPath resolved = QFS_CO_TRY(co_await client::resolve_existing_path(
      client::make_path_context(client, caller), path, client::FinalLink::keep));
  QFS_CO_TRY(resolved.check_writable());
  const Attributes& file = *resolved.attributes;
  if (resolved.has_trailing_slash && !S_ISDIR(file.mode)) co_return ErrorCode::not_directory;
  if (S_ISDIR(file.mode) && !options.is_recursive) {
    co_return make_error(ErrorCode::is_directory, "it is a directory; add --recursive");
  }
  if (options.is_dry_run) {
    const auto tree = make_cluster_tree(client, nullptr);
    const auto dry_run_tree = make_dry_run_tree(*tree);
    co_return co_await dry_run_tree->remove_tree({}, {resolved.path, file}, totals);
  }
  // The removal takes many transactions, and a copy must not take one of them for the whole tree.
  Result<MutationResult> marker = ErrorCode::not_directory;
  if (S_ISDIR(file.mode)) {
    marker = co_await client.mutate(caller,
                                    operation::SetXattr{{file.inode}, kUnfinishedRemovalXattrName});
    if (marker.has_error(ErrorCode::timeout) || marker.has_error(ErrorCode::no_quorum))
      co_return marker.error();
  }
  const Status status = co_await client::remove_tree(client,
                                                     {.caller = caller,
                                                      .root = resolved.location,
                                                      .root_inode = file.inode,
                                                      .root_path = resolved.path,
                                                      .report_failure = report_removal_failure},
                                                     totals);
  // What stays after a refusal or a move is an ordinary directory again.
  if (marker && (status || !affects_all_files(status.error().code))) {
    std::ignore = co_await client.mutate(
        caller, operation::RemoveXattr{{file.inode}, kUnfinishedRemovalXattrName});
  }
  co_return status;
}

Task<Status> run_remove(client::Client& client, const RemoveOptions& options) {
  Runtime& runtime = client.get_runtime();
  const MonotonicTime start_time = runtime.get_time();
  client::RemovalTotals totals;
  const auto format_totals = [&] {
    return fmt::format("{} files and {} directories in {}", totals.file_count,
                       totals.directory_count, format_duration(runtime.get_time() - start_time));
  };
  TaskScope progress;
  if (!options.is_dry_run)
    progress.spawn(show_progress(runtime, [&] { return "Removing: " + format_totals(); }));
  for (const std::string& path : options.paths) {
    const Status status =
        co_await remove_path(client, options, remove_cluster_prefix(path), totals);
    if (status || (options.ignores_missing && status.has_error(ErrorCode::not_found))) continue;
    report_removal_failure(path, status.error());
    ++totals.failure_count;
  }
  progress.cancel_all();
  print_to(stdout, "{} {}\n", options.is_dry_run ? "Would remove" : "Removed", format_totals());
  if (totals.failure_count == 0) co_return {};
  co_return make_error(ErrorCode::io_error, "the removal is incomplete: failure_count={}",
                       totals.failure_count);
}

}  // namespace

void add_rm_command(CLI::App& program) {
  auto [parser, options] = add_remote_command(
      program, "rm", "Remove files or trees on the servers, without a mount", run_remove);
  parser.add_option("PATH", options.paths, "A path in the cluster")->required();
  parser.add_flag("-r,--recursive", options.is_recursive, "Remove directories and their contents");
  parser.add_flag("-f,--force", options.ignores_missing, "Ignore a PATH that does not exist");
  parser.add_flag("--dry-run", options.is_dry_run,
                  "Print what is to be removed, and remove nothing");
}

}  // namespace quorumfs::cli
