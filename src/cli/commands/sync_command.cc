#include <sys/stat.h>

#include "base/codec.h"
#include "base/print.h"
#include "base/task_scope.h"
#include "cli/cluster_path.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/copy_session.h"
#include "cli/copy/staged_tree.h"
#include "cli/copy/tree_copier.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

struct SyncOptions {
  CopyArguments arguments;
  std::vector<std::string> exclude_patterns;
  std::string base;
  bool deletes = false;
  bool is_atomic = false;
  bool compares_contents = false;
  bool copies_whole_files = false;
};

// After these, the same command can succeed and reuse what was staged.
bool is_transient(const Status& status) {
  return status.has_error(ErrorCode::interrupted) || status.has_error(ErrorCode::timeout) ||
         status.has_error(ErrorCode::no_quorum) || status.has_error(ErrorCode::txid_not_covered);
}

// Returns zero if no master answers.
Task<Duration> fetch_master_uptime(client::Client& client) {
  constexpr Duration kLaggingTimeout = 1s;  // A fetch through a slave or cache needs no master.
  Duration uptime{};
  Notifier call_finished;
  const auto fetch_uptime = [&]() -> Task<> {
    const double seconds = (co_await client.fetch_master_metric("uptime_seconds")).value_or(0);
    uptime = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
    call_finished.notify_all();
  };
  TaskScope call;
  call.spawn(fetch_uptime());
  co_await client.get_runtime().wait_for(
      call_finished, client.is_lagging() ? kLaggingTimeout : client.get_timeout());
  co_return uptime;
}

class SyncCommand {
 public:
  SyncCommand(const SyncOptions& options, CopyContext& context)
      : options_(options),
        context_(context),
        is_atomic_(options.is_atomic && !options.arguments.is_dry_run),
        tree_(context.destination),
        live_tree_(context.live_tree) {
    context.policy = {
        .is_sync = true,
        .compares_contents = options.compares_contents,
        .compares_base_contents = options.compares_contents || !options.base.empty(),
        .uses_deltas = !options.copies_whole_files &&
                       context.source.is_cluster() != context.destination.is_cluster(),
        .deletes = options.deletes && !is_atomic_,
        .needs_stable_source = is_atomic_,
        .is_dry_run = options.arguments.is_dry_run,
        .excludes = ExcludeRules(options.exclude_patterns)};
  }

  Task<Status> sync_operands() {
    const CopyArguments& arguments = options_.arguments;
    source_ = QFS_CO_TRY(add_operand_to_error(co_await find_source(), arguments.source));
    const DirectoryPath destination = QFS_CO_TRY(add_operand_to_error(
        co_await find_directory_path(tree_, parse_operand(arguments.destination).path),
        arguments.destination));
    QFS_CO_TRY(co_await check_overlap(destination));
    if (destination.missing_names.empty()) existing_ = destination.directory;
    const Status status =
        co_await (is_atomic_ ? sync_atomically(destination) : sync_in_place(destination));
    if (base_pin_) co_await base_pin_->release();
    co_return status;
  }

 private:
  Task<Result<TreeFile>> find_source() {
    auto source =
        co_await context_.source.find_target(parse_operand(options_.arguments.source).path);
    if (source && !S_ISDIR(source->attributes.mode)) co_return ErrorCode::not_directory;
    co_return source;
  }

  Task<Status> check_overlap(const DirectoryPath& destination) {
    QFS_CO_TRY(co_await check_outside_source(live_tree_, destination.directory, source_));
    if (destination.missing_names.empty() &&
        QFS_CO_TRY(co_await is_at_or_below(live_tree_, source_, destination.directory))) {
      co_return make_error(ErrorCode::invalid_argument, "the source {} lies in the destination",
                           escape_bytes(source_.path));
    }
    co_return {};
  }

  // Like `mkdir -p` for all missing names but the last.
  Task<Result<Placement>> create_parents(DirectoryPath path) {
    std::string last_name = std::move(path.missing_names.back());
    path.missing_names.pop_back();
    for (const std::string& name : path.missing_names) {
      const Status status = co_await tree_.create_directory(path.directory, name);
      auto directory = status || status.has_error(ErrorCode::already_exists)
                           ? co_await tree_.find_child(path.directory, name)
                           : status.error();
      path.directory =
          QFS_CO_TRY(add_operand_to_error(std::move(directory), options_.arguments.destination));
    }
    co_return Placement{std::move(path.directory), std::move(last_name)};
  }

  // Adds --base to `bases`, and moves those in the cluster to one pinned transaction.
  Task<Result<std::vector<TreeFile>>> pin_bases(std::vector<TreeFile> bases) {
    if (!tree_.is_cluster() || (bases.empty() && options_.base.empty())) co_return bases;
    base_pin_ = QFS_CO_TRY(co_await client::TreePin::acquire(context_.client));
    for (TreeFile& base : bases) {
      base.view_txid = base_pin_->get_txid();
      base.is_in_snapshot = base_pin_->is_replicated();
    }
    if (options_.base.empty()) co_return bases;
    const auto pinned_tree = make_cluster_tree(context_.client, base_pin_.get());
    auto base = co_await pinned_tree->find_target(parse_operand(options_.base).path);
    if (base && !S_ISDIR(base->attributes.mode)) base = ErrorCode::not_directory;
    if (base.has_error(ErrorCode::not_found)) {  // As for the first build.
      print_to(stderr, "quorumfs: the base {} does not exist; copying all files\n",
               escape_bytes(options_.base));
    } else {
      bases.push_back(QFS_CO_TRY(add_operand_to_error(std::move(base), options_.base)));
    }
    co_return bases;
  }

