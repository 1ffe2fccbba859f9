#pragma once

#include <map>
#include <memory>

#include "client/client.h"

namespace quorumfs {

// The expected state of a small tree, which draws its own changes.
class TreeModel {
 public:
  struct Change {
    Operation operation;
    Buffer data;
    std::optional<ErrorCode> expected_error;
  };

  explicit TreeModel(InodeId root);

  InodeId get_root() const { return files_.at("")->inode; }
  bool is_empty() const { return files_.size() == 1; }

  // Each applies its change to the model. After a Create, set_new_inode must follow.
  Change draw_change(Random& random);
  Change remove_last_file();
  void set_new_inode(InodeId inode) { last_created_file_->inode = inode; }

  // Both return equal text for equal trees. The second can also list all `attributes`.
  std::string describe_tree() const;
  static Task<Result<std::string>> describe_tree(client::Client& client, InodeId root,
                                                 Txid view_txid,
                                                 std::vector<Attributes>* attributes = nullptr);

 private:
  struct File {
    InodeId inode{};
    uint32_t mode = 0;
    std::string contents;  // Or the target of a symbolic link.
    std::string xattr_value;
  };

  static std::string describe_file(const std::string& path, const File& file);
  static Task<Result<File>> read_file(client::Client& client, const Attributes& file,
                                      Txid view_txid);

  // Returns a path whose file has `type`, or any type if that is zero.
  std::optional<std::string> draw_path(Random& random, uint32_t type) const;
  std::string draw_new_path(Random& random);
  Location locate_path(const std::string& path) const;
  Change create_file(Random& random);
  Change change_contents(Random& random, File& file);
  Change rename_file(Random& random, const std::string& path);
  Change remove_file(std::string path);

  std::map<std::string, std::shared_ptr<File>> files_;  // The root has the empty path.
  std::shared_ptr<File> last_created_file_;
  uint64_t name_count_ = 0;
};

}  // namespace quorumfs
