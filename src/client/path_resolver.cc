#include "client/path_resolver.h"

#include <sys/stat.h>

#include <deque>
#include <ranges>

#include "base/text.h"
#include "client/path_access.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxFollowedLinkCount = 40;

using NameList = std::vector<std::string>;

NameList split_names(std::string_view path) {
  NameList names;
  for (const auto name : std::views::split(path, '/')) {
    if (!name.empty()) names.emplace_back(name.begin(), name.end());
  }
  return names;
}

// A server resolves a run of names in one query, and fails with not_directory at a symbolic link
// inside the run. Only then does the walk go name by name.
class PathWalk {
 public:
  PathWalk(PathContext context, FinalLink final_link)
      : context_(std::move(context)), final_link_(final_link) {
    result_.view_txid = context_.view_txid;
  }

  Task<Result<ResolvedPath>> resolve(std::string_view path) {
    prepend_path(path);
    do {
      const bool enters_snapshot = !pending_names_.empty() && is_snapshot_list(pending_names_[0]);
      QFS_CO_TRY(co_await (enters_snapshot         ? enter_snapshot()
                           : is_leaving_snapshot() ? leave_snapshot()
                                                   : walk_run()));
    } while (!pending_names_.empty() || !is_complete_);
    if (result_.has_trailing_slash && result_.attributes && !S_ISDIR(result_.attributes->mode)) {
      co_return ErrorCode::not_directory;
    }
    result_.path = fmt::format("/{}", fmt::join(resolved_names_, "/"));
    result_.has_followed_link = link_count_ > 0;
    co_return std::move(result_);
  }

 private:
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(TypedQuery typed_query) {
    co_return take_answer<typename TypedQuery::Answer>(
        co_await context_.send_query({.caller = context_.caller,
                                      .query = std::move(typed_query),
                                      .view_txid = result_.view_txid}));
  }

  bool is_snapshot_list(std::string_view name) const {
    return name == kSnapshotDirectoryName && result_.snapshot_name.empty();
  }

  bool is_leaving_snapshot() const {
    return directory_ == snapshot_entry_ && !pending_names_.empty() && pending_names_[0] == "..";
  }

  bool follows_link() const {
    return !pending_names_.empty() || final_link_ == FinalLink::follow ||
           (final_link_ == FinalLink::follow_if_slash && result_.has_trailing_slash);
  }

  void prepend_path(std::string_view path) {
    if (pending_names_.empty() && path.ends_with('/')) result_.has_trailing_slash = true;
    const NameList names = split_names(path);
    pending_names_.insert(pending_names_.begin(), names.begin(), names.end());
    is_complete_ = false;
  }

  // Returns the location of the next names that one query may resolve, and leaves them pending.
  std::pair<Location, size_t> plan_run() const {
    Location location{directory_};
    size_t name_count = 0;
    for (const std::string& name : pending_names_) {
      if (name_count > 0 &&
          (walks_single_names_ || is_snapshot_list(name) || (name == ".." && snapshot_entry_) ||
           location.path.size() + name.size() >= kMaxPathSize)) {
        break;
      }
      location = join_location(std::move(location), name);
      ++name_count;
    }
    return {std::move(location), name_count};
  }

  Task<Status> walk_run() {
    const auto [location, name_count] = plan_run();
    const Result<Attributes> file = co_await run_query(query::GetAttributes{location});
    if (file.has_error(ErrorCode::not_directory) && name_count > 1) {
      walks_single_names_ = true;
      co_return {};
    }
    const NameList run(pending_names_.begin(), pending_names_.begin() + name_count);
    pending_names_.erase(pending_names_.begin(), pending_names_.begin() + name_count);
    if (file && S_ISLNK(file->mode) && follows_link()) co_return co_await follow_link(*file, run);
    if (!file && !(file.has_error(ErrorCode::not_found) && pending_names_.empty())) {
      co_return file.error();
    }
    for (const std::string& name : run) {
      if (name == ".." && !resolved_names_.empty()) resolved_names_.pop_back();
      if (name != ".." && name != ".") resolved_names_.push_back(name);
    }
    result_.location = location;
    result_.attributes = file ? std::optional(*file) : std::nullopt;
    if (file) directory_ = file->inode;
    is_complete_ = true;
    co_return {};
  }

