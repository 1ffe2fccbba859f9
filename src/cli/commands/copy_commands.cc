#include <sys/stat.h>

#include "base/task_scope.h"
#include "base/text.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/copy/tree_copier.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

struct CopyOptions {
  std::string config_path;
  std::string node_name;
  std::string source;
  std::string destination;
};

struct Operand {
  bool is_in_cluster = false;
  std::string path;
  std::string snapshot_name;  // From a ".snapshots/NAME" that was removed from the path.
};

struct Placement {
  TreeFile directory;
  std::string name;
};

Operand parse_operand(const std::string& text) {
  if (!text.starts_with(kClusterPrefix)) return {.path = text};
  Operand operand{true, "/" + client::make_location(text.substr(kClusterPrefix.size())).path};
  const std::string marker = fmt::format("/{}/", kSnapshotDirectoryName);
  if (const size_t begin = operand.path.find(marker); begin != std::string::npos) {
    const std::string rest = operand.path.substr(begin + marker.size());
    operand.snapshot_name = rest.substr(0, rest.find('/'));
    operand.path.erase(begin, marker.size() + operand.snapshot_name.size());
  }
  if (text.ends_with('/') || operand.path.empty()) operand.path = join_path(operand.path, "");
  return operand;
}

// Returns the directory part of `path`, and its last component.
std::pair<std::string, std::string> split_path(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  const size_t name_offset = path.rfind('/') + 1;
  return {path.substr(0, name_offset) + ".", path.substr(name_offset)};
}

// As with cp, an existing directory receives the source under the source's own name.
Task<Result<Placement>> find_placement(FileTree& tree, const std::string& path,
                                       const TreeFile& source) {
  auto directory = co_await tree.find_file(join_path(path, "."));
  if (directory && S_ISDIR(directory->attributes.mode)) {
    const std::string name = split_path(source.path).second;
    co_return Placement{std::move(*directory), name.empty() || name == ".." ? "." : name};
  }
  if (directory.has_error(ErrorCode::timeout)) co_return directory.error();
  if (path.ends_with('/') && !S_ISDIR(source.attributes.mode)) co_return ErrorCode::not_directory;
  auto [parent_path, name] = split_path(path);
  TreeFile parent = QFS_CO_TRY(co_await tree.find_file(parent_path));
  co_return Placement{std::move(parent), std::move(name)};
}

Task<Status> check_outside_source(FileTree& tree, TreeFile directory, const TreeFile& source) {
  while (directory.attributes.inode != source.attributes.inode) {
    if (directory.attributes.inode == kRootInode) co_return {};
    directory = QFS_CO_TRY(co_await tree.find_file(join_path(directory.path, "..")));
  }
  co_return make_error(ErrorCode::invalid_argument, "cannot copy {} into itself",
                       escape_bytes(source.path));
}

Task<Result<uint64_t>> clone_data(client::Client& client, const Caller& caller, Txid snapshot_txid,
                                  const TreeFile& source, const TreeFile& copy, uint64_t offset) {
  const auto result = co_await client.mutate(
      caller, operation::CloneRange{.source = {source.attributes.inode},
                                    .source_snapshot = snapshot_txid,
                                    .source_offset = offset,
                                    .destination = {copy.attributes.inode},
                                    .destination_offset = offset,
                                    .size = source.attributes.size - offset});
  co_return QFS_CO_TRY(result).size;
}

std::string format_totals(const CopyTotals& totals, Duration elapsed) {
  const double rate = static_cast<double>(totals.byte_count) / to_seconds(elapsed + 1ns);
  return fmt::format("{} files, {} in {} ({}/s)", totals.file_count, format_size(totals.byte_count),
                     format_duration(elapsed), format_size(static_cast<uint64_t>(rate)));
}

Task<Status> run_copier(Runtime& runtime, TreeCopier& copier, TreeFile source,
                        Placement placement) {
  const MonotonicTime start_time = runtime.get_time();
  const CopyTotals& totals = copier.get_totals();
  TaskScope progress;
  progress.spawn(show_progress(runtime, [&] {
    return "Copying: " + format_totals(totals, runtime.get_time() - start_time);
  }));
  QFS_CO_TRY(co_await copier.copy_tree(std::move(source), std::move(placement.directory),
                                       std::move(placement.name)));
  progress.cancel_all();
  fmt::print("Copied {}\n", format_totals(totals, runtime.get_time() - start_time));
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

Task<Status> copy_operands(Runtime& runtime, client::Client& client, const CopyOptions& options) {
  const Operand from = parse_operand(options.source);
  const Operand to = parse_operand(options.destination);
  Txid snapshot_txid = 0;
  if (!from.snapshot_name.empty()) {
    snapshot_txid = QFS_CO_TRY(co_await find_snapshot(client, from.snapshot_name)).txid;
  }
  const auto source_tree =
      from.is_in_cluster ? make_cluster_tree(client, snapshot_txid) : make_local_tree(runtime);
  const auto destination_tree =
      to.is_in_cluster ? make_cluster_tree(client, 0) : make_local_tree(runtime);
  const TreeFile source =
      QFS_CO_TRY(add_operand_to_error(co_await source_tree->find_file(from.path), options.source));
  const Placement placement = QFS_CO_TRY(add_operand_to_error(
      co_await find_placement(*destination_tree, to.path, source), options.destination));

  TreeCopier::CloneFunction clone;
  if (from.is_in_cluster && to.is_in_cluster) {
    clone =
        std::bind_front(clone_data, std::ref(client), client::get_process_caller(), snapshot_txid);
    if (snapshot_txid == 0) {
      QFS_CO_TRY(co_await check_outside_source(*destination_tree, placement.directory, source));
    }
  }
  TreeCopier copier(*source_tree, *destination_tree, std::move(clone));
  co_return co_await run_copier(runtime, copier, source, placement);
}

Task<Status> connect_and_copy(client::ClientThread& thread, client::ClientOptions client_options,
                              const CopyOptions& options) {
  const auto client = QFS_CO_TRY(client::Client::create(thread.get_runtime(), thread.get_network(),
                                                        std::move(client_options)));
  const Status status = co_await copy_operands(thread.get_runtime(), *client, options);
  co_await client->close_session();
  co_return status;
}

Status run_copy(const CopyOptions& options) {
  const Operand destination = parse_operand(options.destination);
  if (destination.path.empty()) {
    return make_error(ErrorCode::invalid_argument, "DESTINATION is empty");
  }
  if (!destination.is_in_cluster && !parse_operand(options.source).is_in_cluster) {
    return make_error(ErrorCode::invalid_argument,
                      "neither path is in the cluster; write cluster paths as quorumfs:/path");
  }
  if (!destination.snapshot_name.empty()) {
    return make_error(ErrorCode::read_only, R"(cannot copy into snapshot "{}")",
                      escape_bytes(destination.snapshot_name));
  }
  client::ClientConfig config = QFS_TRY(client::load_client_config(options.config_path));
  if (!options.node_name.empty()) config.options.preferred_node = options.node_name;
  config.options.is_writable = true;
  config.options.uses_leases = false;
  const auto thread = QFS_TRY(client::ClientThread::start(config.credential_directory));
  return thread->submit_task(connect_and_copy(*thread, std::move(config.options), options)).get();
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
  add_copy_options(add_command(
      program, "cp", "Copy a tree like cp -a, without a mount; cluster paths are quorumfs:/path",
      run_copy));
  add_copy_options(add_command(
      program, "clone",
      "Copy a tree within the cluster, or restore it from a snapshot, without moving data",
      run_clone));
}

}  // namespace quorumfs::cli
