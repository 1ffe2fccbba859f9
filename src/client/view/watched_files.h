#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "client/view/recent_changes.h"
#include "protocol/client_messages.h"

namespace quorumfs::client {

// The files whose changes a lagging client must detect as its view advances, and the txid up to
// which each has been checked. See journal/lagging-open-files.md.
class WatchedFiles {
 public:
  explicit WatchedFiles(const RecentChanges& recent_changes) : recent_changes_(recent_changes) {}

  // Watches `inode` for changes after `txid`. Each call needs a matching remove_reference.
  void add_reference(InodeId inode, Txid txid);
  void remove_reference(InodeId inode);

  size_t get_file_count() const { return files_.size(); }

  // Returns true if every change up to `txid` has been recorded.
  bool are_all_checked(Txid txid) const { return checked_txid_ >= txid; }

  // Returns checks that together cover all files, each of at most kMaxCheckedInodeCount.
  std::vector<ChangeCheck> make_checks() const;
  void record_response(const ChangeCheck& check, const QueryResponse& response);

  // Counts each file as checked for as far as the RecentChanges prove that it is unchanged.
  void advance_unchanged_files();

  // A change adds its file once, however many responses report it.
  const absl::btree_set<InodeId>& get_changed_inodes() const { return changed_inodes_; }
  void clear_change(InodeId inode) { changed_inodes_.erase(inode); }
  void restore_change(InodeId inode) {
    if (files_.contains(inode)) changed_inodes_.insert(inode);
  }

 private:
  struct File {
    size_t reference_count = 0;
    Txid checked_txid = UINT64_MAX;
  };

  const RecentChanges& recent_changes_;
  absl::btree_map<InodeId, File> files_;
  absl::btree_set<InodeId> changed_inodes_;
  Txid checked_txid_ = UINT64_MAX;  // A lower bound of those in `files_`.
};

}  // namespace quorumfs::client
