#include "replication/feed/change_feed.h"

#include <algorithm>

#include "btree/tree.h"
#include "fs/schema/key.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kMaxPollTimeout = 10s;
constexpr Duration kUrgencyDuration = 1s;
constexpr uint64_t kMaxResponseSize = kMaxFrameSize - kMiB;  // The sizes are estimates.
// While clients wait for a follower, a batch carries no further chunks after this many bytes of
// them. The follower backfills the others.
constexpr uint64_t kMaxUrgentChunkSize = 128 * kKiB;

uint64_t get_chunk_bytes(const std::vector<fs::EmbeddedChunk>& chunks) {
  uint64_t size = 0;
  for (const fs::EmbeddedChunk& chunk : chunks) size += sizeof chunk + chunk.encoded.size();
  return size;
}

uint64_t estimate_memory_size(const FeedEntry& entry) {
  return sizeof entry + get_total_size(entry.changes.storage) +
         entry.changes.change_set.changes.capacity() * sizeof(btree::RecordChange) +
         get_chunk_bytes(entry.embedded_chunks);
}

// `removed` is a part of the changes of `change_set`.
btree::ChangeSet remove_changes(const btree::ChangeSet& change_set,
                                std::span<const btree::RecordChange> removed) {
  btree::ChangeSet result = change_set;
  const auto begin = result.changes.begin() + (removed.data() - change_set.changes.data());
  result.changes.erase(begin, begin + std::ssize(removed));
  return result;
}

}  // namespace

const btree::KeyRange& get_session_part_keys() {
  static const btree::KeyRange keys =
      fs::make_key_range(fs::KeySpace::session_part, fs::KeySpace::session_part);
  return keys;
}

Result<FeedEntry> decode_transaction(FeedTransaction transaction, Txid expected_txid) {
  btree::ChangeSet change_set = QFS_TRY(decode<btree::ChangeSet>(transaction.encoded_changes));
  if (change_set.txid != expected_txid) {
    return make_error(ErrorCode::corruption, "feed is out of order: txid={} expected_txid={}",
                      change_set.txid, expected_txid);
  }
  if (const Status status = btree::validate_changes(change_set); !status) {
    return Error{ErrorCode::corruption, status.error().message};
  }
  return FeedEntry{.changes = {std::move(change_set), {transaction.encoded_changes}},
                   .root_digest = transaction.root_digest,
                   .embedded_chunks = std::move(transaction.embedded_chunks),
                   .encoded_changes = transaction.encoded_changes};
}

ChangeFeed::ChangeFeed(Runtime& runtime, RpcServer& server, uint64_t capacity,
                       std::function<FeedRoute()> get_route)
    : runtime_(runtime), capacity_(capacity), get_route_(std::move(get_route)) {
  server.add_request_handler<GetFeedPositionRequest>(
      kNodeAndAdminRoles,
      [this](const PeerIdentity&, GetFeedPositionRequest) -> Task<Result<FeedPosition>> {
        co_return get_position();
      });
  server.add_data_handler<PollFeedRequest>(
      kNodeAndAdminRoles,
      [this](const PeerIdentity&, PollFeedRequest request) { return handle_poll(request); });
}

void ChangeFeed::reset_position(Txid txid, Digest root_digest) {
  slots_.clear();
  size_ = 0;
  is_damaged_ = false;
  txid_ = txid;
  root_digest_ = base_digest_ = root_digest;
  txid_changed_.notify_all();
}

void ChangeFeed::publish_entry(FeedEntry entry) {
  QFS_ASSERT(entry.changes.change_set.txid == txid_ + 1, "txid={} feed_txid={}",
             entry.changes.change_set.txid, txid_);
  const uint64_t size = estimate_memory_size(entry);
  while (!slots_.empty() && size_ + size > capacity_) {
    size_ -= slots_.front().size;
    base_digest_ = slots_.front().entry.root_digest;
    slots_.pop_front();
  }
  ++txid_;
  root_digest_ = entry.root_digest;
  size_ += size;
  slots_.push_back({std::move(entry), size});
  txid_changed_.notify_all();
  if (observer_) observer_();
}

