#pragma once

#include "client/client.h"

namespace quorumfs::cli {

struct TreeFile {
  std::string path;
  Attributes attributes;
  uint64_t filesystem_id = 0;  // With the inode, it identifies the file within its FileTree.
};

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.
};

// One side of a copy: the local machine or the cluster. No call follows a symbolic link in the last
// component of a path.
class FileTree {
 public:
  virtual ~FileTree() = default;

  virtual Task<Result<TreeFile>> find_file(std::string path) = 0;
  virtual Task<Result<std::vector<TreeFile>>> list_directory(const TreeFile& directory) = 0;
  virtual Task<Result<std::string>> read_symlink(const TreeFile& file) = 0;
  virtual Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) = 0;
  virtual Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) = 0;

  // Returns the first run of data at or after `offset`. Fails with no_such_offset if there is none.
  virtual Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) = 0;

  // Creates a file of the type of `original`, accessible only to its owner. `data` is the start of
  // a regular file or the target of a symbolic link. Fails with already_exists.
  virtual Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) = 0;
  virtual Task<Result<TreeFile>> create_link(const TreeFile& directory, const std::string& name,
                                             const TreeFile& target) = 0;
  virtual Task<Status> unlink_file(const TreeFile& directory, const std::string& name) = 0;
  virtual Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) = 0;
  virtual Task<Status> set_size(const TreeFile& file, uint64_t size) = 0;

  // Applies the owner and group of `original` and `xattrs`, as far as that is permitted and
  // supported, and then the mode and times. In another order, a new owner would remove
  // security.capability, or the mode would forbid the xattrs.
  virtual Task<Status> copy_attributes(const TreeFile& file, const Attributes& original,
                                       const std::vector<Xattr>& xattrs) = 0;
};

std::unique_ptr<FileTree> make_local_tree(Runtime& runtime);

// `view_txid` is zero for the live tree, or the txid of a snapshot.
std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, Txid view_txid);

inline bool is_xattr_refused(const Status& status) {
  return status.has_error(ErrorCode::not_supported) || status.has_error(ErrorCode::not_permitted);
}

inline std::string join_path(const std::string& directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

}  // namespace quorumfs::cli
