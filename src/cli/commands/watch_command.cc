// See journal/watch-cursors.md.
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/print.h"
#include "base/text.h"
#include "cli/change_format.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/snapshot_access.h"
#include "client/path_access.h"
#include "client/pins/pin_holder.h"

namespace quorumfs::cli {
namespace {

// A consumer may resume from any of the newest cursors.
constexpr uint32_t kRetainedCursorCount = 16;

// The cursor of an unchanged directory advances too, so that it retains little space.
constexpr Duration kMaxCursorAge = 1min;

struct WatchOptions {
  std::string config_path;
  std::string path;
  std::optional<Txid> since_txid;
  Duration interval = 1s;
  Duration retention = 1h;
  bool allows_approximation = false;
  bool runs_once = false;
};

bool is_absent(const Result<Attributes>& file) {
  return file.has_error(ErrorCode::not_found) || file.has_error(ErrorCode::not_directory);
}

// Resolves `operand` as far as its ancestor that is not a directory, and appends the other names.
Task<Result<client::ResolvedPath>> resolve_below_file(client::Client& client, std::string operand) {
  std::string path = '/' + QFS_CO_TRY(parse_cluster_operand(operand));
  std::string suffix;
  Result<client::ResolvedPath> ancestor = ErrorCode::not_directory;
  while (ancestor.has_error(ErrorCode::not_directory)) {
    const size_t offset = path.rfind('/');
    const std::string component = path.substr(offset);
    if (offset == 0 || component == "/..") co_return ancestor;
    if (component != "/" && component != "/.") suffix.insert(0, component);
    path.resize(offset);
    ancestor =
        co_await resolve_path(make_path_context(client, {}), path, client::FinalLink::follow);
  }
  QFS_CO_TRY(QFS_CO_TRY(ancestor).check_writable());
  // Otherwise that file is in the target of a symbolic link.
  if (!ancestor->attributes || S_ISDIR(ancestor->attributes->mode))
    co_return ErrorCode::not_directory;
  co_return client::ResolvedPath{.path = ancestor->path + suffix};
}

// Prints the diffs between successive pins, whose txids are the cursors.
class Watcher {
 public:
  Watcher(client::Client& client, const WatchOptions& options)
      : client_(client), options_(options) {}

  Task<Status> print_events() {
    Runtime& runtime = client_.get_runtime();
    QFS_CO_TRY(co_await resolve_watched_path());
    for (Txid minimum_txid = UINT64_MAX;;) {
      const MonotonicTime deadline =
          runtime.get_time() + std::min(kMaxCursorAge, options_.retention / 4);
      QFS_CO_TRY(co_await advance_cursor(minimum_txid));
      if (options_.runs_once) co_return {};
      // Without a change, any pin that another reader creates from now on can be the next cursor.
      minimum_txid = client_.get_observed_txid();
      bool has_changes = false;
      while (!has_changes && runtime.get_time() < deadline) {
        co_await runtime.sleep_until(std::min(runtime.get_time() + options_.interval, deadline));
        has_changes = co_await may_have_changes(0);
      }
      if (has_changes) minimum_txid = client_.get_observed_txid();
    }
  }

 private:
  // A consumer that resumes must also learn that its path was removed.
  Task<Status> resolve_watched_path() {
    auto resolved = co_await resolve_changed_operand(client_, options_.path, cursor_, 0);
    if (resolved.has_error(ErrorCode::not_directory) && options_.since_txid)
      resolved = co_await resolve_below_file(client_, options_.path);
    if (!resolved) co_return add_path_to_error(resolved.error(), options_.path);
    path_ = resolved->path;
    pins_ = std::make_unique<client::PinHolder>(client_, options_.retention,
                                                compute_checksum(path_), cursor_);
    const Result<Attributes> file = resolved->get_attributes();
    co_return file || options_.since_txid ? Status()
                                          : add_path_to_error(file.error(), options_.path);
  }

  // Decides from the directory's totals, with no diff. A zero `view_txid` selects the live tree.
  Task<bool> may_have_changes(Txid view_txid) {
    const query::GetAttributes lookup{client::make_location(path_)};
    const auto base = co_await client_.query({}, lookup, cursor_);
    const auto target = co_await client_.query({}, lookup, view_txid);
    if (is_absent(base)) co_return !is_absent(target);
    if (!base || !target || *base != *target) co_return true;
    if (!S_ISDIR(target->mode)) co_return false;
    const auto totals =
        co_await client_.query({}, query::GetDirectoryTotals{{target->inode}}, view_txid);
    co_return !totals || totals->last_change_txid > cursor_;
  }

