// How a CachedInode keeps the pages of writable shared mappings current.
#include "mount/coherence/cached_inode.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

// A lagging mount must serve pages without a quorum too.
constexpr Duration kMaxLeaseWait = 2s;
constexpr Duration kComparisonTimeout = 2s;
constexpr size_t kMaxComparedRangeCount = 128;

}  // namespace

// A drop also removes the pages that a read into a mapping has pinned, and so loses its data.
bool CachedInode::start_partial_invalidation(const client::FileVersion& version) {
  const uint64_t size = version.attributes.size;
  if (!context_.served_pages.has_pages(node_id_) || !has_pages_ || has_unrecorded_pages_ ||
      !context_.fence.is_available() || deferred_version_ || is_held_against(version) ||
      size != get_target_size() || !has_exact_size(size)) {
    return false;
  }
  context_.kernel.discard_replies(node_id_);
  record_version(version);
  has_uncompared_pages_ = true;
  return true;
}

Task<> CachedInode::compare_served_pages() {
  const auto time_out = [this]() -> Task<> {
    co_await context_.runtime.sleep_for(kComparisonTimeout);
  };
  // Otherwise a READ could yet be answered from an older version.
  const bool is_shown = shown_version_.attributes == version_.attributes && !deferred_version_;
  std::optional<ByteRange> range;
  if (is_shown) range = co_await run_until(find_changed_pages(), time_out());
  record_stale_pages(range.value_or(kWholeFile));
  co_await update_or_fence();
  has_uncompared_pages_ = false;
}

Task<ByteRange> CachedInode::find_changed_pages() {
  const std::vector<ByteRange> ranges = context_.served_pages.list_ranges(node_id_, kMaxChunkSize);
  if (ranges.size() > kMaxComparedRangeCount) co_return kWholeFile;
  const Txid view_txid = context_.client.is_lagging() ? version_.txid : 0;
  ByteRange changed_range;
  for (const ByteRange range : ranges) {
    const auto bytes = co_await context_.client.read_open_file(
        *page_reader_, version_.attributes.inode, range.begin, range.end - range.begin, view_txid);
    if (!bytes) co_return kWholeFile;
    changed_range = changed_range.join_range(
        context_.served_pages.find_changed_range(node_id_, range, flatten_chain(*bytes).view()));
  }
  co_return changed_range;
}

Task<> CachedInode::wait_for_mapping_lease() {
  if (!lease_wait_deadline_) {
    if (context_.client.get_contents_lease(version_.attributes.inode).epoch != 0) co_return;
    lease_wait_deadline_ = context_.runtime.get_time() + kMaxLeaseWait;
    context_.tasks.spawn(acquire_mapping_lease(shared_from_this()));
  }
  while (lease_wait_deadline_ && context_.runtime.get_time() < *lease_wait_deadline_) {
    co_await context_.runtime.wait_until(state_changed_, *lease_wait_deadline_);
  }
}

// Without the lease, the write-back of a page that was stale fails.
Task<> CachedInode::acquire_mapping_lease(std::shared_ptr<CachedInode> /*self*/) {
  if (is_mappable()) co_await context_.client.acquire_mapping_lease(version_.attributes.inode);
  lease_wait_deadline_.reset();
  state_changed_.notify_all();
}

}  // namespace quorumfs::mount
