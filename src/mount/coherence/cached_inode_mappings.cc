// How a CachedInode keeps the pages of writable shared mappings current.
#include <absl/cleanup/cleanup.h>

#include "mount/coherence/cached_inode.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

// A lagging mount must serve pages without a quorum too.
constexpr Duration kMaxLeaseWait = 2s;
constexpr Duration kLeaseRetryInterval = 2s;  // The cluster may keep refusing the lease.
constexpr Duration kComparisonTimeout = 2s;
constexpr size_t kMaxComparedRangeCount = 128;

Task<> wait_for_comparison_timeout(Runtime& runtime) {
  co_await runtime.sleep_for(kComparisonTimeout);
}

}  // namespace

Task<> CachedInode::wait_for_own_version(client::FileVersion version, MonotonicTime deadline) {
  if (page_writer_)
    co_await page_writer_->wait_for_result(version_.attributes, version.attributes, deadline);
}

bool CachedInode::record_own_version(const client::FileVersion& version) {
  if (!page_writer_ || !is_mappable() || deferred_version_ || is_held_against(version) ||
      !page_writer_->has_made_change(version_.attributes, version.attributes)) {
    return false;
  }
  record_version(version);
  return true;
}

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

Task<> CachedInode::finish_invalidation(Txid txid, bool is_partial) {
  if (is_partial) {
    co_await compare_served_pages();
  } else {
    co_await update_or_fence();
    // The pages that were dirty have reached the PageWriter, unless the drop is overdue.
    if (context_.served_pages.has_pages(node_id_) || (page_writer_ && !page_writer_->is_idle())) {
      co_await run_until(fetch_replacements(), wait_for_comparison_timeout(context_.runtime));
    }
  }
  const MonotonicTime now = context_.runtime.get_time();
  if (!is_update_overdue_) replacements_.record_drop(txid, now);
  replacements_.remove_expired_entries(
      page_writer_ ? page_writer_->get_oldest_queue_time().value_or(now) : now);
}

// A view must advance without a quorum too, and then has no valid lease.
Task<Status> CachedInode::fetch_replacements() {
  const InodeId file = version_.attributes.inode;
  if (!context_.client.get_contents_lease(file).is_valid) co_return ErrorCode::unavailable;
  QFS_CO_TRY(co_await replacements_.fetch_replacements(context_.client, file));
  co_return {};
}

Task<> CachedInode::compare_served_pages() {
  // Otherwise a READ could yet be answered from an older version.
  const bool is_shown = shown_version_.attributes == version_.attributes && !deferred_version_;
  const std::optional<ByteRange> range = co_await run_until(
      find_changed_pages(is_shown), wait_for_comparison_timeout(context_.runtime));
  record_stale_pages(range.value_or(kWholeFile));
  co_await update_or_fence();
  has_uncompared_pages_ = false;
}

Task<ByteRange> CachedInode::find_changed_pages(bool is_shown) {
  if (!co_await fetch_replacements() || !is_shown) co_return kWholeFile;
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
  // A write of the served bytes also replaces the stores since.
  for (const Replacement& change : replacements_.get_entries()) {
    changed_range =
        changed_range.join_range(context_.served_pages.find_replaced_range(node_id_, change));
  }
  co_return changed_range;
}

bool CachedInode::may_have_stores() const {
  return is_mappable() &&
         (has_pages_ || is_dropping_ || context_.served_pages.has_pages(node_id_) ||
          (page_writer_ && !page_writer_->is_idle()));
}

Task<> CachedInode::commit_stores() {
  co_await write_back_pages(kWholeFile);
  if (page_writer_) co_await page_writer_->wait_for_commits();
}

// A daemon that cannot open the file has only the drop, which is fast only as an update.
Task<> CachedInode::write_back_pages(ByteRange range) {
  context_.readahead.add_drop();
  const absl::Cleanup finish_wait = [this] { context_.readahead.remove_drop(); };
  if (co_await context_.kernel.write_back_pages(node_id_, range)) co_return;
  record_stale_pages(range);
  co_await update_kernel();
}

// Returns true if it has started a request.
bool CachedInode::request_mapping_lease() {
  const InodeId file = version_.attributes.inode;
  context_.client.retain_mapping_lease(file);
  if (lease_wait_deadline_ || !context_.client.needs_mapping_lease(file)) return false;
  lease_wait_deadline_ = context_.runtime.get_time() + kMaxLeaseWait;
  context_.tasks.spawn(acquire_mapping_lease(shared_from_this()));
  return true;
}

void CachedInode::restore_mapping_lease() {
  const MonotonicTime now = context_.runtime.get_time();
  if (is_mappable() && now >= lease_retry_time_ && context_.served_pages.has_pages(node_id_) &&
      request_mapping_lease()) {
    lease_retry_time_ = now + kLeaseRetryInterval;
  }
}

Task<> CachedInode::wait_for_mapping_lease() {
  request_mapping_lease();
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
