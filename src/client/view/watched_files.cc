#include "client/view/watched_files.h"

namespace quorumfs::client {

void WatchedFiles::add_reference(InodeId inode, Txid txid) {
  txid = recent_changes_.get_last_unchanged_txid(inode, txid);
  File& file = files_[inode];
  ++file.reference_count;
  file.checked_txid = std::min(file.checked_txid, txid);
  checked_txid_ = std::min(checked_txid_, txid);
}

void WatchedFiles::remove_reference(InodeId inode) {
  if (--files_.at(inode).reference_count > 0) return;
  files_.erase(inode);
  changed_inodes_.erase(inode);
  if (files_.empty()) checked_txid_ = UINT64_MAX;
}

std::vector<ChangeCheck> WatchedFiles::make_checks() const {
  std::vector<ChangeCheck> checks;
  for (const auto& [inode, file] : files_) {
    if (checks.empty() || checks.back().inodes.size() == kMaxCheckedInodeCount) {
      checks.push_back({.after_txid = checked_txid_});
    }
    checks.back().inodes.push_back(inode);
  }
  return checks;
}

void WatchedFiles::record_response(const ChangeCheck& check, const QueryResponse& response) {
  if (check.inodes.empty() || are_all_checked(response.txid)) return;
  for (const InodeChange& change : response.changes) {
    const auto file = files_.find(change.inode);
    if (file != files_.end() && change.txid > file->second.checked_txid) {
      changed_inodes_.insert(change.inode);
    }
  }
  checked_txid_ = UINT64_MAX;
  for (auto& [inode, file] : files_) {
    // The file may have been added, or removed and added again, since `check` was made.
    if (file.checked_txid >= check.after_txid && std::ranges::binary_search(check.inodes, inode)) {
      file.checked_txid = std::max(file.checked_txid, response.txid);
    }
    checked_txid_ = std::min(checked_txid_, file.checked_txid);
  }
}

void WatchedFiles::advance_unchanged_files() {
  if (are_all_checked(recent_changes_.get_last_txid())) return;
  checked_txid_ = UINT64_MAX;
  for (auto& [inode, file] : files_) {
    file.checked_txid = recent_changes_.get_last_unchanged_txid(inode, file.checked_txid);
    checked_txid_ = std::min(checked_txid_, file.checked_txid);
  }
}

}  // namespace quorumfs::client
