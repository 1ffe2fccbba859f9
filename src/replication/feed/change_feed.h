#pragma once

#include <deque>
#include <functional>

#include "protocol/admin_messages.h"
#include "protocol/rpc_server.h"
#include "replication/feed/feed_messages.h"

namespace quorumfs::replication {

// How long a request waits for a node that is behind.
constexpr Duration kMaxTxidWait = 500ms;

// The stored results of mutations are a large part of the feed, and no query reads them. So a cache
// neither receives nor holds the records of these keys.
const btree::KeyRange& get_session_part_keys();

// One applied transaction.
struct FeedEntry {
  btree::OwnedChangeSet changes;
  Digest root_digest;  // After the transaction.
  std::vector<fs::EmbeddedChunk> embedded_chunks;
  Buffer encoded_changes;  // Optional: the first follower that needs it encodes it for all.
};

// Fails with `corruption` unless `transaction` holds a valid ChangeSet for `expected_txid`.
Result<FeedEntry> decode_transaction(FeedTransaction transaction, Txid expected_txid);

// The newest transactions of a node, in memory, for followers to poll. It keeps no state for a
// follower and never waits for one: a follower that falls out of it catches up by diff.
class ChangeFeed {
 public:
  // Holds about `capacity` bytes. `get_route` of a master returns an empty path.
  ChangeFeed(Runtime& runtime, RpcServer& server, uint64_t capacity,
             std::function<FeedRoute()> get_route);

  // Drops all entries and continues after `txid`. Call it at start and after each resync.
  void reset_position(Txid txid, Digest root_digest);

  // Marks the position as damaged until the next reset_position.
  void report_damage() { is_damaged_ = true; }

  // Appends the transaction after get_txid(). Copies and encodes nothing.
  void publish_entry(FeedEntry entry);

  // `observer` runs at the end of each publish_entry. Unlike a waiter, it misses no txid.
  void set_publish_observer(std::function<void()> observer) { observer_ = std::move(observer); }

  Txid get_txid() const { return txid_; }
  Digest get_root_digest() const { return root_digest_; }

  // Returns nullopt unless `txid` is that of an entry, or precedes the first one.
  std::optional<Digest> find_root_digest(Txid txid) const;

  // Returns null unless the feed holds `txid`. Valid until the caller next suspends.
  const btree::ChangeSet* find_changes(Txid txid) const;

  // Waits until get_txid() reaches `txid`. Fails with `unavailable` after `timeout`.
  Task<Status> wait_for_txid(Txid txid, Duration timeout = kMaxTxidWait);

  // Notified whenever get_txid() changes. Unlike wait_for_txid, waiting for it is not urgent.
  Notifier& get_txid_notifier() { return txid_changed_; }

  // True if a request has recently waited for a transaction, here or on a follower.
  bool is_urgent() const { return runtime_.get_time() < urgency_end_time_; }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Slot {
    FeedEntry entry;
    uint64_t size = 0;
    Buffer reduced_changes;  // Encoded without the session parts, once a follower needs that.
  };

  Txid get_base_txid() const { return txid_ - slots_.size(); }
  FeedPosition get_position() const { return {txid_, root_digest_, get_route_(), is_damaged_}; }
  void mark_urgent();
  Task<> wait_until_published(Txid txid, Duration timeout);
  Task<Result<FeedBatch>> handle_poll(PollFeedRequest request);
  FeedTransaction encode_transaction(Slot& slot, const PollFeedRequest& request);

  Runtime& runtime_;
  const uint64_t capacity_;
  const std::function<FeedRoute()> get_route_;
  std::function<void()> observer_;
  Txid txid_ = 0;
  Digest root_digest_;
  Digest base_digest_;  // At get_base_txid().
  bool is_damaged_ = false;
  std::deque<Slot> slots_;  // The transactions in (get_base_txid(), txid_].
  uint64_t size_ = 0;
  uint64_t sent_bytes_ = 0;
  MonotonicTime urgency_end_time_;
  Notifier txid_changed_;
};

}  // namespace quorumfs::replication
