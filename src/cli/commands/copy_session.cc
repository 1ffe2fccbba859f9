#include "cli/commands/copy_session.h"

#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/task_scope.h"
#include "cli/commands/remote_command.h"
#include "cli/copy/dry_run_tree.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "io/termination_signal.h"

namespace quorumfs::cli {
namespace {

std::string format_totals(const CopyContext& context, Duration elapsed) {
  const CopyTotals& totals = context.totals;
  const bool is_sync = context.policy.is_sync;
  const uint64_t file_count = totals.copied_file_count + (is_sync ? 0 : totals.cloned_file_count);
  const uint64_t byte_count = totals.copied_byte_count + (is_sync ? 0 : totals.cloned_byte_count);
  const double rate = static_cast<double>(byte_count) / to_seconds(elapsed + 1ns);
  std::string text =
      fmt::format("{} files, {} in {} ({}/s)", file_count, format_size(byte_count),
                  format_duration(elapsed), format_size(static_cast<uint64_t>(rate)));
  if (!is_sync) return text;
  if (totals.reused_byte_count > 0) text += ", reused " + format_size(totals.reused_byte_count);
  return fmt::format("{}; {} cloned, {} unchanged, {} deleted", text, totals.cloned_file_count,
                     totals.unchanged_file_count, totals.deleted.file_count);
}

void print_json_totals(const CopyTotals& totals) {
  print_json({{"copied_bytes", totals.copied_byte_count},
              {"copied_files", totals.copied_file_count},
              {"cloned_bytes", totals.cloned_byte_count},
              {"cloned_files", totals.cloned_file_count},
              {"reused_bytes", totals.reused_byte_count},
              {"unchanged_files", totals.unchanged_file_count},
              {"deleted_files", totals.deleted.file_count},
              {"failed_files", totals.count_all_failures()}});
}

Status check_totals(const CopyContext& context) {
  const CopyTotals& totals = context.totals;
  if (totals.other_owner_count > 0) {
    print_to(stderr, "quorumfs: only root can keep another user's ownership: file_count={}\n",
             totals.other_owner_count);
  }
  if (totals.count_all_failures() == 0) return {};
  const bool has_skipped_deletions = context.policy.deletes && totals.failure_count > 0;
  return make_error(ErrorCode::io_error, "the copy is incomplete{}: failure_count={}",
                    has_skipped_deletions ? ", so deletions were skipped" : "",
                    totals.count_all_failures());
}

Task<> stop_on_signal(TerminationSignal& signal, CopyContext& context) {
  co_await signal.wait();
  context.stop_copy(make_error(ErrorCode::interrupted, "interrupted; the copy is incomplete"));
}

// `pin` is null unless the source is in the cluster.
Task<Status> run_with_trees(client::Client& client, const client::TreePin* pin,
                            TerminationSignal& signal, const CopyArguments& arguments,
                            const CopyFunction& copy) {
  Runtime& runtime = client.get_runtime();
  const auto local_tree = make_local_tree(client);
  const auto live_tree = make_cluster_tree(client, nullptr);
  const auto pinned_tree = make_cluster_tree(client, pin);
  FileTree& destination =
      parse_operand(arguments.destination).is_in_cluster ? *live_tree : *local_tree;
  const auto dry_run_tree = make_dry_run_tree(destination);
  CopyContext context{client, pin != nullptr ? *pinned_tree : *local_tree,
                      arguments.is_dry_run ? *dry_run_tree : destination, *local_tree, *live_tree};
  if (context.destination.is_cluster()) {
    context.has_lost_chunks = QFS_CO_TRY(co_await client.fetch_master_metric("lost_chunks")) > 0;
  }
  const MonotonicTime start_time = runtime.get_time();
  TaskScope tasks;
  tasks.spawn(stop_on_signal(signal, context));
  if (!arguments.is_dry_run) {
    tasks.spawn(show_progress(runtime, [&] {
      return "Copying: " + format_totals(context, runtime.get_time() - start_time);
    }));
  }
  const Status status = co_await copy(context);
  tasks.cancel_all();
  QFS_CO_TRY(status);
  const CopyTotals& totals = context.totals;
  if (arguments.prints_json) {
    print_json_totals(totals);
  } else if (arguments.is_dry_run) {
    print_to(stdout, "Would copy {} files, {}; {} unchanged, {} deleted\n",
             totals.copied_file_count + totals.cloned_file_count,
             format_size(totals.copied_byte_count), totals.unchanged_file_count,
             totals.deleted.file_count);
  } else {
    print_to(stdout, "Copied {}\n", format_totals(context, runtime.get_time() - start_time));
  }
  co_return check_totals(context);
}

// A source in the cluster is read at one transaction, whatever happens to it meanwhile.
Task<Status> pin_and_copy(client::Client& client, TerminationSignal& signal,
                          const CopyArguments& arguments, const CopyFunction& copy) {
  if (parse_operand(arguments.destination).is_in_cluster)
    QFS_CO_TRY(co_await require_current_view(client));
  if (!parse_operand(arguments.source).is_in_cluster) {
    co_return co_await run_with_trees(client, nullptr, signal, arguments, copy);
  }
  auto acquired = co_await client::TreePin::acquire(client);
  if (!arguments.is_offline &&
      (acquired.has_error(ErrorCode::no_quorum) || acquired.has_error(ErrorCode::timeout))) {
    acquired.error().message += "; without a quorum, cp --offline reads one master or slave";
  }
  const auto pin = QFS_CO_TRY(std::move(acquired));
  if (arguments.is_offline) {
    print_to(stdout, "Offline read of {} at txid {}\n", arguments.node_name, pin->get_txid());
    std::ignore = std::fflush(stdout);  // An error remains, for the end of the command.
  }
  const Status status = co_await run_with_trees(client, pin.get(), signal, arguments, copy);
  co_await pin->release();
  co_return status;
}

Status check_operands(const CopyArguments& arguments) {
  const Operand destination = parse_operand(arguments.destination);
  if (destination.path.empty()) {
    return make_error(ErrorCode::invalid_argument, "DESTINATION is empty");
  }
  if (!destination.is_in_cluster && !parse_operand(arguments.source).is_in_cluster) {
    return make_error(ErrorCode::invalid_argument,
                      "neither path is in the cluster; write cluster paths as quorumfs:/path");
  }
  if (destination.is_in_cluster && arguments.is_offline) {
    return make_error(ErrorCode::read_only,
                      "--offline only reads: DESTINATION must be a local path");
  }
  return {};
}

}  // namespace

Operand parse_operand(const std::string& text) {
  if (!text.starts_with(kClusterPrefix)) return {.path = text};
  const std::string path = remove_cluster_prefix(text);
  return {true, path.starts_with('/') ? path : "/" + path};
}

Status run_copy_session(CopyArguments arguments, const CopyFunction& copy) {
  QFS_TRY(check_operands(arguments));
  client::ClientConfig config = QFS_TRY(client::load_client_config(arguments.config_path));
  if (arguments.node_name.empty()) arguments.node_name = config.options.preferred_node;
  config.options.preferred_node = arguments.node_name;
  config.options.is_offline = arguments.is_offline;
  EventLoop loop;
  TerminationSignal signal(loop);
  Status status = run_client_task(loop, std::move(config), [&](client::Client& client) {
    return pin_and_copy(client, signal, arguments, copy);
  });
  signal.raise_if_arrived();
  return status;
}

}  // namespace quorumfs::cli
