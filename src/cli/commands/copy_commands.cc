#include "cli/cluster_path.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/copy_session.h"
#include "cli/copy/tree_copier.h"

namespace quorumfs::cli {
namespace {

Task<Status> copy_operands(const CopyArguments& options, CopyContext& context) {
  const TreeFile source = QFS_CO_TRY(add_operand_to_error(
      co_await context.source.find_file(parse_operand(options.source).path), options.source));
  const Placement placement = QFS_CO_TRY(add_operand_to_error(
      co_await find_placement(context.destination, parse_operand(options.destination).path, source),
      options.destination));
  QFS_CO_TRY(co_await check_outside_source(context.live_tree, placement.directory, source));
  context.policy.is_offline = options.is_offline;
  TreeCopier copier(context, /*fetch_cache=*/nullptr);
  co_return co_await copier.copy_tree(source, placement);
}

Status run_copy(const CopyArguments& options) {
  for (const std::string& operand : {options.source, options.destination}) {
    if (parse_operand(operand).is_in_cluster) QFS_TRY(parse_cluster_operand(operand));
  }
  return run_copy_session(options, std::bind_front(copy_operands, std::cref(options)));
}

Status run_clone(const CopyArguments& options) {
  CopyArguments copy_options = options;
  for (std::string* path : {&copy_options.source, &copy_options.destination}) {
    if (!path->starts_with(kClusterPrefix)) path->insert(0, kClusterPrefix);
  }
  return run_copy(copy_options);
}

void add_copy_options(Command<CopyArguments> command) {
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
