#include "cli/copy/old_tree.h"

#include <sys/stat.h>

#include "base/codec.h"
#include "base/print.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "cli/copy/metadata_copier.h"
#include "client/path_access.h"
#include "protocol/removal_marker.h"

namespace quorumfs::cli {
namespace {

using operation::RenameMode;

constexpr size_t kMaxTaskCount = 256;

// A directory that others keep filling is emptied this often, and then reported as not empty.
constexpr size_t kMaxPassCount = 64;

constexpr size_t kMaxLinkAttemptCount = 8;  // For a name that others keep replacing.

bool is_directory(const TreeFile& file) { return S_ISDIR(file.attributes.mode); }

Checksum compute_identity(const std::string& directory_path, const TreeFile& entry) {
  return compute_checksum(encode_to_string(entry.attributes.inode) +
                          join_path(directory_path, entry.get_name()));
}

// It omits the change time and the link count, which the run's own hard links change.
Checksum compute_fingerprint(const std::string& directory_path, const TreeFile& entry) {
  const Checksum identity = compute_identity(directory_path, entry);
  if (is_directory(entry)) return identity;
  const Attributes& file = entry.attributes;
  const Attributes version{.mode = file.mode,
                           .uid = file.uid,
                           .gid = file.gid,
                           .size = file.size,
                           .modify_time = file.modify_time};
  return compute_checksum(encode_to_string(version), identity);
}

Checksum compute_metadata_checksum(const Attributes& file, const std::vector<Xattr>& xattrs) {
  Checksum checksum = compute_checksum(
      encode_to_string(Attributes{.mode = file.mode, .uid = file.uid, .gid = file.gid}));
  // The order of the xattrs varies, and the destination's policy decides the label.
  for (const auto& [name, value] : xattrs) {
    if (name != "security.selinux") checksum ^= compute_checksum(value, compute_checksum(name));
  }
  return checksum;
}

// Fails with a description of the first attribute that `copy` cannot get.
Task<Status> copy_all_metadata(FileTree& tree, const TreeFile& original, const TreeFile& copy,
                               std::vector<Xattr> xattrs) {
  const MetadataLosses losses =
      QFS_CO_TRY(co_await copy_metadata(tree, copy, original.attributes, std::move(xattrs)));
  if (!losses.has_other_owner && losses.descriptions.empty()) co_return {};
  co_return make_refusal(
      original,
      fmt::format("a directory that --atomic would leave without {}",
                  losses.has_other_owner ? "its owner or group" : losses.descriptions.front()));
}

Task<Result<operation::SetQuota>> read_quota(client::Client& client, const TreeFile& directory) {
  operation::SetQuota quota{.location = {directory.attributes.inode}};
  if (!directory.is_in_volume) co_return quota;
  const DirectoryTotals totals = QFS_CO_TRY(co_await client.query(
      client::get_process_caller(), query::GetDirectoryTotals{quota.location}));
  quota.max_bytes = totals.max_bytes;
  quota.max_file_count = totals.max_file_count;
  co_return quota;
}

bool has_limit(const operation::SetQuota& quota) {
  return quota.max_bytes != 0 || quota.max_file_count != 0;
}

// True if the file of a call was moved, changed or removed after its listing.
bool is_outdated(const auto& result) {
  return result.has_error(ErrorCode::not_found) || result.has_error(ErrorCode::stale_inode);
}

}  // namespace

OldTree::OldTree(CopyContext& context, bool deletes)
    : context_(context), tree_(context.destination), deletes_(deletes) {}

OldTree::OldTree(CopyContext& context, Manifest manifest) : OldTree(context, /*deletes=*/false) {
  is_resumed_ = true;
  obsolete_entries_.insert(manifest.obsolete_entries.begin(), manifest.obsolete_entries.end());
  shared_entries_.insert(manifest.shared_entries.begin(), manifest.shared_entries.end());
  unreadable_paths_ = std::move(manifest.unreadable_paths);
  latest_change_time_ = manifest.latest_change_time;
}

Manifest OldTree::make_manifest() const {
  Manifest manifest{{obsolete_entries_.begin(), obsolete_entries_.end()},
                    {shared_entries_.begin(), shared_entries_.end()},
                    unreadable_paths_,
                    latest_change_time_};
  for (const auto& [identity, fingerprint] : kept_entries_)
    manifest.shared_entries.push_back(identity);
  return manifest;
}

// Visits many entries at a time, and returns the first error.
Task<Status> OldTree::visit_entries(const Directory& directory, Visitor visitor) {
  DirectoryIndex counterparts(tree_, directory.replacement.value_or(TreeFile()));
  if (!directory.replacement) counterparts.mark_empty();
  DirectoryMatcher matcher(tree_, directory.original, std::move(counterparts));
  Status status;
  const auto visit_entry = [&](const Match& match, size_t task_count) -> Task<> {
    Status result = co_await visitor(match);
    if (status) status = std::move(result);
    task_count_ -= task_count;
  };
  while (status && !matcher.is_finished()) {
    const std::vector<Match> matches = QFS_CO_TRY(co_await matcher.read_page());
    TaskScope tasks;
    for (const Match& match : matches) {
      if (!status) break;
      if (task_count_ < kMaxTaskCount) {
        ++task_count_;
        tasks.spawn(visit_entry(match, 1));
      } else {
        co_await visit_entry(match, 0);
      }
    }
    co_await tasks.join_all();
  }
  co_return status;
}

Task<Status> OldTree::record_entries(const TreeFile& root) {
  latest_change_time_ = root.attributes.change_time;
  return record_directory({root}, deletes_);
}

Task<Status> OldTree::record_directory(Directory directory, bool is_deletable) {
  QFS_CO_TRY(context_.status);
  const auto record_entry = [&](const Match& match) -> Task<Status> {
    const TreeFile& entry = match.entry;
    const bool is_deleted =
        is_deletable && !context_.policy.excludes.excludes_entry(
                            directory.relative_path, entry.get_name(), is_directory(entry),
                            directory.original.attributes.is_case_insensitive());
    (is_deleted ? obsolete_entries_ : recorded_entries_)
        .insert(compute_fingerprint(directory.relative_path, entry));
    latest_change_time_ = std::max(latest_change_time_, entry.attributes.change_time);
    if (!is_directory(entry)) co_return {};
    co_return co_await record_directory(
        {entry, {}, join_path(directory.relative_path, entry.get_name())}, is_deleted);
  };
  Status status = co_await check_replaceable(directory.original);
  if (status) status = co_await visit_entries(directory, record_entry);
  if (status.has_error(ErrorCode::access_denied) && deletes_ &&
      context_.policy.excludes.is_empty()) {
    unreadable_paths_.push_back(directory.relative_path + '/');
  }
  co_return is_outdated(status) || status.has_error(ErrorCode::access_denied) ? Status() : status;
}

Task<Status> OldTree::check_replaceable(const TreeFile& directory) {
  if (directory.is_mount_root || directory.path == "/") {
    co_return make_refusal(directory, "the root of a filesystem, which --atomic cannot replace");
  }
  if (!has_limit(QFS_CO_TRY(co_await read_quota(context_.client, directory)))) co_return {};
  co_return make_refusal(directory, "a directory with a quota, which --atomic would drop");
}

bool OldTree::is_recorded(const Directory& directory, const TreeFile& entry) const {
  return recorded_entries_.contains(compute_fingerprint(directory.relative_path, entry)) ||
         is_obsolete(directory, entry);
}

bool OldTree::is_obsolete(const Directory& directory, const TreeFile& entry) const {
  if (obsolete_entries_.contains(compute_fingerprint(directory.relative_path, entry))) return true;
  const bool is_half_removed = is_resumed_ && entry.get_name().starts_with(kRemovedNamePrefix);
  if (!is_half_removed && !is_unreadable(directory)) return false;
  const Attributes& file = entry.attributes;
  // No write sets a modification time after the change time.
  return is_directory(entry) || file.modify_time > file.change_time ||
         file.modify_time <= latest_change_time_;
}

void OldTree::mark_obsolete(const Directory& directory, const TreeFile& entry) {
  const Checksum fingerprint = compute_fingerprint(directory.relative_path, entry);
  recorded_entries_.erase(fingerprint);
  obsolete_entries_.insert(fingerprint);
}

bool OldTree::is_unreadable(const Directory& directory) const {
  const std::string path = directory.relative_path + '/';
  return std::ranges::any_of(unreadable_paths_,
                             [&](const std::string& prefix) { return path.starts_with(prefix); });
}

bool OldTree::is_kept(const Directory& directory, const TreeFile& entry) const {
  return kept_entries_.contains(compute_identity(directory.relative_path, entry));
}

// The creation, rename or removal of any link of the file counts, also by this run.
bool OldTree::is_changed_since_exchange(const TreeFile& file) const {
  return file.attributes.change_time >= exchange_time_;
}

Task<Status> OldTree::keep_entries(const TreeFile& root, const TreeFile& staged_root,
                                   const TreeFile& source_root) {
  source_path_ = source_root.path;
  return keep_extra_entries({root, staged_root});
}

// For a directory that the source has too.
Task<Status> OldTree::keep_extra_entries(Directory directory) {
  QFS_CO_TRY(context_.status);
  if (is_unreadable(directory)) co_return {};
  const TreeFile& copy = *directory.replacement;
  bool is_modified = QFS_CO_TRY(co_await grant_owner_access(tree_, copy));
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    if (match.counterpart) co_return co_await check_replacement(directory, match);
    if (context_.staged_entries->has_entry(directory.relative_path, match.entry.get_name()))
      co_return make_missing_entry_error(copy);
    const bool may_hold_excluded =
        is_directory(match.entry) && !context_.policy.excludes.is_empty();
    bool keeps_all = !is_obsolete(directory, match.entry);
    if (!keeps_all) keeps_all = QFS_CO_TRY(co_await is_excluded_in_source(directory, match.entry));
    if (!may_hold_excluded && !keeps_all) co_return {};
    is_modified = true;
    kept_directories_.try_emplace(directory.relative_path, directory);
    QFS_CO_TRY(co_await keep_entry(directory, match.entry, keeps_all));
    co_return {};
  };
  QFS_CO_TRY(co_await visit_entries(directory, visit_entry));
  // The move of an ancestor of kept entries shows in the change time of its parent.
  const std::string prefix = directory.relative_path + '/';
  const auto descendant = kept_directories_.lower_bound(prefix);
  if (descendant != kept_directories_.end() && descendant->first.starts_with(prefix))
    kept_directories_.try_emplace(directory.relative_path, directory);
  if (is_modified) QFS_CO_TRY(co_await tree_.set_mode_and_times(copy, copy.attributes));
  co_return {};
}

