#include "cli/copy/staged_tree.h"

#include <sys/stat.h>

#include "base/print.h"
#include "base/text.h"
#include "cli/copy/metadata_copier.h"

namespace quorumfs::cli {
namespace {

using operation::RenameMode;

// The limits of the calls of OldTree::update_kept_entries, and of those that link new entries.
// Without new links, a name that is replaced all the time causes no further update.
constexpr size_t kMaxUpdateCount = 32;
constexpr size_t kMaxLinkingUpdateCount = 4;

// After an update, the kept entries must stay unchanged for this long. A rename that is in flight
// at the exchange still changes only the old tree, which is likely amid a series of them.
constexpr Duration kUpdateInterval = std::chrono::milliseconds(30);

// The exchange gives the staged name to the old tree. The name ends in this text and the run's ID,
// by which a later run tells that tree from an unpublished one.
std::string format_replacement_tag(const TreeFile& old_tree) {
  return fmt::format(".replaces-{}-", old_tree.attributes.inode);
}

// Returns nullopt for a tree that was never published.
std::optional<std::string> find_run_id(const TreeFile& tree) {
  const std::string tag = format_replacement_tag(tree);
  const size_t offset = tree.get_name().find(tag);
  if (offset == std::string::npos) return std::nullopt;
  return std::string(tree.get_name().substr(offset + tag.size()));
}

}  // namespace

StagedTree::StagedTree(CopyContext& context, Placement destination,
                       std::optional<TreeFile> existing, bool deletes)
    : context_(context),
      tree_(context.destination),
      destination_(std::move(destination)),
      existing_(std::move(existing)),
      name_prefix_(fmt::format(".quorumfs-staging-{:016x}-", compute_checksum(destination_.name))),
      manifest_prefix_(
          fmt::format(".quorumfs-manifest-{:016x}-", compute_checksum(destination_.name))),
      run_id_(fmt::format("{:016x}", context.client.get_runtime().get_random()())),
      staged_name_(generate_name()),
      old_tree_(context, deletes) {
  context.staged_entries.emplace();
}

Task<Status> StagedTree::record_old_tree() {
  if (!existing_) co_return {};
  QFS_CO_TRY(co_await old_tree_.record_entries(*existing_));
  staged_name_ += format_replacement_tag(*existing_) + run_id_;
  co_return {};
}

Task<Result<std::vector<TreeFile>>> StagedTree::claim_earlier_trees() {
  std::vector<TreeFile> trees;
  for (ListingCursor cursor; !cursor.is_finished;) {
    auto page = co_await tree_.read_directory(destination_.directory, cursor);
    if (page.has_error(ErrorCode::access_denied)) break;
    for (TreeFile& entry : QFS_CO_TRY(std::move(page))) {
      if (!may_change_metadata(entry.attributes)) continue;
      if (entry.get_name().starts_with(manifest_prefix_)) {
        unused_run_ids_.emplace(entry.get_name().substr(manifest_prefix_.size()));
      } else if (entry.get_name().starts_with(name_prefix_) && S_ISDIR(entry.attributes.mode)) {
        trees.push_back(std::move(entry));
      }
    }
  }
  std::vector<TreeFile> claimed_trees;
  for (TreeFile& earlier : trees) {
    if (const std::optional<std::string> run_id = find_run_id(earlier)) {
      unused_run_ids_.erase(*run_id);
      replaced_trees_.push_back(std::move(earlier));
    } else if (QFS_CO_TRY(co_await claim_tree(earlier))) {
      claimed_names_.emplace_back(earlier.get_name());
      claimed_trees.push_back(std::move(earlier));
    }
  }
  co_return claimed_trees;
}

// Renames `earlier`, and returns false if that fails.
Task<Result<bool>> StagedTree::claim_tree(TreeFile& earlier) {
  const TreeFile& parent = destination_.directory;
  std::string name = generate_name();
  if (find_run_id(earlier)) name += earlier.path.substr(earlier.path.rfind('.'));
  const Status status =
      co_await tree_.move_entry(parent, earlier, {parent, name}, RenameMode::replace);
  if (!status && affects_all_files(status.error().code)) co_return status.error();
  if (!status) co_return false;
  // Without preconditions, the rename may have taken the tree that the earlier run has replaced.
  const auto claimed = co_await tree_.find_child(parent, name);
  if (claimed && !has_same_inode(*claimed, earlier)) {
    std::ignore = co_await tree_.move_entry(
        parent, *claimed, {parent, std::string(earlier.get_name())}, RenameMode::replace);
    co_return false;
  }
  earlier.path = join_path(parent.path, name);
  co_return true;
}

Task<Status> StagedTree::check_destination() {
  const TreeFile current =
      QFS_CO_TRY(co_await tree_.find_child(destination_.directory, destination_.name));
  co_return has_same_inode(current, *existing_) ? Status() : Status(ErrorCode::stale_inode);
}

Task<Status> StagedTree::store_manifest() {
  const Status status = co_await write_manifest(
      tree_, destination_.directory, manifest_prefix_ + run_id_, old_tree_.make_manifest());
  // Only a later run reads it, and leaves the old tree alone if it is missing or incomplete.
  co_return status.has_error(ErrorCode::quota_exceeded) ? Status() : status;
}

// The exchange would restore a kept name that others have removed or renamed since its link, and a
// write to that name would then change the renamed file.
Task<Status> StagedTree::update_kept_entries() {
  for (size_t update_count = 0; update_count < kMaxUpdateCount; ++update_count) {
    if (!QFS_CO_TRY(co_await old_tree_.update_kept_entries(update_count < kMaxLinkingUpdateCount)))
      co_return {};
    QFS_CO_TRY(co_await check_destination());
    co_await remove_manifest(run_id_);
    QFS_CO_TRY(co_await store_manifest());
    Runtime& runtime = context_.client.get_runtime();
    co_await runtime.sleep_until(runtime.get_time() + kUpdateInterval);
  }
  co_return make_error(ErrorCode::busy,
                       "another program keeps removing or renaming kept files: update_count={}",
                       kMaxUpdateCount);
}

// Neither a local rename nor one before `upgrade finalize` has preconditions, so this checks the
// destination before the exchange, and reverts an exchange with another tree than `existing_`.
Task<Status> StagedTree::exchange_trees(const TreeFile& staged, const TreeFile& source_root) {
  const TreeFile& parent = destination_.directory;
  QFS_CO_TRY(co_await old_tree_.keep_entries(*existing_, staged, source_root));
  QFS_CO_TRY(co_await store_manifest());
  QFS_CO_TRY(co_await context_.staged_entries->check_tree(tree_, staged));
  QFS_CO_TRY(co_await update_kept_entries());
  QFS_CO_TRY(co_await check_not_in_removal(
      tree_, QFS_CO_TRY(co_await tree_.find_child(parent, staged_name_))));
  QFS_CO_TRY(co_await check_destination());
  QFS_CO_TRY(co_await tree_.move_entry(parent, staged, {parent, destination_.name, existing_},
                                       RenameMode::exchange));
  const auto published = co_await tree_.find_child(parent, destination_.name);
  const auto replaced = co_await tree_.find_child(parent, staged_name_);
  if (!published || !replaced) co_return {};
  if (!has_same_inode(*replaced, *existing_)) {
    if (has_same_inode(*published, staged)) {
      QFS_CO_TRY(co_await tree_.move_entry(
          parent, *replaced, {parent, destination_.name, *published}, RenameMode::exchange));
    }
    co_return ErrorCode::stale_inode;
  }
  // The exchange has set the change time of all three directories.
  WallTime time = std::min(published->attributes.change_time, replaced->attributes.change_time);
  if (const auto current = co_await tree_.find_child(parent, "."))
    time = std::min(time, current->attributes.change_time);
  old_tree_.set_exchange_time(time);
  publication_time_ = time;
  co_return {};
}

Task<Status> StagedTree::rename_tree(const TreeFile& staged) {
  const TreeFile& parent = destination_.directory;
  QFS_CO_TRY(co_await context_.staged_entries->check_tree(tree_, staged));
  // A plain rename of a directory replaces only an empty one.
  QFS_CO_TRY(
      co_await tree_.move_entry(parent, staged, {parent, destination_.name}, RenameMode::replace));
  const auto published = co_await tree_.find_child(parent, destination_.name);
  const auto current = co_await tree_.find_child(parent, ".");
  if (published && current) {
    publication_time_ =
        std::min(published->attributes.change_time, current->attributes.change_time);
  }
  co_return {};
}

Task<Status> StagedTree::publish_tree(const TreeFile& source_root) {
  const TreeFile& parent = destination_.directory;
  auto staged = co_await tree_.find_child(parent, staged_name_);
  Status status = staged ? Status() : staged.error();
  if (status)
    status = co_await (existing_ ? exchange_trees(*staged, source_root) : rename_tree(*staged));
  if (!status) {
    const bool is_superseded =
        status.has_error(ErrorCode::not_found) || status.has_error(ErrorCode::stale_inode);
    co_return make_error(
        status.error().code, "cannot publish the staged tree: {}{}", status.error(),
        is_superseded ? "; another sync may have taken it over or replaced the destination" : "");
  }
  staged->path = join_path(parent.path, destination_.name);
  // An entry may have been removed between the first check and the rename.
  status = co_await context_.staged_entries->check_tree(tree_, *staged, publication_time_);
  if (!status) {
    co_return make_error(status.error().code,
                         "the published tree is incomplete, so run the command again: {}",
                         status.error());
  }
  published_ = confine_changes(std::move(*staged));
  co_return {};
}

Task<Status> StagedTree::remove_trees() {
  for (const std::string& name : claimed_names_) QFS_CO_TRY(co_await remove_unpublished_tree(name));
  if (published_) co_return co_await remove_replaced_trees();
  const auto staged = co_await tree_.find_child(destination_.directory, staged_name_);
  if (staged && find_run_id(*staged)) co_return {};  // The exchange ran despite the error.
  if (staged || staged.has_error(ErrorCode::not_found)) co_await remove_manifest(run_id_);
  co_return co_await remove_unpublished_tree(staged_name_);
}

Task<Status> StagedTree::remove_replaced_trees() {
  const TreeFile& parent = destination_.directory;
  const auto replaced = co_await tree_.find_child(parent, staged_name_);
  if (!replaced.has_error(ErrorCode::not_found)) {
    const TreeFile root = confine_changes(QFS_CO_TRY(replaced));
    QFS_CO_TRY(co_await old_tree_.remove_tree(parent, root, *published_, context_.totals.deleted));
  }
  // Otherwise a later run needs it.
  if (old_tree_.has_removed_root()) co_await remove_manifest(run_id_);
  for (const TreeFile& earlier : replaced_trees_) QFS_CO_TRY(co_await resume_removal(earlier));
  // Their runs have not published before this one, and now they cannot.
  for (const std::string& run_id : unused_run_ids_) co_await remove_manifest(run_id);
  co_return {};
}

Task<Status> StagedTree::resume_removal(TreeFile earlier) {
  const TreeFile& parent = destination_.directory;
  const std::string run_id = *find_run_id(earlier);
  auto manifest = co_await read_manifest(tree_, parent, manifest_prefix_ + run_id);
  if (!manifest && affects_all_files(manifest.error().code)) co_return manifest.error();
  if (!manifest) {
    if (co_await tree_.find_child(parent, std::string(earlier.get_name()))) {
      print_to(stderr, "quorumfs: the old tree {} stays, because its manifest is unreadable: {}\n",
               escape_bytes(earlier.path), manifest.error());
    }
    co_return {};
  }
  if (!QFS_CO_TRY(co_await claim_tree(earlier))) co_return {};
  OldTree remainder(context_, manifest.take_value());
  client::RemovalTotals totals;
  QFS_CO_TRY(co_await remainder.remove_tree(parent, confine_changes(earlier), *published_, totals));
  context_.totals.deleted.failure_count += totals.failure_count;
  if (remainder.has_removed_root()) co_await remove_manifest(run_id);
  co_return {};
}

// After a failure, the next run removes it.
Task<> StagedTree::remove_manifest(std::string run_id) {
  std::ignore = co_await tree_.unlink_file(destination_.directory, manifest_prefix_ + run_id);
}

std::string StagedTree::generate_name() const {
  return fmt::format("{}{:016x}", name_prefix_, context_.client.get_runtime().get_random()());
}

// A later run may have claimed the tree.
Task<Status> StagedTree::remove_unpublished_tree(const std::string& name) {
  const auto file = co_await tree_.find_child(destination_.directory, name);
  if (file.has_error(ErrorCode::not_found)) co_return {};
  if (find_run_id(QFS_CO_TRY(file))) co_return {};
  client::RemovalTotals totals;
  QFS_CO_TRY(co_await tree_.remove_tree(destination_.directory, *file, totals));
  context_.totals.deleted.failure_count += totals.failure_count;
  co_return {};
}

}  // namespace quorumfs::cli
