#pragma once

#include <algorithm>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs::mount {

// Consecutive versions of a file, each of which an own write-back has made from the one before.
class CommitChain {
 public:
  // Call them for a write-back that runs only if the file is still `base`, and for its result.
  void start_commit(const Attributes& base) {
    if (versions_.empty() || versions_.back() != base) versions_ = {base};
  }
  void finish_commit(const Attributes& result) { versions_.push_back(result); }

  void remove_versions_before(const Attributes& version) {
    const auto entry = std::ranges::find(versions_, version);
    if (entry != versions_.end()) versions_.erase(versions_.begin(), entry);
  }

  bool has_version(const Attributes& version) const {
    return std::ranges::count(versions_, version) > 0;
  }

 private:
  std::vector<Attributes> versions_;
};

}  // namespace quorumfs::mount