// True if the source has an excluded directory with the name of the file `entry`. As in
// prune_directory, that is no extra file.
Task<Result<bool>> OldTree::is_excluded_in_source(const Directory& parent, const TreeFile& entry) {
  if (is_directory(entry) || !context_.policy.excludes.excludes_entry(
                                 parent.relative_path, entry.get_name(), /*is_directory=*/true)) {
    co_return false;
  }
  const auto original = co_await context_.source.find_file(
      source_path_ + join_path(parent.relative_path, entry.get_name()));
  if (original.has_error(ErrorCode::not_found)) co_return false;
  QFS_CO_TRY(original);
  co_return true;
}

Task<Status> OldTree::check_replacement(const Directory& parent, const Match& match) {
  const TreeFile& entry = match.entry;
  const TreeFile& copy = *match.counterpart;
  const ExcludeRules& excludes = context_.policy.excludes;
  if (excludes.excludes_entry(parent.relative_path, entry.get_name(), is_directory(entry))) {
    co_return make_refusal(entry, "excluded");
  }
  if (is_directory(entry) && is_directory(copy)) {
    mark_obsolete(parent, entry);
    co_return co_await keep_extra_entries(
        {entry, copy, join_path(parent.relative_path, entry.get_name())});
  }
  if (is_directory(entry) && !deletes_)
    co_return make_refusal(entry, "a directory, which only --delete replaces");
  if (is_directory(entry) && !excludes.is_empty()) {
    QFS_CO_TRY(co_await check_nothing_excluded(
        {entry, {}, join_path(parent.relative_path, entry.get_name())}));
  }
  if (has_same_inode(entry, copy)) {
    shared_entries_.insert(compute_identity(parent.relative_path, entry));
    co_return {};
  }
  if (is_recorded(parent, entry)) {
    mark_obsolete(parent, entry);
    co_return {};
  }
  co_return make_refusal(entry, "a file that was written during the run, so nothing was published");
}

