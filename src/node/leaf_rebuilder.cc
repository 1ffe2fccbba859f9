#include "node/leaf_rebuilder.h"

#include "base/log.h"
#include "fs/apply/applier.h"
#include "replication/feed/feed_messages.h"
#include "replication/resync/resync.h"

namespace quorumfs::node {
namespace {

constexpr const char* kDirectory = "tree.tmp";
constexpr Duration kCallTimeout = 2s;
constexpr Duration kPollInterval = 1s;
// The delay after a rebuild that has left damaged pages. It doubles each time.
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 10min;

}  // namespace

LeafRebuilder::LeafRebuilder(const Environment& environment, const NodeOptions& options,
                             btree::Tree& tree, FullCopy& full_copy,
                             const consensus::ReplicatedLog& log)
    : environment_(environment), options_(options), tree_(tree), full_copy_(full_copy), log_(log) {
  tasks_.spawn(run_rebuilds());
}

void LeafRebuilder::cancel_rebuild() {
  tasks_.cancel_all();
  has_resync_failed_ = false;
  tasks_.spawn(run_rebuilds());
}

Task<> LeafRebuilder::run_rebuilds() {
  Notifier& page_failed = btree::get_page_failure_notifier(tree_);
  const auto is_damaged = [this] { return btree::count_failed_pages(tree_) > 0; };
  while (true) {
    while (!is_damaged()) co_await page_failed.wait();
    has_resync_failed_ = false;
    std::map<NodeId, Txid> source_txids;
    for (Duration retry_delay = kMinRetryDelay; is_damaged();) {
      co_await environment_.runtime.sleep_for(kPollInterval);
      if (!is_damaged()) break;
      std::vector<NodeDescriptor> sources = co_await list_stalled_sources(source_txids);
      if (sources.empty()) continue;
      if (!has_resync_failed_ && !co_await full_copy_.is_page_repair_postponed()) continue;
      if (const Status status = co_await rebuild_leaves(std::move(sources)); !status) {
        QFS_LOG(warning, "cannot rebuild the damaged tree pages: {}", status.error());
      }
      if (!is_damaged()) break;
      co_await environment_.runtime.sleep_for(retry_delay);
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
}

// Returns the nodes that are behind the tree, by entries that the log holds, and are still at their
// txid in `previous_txids`. Updates that map.
Task<std::vector<NodeDescriptor>> LeafRebuilder::list_stalled_sources(
    std::map<NodeId, Txid>& previous_txids) {
  std::vector<NodeDescriptor> sources;
  for (const NodeDescriptor& node : options_.nodes) {
    if (node.id == options_.self.id || node.role == NodeRole::cache) continue;
    if (!log_.find_entry(tree_.get_txid())) break;
    RpcChannel channel(environment_.runtime, environment_.network, node, TrafficClass::bulk);
    const auto position =
        co_await channel.call(replication::GetFeedPositionRequest(), kCallTimeout);
    const Txid txid = position && position->txid < tree_.get_txid() ? position->txid : 0;
    const bool is_stalled = std::exchange(previous_txids[node.id], txid) == txid;
    if (txid > 0 && is_stalled && log_.find_entry(txid + 1)) sources.push_back(node);
  }
  co_return sources;
}

Task<Status> LeafRebuilder::rebuild_leaves(std::vector<NodeDescriptor> sources) {
  const btree::TreeDamage damage = co_await btree::find_damaged_pages(tree_);
  if (std::ranges::none_of(damage.pages, [](const auto& page) { return page.leaf.has_value(); })) {
    co_return {};
  }
  const Txid txid = tree_.get_txid();
  QFS_LOG(info, "rebuilding damaged tree pages from an older tree and the log: txid={}", txid);
  const std::unique_ptr<btree::Tree> copy = QFS_CO_TRY(co_await create_temporary_tree());
  replication::Resync resync(environment_.runtime, environment_.network, *copy, [] {});
  QFS_CO_TRY(co_await resync.run(std::move(sources), /*minimum_txid=*/1));
  QFS_CO_TRY(co_await replay_entries(*copy, txid));
  Status status;
  for (const btree::DamagedPage& page : damage.pages) {
    if (!page.leaf) continue;
    const auto records = co_await btree::read_range_version(*copy, *page.leaf);
    const Status restored = records ? btree::restore_leaf(tree_, page, *records) : records.error();
    if (restored) {
      flushes_.spawn(btree::flush_restored_leaves(tree_));
    } else {
      status = restored;
    }
  }
  co_return status;
}

// The files lose their names at once, so that a cancellation or a crash frees their space.
Task<Result<std::unique_ptr<btree::Tree>>> LeafRebuilder::create_temporary_tree() {
  Disk& disk = environment_.data_disk;
  QFS_CO_TRY(co_await remove_temporary_files());
  // A resync of the master's own tree may start meanwhile.
  const uint64_t required_bytes = 2 * tree_.get_used_bytes();
  const DiskSpace space = QFS_CO_TRY(co_await disk.get_space());
  if (space.available_bytes < required_bytes) {
    co_return make_error(ErrorCode::no_space,
                         "no space for a temporary tree: available_bytes={} required_bytes={}",
                         space.available_bytes, required_bytes);
  }
  const btree::TreeOptions options{.directory = kDirectory,
                                   .page_size = options_.tree_page_size,
                                   .cache_size = options_.page_cache_size / 8,
                                   .reserve_size = 0};
  auto tree = QFS_CO_TRY(co_await btree::Tree::open(environment_.runtime, disk, options));
  QFS_CO_TRY(co_await remove_temporary_files());
  co_return std::move(tree);
}

Task<Status> LeafRebuilder::remove_temporary_files() {
  const auto names = QFS_CO_TRY(co_await environment_.data_disk.list_directory(kDirectory));
  for (const std::string& name : names) {
    QFS_CO_TRY(co_await environment_.data_disk.remove_file(fmt::format("{}/{}", kDirectory, name)));
  }
  co_return {};
}

Task<Status> LeafRebuilder::replay_entries(btree::Tree& copy, Txid end_txid) {
  fs::Applier applier(environment_.runtime, copy);
  consensus::LogPosition position = QFS_CO_TRY(co_await applier.load_applied_state()).position;
  while (position.txid < end_txid) {
    const auto entry = log_.find_entry(position.txid + 1);
    if (!entry || !log_.contains_position(position)) {
      co_return make_error(ErrorCode::unavailable,
                           "the log does not continue the copied tree: term={} txid={}",
                           position.term, position.txid);
    }
    const fs::AppliedEntry effects = QFS_CO_TRY(co_await applier.apply_entry(*entry));
    QFS_CO_TRY(co_await copy.apply(effects.changes.change_set));
    position = entry->position;
    co_await environment_.runtime.yield();
  }
  co_return {};
}

}  // namespace quorumfs::node