  // Full disks refuse a new pin. The older ones are not renewed meanwhile, because they may hold
  // the space that is missing.
  Task<Result<Txid>> pin_next_cursor(Txid minimum_txid) {
    const bool can_wait = !options_.runs_once && (is_cursor_pinned_ || options_.since_txid);
    for (bool is_reported = false;; is_reported = true) {
      const Result<Txid> txid = co_await pins_->pin_tree(minimum_txid);
      if (!can_wait || !txid.has_error(ErrorCode::no_space)) co_return txid;
      if (!is_reported) print_to(stderr, "quorumfs: waiting for space: {}\n", txid.error());
      co_await client_.get_runtime().sleep_for(options_.interval);
    }
  }

  Task<Status> advance_cursor(Txid minimum_txid) {
    const Txid txid = QFS_CO_TRY(co_await pin_next_cursor(minimum_txid));
    // The node decides whether it covers the txid of --since, which may have no pin.
    if (is_cursor_pinned_ ? co_await may_have_changes(txid) : options_.since_txid.has_value()) {
      if (const Status status = co_await print_changes_until(txid); !status) {
        std::ignore = co_await pins_->renew_pins(kRetainedCursorCount, txid - 1);
        co_return status;
      }
    }
    cursor_ = txid;
    is_cursor_pinned_ = true;
    const Json event = {{"event", "cursor"}, {"txid", cursor_}};
    QFS_CO_TRY(co_await print_text(client_, event.dump() + '\n'));
    std::ignore = co_await pins_->renew_pins(kRetainedCursorCount);  // Or the next pin does it.
    co_return {};
  }

  Task<Status> print_changes_until(Txid target_txid) {
    query::ListChanges diff{cursor_, path_};
    const Status status = co_await print_changes(diff, target_txid);
    if (!status.has_error(ErrorCode::txid_not_covered)) co_return status;
    diff.is_approximate = options_.allows_approximation;
    if (diff.is_approximate) co_return co_await print_changes(diff, target_txid);
    co_return make_error(
        ErrorCode::txid_not_covered,
        "txid {} is not covered: it has no cursor or snapshot and precedes the "
        "recent history; add --approximate to list the paths that changed after it",
        cursor_);
  }

  Task<Status> print_changes(query::ListChanges diff, Txid target_txid) {
    co_return co_await visit_changes(client_, diff, target_txid, [&](const auto& changes) {
      std::string text;
      for (const PathChange& change : changes) {
        Json event = convert_change_to_json(change);
        if (diff.is_approximate) event["event"] = "changed";
        text += event.dump() + '\n';
      }
      return print_text(client_, std::move(text));
    });
  }

  client::Client& client_;
  const WatchOptions& options_;
  std::string path_;  // Without symbolic links.
  Txid cursor_ = options_.since_txid.value_or(0);
  bool is_cursor_pinned_ = false;
  std::unique_ptr<client::PinHolder> pins_;  // Its label depends on `path_`.
};

Task<Status> run_watch(client::Client& client, const WatchOptions& options) {
  Watcher watcher(client, options);
  co_return co_await watcher.print_events();
}

}  // namespace

void add_watch_command(CLI::App& program) {
  auto [parser, options] = add_remote_command(
      program, "watch", "Follow the changes below a path, as JSON lines", run_watch);
  parser.add_option("PATH", options.path, "A path in the cluster")->required();
  parser
      .add_option("--since", options.since_txid,
                  "A recent txid, that of a cursor or snapshot, or 0 for all files; default: now")
      ->type_name("TXID");
  add_duration_option(parser, "--interval", options.interval, "Time between checks", 100ms);
  add_duration_option(parser, "--retention", options.retention, "Lifetime of a cursor", 1s);
  parser.add_flag("--approximate", options.allows_approximation,
                  "If TXID is not covered, first list the existing paths that changed after it");
  parser.add_flag("--once", options.runs_once, "Exit after the first cursor event");
}

}  // namespace quorumfs::cli
