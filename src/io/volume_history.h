#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/ids.h"

namespace quorumfs {

// The first entry of a term, which identifies all entries up to the end of that term. It is zero
// for the transactions before the first one that the tree records (fs/schema/term_starts.h).
struct TermStart {
  Txid txid = 0;
  Checksum hash = 0;

  bool operator==(const TermStart&) const = default;
};

// A committed transaction of one history. `txid` is zero if none is known.
struct HistoryPosition {
  TermStart term_start;
  Txid txid = 0;
};

enum class HistoryMatch : uint8_t {
  same,
  later_in_term,  // In the newest known term, after the newest known txid.
  unknown_term,
  different,
};

// The committed transactions that this process has seen. Masters that are all restored from backups
// keep their volume ID, and assign txids, inode numbers and session IDs a second time. Only the
// term starts tell the two histories apart. See journal/bugs/restored-masters.md.
class VolumeHistory {
 public:
  HistoryPosition get_position() const;
  HistoryMatch match_position(const HistoryPosition& position) const;

  // True on a master or slave whose tree has been read.
  bool is_complete() const { return is_complete_; }

  // A master or slave calls these. `term_starts` are all those of its tree at `txid`, ascending.
  void load_tree_history(std::vector<TermStart> term_starts, Txid txid);
  void record_term_start(TermStart term_start) { term_starts_.push_back(term_start); }
  void record_txid(Txid txid) { txid_ = txid; }

  // Advances to a `position` that a node has reported, unless is_complete(). Returns false if it
  // belongs to another history.
  bool adopt_position(const HistoryPosition& position);

 private:
  std::vector<TermStart> term_starts_;  // Ascending. It may have gaps unless is_complete_.
  Txid txid_ = 0;
  bool is_complete_ = false;
};

}  // namespace quorumfs
