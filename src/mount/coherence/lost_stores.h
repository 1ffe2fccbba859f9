#pragma once

#include <absl/container/btree_map.h>

#include "base/result.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// The files with a failed write-back that neither an fsync nor a rename has reported. Unlike a
// CachedInode it outlasts the last handle, which a linker closes before it stores.
class LostStores {
 public:
  struct Loss {
    InodeId directory{};  // In which the file was last seen, or zero.
    Error error;
  };

  void add_file(InodeId file, Loss loss) {
    if (losses_.size() >= kMaxFileCount) losses_.erase(losses_.begin());
    losses_.insert_or_assign(file, std::move(loss));
  }

  void remove_file(InodeId file) { losses_.erase(file); }

  // Fails once for each loss.
  Status take_status(InodeId file) {
    const auto entry = losses_.extract(file);
    return entry ? Status(entry.mapped().error) : Status();
  }

  const absl::btree_map<InodeId, Loss>& get_losses() const { return losses_; }

 private:
  static constexpr size_t kMaxFileCount = 4096;

  absl::btree_map<InodeId, Loss> losses_;
};

}  // namespace quorumfs::mount
