// Replaces a name in one step, so that it always holds the old file or the whole new one. See
// journal/copy-replacement.md.
#pragma once

#include "base/random.h"
#include "cli/copy/file_tree.h"

namespace quorumfs::cli {

std::string generate_temporary_name(Random& random);

// A name in a FileTree that a copy is to take.
class StagedFile {
 public:
  // `tree` and `directory` outlive this object.
  StagedFile(FileTree& tree, Random& random, const TreeFile& directory, std::string name);

  // Creates the file as FileTree::create_file does, but without a name or, where the filesystem
  // cannot do that, under a temporary one. Either `publish` or `discard` must follow.
  Task<Result<TreeFile>> create(const Attributes& original, Buffer data);

  // Gives the name to the result of `create`, or to a file that has another name, and returns it.
  Task<Result<TreeFile>> publish(TreeFile file);

  // Removes the temporary name, if there is one.
  Task<> discard();

 private:
  FileTree& tree_;
  const TreeFile& directory_;
  const std::string name_;
  const std::string temporary_name_;
  bool has_temporary_name_ = false;
};

}  // namespace quorumfs::cli
