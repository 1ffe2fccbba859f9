#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/semaphore.h"
#include "replication/cache/fill_messages.h"
#include "replication/cache/range_cache.h"
#include "replication/feed/change_feed.h"
#include "replication/feed/upstream.h"

namespace quorumfs::replication {

// Loads the absent and stale ranges of a RangeCache from upstream, and serves the fills of child
// caches. A fill that arrives behind the cache is advanced through `feed`, and one that arrives
// ahead waits for the cache, so a range that changes in every transaction still needs only one.
//
// A fill may come from another node than the feed does, so it stays in the cache only if both have
// the same root digest at the fill's txid.
class RangeFiller {
 public:
  RangeFiller(Runtime& runtime, RpcServer& server, RangeCache& cache, ChangeFeed& feed,
              Upstream& upstream);

  // Makes the range around `key` readable. Calls for one key share one request.
  Task<Status> load_range(std::string key);

  // Like load_range for many keys, with few requests for keys that turn out to share a range.
  Task<Status> load_ranges(std::vector<std::string> keys);

  // Returns the range around `key` in a snapshot, and does not cache it.
  Task<Result<RecordRange>> fetch_snapshot_range(Txid snapshot_txid, std::string key);

  // Applies the next transaction to the cache and publishes it.
  void apply_entry(FeedEntry entry);

  // Moves the cache and the feed to `txid` without the transactions in between, and revalidates all
  // ranges in the background.
  void skip_to_position(Txid txid, Digest root_digest);

  // Compares every readable range with upstream's records, and drops those that differ.
  Task<Status> scrub_ranges(ScrubProgress& progress);

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Fill {
    std::optional<Status> status;
    Notifier finished;
  };

  std::optional<StaleRange> find_stale_range(std::string_view key);
  Task<> run_fill(std::string key, std::shared_ptr<Fill> fill);
  Task<Status> fetch_range(std::string key);
  Task<Result<FillResponse>> request_fill(const FillRequest& request);
  bool accept_root_digest(const FillResponse& response);
  void install_range(const FillRequest& request, FillResponse response);
  bool advance_to_cache_txid(RecordRange& range) const;
  Task<Status> scrub_range(btree::KeyRange keys, ScrubProgress& progress);
  Task<> revalidate_ranges();
  Task<Result<FillResponse>> handle_fill(FillRequest request);

  Runtime& runtime_;
  RangeCache& cache_;
  ChangeFeed& feed_;
  Upstream& upstream_;
  absl::flat_hash_map<std::string, std::shared_ptr<Fill>> fills_;  // Those in progress, by key.
  Semaphore fill_slots_;
  absl::flat_hash_map<Txid, Digest> early_fill_digests_;  // At txids after the cache's.
  std::string revalidation_cursor_;
  uint64_t fetched_count_ = 0;
  uint64_t revalidated_count_ = 0;
  TaskScope fill_tasks_;
  TaskScope revalidation_tasks_;
};

}  // namespace quorumfs::replication
