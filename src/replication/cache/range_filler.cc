#include "replication/cache/range_filler.h"

#include <algorithm>

#include "btree/key_range.h"

namespace quorumfs::replication {
namespace {

using State = RangeCache::State;

constexpr size_t kMaxConcurrentFills = 128;
constexpr size_t kMaxFillsPerRound = 32;
constexpr size_t kMaxEarlyFillDigestCount = 65536;
constexpr size_t kRevalidationTaskCount = 8;
// A fill is discarded only after a gap in the feed, an eviction or a fork.
constexpr int kMaxLoadAttempts = 8;
constexpr Duration kRetryInterval = 500ms;
// While clients wait for this cache, their misses precede the revalidation of unused ranges.
constexpr Duration kBusyRevalidationInterval = 20ms;

// Shortens `range` to the side of the session parts that has `key`. Returns false if neither has.
bool exclude_session_parts(RecordRange& range, std::string_view key) {
  const btree::KeyRange& excluded = get_session_part_keys();
  if (excluded.contains(key)) return false;
  if (key < excluded.begin) {
    if (range.keys.contains(excluded.begin)) split_range(range, excluded.begin);
  } else if (range.keys.begin < excluded.end) {
    range = split_range(range, excluded.end);
  }
  return true;
}

}  // namespace

RangeFiller::RangeFiller(Runtime& runtime, RpcServer& server, RangeCache& cache, ChangeFeed& feed,
                         Upstream& upstream)
    : runtime_(runtime),
      cache_(cache),
      feed_(feed),
      upstream_(upstream),
      fill_slots_(kMaxConcurrentFills) {
  server.add_data_handler<FillRequest>(
      kNodeRoles,
      [this](const PeerIdentity&, FillRequest request) { return handle_fill(std::move(request)); });
}

Task<Status> RangeFiller::load_range(std::string key) {
  RangeCache::Pin pin;
  cache_.add_pin(pin);
  for (int attempt = 0; attempt < kMaxLoadAttempts; ++attempt) {
    const auto [state, range] = cache_.find_range(key);
    if (state == State::readable) co_return {};
    if (state == State::pending) {
      QFS_CO_TRY(co_await feed_.wait_for_txid(range->change_txid));
      continue;
    }
    const auto [position, is_new] = fills_.try_emplace(key);
    if (is_new) position->second = std::make_shared<Fill>();
    const std::shared_ptr<Fill> fill = position->second;
    if (is_new) fill_tasks_.spawn(run_fill(key, fill));
    while (!fill->status) co_await fill->finished.wait();
    QFS_CO_TRY(*fill->status);
  }
  co_return make_error(ErrorCode::unavailable, "filled range did not stay valid: attempt_count={}",
                       kMaxLoadAttempts);
}

Task<Status> RangeFiller::load_ranges(std::vector<std::string> keys) {
  std::ranges::sort(keys);
  // Each round loads evenly spaced keys, whose ranges usually cover many of the others.
  for (size_t count = 2; !keys.empty(); count = std::min(count * 4, kMaxFillsPerRound)) {
    const size_t stride = (keys.size() + count - 1) / count;
    std::vector<Task<Status>> loads;
    std::vector<std::string> other_keys;
    for (size_t index = 0; index < keys.size(); ++index) {
      if (index % stride == 0) {
        loads.push_back(load_range(std::move(keys[index])));
      } else {
        other_keys.push_back(std::move(keys[index]));
      }
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(loads)));
    keys = std::move(other_keys);
    std::erase_if(keys, [this](const std::string& key) {
      return cache_.find_range(key).state == State::readable;
    });
  }
  co_return {};
}

Task<Result<RecordRange>> RangeFiller::fetch_snapshot_range(Txid snapshot_txid, std::string key) {
  const Semaphore::Permit permit = co_await fill_slots_.acquire();
  const FillRequest request{
      .key = std::move(key), .minimum_txid = snapshot_txid, .snapshot_txid = snapshot_txid};
  FillResponse response = QFS_CO_TRY(co_await request_fill(request));
  ++fetched_count_;
  co_return std::move(*response.range);
}

void RangeFiller::apply_entry(FeedEntry entry) {
  const Txid txid = entry.changes.change_set.txid;
  const auto early_fill = early_fill_digests_.extract(txid);
  if (early_fill && early_fill.mapped() != entry.root_digest) {
    return skip_to_position(txid, entry.root_digest);
  }
  cache_.apply_changes(entry.changes.change_set);
  feed_.publish_entry(std::move(entry));
}

void RangeFiller::skip_to_position(Txid txid, Digest root_digest) {
  early_fill_digests_.clear();
  cache_.skip_to_txid(txid);
  feed_.reset_position(txid, root_digest);
  revalidation_tasks_.cancel_all();
  revalidation_cursor_.clear();
  for (size_t index = 0; index < kRevalidationTaskCount; ++index) {
    revalidation_tasks_.spawn(revalidate_ranges());
  }
}

Task<Status> RangeFiller::scrub_ranges(ScrubProgress& progress) {
  std::string cursor;
  while (const auto key = cache_.find_next_range(cursor)) {
    const RecordRange& range = *cache_.find_range(*key).range;
    cursor = range.keys.begin + '\0';
    progress.record_count += range.records.size();
    QFS_CO_TRY(co_await scrub_range(range.keys, progress));
  }
  co_return {};
}

