#include "base/task_scope.h"
#include "base/text.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/copy/tree_copier.h"
#include "cli/progress_line.h"
#include "client/path_access.h"
#include "client/pins/tree_pin.h"
#include "io/termination_signal.h"

namespace quorumfs::cli {
namespace {

struct CopyOptions {
  std::string config_path;
  std::string node_name;
  std::string source;
  std::string destination;
  bool is_offline = false;
};

struct Operand {
  bool is_in_cluster = false;
  std::string path;
};

Operand parse_operand(const std::string& text) {
  if (!text.starts_with(kClusterPrefix)) return {.path = text};
  const std::string path = remove_cluster_prefix(text);
  return {true, path.starts_with('/') ? path : "/" + path};
}

// A master can clone only from a snapshot or the live tree. If `source.view_txid` is neither, the
// live file must still be the one in that view.
Task<Result<uint64_t>> clone_data(client::Client& client, const Caller& caller, bool is_in_snapshot,
                                  const TreeFile& source, const TreeFile& copy, uint64_t offset) {
  const Location location{source.attributes.inode};
  const MutationResult result = QFS_CO_TRY(co_await client.mutate(
      caller, operation::CloneRange{.source = location,
                                    .source_snapshot = is_in_snapshot ? source.view_txid : 0,
                                    .source_offset = offset,
                                    .destination = {copy.attributes.inode},
                                    .destination_offset = offset,
                                    .size = source.attributes.size - offset}));
  if (!is_in_snapshot && QFS_CO_TRY(co_await client.query(
                             caller, query::GetAttributes{location})) != source.attributes) {
    co_return make_error(ErrorCode::io_error, "the file changed during the copy");
  }
  co_return result.size;
}

std::string format_totals(const CopyTotals& totals, Duration elapsed) {
  const double rate = static_cast<double>(totals.byte_count) / to_seconds(elapsed + 1ns);
  return fmt::format("{} files, {} in {} ({}/s)", totals.file_count, format_size(totals.byte_count),
                     format_duration(elapsed), format_size(static_cast<uint64_t>(rate)));
}

Task<> stop_on_signal(TerminationSignal& signal, TreeCopier& copier) {
  co_await signal.wait();
  copier.stop(make_error(ErrorCode::interrupted, "interrupted; the copy is incomplete"));
}

Task<Status> run_copier(Runtime& runtime, TerminationSignal& signal, TreeCopier& copier,
                        TreeFile source, Placement placement) {
  const MonotonicTime start_time = runtime.get_time();
  const CopyTotals& totals = copier.get_totals();
  TaskScope tasks;
  tasks.spawn(stop_on_signal(signal, copier));
  tasks.spawn(show_progress(runtime, [&] {
    return "Copying: " + format_totals(totals, runtime.get_time() - start_time);
  }));
  QFS_CO_TRY(co_await copier.copy_tree(std::move(source), std::move(placement)));
  tasks.cancel_all();
  fmt::print("Copied {}\n", format_totals(totals, runtime.get_time() - start_time));
  if (totals.other_owner_count > 0) {
    fmt::print(stderr, "quorumfs: only root can keep another user's ownership: file_count={}\n",
               totals.other_owner_count);
  }
  if (totals.failure_count == 0) co_return {};
  co_return make_error(ErrorCode::io_error, "the copy is incomplete: failure_count={}",
                       totals.failure_count);
}

template <typename T>
Result<T> add_operand_to_error(Result<T> result, const std::string& operand) {
  if (result) return result;
  return make_error(result.error().code, "cannot access {}: {}", escape_bytes(operand),
                    result.error());
}

// `pin` is null unless the source is in the cluster.
Task<Status> copy_operands(client::Client& client, const client::TreePin* pin,
                           TerminationSignal& signal, const CopyOptions& options) {
  Runtime& runtime = client.get_runtime();
  const Operand from = parse_operand(options.source);
  const Operand to = parse_operand(options.destination);
  const auto local_tree = make_local_tree(runtime, client.get_cluster_id());
  const auto live_tree = make_cluster_tree(client, 0);
  const auto pinned_tree = pin != nullptr ? make_cluster_tree(client, pin->get_txid()) : nullptr;
  FileTree& source_tree = from.is_in_cluster ? *pinned_tree : *local_tree;
  FileTree& destination_tree = to.is_in_cluster ? *live_tree : *local_tree;

  const TreeFile source =
      QFS_CO_TRY(add_operand_to_error(co_await source_tree.find_file(from.path), options.source));
  const Placement placement = QFS_CO_TRY(add_operand_to_error(
      co_await find_placement(destination_tree, to.path, source), options.destination));
  QFS_CO_TRY(co_await check_outside_source(*live_tree, placement.directory, source));

  TreeCopier::CloneFunction clone;
  if (from.is_in_cluster && to.is_in_cluster) {
    clone = std::bind_front(clone_data, std::ref(client), client::get_process_caller(),
                            pin->is_replicated() || source.view_txid != pin->get_txid());
  }
  TreeCopier copier(runtime.get_random(), source_tree, destination_tree, std::move(clone));
  co_return co_await run_copier(runtime, signal, copier, source, placement);
}

// A source in the cluster is read at one transaction, whatever happens to it meanwhile.
Task<Status> pin_and_copy(client::Client& client, TerminationSignal& signal,
                          const CopyOptions& options) {
  if (!parse_operand(options.source).is_in_cluster) {
    co_return co_await copy_operands(client, nullptr, signal, options);
  }
  auto acquired = co_await client::TreePin::acquire(client);
  if (!options.is_offline &&
      (acquired.has_error(ErrorCode::no_quorum) || acquired.has_error(ErrorCode::timeout))) {
    acquired.error().message += "; without a quorum, --offline reads one master or slave";
  }
  const auto pin = QFS_CO_TRY(std::move(acquired));
  if (options.is_offline) {
    fmt::print("Offline read of {} at txid {}\n", options.node_name, pin->get_txid());
    std::ignore = std::fflush(stdout);  // An error remains, for the end of the command.
  }
  const Status status = co_await copy_operands(client, pin.get(), signal, options);
  co_await pin->release();
  co_return status;
}

Status check_operands(const CopyOptions& options) {
  const Operand destination = parse_operand(options.destination);
  if (destination.path.empty()) {
    return make_error(ErrorCode::invalid_argument, "DESTINATION is empty");
  }
  if (!destination.is_in_cluster && !parse_operand(options.source).is_in_cluster) {
    return make_error(ErrorCode::invalid_argument,
                      "neither path is in the cluster; write cluster paths as quorumfs:/path");
  }
  if (destination.is_in_cluster && options.is_offline) {
    return make_error(ErrorCode::read_only,
                      "--offline only reads: DESTINATION must be a local path");
  }
  return {};
}

Status run_copy(const CopyOptions& parsed_options) {
  CopyOptions options = parsed_options;
  QFS_TRY(check_operands(options));
  client::ClientConfig config = QFS_TRY(client::load_client_config(options.config_path));
  if (options.node_name.empty()) options.node_name = config.options.preferred_node;
  config.options.preferred_node = options.node_name;
  config.options.is_offline = options.is_offline;
  config.options.is_writable = true;
  config.options.uses_leases = false;
  EventLoop loop;
  const auto network = QFS_TRY(create_client_network(loop, config));
  const auto client = QFS_TRY(client::Client::create(loop, *network, config.options));
  TerminationSignal signal(loop);
  Status status = loop.run_task(pin_and_copy(*client, signal, options));
  loop.run_task(client->close_session());
  signal.raise_if_arrived();
  return status;
}

Status run_clone(const CopyOptions& options) {
  CopyOptions copy_options = options;
  for (std::string* path : {&copy_options.source, &copy_options.destination}) {
    if (!path->starts_with(kClusterPrefix)) path->insert(0, kClusterPrefix);
  }
  return run_copy(copy_options);
}

void add_copy_options(Command<CopyOptions> command) {
  auto [parser, options] = command;
  add_config_option(parser, options.config_path);
  parser.add_option("--node", options.node_name, "The preferred node")->type_name("NODE");
  parser
      .add_option("SOURCE", options.source,
                  "A file or directory. DIRECTORY/. means its contents, and a cluster path may "
                  "pass through .snapshots/NAME")
      ->required();
  parser
      .add_option("DESTINATION", options.destination,
                  "The new name, or an existing directory to copy into")
      ->required();
}

}  // namespace

void add_copy_commands(CLI::App& program) {
  const auto copy = add_command(
      program, "cp", "Copy a tree like cp -a, without a mount; cluster paths are quorumfs:/path",
      run_copy);
  add_copy_options(copy);
  copy.parser.add_flag("--offline", copy.options.is_offline,
                       "Read the last committed state of the preferred node, without a quorum");
  add_copy_options(add_command(
      program, "clone",
      "Copy a tree within the cluster, or restore it from a snapshot, without moving data",
      run_clone));
}

}  // namespace quorumfs::cli