std::optional<Digest> ChangeFeed::find_root_digest(Txid txid) const {
  if (txid < get_base_txid() || txid > txid_) return std::nullopt;
  if (txid == get_base_txid()) return base_digest_;
  return slots_[txid - get_base_txid() - 1].entry.root_digest;
}

const btree::ChangeSet* ChangeFeed::find_changes(Txid txid) const {
  if (txid <= get_base_txid() || txid > txid_) return nullptr;
  return &slots_[txid - get_base_txid() - 1].entry.changes.change_set;
}

Task<Status> ChangeFeed::wait_for_txid(Txid txid, Duration timeout) {
  if (txid_ >= txid) co_return {};
  mark_urgent();
  co_await wait_until_published(txid, timeout);
  if (txid_ >= txid) co_return {};
  co_return make_error(ErrorCode::unavailable, "node is behind: txid={} minimum_txid={}", txid_,
                       txid);
}

void ChangeFeed::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("feed_transactions", slots_.size());
  metrics.emplace_back("feed_bytes", size_);
  metrics.emplace_back("feed_sent_bytes_total", sent_bytes_);
}

void ChangeFeed::mark_urgent() { urgency_end_time_ = runtime_.get_time() + kUrgencyDuration; }

Task<> ChangeFeed::wait_until_published(Txid txid, Duration timeout) {
  const MonotonicTime deadline = runtime_.get_time() + timeout;
  while (txid_ < txid && runtime_.get_time() < deadline) {
    co_await runtime_.wait_until(txid_changed_, deadline);
  }
}

Task<Result<FeedBatch>> ChangeFeed::handle_poll(PollFeedRequest request) {
  if (request.is_urgent) mark_urgent();
  // After a timeout the empty batch serves as a heartbeat.
  co_await wait_until_published(request.after_txid + 1,
                                std::clamp(request.timeout, Duration(), kMaxPollTimeout));
  if (request.after_txid < get_base_txid()) {
    co_return make_error(ErrorCode::txid_not_covered,
                         "feed no longer covers the txid: after_txid={} base_txid={}",
                         request.after_txid, get_base_txid());
  }
  FeedBatch batch{.position = get_position(), .base_digest = find_root_digest(request.after_txid)};
  uint64_t size = 0;
  uint64_t chunk_size = 0;
  for (Txid txid = request.after_txid; txid < txid_ && size < kMaxFeedBatchSize; ++txid) {
    FeedTransaction transaction = encode_transaction(slots_[txid - get_base_txid()], request);
    const uint64_t transaction_size = sizeof transaction + transaction.encoded_changes.size() +
                                      get_chunk_bytes(transaction.embedded_chunks);
    if (size + transaction_size > kMaxResponseSize) {
      if (size > 0) break;
      // The follower catches up by diff, which has no limit.
      co_return make_error(ErrorCode::txid_not_covered,
                           "the transaction is too large for the feed: txid={} size={}", txid + 1,
                           transaction_size);
    }
    size += transaction_size;
    chunk_size += get_chunk_bytes(transaction.embedded_chunks);
    if (request.is_urgent && chunk_size >= kMaxUrgentChunkSize) request.includes_chunks = false;
    batch.transactions.push_back(std::move(transaction));
  }
  sent_bytes_ += size;
  co_return batch;
}

FeedTransaction ChangeFeed::encode_transaction(Slot& slot, const PollFeedRequest& request) {
  FeedEntry& entry = slot.entry;
  const btree::ChangeSet& change_set = entry.changes.change_set;
  const auto omitted = request.omits_session_parts
                           ? fs::select_changes(change_set, fs::KeySpace::session_part)
                           : std::span<const btree::RecordChange>();
  Buffer& encoded = omitted.empty() ? entry.encoded_changes : slot.reduced_changes;
  if (encoded.empty()) {
    encoded = omitted.empty() ? encode_to_buffer(change_set)
                              : encode_to_buffer(remove_changes(change_set, omitted));
    slot.size += encoded.size();
    size_ += encoded.size();
  }
  FeedTransaction transaction{encoded, entry.root_digest};
  if (request.includes_chunks) transaction.embedded_chunks = entry.embedded_chunks;
  return transaction;
}

}  // namespace quorumfs::replication
