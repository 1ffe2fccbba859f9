#pragma once

#include "client/client.h"
#include "mount/open_inode_table.h"

namespace quorumfs::mount {

// Periodically updates the kernel's size and pages of the open files that have changed. That bounds
// the staleness of the calls that cause no upcall: splice, sendfile, and a copy_file_range or an
// asynchronous read at the cached size. See journal/mount-splice.md.
class OpenFileValidator {
 public:
  OpenFileValidator(client::Client& client, InodeRefresher& refresher, OpenInodeTable& inodes)
      : client_(client), refresher_(refresher), inodes_(inodes) {}

  // The validation runs until no file is open.
  void start_validation();

  // Returns false once the kernel has shown that it does not splice from the page cache.
  bool may_splice_from_page_cache() const { return uses_page_cache_.value_or(true); }

 private:
  Task<> validate_periodically();
  std::vector<Node> select_files_to_validate();
  Task<Status> validate_file(Node node);

  client::Client& client_;
  InodeRefresher& refresher_;
  OpenInodeTable& inodes_;
  std::optional<bool> uses_page_cache_;
  bool is_validating_ = false;
  uint64_t validation_round_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