// For a directory that a file of the source replaces.
Task<Status> OldTree::check_nothing_excluded(Directory directory) {
  QFS_CO_TRY(context_.status);
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    const TreeFile& entry = match.entry;
    if (context_.policy.excludes.excludes_entry(
            directory.relative_path, entry.get_name(), is_directory(entry),
            directory.original.attributes.is_case_insensitive())) {
      co_return make_refusal(entry, "excluded, so no file can replace a directory above it");
    }
    if (!is_directory(entry)) co_return {};
    co_return co_await check_nothing_excluded(
        {entry, {}, join_path(directory.relative_path, entry.get_name())});
  };
  co_return co_await visit_entries(directory, visit_entry);
}

Task<Result<bool>> OldTree::keep_entry(const Directory& parent, const TreeFile& entry,
                                       bool keeps_all) {
  QFS_CO_TRY(context_.status);
  keeps_all = keeps_all || !is_obsolete(parent, entry);
  extended_paths_.insert(compute_checksum(parent.relative_path));
  if (is_directory(entry)) co_return co_await keep_directory(parent, entry, keeps_all);
  if (!keeps_all) co_return false;
  co_return co_await keep_file(parent, entry);
}

// If `file` was replaced after its listing, this keeps the file that has its name now.
Task<Result<bool>> OldTree::keep_file(const Directory& parent, TreeFile file) {
  const std::string name(file.get_name());
  for (size_t attempt_count = 0; attempt_count < kMaxLinkAttemptCount; ++attempt_count) {
    const Checksum fingerprint = compute_fingerprint(parent.relative_path, file);
    obsolete_entries_.erase(fingerprint);
    const Status status = co_await tree_.link_file(file, *parent.replacement, name);
    if (status) {
      kept_entries_[compute_identity(parent.relative_path, file)] = fingerprint;
      co_return true;
    }
    if (!is_outdated(status)) {
      co_return make_error(status.error().code, "cannot keep {} by a hard link: {}",
                           escape_bytes(file.path), status.error());
    }
    auto current = co_await tree_.find_child(parent.original, name);
    if (is_outdated(current)) break;
    file = QFS_CO_TRY(std::move(current));
    if (is_directory(file)) break;
  }
  co_return false;
}

