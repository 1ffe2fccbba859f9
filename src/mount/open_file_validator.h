#pragma once

#include "client/client.h"
#include "mount/kernel_cache_updater.h"

namespace quorumfs::mount {

// Periodically updates the kernel's cache of the changed open files of a lagging mount.
class OpenFileValidator {
 public:
  OpenFileValidator(client::Client& client, KernelCacheUpdater& updater, OpenInodeTable& inodes)
      : client_(client), updater_(updater), inodes_(inodes) {}

  // The validation runs until no file is open.
  void start_validation();

 private:
  Task<> validate_periodically();
  Task<Status> validate_file(Node node);

  client::Client& client_;
  KernelCacheUpdater& updater_;
  OpenInodeTable& inodes_;
  bool is_validating_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
