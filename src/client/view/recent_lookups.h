#pragma once

#include <optional>
#include <vector>

#include "client/view/recent_changes.h"
#include "protocol/file_types.h"

namespace quorumfs::client {

// The attributes that a lagging client's latest lookups returned, for the stat or open that follows
// each. They are used only while they are what a node at the observed txid would say.
class RecentLookups {
 public:
  explicit RecentLookups(const RecentChanges& recent_changes) : recent_changes_(recent_changes) {}

  void add_file(const Attributes& file, Txid txid, MonotonicTime now) {
    entries_.resize(kEntryCount);  // Most library clients never get here.
    entries_[get_index(file.inode)] = {file, txid};
    expiry_time_ = now + kMaxAddedLag;
  }

  std::optional<Attributes> find_file(InodeId inode, Txid observed_txid, MonotonicTime now) const {
    if (now >= expiry_time_) return std::nullopt;
    const Entry& entry = entries_[get_index(inode)];
    if (entry.file.inode != inode ||
        recent_changes_.get_last_unchanged_txid(inode, entry.txid) < observed_txid) {
      return std::nullopt;
    }
    return entry.file;
  }

 private:
  static constexpr Duration kMaxAddedLag = 2ms;
  static constexpr size_t kEntryCount = 2039;  // Well above the number of concurrent system calls.

  struct Entry {
    Attributes file;
    Txid txid = 0;
  };

  static size_t get_index(InodeId inode) { return to_underlying(inode) % kEntryCount; }

  const RecentChanges& recent_changes_;
  // It counts from the last lookup of any file, which made the observed txid current.
  MonotonicTime expiry_time_ = MonotonicTime::min();
  std::vector<Entry> entries_;  // A collision evicts.
};

}  // namespace quorumfs::client
