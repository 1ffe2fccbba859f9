#pragma once

#include "client/view/view.h"

namespace quorumfs::client {

class Client;

// Lets a cache outside a lagging client, such as the kernel's, keep the attributes and names of
// inodes that are not open. The view shows no change of a held inode before the handler returns.
class InodeHolder {
 public:
  using Hold = std::shared_ptr<ReaderTable::File>;

  // Only a lagging client that caches is supported. It must outlive this object.
  static bool is_supported(Client& client);
  InodeHolder(Client& client, View::ChangeHandler handler);
  InodeHolder(InodeHolder&&) = delete;
  ~InodeHolder();

  // See View::hold_version. `is_first` says that the cache has no other hold.
  Hold hold_version(const Attributes& attributes, bool is_first);

  // Returns the inode that has `name` in that version of `directory`, zero if there is none, and
  // nullopt if that is not cached or `name` is stored in another spelling.
  std::optional<InodeId> find_child(const Attributes& directory, std::string_view name) const;

  // False if the cluster treats this client's root as nobody, or has not said yet.
  bool is_root_allowed() const;

 private:
  Client& client_;
  View& view_;
};

}  // namespace quorumfs::client
