#include "mount/coherence/kernel_cache_updater.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kPollInterval = 1ms;
// An own resize may wait for an update on another mount, so an update must not wait for it longer.
constexpr Duration kResizeTimeout = 2 * ResizeTracker::kApplyTimeout;

Task<> forward_status(Task<Status> task, Future<Status> outcome) {
  outcome.set_value(co_await task);
}

}  // namespace

KernelCacheUpdater::KernelCacheUpdater(client::Client& client, InodeRefresher& refresher,
                                       OpenInodeTable& inodes, WriteBuffers& write_buffers)
    : runtime_(client.get_runtime()),
      client_(client),
      refresher_(refresher),
      inodes_(inodes),
      write_buffers_(write_buffers) {
  client_.set_contents_cache(this);
}

KernelCacheUpdater::~KernelCacheUpdater() { client_.set_contents_cache(nullptr); }

Task<Status> KernelCacheUpdater::update_for_caller(InodeId file,
                                                   std::optional<Node> excluded_node) {
  while (true) {
    const Status status = co_await update_nodes(file, excluded_node);
    if (!status.has_error(ErrorCode::retry)) co_return status;
  }
}

Task<Status> KernelCacheUpdater::update_nodes(InodeId file, std::optional<Node> excluded_node) {
  for (const Node& node : inodes_.list_readable_nodes(file)) {
    if (node != excluded_node) QFS_CO_TRY(co_await update_node(node));
  }
  co_return {};
}

Task<Status> KernelCacheUpdater::update_node(Node node) {
  const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
  if (!inode) co_return {};
  const uint64_t suspension_number = inode->suspension_number;
  const MonotonicTime deadline = runtime_.get_time() + kResizeTimeout;
  while (inode->resizes.is_pending(runtime_.get_time()) && runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kPollInterval);
  }
  const MonotonicTime start_time = runtime_.get_time();
  const Attributes file =
      QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{{node.inode}}));
  if (inode->suspension_number != suspension_number) co_return ErrorCode::retry;
  inode->is_suspended = false;

  // The pages go first, or the last one would show zeros beyond the old size.
  Status status = co_await drop_clean_pages(node, inode);
  if (status && !inode->has_written_pages) status = co_await update_size(node, *inode, file.size);
  if (!status) {
    // A detached mount must not block the writer.
    QFS_LOG(warning, "cannot update the kernel's cache: inode={}: {}", node.inode, status.error());
  }
  if (inode->resizes.is_pending(start_time) && !std::exchange(inode->has_queued_update, true)) {
    tasks_.spawn(repeat_update(node, inode));
  }
  co_return {};
}

// A drop writes dirty pages back, which may wait for an update on another mount.
Task<Status> KernelCacheUpdater::drop_clean_pages(Node node, std::shared_ptr<OpenInode> inode) {
  if (inode->page_read_count == 0 || inode->has_written_pages) co_return {};
  co_return co_await wait_for_probe(
      refresher_.drop_pages(node, inodes_.make_discarded_answer(inode)),
      [&] { return inode->has_written_pages; });
}

Task<Status> KernelCacheUpdater::update_size(Node node, OpenInode& inode, uint64_t size) {
  ++inode.update_count;
  const absl::Cleanup finish_update = [&] {
    --inode.update_count;
    inode.update_finished.notify_all();
  };
  const MonotonicTime deadline = runtime_.get_time() + kResizeTimeout;
  const auto may_wait_for_writer = [&] {
    return inode.has_written_pages ||
           (runtime_.get_time() >= deadline &&
            (inode.resizes.has_requests() || write_buffers_.has_buffer(node.inode)));
  };
  inode.distrust_written_size();
  co_return co_await wait_for_probe(inodes_.synchronize_size(node, size, DiscardPolicy::retry),
                                    may_wait_for_writer);
}

// The probe continues if `ends_wait` returns true or the caller is cancelled.
Task<Status> KernelCacheUpdater::wait_for_probe(Task<Status> probe,
                                                absl::FunctionRef<bool()> ends_wait) {
  const Future<Status> outcome;
  tasks_.spawn(forward_status(std::move(probe), outcome));
  while (!outcome.is_ready()) {
    if (ends_wait()) co_return {};
    co_await runtime_.wait_for(outcome.get_notifier(), kPollInterval);
  }
  co_return co_await outcome;
}

Task<> KernelCacheUpdater::repeat_update(Node node, std::shared_ptr<OpenInode> inode) {
  co_await runtime_.sleep_for(kPollInterval);
  inode->has_queued_update = false;
  std::ignore = co_await update_node(node);  // Without a quorum, the lease lapses too.
}

void KernelCacheUpdater::suspend_file(InodeId file) {
  for (const Node& node : inodes_.list_readable_nodes(file)) {
    const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
    inode->is_suspended = true;
    ++inode->suspension_number;
    tasks_.spawn(inflate_size(node, inode));
  }
}

// A program must keep its mapped pages through an outage, and the kernel derives the offset after
// an append from its size.
Task<> KernelCacheUpdater::inflate_size(Node node, std::shared_ptr<OpenInode> inode) {
  const uint64_t page_read_count = inode->page_read_count;
  if (page_read_count > 0 && (!inode->is_spliced || !co_await drop_clean_pages(node, inode))) {
    co_return;
  }
  const auto choose_size = [this, inode, page_read_count] {
    Attributes attributes = inode->attributes;
    if (inode->is_suspended && inode->page_read_count == page_read_count &&
        !inode->has_written_pages && !inode->is_appended) {
      ++inode->inflation_count;
      inode->size_limit.allow_size(
          UINT64_MAX);  // Any probe may be the one that ends the inflation.
      attributes.size |= kSizeInflation;
    } else {
      inodes_.discard_replies(*inode);
    }
    return attributes;
  };
  std::ignore = co_await refresher_.report_attributes(node, choose_size);
}

}  // namespace quorumfs::mount
