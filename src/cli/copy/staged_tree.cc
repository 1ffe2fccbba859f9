#include "cli/copy/staged_tree.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include "cli/copy/metadata_copier.h"

namespace quorumfs::cli {
namespace {

using operation::RenameMode;

// The exchange gives the staged name to the old tree. The name ends in this text and a time, by
// which a later run tells that tree from an unpublished one.
std::string format_replacement_tag(const TreeFile& old_tree) {
  return fmt::format(".replaces-{}-", old_tree.attributes.inode);
}

// Returns nullopt for a tree that was never published.
std::optional<WallTime> find_recorded_time(const TreeFile& tree) {
  const std::string tag = format_replacement_tag(tree);
  const std::string name(tree.get_name());
  const size_t offset = name.find(tag);
  int64_t nanoseconds = 0;
  if (offset == std::string::npos ||
      !absl::SimpleAtoi(name.substr(offset + tag.size()), &nanoseconds)) {
    return std::nullopt;
  }
  return WallTime(Duration(nanoseconds));
}

}  // namespace

StagedTree::StagedTree(CopyContext& context, Placement destination,
                       std::optional<TreeFile> existing, bool deletes)
    : context_(context),
      tree_(context.destination),
      destination_(std::move(destination)),
      existing_(std::move(existing)),
      name_prefix_(fmt::format(".quorumfs-staging-{:016x}-", compute_checksum(destination_.name))),
      staged_name_(generate_name()),
      old_tree_(context, deletes) {}

Task<Status> StagedTree::record_old_tree() {
  if (!existing_) co_return {};
  const WallTime time = QFS_CO_TRY(co_await old_tree_.record_entries(*existing_));
  staged_name_ +=
      format_replacement_tag(*existing_) + std::to_string(time.time_since_epoch().count());
  co_return {};
}

Task<Result<std::vector<TreeFile>>> StagedTree::claim_earlier_trees() {
  std::vector<TreeFile> trees;
  for (ListingCursor cursor; !cursor.is_finished;) {
    auto page = co_await tree_.read_directory(destination_.directory, cursor);
    if (page.has_error(ErrorCode::access_denied)) break;
    for (TreeFile& entry : QFS_CO_TRY(std::move(page))) {
      if (entry.get_name().starts_with(name_prefix_) && S_ISDIR(entry.attributes.mode) &&
          may_change_metadata(entry.attributes)) {
        trees.push_back(std::move(entry));
      }
    }
  }
  std::vector<TreeFile> claimed_trees;
  for (TreeFile& earlier : trees) {
    if (const std::optional<WallTime> time = find_recorded_time(earlier)) {
      replaced_trees_.emplace_back(std::move(earlier), *time);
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
  if (find_recorded_time(earlier)) name += earlier.path.substr(earlier.path.rfind('.'));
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

// Neither a local rename nor one before `upgrade finalize` has preconditions, so this checks the
// destination before the exchange, and reverts an exchange with another tree than `existing_`.
Task<Status> StagedTree::exchange_trees(const TreeFile& staged) {
  const TreeFile& parent = destination_.directory;
  QFS_CO_TRY(co_await old_tree_.keep_entries(*existing_, staged));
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
  co_return {};
}

Task<Status> StagedTree::publish_tree() {
  const TreeFile& parent = destination_.directory;
  auto staged = co_await tree_.find_child(parent, staged_name_);
  Status status = staged ? Status() : staged.error();
  if (status && existing_) {
    status = co_await exchange_trees(*staged);
  } else if (status) {
    // A plain rename of a directory replaces only an empty one.
    status = co_await tree_.move_entry(parent, *staged, {parent, destination_.name},
                                       RenameMode::replace);
  }
  if (!status) {
    const bool is_superseded =
        status.has_error(ErrorCode::not_found) || status.has_error(ErrorCode::stale_inode);
    co_return make_error(
        status.error().code, "cannot publish the staged tree: {}{}", status.error(),
        is_superseded ? "; another sync may have taken it over or replaced the destination" : "");
  }
  published_ = confine_changes(std::move(*staged));
  published_->path = join_path(parent.path, destination_.name);
  co_return {};
}

Task<Status> StagedTree::remove_trees() {
  for (const std::string& name : claimed_names_) QFS_CO_TRY(co_await remove_unpublished_tree(name));
  if (!published_) co_return co_await remove_unpublished_tree(staged_name_);
  co_return co_await remove_replaced_trees();
}

Task<Status> StagedTree::remove_replaced_trees() {
  const TreeFile& parent = destination_.directory;
  const auto replaced = co_await tree_.find_child(parent, staged_name_);
  if (!replaced.has_error(ErrorCode::not_found)) {
    const TreeFile root = confine_changes(QFS_CO_TRY(replaced));
    QFS_CO_TRY(co_await old_tree_.remove_tree(parent, root, *published_, context_.totals.deleted));
  }
  for (auto& [earlier, recorded_time] : replaced_trees_) {
    if (!QFS_CO_TRY(co_await claim_tree(earlier))) continue;
    OldTree remainder(context_, /*deletes=*/true);
    remainder.assume_recorded(recorded_time);
    client::RemovalTotals totals;
    QFS_CO_TRY(
        co_await remainder.remove_tree(parent, confine_changes(earlier), *published_, totals));
    context_.totals.deleted.failure_count += totals.failure_count;
  }
  co_return {};
}

std::string StagedTree::generate_name() const {
  return fmt::format("{}{:016x}", name_prefix_, context_.client.get_runtime().get_random()());
}

// A later run may have claimed the tree.
Task<Status> StagedTree::remove_unpublished_tree(const std::string& name) {
  const auto file = co_await tree_.find_child(destination_.directory, name);
  if (file.has_error(ErrorCode::not_found)) co_return {};
  if (find_recorded_time(QFS_CO_TRY(file))) co_return {};  // The exchange ran despite its error.
  client::RemovalTotals totals;
  QFS_CO_TRY(co_await tree_.remove_tree(destination_.directory, *file, totals));
  context_.totals.deleted.failure_count += totals.failure_count;
  co_return {};
}

}  // namespace quorumfs::cli
