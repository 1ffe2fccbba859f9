// `sync --atomic`: builds a tree beside its destination, and publishes it by one rename. See
// journal/sync.md.
#pragma once

#include "cli/copy/copy_context.h"
#include "cli/copy/placement.h"

namespace quorumfs::cli {

class StagedTree {
 public:
  // `destination` is the name to publish. It is absent or a directory.
  StagedTree(CopyContext& context, Placement destination);

  // Takes over the trees that earlier runs have staged for this destination, and returns them. A
  // run that is still alive can then no longer publish.
  Task<Result<std::vector<TreeFile>>> claim_earlier_trees();

  Placement get_placement() const { return {destination_.directory, staged_name_}; }

  Task<Status> publish_tree();

  // Removes the claimed trees, and the staged one or, after publish_tree, the one that it replaced.
  // Returns the number of files in the latter.
  Task<Result<uint64_t>> remove_trees();

 private:
  std::string generate_name() const;
  Task<Result<uint64_t>> remove_tree(const std::string& name);

  CopyContext& context_;
  const Placement destination_;
  const std::string name_prefix_;
  const std::string staged_name_;
  std::vector<std::string> claimed_names_;
};

}  // namespace quorumfs::cli
