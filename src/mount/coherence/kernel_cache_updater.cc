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
  client_.set_external_cache(this);
}

KernelCacheUpdater::~KernelCacheUpdater() { client_.set_external_cache(nullptr); }

Task<Status> KernelCacheUpdater::invalidate_files(std::span<const client::FileVersion> files) {
  for (const client::FileVersion& file : files) {
    for (const Node& node : inodes_.list_readable_nodes(file.attributes.inode)) {
      QFS_CO_TRY(co_await update_node(node, file.attributes.size));
    }
  }
  co_return {};
}

std::optional<Attributes> KernelCacheUpdater::find_probe_answer(Node node) {
  const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
  if (!client_.is_lagging() || !inode || !inode->size) return std::nullopt;
  Attributes attributes = inode->attributes;
  attributes.size = *inode->size;
  return attributes;
}

Task<Status> KernelCacheUpdater::update_for_caller(InodeId file,
                                                   std::optional<Node> excluded_node) {
  for (const Node& node : inodes_.list_readable_nodes(file)) {
    if (node != excluded_node) QFS_CO_TRY(co_await update_node(node));
  }
  co_return {};
}

Task<Status> KernelCacheUpdater::update_node(Node node, std::optional<uint64_t> size) {
  const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
  if (!inode) co_return {};
  const MonotonicTime deadline = runtime_.get_time() + kResizeTimeout;
  while (inode->resizes.is_pending(runtime_.get_time()) && runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kPollInterval);
  }
  const MonotonicTime start_time = runtime_.get_time();
  if (!size) size = QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{{node.inode}})).size;

  // The pages go first, or the last one would show zeros beyond the old size.
  Status status = co_await drop_clean_pages(node, inode);
  if (status && !inode->has_written_pages) status = co_await update_size(node, *inode, *size);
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

}  // namespace quorumfs::mount
