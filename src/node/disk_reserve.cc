#include "node/disk_reserve.h"

#include <algorithm>

#include "btree/tree_reader.h"
#include "fs/schema/reader.h"

namespace quorumfs::node {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kPollInterval = 2ms;

// For the pages that only checkpoints and pins hold.
constexpr uint64_t kMaxTransientBytes = 256 * kMiB;

// Changes under a snapshot copy each live page at most once, but may also split some.
constexpr uint64_t kSlackDivisor = 8;
constexpr uint64_t kMinSlackBytes = 256 * kMiB;

// The pages of the running checkpoint, of the next one, and those that await the end of either
// exist at once. So each may take only this part of the available space.
constexpr uint64_t kNewPageDivisor = 8;

// The volume's usage does not count pages, so only a measurement notices their growth. Between two,
// the tree may take this part of the space above the snapshot level.
constexpr uint64_t kGrowthDivisor = 16;
constexpr uint64_t kMinGrowthBytes = 32 * kKiB;

// With less, something else has filled the disk. No checkpoint can finish, so waiting for one would
// only stop the node before its memory is full.
constexpr uint64_t kMinCheckpointBytes = kMiB;
// Embedded chunks leave this for checkpoints, however small the tree is.
constexpr uint64_t kMaxEmbeddedLevel = 16 * kMiB;
// More than the embedded chunks that a node can apply between two measurements.
constexpr uint64_t kMaxUnmeasuredBytes = 2 * kGiB;

}  // namespace

ReserveLevels compute_reserve_levels(uint64_t disk_bytes, uint64_t tree_bytes,
                                     uint64_t live_bytes) {
  const uint64_t margin = std::max(disk_bytes / 100, std::min(disk_bytes / 16, 32 * kMiB));
  const uint64_t copy_bytes =
      std::min(tree_bytes, live_bytes + std::max(live_bytes / kSlackDivisor, kMinSlackBytes));
  const uint64_t tree_level = copy_bytes + std::min(2 * tree_bytes, kMaxTransientBytes);
  return {tree_level + 2 * margin, tree_level + margin, tree_level, margin};
}

DiskReserve::DiskReserve(Runtime& runtime, Disk& disk, btree::Tree& tree,
                         const replication::ChunkReplica& chunks, Checkpointer& checkpointer,
                         std::function<void()> on_measurement)
    : runtime_(runtime),
      disk_(disk),
      tree_(tree),
      chunks_(chunks),
      checkpointer_(checkpointer),
      on_measurement_(std::move(on_measurement)) {
  tasks_.spawn(measure_periodically());
  tasks_.spawn(count_live_pages());
}

uint64_t DiskReserve::get_embedded_level() const {
  return std::min(levels_.margin / 2, kMaxEmbeddedLevel);
}

chunk::ReservedSizes DiskReserve::get_chunk_levels() const {
  const uint64_t embedded_level = get_embedded_level();
  const uint64_t missing_level =
      std::max(embedded_level,
               is_in_use_ ? std::min(levels_.tree_level, levels_.margin) : levels_.tree_level);
  const bool is_near_level = space_->available_bytes < missing_level + kMaxUnmeasuredBytes;
  return {.for_new_chunks = levels_.snapshot_level,
          .for_missing_chunks = missing_level,
          .limits_embedded_chunks = is_near_level && !is_full_,
          .is_exhausted = is_full_ || space_->available_bytes == 0};
}

bool DiskReserve::admit_transaction() {
  if (tree_.get_used_bytes() >= tree_size_limit_) tree_grew_.notify_all();
  return !has_excess_pages();
}

Task<> DiskReserve::wait_for_checkpoint_start() {
  checkpointer_.request_checkpoint();
  while (has_excess_pages()) co_await runtime_.sleep_for(kPollInterval);
}

void DiskReserve::append_metrics(std::vector<Metric>& metrics) const {
  if (!space_) return;
  metrics.emplace_back("disk_total_bytes", space_->total_bytes);
  metrics.emplace_back("disk_available_bytes", space_->available_bytes);
  if (const auto count = space_->available_inode_count) {
    metrics.emplace_back("disk_available_inodes", *count);
  }
  metrics.emplace_back("disk_reserved_bytes", levels_.write_level);
  metrics.emplace_back("disk_min_available_bytes", levels_.snapshot_level);
}

Task<Status> DiskReserve::measure_space() {
  btree::TreeReader source(tree_);
  const Result<bool> is_in_use = co_await btree::run_read(
      source, [&]() -> Result<bool> { return fs::Reader(source).read_volume().is_reserve_in_use; });
  is_in_use_ = is_in_use.value_or(false);
  // Taken first, so that a chunk that is written meanwhile counts twice rather than not at all.
  const uint64_t unwritten_size = chunks_.get_unwritten_size();
  DiskSpace space = QFS_CO_TRY(co_await disk_.get_space());
  new_page_limit_ = space.available_bytes < kMinCheckpointBytes
                        ? UINT64_MAX
                        : space.available_bytes / kNewPageDivisor;
  is_full_ = space.available_bytes <= std::min(kMinCheckpointBytes, get_embedded_level() / 2);
  const btree::TreeStatistics tree = tree_.get_statistics();
  space.available_bytes -= std::min(space.available_bytes, tree.dirty_bytes + unwritten_size);
  space_ = space;
  if (tree.live_bytes) live_tree_bytes_ = tree.live_bytes;
  levels_ = compute_reserve_levels(space.total_bytes, tree.used_bytes,
                                   live_tree_bytes_.value_or(tree.used_bytes));
  const uint64_t free_bytes =
      space.available_bytes - std::min(space.available_bytes, levels_.snapshot_level);
  tree_size_limit_ = tree.used_bytes + std::max(free_bytes / kGrowthDivisor, kMinGrowthBytes);
  co_return {};
}

// The reserve of a tree within kMinSlackBytes does not depend on its live part.
Task<> DiskReserve::count_live_pages() {
  while (true) {
    co_await space_measured_.wait();
    if (tree_.get_used_bytes() <= kMinSlackBytes || tree_.get_statistics().live_bytes) continue;
    if (co_await tree_.count_live_pages()) tree_grew_.notify_all();
  }
}

Task<> DiskReserve::measure_periodically() {
  while (true) {
    if (co_await measure_space()) {
      on_measurement_();
      space_measured_.notify_all();
    }
    co_await runtime_.wait_for(tree_grew_, kInterval);
  }
}

}  // namespace quorumfs::node
