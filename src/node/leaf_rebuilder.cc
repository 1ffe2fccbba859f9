#include "node/leaf_rebuilder.h"

#include "base/log.h"
#include "fs/apply/applier.h"
#include "replication/feed/feed_messages.h"
#include "replication/resync/resync.h"

namespace quorumfs::node {
namespace {

constexpr const char* kDirectory = "tree.tmp";
constexpr Duration kCallTimeout = 2s;
// Also the time in which a source may catch up by itself. It doubles after each failed copy.
constexpr Duration kMinInterval = 2s;
constexpr Duration kMaxInterval = 10min;

}  // namespace

void LeafRebuilder::start_rebuilds() {
  if (btree::count_failed_pages(tree_) > 0 && !std::exchange(is_running_, true)) {
    tasks_.spawn(run_rebuilds());
  }
}

void LeafRebuilder::stop_rebuilds() {
  tasks_.cancel_all();
  is_running_ = false;
}

Task<> LeafRebuilder::run_rebuilds() {
  for (Duration interval = kMinInterval; btree::count_failed_pages(tree_) > 0;) {
    co_await environment_.runtime.sleep_for(interval);
    std::vector<NodeDescriptor> sources = co_await list_lagging_sources();
    if (sources.empty()) continue;
    if (const Status status = co_await rebuild_leaves(std::move(sources)); !status) {
      QFS_LOG(warning, "cannot rebuild the damaged tree pages: {}", status.error());
    }
    interval = std::min(2 * interval, kMaxInterval);
  }
  is_running_ = false;
}

// Returns the nodes that are behind the tree, by entries that the log holds.
Task<std::vector<NodeDescriptor>> LeafRebuilder::list_lagging_sources() {
  std::vector<NodeDescriptor> sources;
  for (const NodeDescriptor& node : options_.nodes) {
    if (node.id == options_.self.id || node.role == NodeRole::cache) continue;
    if (!log_.find_entry(tree_.get_txid())) break;
    RpcChannel channel(environment_.runtime, environment_.network, node, TrafficClass::bulk);
    const auto position =
        co_await channel.call(replication::GetFeedPositionRequest(), kCallTimeout);
    if (position && position->txid > 0 && position->txid < tree_.get_txid() &&
        log_.find_entry(position->txid + 1)) {
      sources.push_back(node);
    }
  }
  co_return sources;
}

Task<Status> LeafRebuilder::rebuild_leaves(std::vector<NodeDescriptor> sources) {
  const btree::TreeDamage damage = co_await btree::find_damaged_pages(tree_);
  if (std::ranges::none_of(damage.pages, [](const auto& page) { return page.leaf.has_value(); })) {
    co_return {};
  }
  QFS_LOG(info, "rebuilding damaged tree pages from an older tree and the log: txid={}",
          tree_.get_txid());
  const std::unique_ptr<btree::Tree> copy = QFS_CO_TRY(co_await create_temporary_tree());
  replication::Resync resync(environment_.runtime, environment_.network, *copy, [] {});
  QFS_CO_TRY(co_await resync.run(std::move(sources), /*minimum_txid=*/1));
  QFS_CO_TRY(co_await replay_entries(*copy));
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

Task<Status> LeafRebuilder::replay_entries(btree::Tree& copy) {
  fs::Applier applier(environment_.runtime, copy);
  consensus::LogPosition position = QFS_CO_TRY(co_await applier.load_applied_state()).position;
  while (position.txid < tree_.get_txid()) {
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
