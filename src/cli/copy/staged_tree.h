// `sync --atomic`: builds a tree beside its destination, and publishes it by one rename. See
// journal/sync.md.
#pragma once

#include "cli/copy/old_tree.h"
#include "cli/copy/placement.h"

namespace quorumfs::cli {

class StagedTree {
 public:
  // `destination` is the name to publish, and `existing` the directory that has it.
  StagedTree(CopyContext& context, Placement destination, std::optional<TreeFile> existing,
             bool deletes);

  // Must be the first call. See OldTree::record_entries.
  Task<Status> record_old_tree();

  // Takes over the trees that earlier runs have staged for this destination, and returns them. A
  // run that is still alive can then no longer publish.
  Task<Result<std::vector<TreeFile>>> claim_earlier_trees();

  Placement get_placement() const { return {destination_.directory, staged_name_}; }

  // Fails unless the destination still is `existing`.
  Task<Status> publish_tree();

  // Removes the claimed trees, and the staged one or, after publish_tree, the replaced ones.
  Task<Status> remove_trees();

 private:
  std::string generate_name() const;
  Task<Result<bool>> claim_tree(TreeFile& earlier);
  Task<Status> check_destination();
  Task<Status> exchange_trees(const TreeFile& staged);
  Task<Status> remove_unpublished_tree(const std::string& name);
  Task<Status> remove_replaced_trees();

  CopyContext& context_;
  FileTree& tree_;
  const Placement destination_;
  const std::optional<TreeFile> existing_;
  const std::string name_prefix_;
  std::string staged_name_;
  OldTree old_tree_;
  std::optional<TreeFile> published_;
  std::vector<std::string> claimed_names_;
  // What earlier runs have replaced and not removed yet, with the times that they recorded.
  std::vector<std::pair<TreeFile, WallTime>> replaced_trees_;
};

}  // namespace quorumfs::cli
