#pragma once

#include "client/client.h"
#include "io/file_descriptor.h"

namespace quorumfs::cli {

struct TreeFile {
  std::string path;
  Attributes attributes;
  uint64_t device = 0;  // With the inode, it identifies the file within its FileTree.
  Txid view_txid = 0;   // In the cluster: the snapshot or pinned transaction that shows the file.
  // The inode is that of a file in the cluster's live tree, reached directly or through a mount.
  bool is_in_volume = false;
  std::shared_ptr<const FileDescriptor> descriptor;  // Keeps a local unnamed file in existence.
};

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.
};

// One side of a copy: the local machine or the cluster. Paths resolve as in lstat(2).
class FileTree {
 public:
  virtual ~FileTree() = default;

  virtual Task<Result<TreeFile>> find_file(std::string path) = 0;
  // Follows a symbolic link in the last component too, and returns a path without links.
  virtual Task<Result<TreeFile>> find_target(std::string path) = 0;
  virtual Task<Result<TreeFile>> find_child(const TreeFile& directory, const std::string& name) = 0;
  virtual Task<Result<std::vector<TreeFile>>> list_directory(const TreeFile& directory) = 0;
  virtual Task<Result<std::string>> read_symlink(const TreeFile& file) = 0;
  virtual Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) = 0;

  // Returns the whole range of the version that `file` describes, or fails.
  virtual Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) = 0;

  // Returns the first run of data at or after `offset`. Fails with no_such_offset if there is none.
  virtual Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) = 0;

  // Returns the largest size of a regular file that appears whole if create_file is given its data.
  virtual uint64_t get_max_atomic_size() const = 0;

  // Creates a file of the type of `original`, accessible only to its owner. `data` is the start of
  // a regular file or the target of a symbolic link. Fails with already_exists.
  virtual Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) = 0;

  // The same for a file that gets `name` only from link_file, and otherwise ends with this process.
  // Fails with not_supported if the filesystem has no such files of that type. If `data` is the
  // whole file, the result may already have the mode and times of `original`.
  virtual Task<Result<TreeFile>> create_unnamed_file(const TreeFile& directory,
                                                     const std::string& name,
                                                     const Attributes& original, Buffer data) = 0;

  // Replaces an existing `name` if the filesystem can do that in the same step, and otherwise fails
  // with already_exists.
  virtual Task<Status> link_file(const TreeFile& file, const TreeFile& directory,
                                 const std::string& name) = 0;

  // Replaces an existing `new_name`.
  virtual Task<Status> rename_file(const TreeFile& directory, const std::string& name,
                                   const std::string& new_name) = 0;
  virtual Task<Status> unlink_file(const TreeFile& directory, const std::string& name) = 0;

  virtual Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) = 0;
  virtual Task<Status> set_size(const TreeFile& file, uint64_t size) = 0;
  virtual Task<Status> set_owner(const TreeFile& file, uint32_t uid, uint32_t gid) = 0;
  virtual Task<Status> set_xattr(const TreeFile& file, const Xattr& xattr) = 0;
  virtual Task<Status> remove_xattr(const TreeFile& file, const std::string& name) = 0;

  // Applies those of `model`, and returns the resulting mode. A symbolic link keeps its mode.
  virtual Task<Result<uint32_t>> set_mode_and_times(const TreeFile& file,
                                                    const Attributes& model) = 0;
};

// `cluster_id` identifies the mounts whose files are `is_in_volume`.
std::unique_ptr<FileTree> make_local_tree(Runtime& runtime, uint64_t cluster_id);

// Paths start in the view `view_txid`, which is zero or a pinned transaction of the live tree.
std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, Txid view_txid);

// For two files of different FileTrees, of which at least one is the cluster.
inline bool is_same_file(const TreeFile& first, const TreeFile& second) {
  return first.is_in_volume && second.is_in_volume &&
         first.attributes.inode == second.attributes.inode;
}

// True for an error after which the remaining files would fail too.
inline bool affects_all_files(ErrorCode code) {
  return code == ErrorCode::timeout || code == ErrorCode::no_quorum ||
         code == ErrorCode::no_space || code == ErrorCode::quota_exceeded ||
         code == ErrorCode::read_only || code == ErrorCode::unauthorized ||
         code == ErrorCode::txid_not_covered;
}

inline std::string join_path(const std::string& directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

}  // namespace quorumfs::cli
