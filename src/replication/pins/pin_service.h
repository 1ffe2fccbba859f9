// Keeps past states of a full copy readable for remote readers, which hold no reference to them.
//
// A reader names a txid. If that has no root, its state is rebuilt from an earlier root and the
// change feed, so a reader needs no request of its own to pin it, and can move to another node. A
// pin ends a stated time after its last use, or at a limit of age, count or space, all of which are
// in pin_service.cc. From then on its reader gets txid_not_covered, and never a part of an answer.
//
// A reader that must outlast this process pins through the log instead (fs/operations/pins.h), and
// finds a snapshot here. See journal/pins.md.
#pragma once

#include <deque>
#include <map>

#include "base/semaphore.h"
#include "fs/queries/past_root.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::replication {

// Each has limits of its own, so that the pins of one never evict those of another.
enum class PinPurpose : uint8_t {
  reader,     // Queries at a txid. Only these pins keep chunks.
  diff_base,  // The older side of ListChanges.
  history,    // Checkpoints, from which later txids are rebuilt.
  resync,     // A root and all its snapshots, which another node copies.
};

// A reader may pin each txid that was the newest within this time.
constexpr Duration kRecentTxidTerm = 5s;

// A resync's roots stay pinned for this long after the last request that names the newest of them.
constexpr Duration kResyncPinTerm = 15s;

class PinService {
 public:
  // Receives the oldest txid whose chunks a reader may still request.
  using RetainChunks = std::function<void(Txid)>;

  // `feed` must publish each transaction of `tree`.
  PinService(Runtime& runtime, btree::Tree& tree, const ChangeFeed& feed,
             RetainChunks retain_chunks);

  // Makes the history begin at the tree's txid. Call it whenever the feed's position is reset.
  void reset_history();

  // Call it after each checkpoint.
  void record_checkpoint();

  // Call it after each measurement of the disk.
  void record_available_bytes(uint64_t available_bytes);

  // Returns the state at `txid` for a reader or as a diff_base, and pins it or renews its pin.
  // Fails with txid_not_covered.
  Task<Result<fs::PastRoot>> open_view(Txid txid, PinPurpose purpose);

  // Pins the newest root for a reader.
  void pin_newest_view();

  // Pins the newest root and its snapshots for a resync. At the limit it fails with `unavailable`,
  // so that the resyncs in progress can finish.
  Status pin_resync_roots();

  // Returns one of those roots, or a snapshot. Fails with txid_not_covered.
  Result<btree::PinnedRoot> find_resync_root(Txid txid);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Pin {
    fs::PastRoot view;
    std::vector<btree::PinnedRoot> snapshots;  // Of a resync, oldest first.
    MonotonicTime create_time;
    MonotonicTime use_time;
    uint64_t tree_bytes = 0;     // At create_time.
    uint64_t written_bytes = 0;  // By the tree, until create_time.
  };

  using PinMap = std::map<Txid, Pin>;

  PinMap& get_pins(PinPurpose purpose) { return pins_[to_underlying(purpose)]; }
  Pin& add_pin(PinPurpose purpose, fs::PastRoot view);
  Pin* renew_pin(PinPurpose purpose, Txid txid);
  btree::PinnedRoot find_preceding_root(Txid txid) const;
  Task<Result<fs::PastRoot>> rebuild_view(Txid txid);
  uint64_t count_index_bytes() const;
  bool has_expired(PinPurpose purpose, const Pin& pin) const;
  void expire_pins();
  Task<> run_timer();

  Runtime& runtime_;
  btree::Tree& tree_;
  const ChangeFeed& feed_;
  const RetainChunks retain_chunks_;
  std::array<PinMap, 4> pins_;  // By PinPurpose. The newest history pin never expires.
  std::map<Txid, std::weak_ptr<fs::ChangeIndex>> indexes_;  // By the txid of their root.
  std::deque<Txid> recent_txids_;  // The tree's txid at each tick of kRecentTxidTerm, oldest first.
  uint64_t available_bytes_ = UINT64_MAX;
  uint64_t refusal_count_ = 0;
  Semaphore rebuild_slot_{1};
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