Task<Result<bool>> OldTree::keep_directory(const Directory& parent, const TreeFile& entry,
                                           bool keeps_all) {
  const std::string name(entry.get_name());
  if (!is_recorded(parent, entry)) QFS_CO_TRY(co_await check_replaceable(entry));
  TreeFile copy =
      QFS_CO_TRY(co_await tree_.create_file(*parent.replacement, name, entry.attributes, {}));
  QFS_CO_TRY(co_await context_.set_case_folding(copy, entry.attributes.is_case_insensitive()));
  const Directory directory{entry, copy, join_path(parent.relative_path, name)};
  bool is_needed = keeps_all;
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    if (QFS_CO_TRY(co_await keep_entry(directory, match.entry, keeps_all))) is_needed = true;
    co_return {};
  };
  QFS_CO_TRY(co_await visit_entries(directory, visit_entry));
  if (!is_needed) {
    QFS_CO_TRY(co_await tree_.remove_entry(*parent.replacement, copy));
    co_return false;
  }
  std::vector<Xattr> xattrs = QFS_CO_TRY(co_await tree_.read_xattrs(entry));
  kept_metadata_[compute_checksum(directory.relative_path)] =
      compute_metadata_checksum(entry.attributes, xattrs);
  if (!keeps_all) {  // This run completes the deletion that a killed one may have begun.
    std::erase_if(xattrs,
                  [](const Xattr& xattr) { return xattr.name == kUnfinishedRemovalXattrName; });
  }
  QFS_CO_TRY(co_await copy_all_metadata(tree_, entry, copy, std::move(xattrs)));
  kept_entries_[compute_identity(parent.relative_path, copy)] =
      compute_fingerprint(parent.relative_path, copy);
  mark_obsolete(parent, entry);
  kept_directories_.insert_or_assign(directory.relative_path, directory);
  co_return true;
}

Task<Result<bool>> OldTree::update_kept_entries(bool keeps_new_entries) {
  bool is_updated = false;
  for (const std::string& path : QFS_CO_TRY(co_await find_changed_directories())) {
    QFS_CO_TRY(context_.status);
    const auto kept = kept_directories_.find(path);
    if (kept == kept_directories_.end()) continue;
    const Result<bool> result = co_await update_kept_directory(kept->second, keeps_new_entries);
    // A directory that was moved or removed meanwhile needs another call.
    if (is_outdated(result) || QFS_CO_TRY(result)) is_updated = true;
  }
  co_return is_updated;
}

// Returns the paths of the kept_directories_ whose change time is new, ancestors first.
Task<Result<std::vector<std::string>>> OldTree::find_changed_directories() {
  std::vector<std::string> paths;
  const auto check_directory = [&](Directory& directory) -> Task<Status> {
    const auto current = co_await tree_.find_child(directory.original, ".");
    if (is_outdated(current) || current.has_error(ErrorCode::access_denied)) co_return {};
    const WallTime time = QFS_CO_TRY(current).attributes.change_time;
    if (std::exchange(directory.original.attributes.change_time, time) != time)
      paths.push_back(directory.relative_path);
    co_return {};
  };
  for (auto kept = kept_directories_.begin(); kept != kept_directories_.end();) {
    std::vector<Task<Status>> tasks;
    for (; kept != kept_directories_.end() && tasks.size() < kMaxTaskCount; ++kept)
      tasks.push_back(check_directory(kept->second));
    QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
  }
  std::ranges::sort(paths);
  co_return paths;
}

