#include "cli/copy/staged_tree.h"

#include <sys/stat.h>

#include "cli/copy/metadata_copier.h"

namespace quorumfs::cli {

using operation::RenameMode;

StagedTree::StagedTree(CopyContext& context, Placement destination)
    : context_(context),
      destination_(std::move(destination)),
      name_prefix_(fmt::format(".quorumfs-staging-{:016x}-", compute_checksum(destination_.name))),
      staged_name_(generate_name()) {}

Task<Result<std::vector<TreeFile>>> StagedTree::claim_earlier_trees() {
  FileTree& tree = context_.destination;
  const TreeFile& parent = destination_.directory;
  std::vector<TreeFile> trees;
  for (ListingCursor cursor; !cursor.is_finished;) {
    auto page = co_await tree.read_directory(parent, cursor);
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
    std::string name = generate_name();
    const Status status = co_await tree.rename_file(parent, std::string(earlier.get_name()), name,
                                                    RenameMode::replace);
    if (!status && affects_all_files(status.error().code)) co_return status.error();
    if (!status) continue;
    earlier.path = join_path(parent.path, name);
    claimed_trees.push_back(std::move(earlier));
    claimed_names_.push_back(std::move(name));
  }
  co_return claimed_trees;
}

Task<Status> StagedTree::publish_tree() {
  FileTree& tree = context_.destination;
  const auto existing = co_await tree.find_child(destination_.directory, destination_.name);
  if (!existing && !existing.has_error(ErrorCode::not_found)) co_return existing.error();
  if (existing && !S_ISDIR(existing->attributes.mode)) {
    co_return make_refusal(*existing, "not a directory");
  }
  // A plain rename of a directory replaces only an empty one.
  const Status status =
      co_await tree.rename_file(destination_.directory, staged_name_, destination_.name,
                                existing ? RenameMode::exchange : RenameMode::replace);
  if (status) co_return {};
  co_return make_error(status.error().code, "cannot publish the staged tree: {}{}", status.error(),
                       status.has_error(ErrorCode::not_found)
                           ? "; a later sync to the same destination may have taken it over"
                           : "");
}

Task<Result<uint64_t>> StagedTree::remove_trees() {
  for (const std::string& name : claimed_names_) QFS_CO_TRY(co_await remove_tree(name));
  co_return co_await remove_tree(staged_name_);
}

std::string StagedTree::generate_name() const {
  return fmt::format("{}{:016x}", name_prefix_, context_.client.get_runtime().get_random()());
}

// A later run may have claimed the tree.
Task<Result<uint64_t>> StagedTree::remove_tree(const std::string& name) {
  const auto file = co_await context_.destination.find_child(destination_.directory, name);
  if (file.has_error(ErrorCode::not_found)) co_return 0;
  client::RemovalTotals totals;
  QFS_CO_TRY(
      co_await context_.destination.remove_tree(destination_.directory, QFS_CO_TRY(file), totals));
  context_.totals.deleted.failure_count += totals.failure_count;
  co_return totals.file_count;
}

}  // namespace quorumfs::cli
