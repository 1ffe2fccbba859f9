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

  // Fails unless the destination still is `existing`, and the staged tree is complete. If only the
  // check after the exchange finds a missing entry, the old tree stays for the next run.
  Task<Status> publish_tree(const TreeFile& source_root);

  // Removes the claimed trees, and the staged one or, after publish_tree, the replaced ones.
  Task<Status> remove_trees();

 private:
  std::string generate_name() const;
  Task<Result<bool>> claim_tree(TreeFile& earlier);
  Task<Status> check_destination();
  Task<Status> store_manifest();
  Task<Status> update_kept_entries();
  Task<Status> exchange_trees(const TreeFile& staged, const TreeFile& source_root);
  Task<Status> rename_tree(const TreeFile& staged);
  Task<Status> remove_unpublished_tree(const std::string& name);
  Task<Status> remove_replaced_trees();
  Task<Status> resume_removal(TreeFile earlier);
  Task<> remove_manifest(std::string run_id);

  CopyContext& context_;
  FileTree& tree_;
  const Placement destination_;
  const std::optional<TreeFile> existing_;
  const std::string name_prefix_;
  const std::string manifest_prefix_;
  const std::string run_id_;  // Ends the names of the manifest and the staged tree.
  std::string staged_name_;
  OldTree old_tree_;
  std::optional<TreeFile> published_;
  WallTime publication_time_ = WallTime::min();  // Not after the rename.
  std::vector<std::string> claimed_names_;
  std::vector<TreeFile> replaced_trees_;  // What earlier runs have replaced and not removed yet.
  absl::flat_hash_set<std::string> unused_run_ids_;  // Of the manifests of no such tree.
};

}  // namespace quorumfs::cli
