#include "node/cache.h"

#include "base/log.h"
#include "node/cache_query_executor.h"
#include "node/lease_check_service.h"
#include "node/query_service.h"
#include "node/read_node.h"
#include "node/scrub_service.h"
#include "replication/cache/cache_reader.h"
#include "replication/cache/range_file.h"

namespace quorumfs::node {
namespace {

// Each save rewrites all ranges, so a large cache saves less often.
constexpr uint64_t kSavedBytesPerSecond = 4 * kMiB;
constexpr Duration kSpaceInterval = 1s;

// Records live in memory, and twice on disk while they are saved.
uint64_t get_record_capacity(const NodeOptions& options) {
  return std::min(options.page_cache_size, options.cache_size / 16);
}

class Cache final : public ReadNode {
 public:
  Cache(Environment environment, NodeOptions options)
      : ReadNode(environment, std::move(options)),
        ranges_(get_record_capacity(get_options())),
        filler_(environment.runtime, get_server(), ranges_, get_feed(), get_upstream()),
        executor_(environment.runtime, ranges_, filler_, snapshots_, get_upstream()),
        scrubs_(environment.runtime, get_server(), std::bind_front(&Cache::run_scrub, this)) {}
  ~Cache() override { stop_serving(); }

  Task<Status> open_and_serve();
  NodeStatus get_status() override;

 private:
  Task<Status> apply_entry(replication::FeedEntry entry) override;
  Task<Status> catch_up() override;
  Task<Status> run_scrub(ScrubProgress& progress);
  Task<> save_ranges_periodically();
  Task<> measure_space_periodically();

  replication::RangeCache ranges_;
  replication::RangeFiller filler_;
  replication::SnapshotRanges snapshots_{get_record_capacity(get_options()) / 2};
  CacheQueryExecutor executor_;
  ScrubService scrubs_;
  std::unique_ptr<replication::ChunkService> chunks_;
  std::optional<QueryService> queries_;
  LeaseCheckService lease_checks_{
      get_server(), [this] { return pass_barrier(); },
      [this] { return std::make_unique<replication::CacheReader>(ranges_, &filler_); }};
  Result<DiskSpace> disk_space_ = ErrorCode::unavailable;
  TaskScope tasks_;
};

Task<Status> Cache::open_and_serve() {
  QFS_CO_TRY(co_await get_volume_marker().load_volume());
  // Ranges without a marker may belong to any volume.
  if (get_volume_marker().was_found()) {
    const Status status = co_await load_saved_ranges(get_environment().data_disk, ranges_);
    if (!status) QFS_LOG(warning, "dropped saved ranges: {}", status.error());
  }
  chunks_ = QFS_CO_TRY(co_await replication::open_cache_chunks(
      get_chunk_environment(), get_chunk_options(),
      get_options().cache_size - 2 * get_record_capacity(get_options())));
  queries_.emplace(get_environment().runtime, get_server(), executor_, *chunks_, get_feed(),
                   [this](const QueryRequest& request) { return wait_until_readable(request); });
  serve_strict_reads(
      *queries_, [this] { return std::make_unique<replication::CacheReader>(ranges_, &filler_); });
  tasks_.spawn(save_ranges_periodically());
  tasks_.spawn(measure_space_periodically());
  co_return start_serving();
}

NodeStatus Cache::get_status() {
  NodeStatus status = ReadNode::get_status();
  status.data_complete = true;  // A cache is not required to hold any chunk.
  if (disk_space_) {
    status.metrics.emplace_back("disk_total_bytes", disk_space_->total_bytes);
    status.metrics.emplace_back("disk_available_bytes", disk_space_->available_bytes);
  }
  filler_.append_metrics(status.metrics);
  status.metrics.emplace_back("cache_forwarded_misses_total", executor_.get_forwarded_miss_count());
  status.metrics.emplace_back("cache_snapshot_record_bytes", snapshots_.get_size());
  status.metrics.emplace_back("cache_range_uses_total", ranges_.get_use_numbers().next);
  status.metrics.emplace_back("cache_first_retained_use", ranges_.get_use_numbers().first_retained);
  status.metrics.emplace_back("cache_snapshot_range_uses_total", snapshots_.get_use_numbers().next);
  status.metrics.emplace_back("cache_snapshot_first_retained_use",
                              snapshots_.get_use_numbers().first_retained);
  chunks_->append_metrics(status.metrics);
  queries_->append_metrics(status.metrics);
  lease_checks_.append_metrics(status.metrics);
  return status;
}

Task<Status> Cache::apply_entry(replication::FeedEntry entry) {
  filler_.apply_entry(std::move(entry));
  co_return {};
}

Task<Status> Cache::catch_up() {
  const replication::FeedPosition position =
      QFS_CO_TRY(co_await get_upstream().call(replication::GetFeedPositionRequest()));
  if (position.txid < ranges_.get_txid()) {
    co_return make_error(ErrorCode::unavailable, "upstream is behind: upstream_txid={} txid={}",
                         position.txid, ranges_.get_txid());
  }
  snapshots_.clear_ranges();  // They may come from a fork.
  filler_.skip_to_position(position.txid, position.root_digest);
  co_return {};
}

Task<Status> Cache::run_scrub(ScrubProgress& progress) {
  co_await chunks_->scrub_chunks(progress);
  co_return co_await filler_.scrub_ranges(progress);
}

Task<> Cache::measure_space_periodically() {
  while (true) {
    disk_space_ = co_await get_environment().data_disk.get_space();
    co_await get_environment().runtime.sleep_for(kSpaceInterval);
  }
}

Task<> Cache::save_ranges_periodically() {
  uint64_t saved_version = ranges_.get_version();
  while (true) {
    co_await get_environment().runtime.sleep_for(
        std::max<Duration>(get_options().checkpoint_interval,
                           std::chrono::seconds(ranges_.get_size() / kSavedBytesPerSecond)));
    const uint64_t version = ranges_.get_version();
    if (version == saved_version) continue;
    // The next save writes a new file, so no error is fatal.
    if (const Status status =
            co_await save_ranges(get_environment().runtime, get_environment().data_disk, ranges_)) {
      saved_version = version;
    } else {
      QFS_LOG(warning, "cannot save the cached ranges: {}", status.error());
    }
  }
}

}  // namespace

Task<Result<std::unique_ptr<Node>>> start_cache(Environment environment, NodeOptions options) {
  auto cache = std::make_unique<Cache>(environment, std::move(options));
  QFS_CO_TRY(co_await cache->open_and_serve());
  co_return std::move(cache);
}

}  // namespace quorumfs::node
