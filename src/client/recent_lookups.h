#pragma once

#include <array>
#include <optional>

#include "client/recent_changes.h"
#include "protocol/file_types.h"

namespace quorumfs::client {

// The attributes that a lagging client's latest lookups returned, for the stat or open that follows
// each. They are used only while they are what a node at the observed txid would say.
class RecentLookups {
 public:
  explicit RecentLookups(const RecentChanges& recent_changes) : recent_changes_(recent_changes) {}

  void add_file(const Attributes& file, Txid txid, MonotonicTime now) {
    entries_[get_index(file.inode)] = {file, txid, now + kMaxAddedLag};
  }

  std::optional<Attributes> find_file(InodeId inode, Txid observed_txid, MonotonicTime now) const {
    const Entry& entry = entries_[get_index(inode)];
    if (entry.file.inode != inode || now >= entry.expiry_time) return std::nullopt;
    if (recent_changes_.get_last_unchanged_txid(inode, entry.txid) < observed_txid) {
      return std::nullopt;
    }
    return entry.file;
  }

 private:
  static constexpr Duration kMaxAddedLag = 2ms;

  struct Entry {
    Attributes file;
    Txid txid = 0;
    MonotonicTime expiry_time;
  };

  size_t get_index(InodeId inode) const { return to_underlying(inode) % entries_.size(); }

  const RecentChanges& recent_changes_;
  std::array<Entry, 61> entries_;  // A collision evicts.
};

}  // namespace quorumfs::client