// Returns whether it has changed the staged directory.
Task<Result<bool>> OldTree::update_kept_directory(Directory directory, bool keeps_new_entries) {
  TreeFile& copy = *directory.replacement;
  copy.attributes = QFS_CO_TRY(co_await tree_.find_child(copy, ".")).attributes;
  const bool is_mode_changed = QFS_CO_TRY(co_await grant_owner_access(tree_, copy));
  const Directory reversed{copy, directory.original, directory.relative_path};
  bool is_updated = false;
  const auto remove_outdated_entry = [&](const Match& match) -> Task<Status> {
    const auto& [entry, original] = match;
    if (!involves_kept_entries(directory, entry) ||
        (original && is_copy_of(directory, entry, *original))) {
      co_return {};
    }
    if (!keeps_new_entries && original && !is_directory(*original) && !is_directory(entry)) {
      // The name stays until the cleanup replaces it, unless a write to it would change a file that
      // has another name.
      const TreeFile current =
          QFS_CO_TRY(co_await tree_.find_child(copy, std::string(entry.get_name())));
      if (current.attributes.link_count == 1) co_return {};
    }
    is_updated = true;
    co_return co_await remove_kept_subtree(reversed, entry);
  };
  const auto keep_new_entry = [&](const Match& match) -> Task<Status> {
    if (match.counterpart || is_obsolete(directory, match.entry) ||
        context_.staged_entries->has_entry(directory.relative_path, match.entry.get_name())) {
      co_return {};
    }
    QFS_CO_TRY(co_await keep_entry(directory, match.entry, /*keeps_all=*/true));
    co_return {};
  };
  Status status = co_await visit_entries(reversed, remove_outdated_entry);
  if (status && is_updated && keeps_new_entries) {
    // The staged tree may now hold an incomplete directory, so no error counts as is_outdated.
    status = co_await visit_entries(directory, keep_new_entry);
    if (is_outdated(status))
      status = make_error(ErrorCode::busy, "a kept directory was moved: {}", status.error());
  }
  if (is_mode_changed || is_updated)
    QFS_CO_TRY(co_await tree_.set_mode_and_times(copy, copy.attributes));
  QFS_CO_TRY(status);
  co_return is_updated;
}

// True if the entry `copy` of the staged tree is kept, or is a directory above kept entries.
bool OldTree::involves_kept_entries(const Directory& parent, const TreeFile& copy) const {
  return is_kept(parent, copy) ||
         (is_directory(copy) &&
          kept_directories_.contains(join_path(parent.relative_path, copy.get_name())));
}

// Removes the kept entries at and below `copy`, and leaves those of the source. The `original` of
// `parent` is in the staged tree.
Task<Status> OldTree::remove_kept_subtree(const Directory& parent, const TreeFile& copy) {
  if (is_kept(parent, copy)) co_return co_await remove_staged_entry(parent, copy);
  if (!involves_kept_entries(parent, copy)) co_return {};
  const Directory directory{copy, {}, join_path(parent.relative_path, copy.get_name())};
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    return remove_kept_subtree(directory, match.entry);
  };
  QFS_CO_TRY(co_await grant_owner_access(tree_, copy));
  QFS_CO_TRY(co_await visit_entries(directory, visit_entry));
  kept_directories_.erase(directory.relative_path);
  QFS_CO_TRY(co_await tree_.set_mode_and_times(copy, copy.attributes));
  co_return {};
}

// For an entry `copy` of the staged tree that involves_kept_entries.
bool OldTree::is_copy_of(const Directory& parent, const TreeFile& copy,
                         const TreeFile& original) const {
  if (!is_directory(copy)) return has_same_inode(copy, original);
  const auto kept = kept_directories_.find(join_path(parent.relative_path, copy.get_name()));
  return kept != kept_directories_.end() && has_same_inode(kept->second.original, original);
}

