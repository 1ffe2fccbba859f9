#pragma once

#include <deque>
#include <memory>

#include "fs/schema/records.h"

namespace quorumfs::fs {

// One file in the base and in the target of a diff.
struct ChangedFile {
  struct Version {
    Attributes attributes;
    std::vector<Link> links;  // Empty if the file has no name in this snapshot.
    uint64_t content_version = 0;
  };

  struct LinkPair {
    std::optional<Link> base;
    std::optional<Link> target;
  };

  InodeId inode{};
  Version base;
  Version target;
  std::vector<LinkPair> pairs;
};

// The last few files whose links fill several pages of a diff. Without it, each page would read all
// their links again.
class ChangedFileCache {
 public:
  struct Id {
    Txid base_txid = 0;
    Txid target_txid = 0;
    InodeId inode{};

    bool operator==(const Id&) const = default;
  };

  std::shared_ptr<const ChangedFile> find_file(const Id& id) const {
    for (const auto& [cached_id, file] : files_) {
      if (cached_id == id) return file;
    }
    return nullptr;
  }

  void add_file(const Id& id, std::shared_ptr<const ChangedFile> file) {
    if (files_.size() == kMaxFileCount) files_.pop_front();
    files_.emplace_back(id, std::move(file));
  }

 private:
  static constexpr size_t kMaxFileCount = 4;  // Each takes up to about 8 MB.

  std::deque<std::pair<Id, std::shared_ptr<const ChangedFile>>> files_;
};

}  // namespace quorumfs::fs