  // `run` leads from directory_ to `link`.
  Task<Status> follow_link(const Attributes& link, const NameList& run) {
    if (++link_count_ > kMaxFollowedLinkCount) co_return ErrorCode::symlink_loop;
    const auto target = co_await run_query(query::ReadSymlink{{link.inode}});
    if (target.has_error(ErrorCode::stale_inode)) {  // It was replaced after the lookup.
      pending_names_.insert(pending_names_.begin(), run.begin(), run.end());
    } else if (QFS_CO_TRY(target).starts_with('/')) {
      prepend_path(*target);
      directory_ = kRootInode;
      resolved_names_.clear();
      snapshot_entry_.reset();
    } else {
      prepend_path(*target);
      pending_names_.insert(pending_names_.begin(), run.begin(), run.end() - 1);
    }
    walks_single_names_ = false;
    co_return {};
  }

  // As in a mount, the parent of a snapshot's top directory is the list of snapshots.
  Task<Status> leave_snapshot() {
    QFS_CO_TRY(co_await run_query(query::GetAttributes{{directory_, "."}}));
    pending_names_[0] = kSnapshotDirectoryName;
    result_.view_txid = context_.view_txid;
    result_.snapshot_name.clear();
    snapshot_entry_.reset();
    co_return {};
  }

  Task<Status> enter_snapshot() {
    if (pending_names_.size() < 2) {
      co_return make_error(ErrorCode::invalid_argument, "{} must be followed by a snapshot's name",
                           kSnapshotDirectoryName);
    }
    QFS_CO_TRY(co_await run_query(query::GetAttributes{{directory_, "."}}));
    const std::string name = pending_names_[1];
    pending_names_.erase(pending_names_.begin(), pending_names_.begin() + 2);
    is_complete_ = false;
    if (name == ".") pending_names_.emplace_front(kSnapshotDirectoryName);
    if (name == "." || name == "..") co_return {};
    const auto snapshots = QFS_CO_TRY(co_await run_query(query::ListSnapshots{}));
    const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
    if (snapshot == snapshots.end()) {
      co_return make_error(ErrorCode::not_found, R"(no snapshot is named "{}")",
                           escape_bytes(name));
    }
    result_.view_txid = snapshot->txid;
    result_.snapshot_name = name;
    snapshot_entry_ = directory_;
    const auto directory = co_await run_query(query::GetAttributes{{directory_}});
    if (directory.has_error(ErrorCode::stale_inode)) {
      co_return make_error(ErrorCode::not_found,
                           R"(the directory is newer than snapshot "{0}"; /{1}/{0}/{2} names )"
                           "the one that had its path then",
                           escape_bytes(name), kSnapshotDirectoryName,
                           escape_bytes(fmt::format("{}", fmt::join(resolved_names_, "/"))));
    }
    QFS_CO_TRY(directory);
    co_return {};
  }

  const PathContext context_;
  const FinalLink final_link_;
  InodeId directory_ = kRootInode;  // Where pending_names_ starts.
  NameList resolved_names_;         // The path of directory_.
  std::deque<std::string> pending_names_;
  std::optional<InodeId> snapshot_entry_;  // The directory at which the walk entered a snapshot.
  bool walks_single_names_ = false;
  bool is_complete_ = false;  // result_ describes the end of resolved_names_.
  size_t link_count_ = 0;
  ResolvedPath result_;
};

}  // namespace

Result<Attributes> ResolvedPath::get_attributes() const {
  if (attributes) return *attributes;
  if (!has_followed_link) return ErrorCode::not_found;
  return make_error(ErrorCode::not_found, "a symbolic link leads to {}, which is not in the volume",
                    escape_bytes(path));
}

Status ResolvedPath::check_writable() const {
  if (snapshot_name.empty()) return {};
  return make_error(ErrorCode::read_only, R"(snapshot "{}" is read-only)",
                    escape_bytes(snapshot_name));
}

PathContext make_path_context(Client& client, Caller caller, Txid view_txid) {
  return {std::bind_front(&Client::send_query, &client), std::move(caller), view_txid};
}

Task<Result<ResolvedPath>> resolve_path(PathContext context, std::string path,
                                        FinalLink final_link) {
  PathWalk walk(std::move(context), final_link);
  co_return co_await walk.resolve(path);
}

Task<Result<ResolvedPath>> resolve_existing_path(PathContext context, std::string path,
                                                 FinalLink final_link) {
  ResolvedPath resolved =
      QFS_CO_TRY(co_await resolve_path(std::move(context), std::move(path), final_link));
  QFS_CO_TRY(resolved.get_attributes());
  co_return resolved;
}

}  // namespace quorumfs::client
