// See journal/watch-cursors.md.
#include <sys/stat.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <span>

#include "base/text.h"
#include "cli/change_format.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/remote_command.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

constexpr std::string_view kWatchPrefix = ".watch-";

// A consumer may resume from any of the newest cursors.
constexpr size_t kRetainedCursorCount = 16;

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

// Prints the diffs between successive temporary snapshots, whose txids are the cursors.
class Watcher {
 public:
  Watcher(client::Client& client, const WatchOptions& options)
      : client_(client), options_(options), path_(normalize_path(options.path)) {}

  Task<Status> print_events() {
    Runtime& runtime = client_.get_runtime();
    QFS_CO_TRY(co_await check_start());
    while (true) {
      const MonotonicTime deadline =
          runtime.get_time() + std::min(kMaxCursorAge, options_.retention / 4);
      QFS_CO_TRY(co_await advance_cursor());
      if (options_.runs_once) co_return {};
      for (bool is_due = false; !is_due;) {
        co_await runtime.sleep_until(std::min(runtime.get_time() + options_.interval, deadline));
        is_due = runtime.get_time() >= deadline || co_await may_have_changes(0);
      }
    }
  }

 private:
  Task<Status> check_start() {
    if (!options_.since_txid) {
      const auto file = co_await client_.query({}, query::GetAttributes{parse_location(path_)});
      co_return file ? Status() : add_path_to_error(file.error(), path_);
    }
    const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client_));
    const auto base = std::ranges::find(snapshots, cursor_, &SnapshotInfo::txid);
    if (base != snapshots.end()) adopt_cursors({snapshots.begin(), base + 1});
    has_cursor_snapshot_ = base != snapshots.end();
    co_return {};
  }

  // Continues the series of the last of `snapshots`, so that restarts do not accumulate cursors.
  void adopt_cursors(std::span<const SnapshotInfo> snapshots) {
    const std::string& name = snapshots.back().name;
    if (!snapshots.back().expiry_time || !name.starts_with(kWatchPrefix)) return;
    name_prefix_ = name.substr(0, name_prefix_.size());
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.expiry_time && snapshot.name.starts_with(name_prefix_)) {
        snapshot_names_.push_back(snapshot.name);
      }
    }
  }

  // Decides from the directory's totals, with no diff. A zero `view_txid` selects the live tree.
  Task<bool> may_have_changes(Txid view_txid) {
    if (!has_cursor_snapshot_) co_return true;
    const query::GetAttributes lookup{parse_location(path_)};
    const auto base = co_await client_.query({}, lookup, cursor_);
    const auto target = co_await client_.query({}, lookup, view_txid);
    if (base.has_error(ErrorCode::not_found)) co_return !target.has_error(ErrorCode::not_found);
    if (!base || !target || *base != *target) co_return true;
    if (!S_ISDIR(target->mode)) co_return false;
    const auto totals =
        co_await client_.query({}, query::GetDirectoryTotals{{target->inode}}, view_txid);
    co_return !totals || totals->last_change_txid > cursor_;
  }

  Task<Status> advance_cursor() {
    const SnapshotInfo snapshot =
        QFS_CO_TRY(co_await create_temporary_snapshot(client_, name_prefix_, options_.retention));
    const bool has_cursor = options_.since_txid || !snapshot_names_.empty();
    if (has_cursor && co_await may_have_changes(snapshot.txid)) {
      if (const Status status = co_await print_changes_until(snapshot.txid); !status) {
        co_await release_temporary_snapshot(client_, snapshot.name);
        co_return status;
      }
    }
    cursor_ = snapshot.txid;
    has_cursor_snapshot_ = true;
    const Json event = {{"event", "cursor"}, {"txid", cursor_}};
    QFS_CO_TRY(co_await print_text(client_, event.dump() + '\n'));

    snapshot_names_.push_back(snapshot.name);
    if (snapshot_names_.size() > kRetainedCursorCount) {
      co_await release_temporary_snapshot(client_, snapshot_names_.front());
      snapshot_names_.pop_front();
    }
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
  const std::string path_;
  Txid cursor_ = options_.since_txid.value_or(0);
  bool has_cursor_snapshot_ = false;
  std::string name_prefix_ =
      fmt::format("{}{:016x}", kWatchPrefix, client_.get_runtime().get_random()());
  std::deque<std::string> snapshot_names_;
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