  // A record from before the start of a master may belong to a history that a restore has
  // abandoned.
  Task<std::unique_ptr<FetchCache>> open_fetch_cache() const {
    if (tree_.is_cluster() || options_.compares_contents) co_return nullptr;
    const Duration uptime = co_await fetch_master_uptime(context_.client);
    const Caller caller = client::get_process_caller();
    co_return FetchCache::open_user_cache(
        compute_checksum(encode_to_string(caller) + encode_to_string(options_.exclude_patterns),
                         context_.client.get_cluster_id()),
        context_.client.get_runtime().get_wall_time(), uptime);
  }

  Task<Status> sync_in_place(const DirectoryPath& destination) {
    std::vector<TreeFile> bases = QFS_CO_TRY(co_await pin_bases({}));
    if (existing_ && existing_->path.size() <= kMaxPathSize) {
      existing_->root = std::make_shared<precondition::NameMapsTo>(
          Location{.path = existing_->path}, existing_->attributes.inode);
    }
    Placement placement =
        existing_ ? Placement{*existing_, "."} : QFS_CO_TRY(co_await create_parents(destination));
    const std::unique_ptr<FetchCache> fetch_cache = co_await open_fetch_cache();
    TreeCopier copier(context_, fetch_cache.get());
    co_return co_await copier.copy_tree(source_, std::move(placement), std::move(bases));
  }

  Task<Status> sync_atomically(const DirectoryPath& destination) {
    std::vector<TreeFile> bases;
    if (existing_) bases.push_back(*existing_);
    context_.policy.replaces_first_base = existing_.has_value();
    context_.policy.compares_base_contents |= !existing_;
    Placement placement = QFS_CO_TRY(
        co_await (existing_ ? find_parent(tree_, *existing_) : create_parents(destination)));
    StagedTree staged(context_, std::move(placement), existing_, options_.deletes);
    QFS_CO_TRY(co_await staged.record_old_tree());
    for (TreeFile& earlier : QFS_CO_TRY(co_await staged.claim_earlier_trees())) {
      bases.push_back(std::move(earlier));
    }
    bases = QFS_CO_TRY(co_await pin_bases(std::move(bases)));

    TreeCopier copier(context_, /*fetch_cache=*/nullptr);
    Status status = co_await copier.copy_tree(source_, staged.get_placement(), bases);
    const CopyTotals& totals = context_.totals;
    if (status && totals.count_all_failures() > 0) {
      status = make_error(ErrorCode::io_error, "nothing was published: failure_count={}",
                          totals.count_all_failures());
    }
    if (status) status = co_await staged.publish_tree(source_);
    if (is_transient(status)) co_return status;
    const Status removal = co_await staged.remove_trees();
    QFS_CO_TRY(status);
    if (!removal) {
      co_return make_error(removal.error().code,
                           "the new tree is published, but the old one remains: {}",
                           removal.error());
    }
    co_return {};
  }

  const SyncOptions& options_;
  CopyContext& context_;
  const bool is_atomic_;  // A dry run compares the trees as a run in place does.
  FileTree& tree_;        // The destination's.
  FileTree& live_tree_;
  TreeFile source_;
  std::optional<TreeFile> existing_;  // The destination.
  std::unique_ptr<client::TreePin> base_pin_;
};

Task<Status> sync_operands(const SyncOptions& options, CopyContext& context) {
  SyncCommand command(options, context);
  co_return co_await command.sync_operands();
}

Status run_sync(const SyncOptions& options) {
  if (!options.base.empty() && !(parse_operand(options.base).is_in_cluster &&
                                 parse_operand(options.arguments.destination).is_in_cluster)) {
    return make_error(ErrorCode::invalid_argument,
                      "--base and DESTINATION must both be in the cluster, as quorumfs:/path");
  }
  if (options.arguments.destination == kClusterPrefix ||
      options.arguments.source == kClusterPrefix) {
    // An empty shell variable must not select the whole volume.
    return make_error(ErrorCode::invalid_argument, "a path is empty; the root is quorumfs:/");
  }
  return run_copy_session(options.arguments, std::bind_front(sync_operands, std::cref(options)));
}

}  // namespace

void add_sync_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "sync",
                  "Make a directory equal to another; cluster paths are quorumfs:/path", run_sync);
  CopyArguments& arguments = options.arguments;
  add_config_option(parser, arguments.config_path);
  parser.add_option("--node", arguments.node_name, "The preferred node")->type_name("NODE");
  parser.add_option("SOURCE", arguments.source, "A directory")->required();
  parser.add_option("DESTINATION", arguments.destination, "A directory, created if needed")
      ->required();
  parser.add_flag("--delete", options.deletes, "Remove the files that SOURCE lacks");
  parser
      .add_option("--exclude", options.exclude_patterns,
                  "Neither copy nor delete the matching files; may be repeated")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  parser.add_flag("--atomic", options.is_atomic,
                  "Stage a new tree, and replace DESTINATION with it by one rename");
  parser
      .add_option("--base", options.base,
                  "An earlier tree, whose files are cloned where their contents are equal")
      ->type_name("quorumfs:/PATH");
  parser.add_flag("--checksum", options.compares_contents,
                  "Compare the contents of files, not their sizes and times");
  parser.add_flag(
      "--whole-file", options.copies_whole_files,
      "Transfer each changed file whole, without comparing it with its earlier version");
  parser.add_flag("--dry-run", arguments.is_dry_run, "Print what would change, and change nothing");
  parser.add_flag("--json", arguments.prints_json, "Print the totals as JSON")
      ->excludes("--dry-run");
}

}  // namespace quorumfs::cli