void RangeFiller::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("cache_ranges", cache_.get_range_count());
  metrics.emplace_back("cache_record_bytes", cache_.get_size());
  metrics.emplace_back("cache_fetched_ranges_total", fetched_count_);
  metrics.emplace_back("cache_revalidated_ranges_total", revalidated_count_);
}

std::optional<StaleRange> RangeFiller::find_stale_range(std::string_view key) {
  const auto [state, range] = cache_.find_range(key);
  if (state != State::stale || range->txid > cache_.get_txid()) return std::nullopt;
  return StaleRange{range->keys, range->txid, sum_record_hashes(range->records)};
}

Task<> RangeFiller::run_fill(std::string key, std::shared_ptr<Fill> fill) {
  fill->status = co_await fetch_range(key);
  fill->finished.notify_all();
  fills_.erase(key);
}

Task<Status> RangeFiller::fetch_range(std::string key) {
  const Semaphore::Permit permit = co_await fill_slots_.acquire();
  if (cache_.find_range(key).state == State::readable) co_return {};
  const FillRequest request{key, cache_.get_txid(), find_stale_range(key)};
  FillResponse response = QFS_CO_TRY(co_await request_fill(request));
  if (accept_root_digest(response)) install_range(request, std::move(response));
  co_return {};
}

Task<Result<FillResponse>> RangeFiller::request_fill(const FillRequest& request) {
  FillResponse response = QFS_CO_TRY(co_await upstream_.call(request));
  const std::optional<RecordRange>& range = response.range;
  if (range ? !range->keys.contains(request.key) : !request.stale_range) {
    co_return make_error(ErrorCode::corruption, "fill lacks the requested key: txid={}",
                         response.txid);
  }
  if (range) QFS_CO_TRY(validate_range(*range));
  co_return response;
}

// apply_entry compares the digest of a fill that is ahead of the cache.
bool RangeFiller::accept_root_digest(const FillResponse& response) {
  const Digest digest = response.root_digest;
  if (response.txid <= cache_.get_txid()) return feed_.find_root_digest(response.txid) == digest;
  return early_fill_digests_.size() < kMaxEarlyFillDigestCount &&
         early_fill_digests_.try_emplace(response.txid, digest).first->second == digest;
}

void RangeFiller::install_range(const FillRequest& request, FillResponse response) {
  const State state = cache_.find_range(request.key).state;
  if (state == State::readable || state == State::pending) return;

  RecordRange range;
  if (response.range) {
    range = std::move(*response.range);
    if (state == State::stale) cache_.take_range(request.key);
    ++fetched_count_;
  } else {
    if (find_stale_range(request.key) != request.stale_range) return;
    range = cache_.take_range(request.key);
    range.txid = std::max(range.txid, response.txid);
    ++revalidated_count_;
  }
  if (!exclude_session_parts(range, request.key)) return;
  if (advance_to_cache_txid(range)) cache_.insert_range(std::move(range), request.key);
}

// Returns false if the feed has a gap after the txid of `range`.
bool RangeFiller::advance_to_cache_txid(RecordRange& range) const {
  while (range.txid < cache_.get_txid()) {
    const btree::ChangeSet* changes = feed_.find_changes(range.txid + 1);
    if (changes == nullptr) return false;
    advance_range(range, *changes);
  }
  return true;
}

Task<Status> RangeFiller::scrub_range(btree::KeyRange keys, ScrubProgress& progress) {
  std::string key = keys.begin;
  do {
    FillResponse response = QFS_CO_TRY(co_await request_fill({key, cache_.get_txid()}));
    RecordRange& expected = *response.range;
    QFS_CO_TRY(co_await feed_.wait_for_txid(expected.change_txid));
    const auto [state, range] = cache_.find_range(key);
    if (state != State::readable || !advance_to_cache_txid(expected)) break;
    if (!std::ranges::equal(select_records(*range, expected.keys),
                            select_records(expected, range->keys))) {
      cache_.take_range(key);
      ++progress.repaired_count;
      break;
    }
    key = expected.keys.end;
  } while (!key.empty() && keys.contains(key));
  co_return {};
}

Task<> RangeFiller::revalidate_ranges() {
  while (const auto next_key = cache_.find_next_range(revalidation_cursor_)) {
    const std::string key(*next_key);
    revalidation_cursor_ = key + '\0';
    while (cache_.find_range(key).state == State::stale) {
      if (!co_await load_range(key)) co_await runtime_.sleep_for(kRetryInterval);
      if (feed_.is_urgent()) co_await runtime_.sleep_for(kBusyRevalidationInterval);
    }
    co_await runtime_.yield();
  }
}

Task<Result<FillResponse>> RangeFiller::handle_fill(FillRequest request) {
  if (request.snapshot_txid != 0 || get_session_part_keys().contains(request.key)) {
    co_return co_await upstream_.call(request);
  }
  QFS_CO_TRY(co_await feed_.wait_for_txid(request.minimum_txid));
  QFS_CO_TRY(co_await load_range(request.key));
  const RecordRange& range = *cache_.find_range(request.key).range;
  const std::optional<StaleRange>& stale = request.stale_range;
  if (stale && range.change_txid <= stale->txid &&
      btree::intersect_ranges(range.keys, stale->keys) == stale->keys &&
      sum_record_hashes(select_records(range, stale->keys)) == stale->digest) {
    co_return FillResponse{cache_.get_txid(), {}, feed_.get_root_digest()};
  }
  co_return FillResponse{cache_.get_txid(), cache_.copy_range(request.key),
                         feed_.get_root_digest()};
}

}  // namespace quorumfs::replication