// Reverts keep_entry, so that an entry which returns to its name is moved after the exchange. The
// `original` of `parent` is in the staged tree.
Task<Status> OldTree::remove_staged_entry(const Directory& parent, const TreeFile& copy) {
  const std::string name(copy.get_name());
  if (is_directory(copy)) {
    const Directory directory{copy, {}, join_path(parent.relative_path, name)};
    const auto visit_entry = [&](const Match& match) -> Task<Status> {
      return remove_staged_entry(directory, match.entry);
    };
    QFS_CO_TRY(co_await grant_owner_access(tree_, copy));
    QFS_CO_TRY(co_await visit_entries(directory, visit_entry));
    QFS_CO_TRY(co_await tree_.remove_entry(parent.original, copy));
    kept_metadata_.erase(compute_checksum(directory.relative_path));
    if (const auto kept = kept_directories_.extract(directory.relative_path))
      obsolete_entries_.erase(compute_fingerprint(parent.relative_path, kept.mapped().original));
  } else {
    QFS_CO_TRY(co_await tree_.unlink_file(parent.original, name));
  }
  kept_entries_.erase(compute_identity(parent.relative_path, copy));
  co_return {};
}

Task<Status> OldTree::remove_tree(const TreeFile& parent, const TreeFile& root,
                                  const TreeFile& new_root, client::RemovalTotals& totals) {
  QFS_CO_TRY(report_failure(root, co_await remove_directory(parent, {root, new_root})));
  totals.file_count += totals_.file_count;
  totals.failure_count += totals_.failure_count;
  // Otherwise a kept link may be the last one, or a later run has made the entries look deleted.
  if (!has_removed_root_) co_return {};
  for (const DeletedEntry& deleted : deleted_entries_)
    QFS_CO_TRY(co_await remove_kept_entry(deleted));
  co_return {};
}

// An outdated entry counts as removed. If it still exists, its directory takes another pass.
Result<OldTree::RemovalResult> OldTree::report_failure(const TreeFile& file,
                                                       Result<RemovalResult> result) {
  if (result || affects_all_files(result.error().code)) return result;
  if (is_outdated(result) || result.has_error(ErrorCode::already_exists))
    return RemovalResult::removed;
  report_removal_failure(file.path, result.error());
  ++totals_.failure_count;
  return RemovalResult::failed;
}

Task<Result<OldTree::RemovalResult>> OldTree::remove_directory(const TreeFile& parent,
                                                               Directory directory) {
  const TreeFile& original = directory.original;
  if (original.is_mount_root) co_return make_error(ErrorCode::busy, "it is a mount point");
  if (directory.replacement) {
    Status status = co_await copy_changed_metadata(directory);
    if (status) status = co_await copy_quota(directory);
    if (!status && affects_all_files(status.error().code)) co_return status.error();
    if (!status && !is_outdated(status)) {
      print_to(stderr, "quorumfs: cannot keep a concurrent change of the metadata of {}: {}\n",
               escape_bytes(directory.replacement->path), status.error());
      ++totals_.failure_count;
    }
  }
  QFS_CO_TRY(co_await grant_owner_access(tree_, original));
  QFS_CO_TRY(co_await find_deleted_entries(directory));
  for (size_t pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    const RemovalResult result = QFS_CO_TRY(co_await remove_entries(directory));
    if (result != RemovalResult::removed) co_return result;
    const Status status = co_await tree_.remove_entry(parent, original);
    if (status.has_error(ErrorCode::not_empty)) continue;
    QFS_CO_TRY(status);
    if (directory.relative_path.empty()) has_removed_root_ = true;
    co_return result;
  }
  co_return ErrorCode::not_empty;
}

Task<Result<OldTree::RemovalResult>> OldTree::remove_entries(const Directory& directory) {
  RemovalResult overall_result = RemovalResult::removed;
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    const RemovalResult result =
        QFS_CO_TRY(report_failure(match.entry, co_await remove_entry(directory, match)));
    overall_result = std::max(overall_result, result);
    co_return {};
  };
  QFS_CO_TRY(co_await visit_entries(directory, visit_entry));
  co_return overall_result;
}

Task<Result<OldTree::RemovalResult>> OldTree::remove_entry(const Directory& parent,
                                                           const Match& match) {
  const auto& [entry, copy] = match;
  const bool has_directory = copy && is_directory(*copy);
  if (is_directory(entry) && (has_directory || is_obsolete(parent, entry))) {
    Directory directory{entry, has_directory ? copy : std::nullopt,
                        join_path(parent.relative_path, entry.get_name())};
    const RemovalResult result =
        QFS_CO_TRY(co_await remove_directory(parent.original, std::move(directory)));
    if (result != RemovalResult::has_new_entries) co_return result;
  } else if (is_redundant(parent, match)) {
    QFS_CO_TRY(co_await tree_.remove_entry(parent.original, entry));
    if (!copy || has_directory) ++totals_.file_count;
    co_return RemovalResult::removed;
  }
  if (!parent.replacement) co_return RemovalResult::has_new_entries;

  Status status = co_await move_to_new_tree(parent, match);
  if (status.has_error(ErrorCode::access_denied)) {
    const Semaphore::Permit permit = co_await mode_mutex_.acquire();
    if (QFS_CO_TRY(co_await grant_owner_access(tree_, *parent.replacement))) {
      status = co_await move_to_new_tree(parent, match);
      QFS_CO_TRY(
          co_await tree_.set_mode_and_times(*parent.replacement, parent.replacement->attributes));
    }
  }
  QFS_CO_TRY(status);
  co_return RemovalResult::removed;
}

// Whether the old tree's link can go without a loss.
bool OldTree::is_redundant(const Directory& parent, const Match& match) const {
  const auto& [entry, copy] = match;
  if (is_obsolete(parent, entry) || (copy && has_same_inode(entry, *copy))) return true;
  if (!is_kept(parent, entry) &&
      !shared_entries_.contains(compute_identity(parent.relative_path, entry))) {
    return false;
  }
  // A link that was removed from the staged tree was not removed from the destination.
  return copy || entry.attributes.link_count > 1 || is_changed_since_exchange(entry);
}

// True for a kept file that has no writes through the new tree.
bool OldTree::may_replace(const Directory& parent, const TreeFile& copy) const {
  const auto kept = kept_entries_.find(compute_identity(parent.relative_path, copy));
  return kept != kept_entries_.end() && !is_directory(copy) &&
         (kept->second == compute_fingerprint(parent.relative_path, copy) ||
          !is_changed_since_exchange(copy));
}

// Repeats on the copy of a kept directory what others have changed since keep_directory.
Task<Status> OldTree::copy_changed_metadata(Directory& directory) {
  const auto kept = kept_metadata_.extract(compute_checksum(directory.relative_path));
  if (kept.empty()) co_return {};
  const TreeFile& original = directory.original;
  TreeFile& copy = *directory.replacement;
  std::vector<Xattr> xattrs = QFS_CO_TRY(co_await tree_.read_xattrs(original));
  const Checksum checksum = compute_metadata_checksum(original.attributes, xattrs);
  if (checksum == kept.mapped()) co_return {};
  copy.attributes = QFS_CO_TRY(co_await tree_.find_child(copy, ".")).attributes;
  const Checksum copy_checksum =
      compute_metadata_checksum(copy.attributes, QFS_CO_TRY(co_await tree_.read_xattrs(copy)));
  if (copy_checksum == checksum) co_return {};
  if (copy_checksum != kept.mapped())
    co_return make_error(ErrorCode::busy, "it was changed in both the old and the new tree");
  QFS_CO_TRY(co_await grant_owner_access(tree_, copy));
  QFS_CO_TRY(co_await remove_other_xattrs(tree_, copy, xattrs));
  const Status status = co_await copy_all_metadata(tree_, original, copy, std::move(xattrs));
  copy.attributes.mode = original.attributes.mode;
  co_return status;
}

// check_replaceable found no quota, so this one was set during the run.
Task<Status> OldTree::copy_quota(const Directory& directory) {
  auto quota = co_await read_quota(context_.client, directory.original);
  if (quota.has_error(ErrorCode::access_denied)) co_return {};
  if (!has_limit(QFS_CO_TRY(quota)) ||
      has_limit(QFS_CO_TRY(co_await read_quota(context_.client, *directory.replacement)))) {
    co_return {};
  }
  quota->location = {directory.replacement->attributes.inode};
  QFS_CO_TRY(co_await context_.client.mutate(client::get_process_caller(), *quota));
  co_return {};
}

Task<Status> OldTree::move_to_new_tree(const Directory& parent, const Match& match) {
  const auto& [entry, copy] = match;
  const TreeFile& receiver = *parent.replacement;
  // If the earlier run has kept this file under another name, that link is still in the new tree.
  const bool may_be_renamed =
      is_resumed_ && !is_directory(entry) && entry.attributes.link_count > 1;
  if (entry.attributes.link_count > 1) moved_inodes_.insert(entry.attributes.inode);
  if (copy && may_replace(parent, *copy) && !is_directory(entry))
    co_return co_await replace_kept_file(parent, match);
  if (!copy && !may_be_renamed) {
    co_return co_await tree_.move_entry(
        parent.original, entry, {receiver, std::string(entry.get_name())}, RenameMode::no_replace);
  }
  constexpr size_t kMaxPrefixSize = 200;
  const std::string name =
      fmt::format("{}.quorumfs-conflict-{:016x}", entry.get_name().substr(0, kMaxPrefixSize),
                  context_.client.get_runtime().get_random()());
  QFS_CO_TRY(
      co_await tree_.move_entry(parent.original, entry, {receiver, name}, RenameMode::no_replace));
  print_to(stderr, "quorumfs: {} was written while it was replaced; that version is now {}\n",
           escape_bytes(join_path(receiver.path, entry.get_name())),
           escape_bytes(join_path(receiver.path, name)));
  ++totals_.failure_count;
  co_return {};
}

// Fails with stale_inode if the counterpart was written after its listing.
Task<Status> OldTree::replace_kept_file(const Directory& parent, const Match& match) {
  // The replacement of one link sets the change time of the others.
  std::optional<Semaphore::Permit> permit;
  if (match.counterpart->attributes.link_count > 1)
    permit.emplace(co_await unlink_mutex_.acquire());
  const std::string name(match.entry.get_name());
  const TreeFile copy = QFS_CO_TRY(co_await tree_.find_child(*parent.replacement, name));
  if (!may_replace(parent, copy)) co_return ErrorCode::stale_inode;
  co_return co_await tree_.move_entry(parent.original, match.entry,
                                      {*parent.replacement, name, copy}, RenameMode::replace);
}

Task<Status> OldTree::find_deleted_entries(const Directory& directory) {
  if (!directory.replacement ||
      extended_paths_.erase(compute_checksum(directory.relative_path)) == 0)
    co_return {};
  const Directory reversed{*directory.replacement, directory.original, directory.relative_path};
  std::vector<TreeFile> entries;
  const auto visit_entry = [&](const Match& match) -> Task<Status> {
    if (!match.counterpart && is_kept(directory, match.entry)) entries.push_back(match.entry);
    co_return {};
  };
  const Status status = co_await visit_entries(reversed, visit_entry);
  if (!status || entries.empty()) co_return is_outdated(status) ? Status() : status;
  const auto current = co_await tree_.find_child(directory.original, ".");
  if (is_outdated(current)) co_return {};
  const bool precedes_exchange = QFS_CO_TRY(current).attributes.modify_time < exchange_time_;
  for (TreeFile& entry : entries)
    deleted_entries_.push_back({reversed, std::move(entry), precedes_exchange});
  co_return {};
}

Task<Result<bool>> OldTree::remove_kept_entry(DeletedEntry deleted) {
  const auto& [parent, entry, precedes_exchange] = deleted;
  if (!is_kept(parent, entry)) co_return false;
  Result<bool> is_removed = precedes_exchange;
  if (is_directory(entry)) {
    const Directory directory{entry, {}, join_path(parent.relative_path, entry.get_name())};
    const auto visit_entry = [&](const Match& match) -> Task<Status> {
      if (QFS_CO_TRY(co_await remove_kept_entry({directory, match.entry, precedes_exchange})))
        is_removed = true;
      co_return {};
    };
    Status status = co_await visit_entries(directory, visit_entry);
    if (status && *is_removed) status = co_await tree_.remove_entry(parent.original, entry);
    if (!status) is_removed = status.error();
  } else {
    is_removed = co_await remove_kept_file(deleted);
  }
  if (is_outdated(is_removed) || is_removed.has_error(ErrorCode::not_empty)) co_return false;
  co_return is_removed;
}

// The old tree is gone, so a file without changes since the exchange had no link in it by then. Any
// other file may have been used through the new tree, and keeps its last link.
Task<Result<bool>> OldTree::remove_kept_file(const DeletedEntry& deleted) {
  const TreeFile& directory = deleted.parent.original;
  const std::string name(deleted.entry.get_name());
  const InodeId inode = deleted.entry.attributes.inode;
  TreeFile file = QFS_CO_TRY(co_await tree_.find_child(directory, name));
  if (!has_same_inode(file, deleted.entry)) co_return false;
  if (!is_changed_since_exchange(file) ||
      (deleted_inodes_.contains(inode) && may_replace(deleted.parent, file))) {
    if (file.attributes.link_count > 1) deleted_inodes_.insert(inode);
    QFS_CO_TRY(co_await tree_.remove_entry(directory, file));
    co_return true;
  }
  if (!deleted.precedes_exchange && !moved_inodes_.contains(inode)) co_return false;
  const Semaphore::Permit permit = co_await unlink_mutex_.acquire();
  file = QFS_CO_TRY(co_await tree_.find_child(directory, name));
  if (!has_same_inode(file, deleted.entry) || file.attributes.link_count == 1) co_return false;
  QFS_CO_TRY(co_await tree_.remove_entry(directory, file));
  co_return true;
}

}  // namespace quorumfs::cli
