// The stores to shared mappings, as a CacheOwner handles them.
#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "mount/coherence/cache_owner.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

// In Linux 6.12, a page can be dropped while a copy of it is still on its way to the daemon.
constexpr Duration kEvictionDelay = 100ms;
constexpr Duration kLeaseCheckInterval = 250ms;
constexpr Duration kMaxExitStall = 60s;  // A hard mount has no timeout.

}  // namespace

Task<> CacheOwner::write_pages(uint64_t node_id, client::FileHandle& file, uint64_t offset,
                               Buffer data) {
  const auto inode = find_inode(node_id);
  if (inode->get_page_writer() == nullptr) {
    inode->set_page_writer(std::make_unique<PageWriter>(
        context_.client, write_buffers_, inode->get_replacements(),
        [this, node_id](const MutationResult& result) {
          page_commit_time_ = context_.runtime.get_time();
          for (const auto& changed : record_change(node_id, result, {}, true)) {
            changed->start_update();
            if (changed->get_node_id() != node_id) changed->record_overdue_update();
          }
        },
        [this, &owner = *inode](ByteRange range, const Error& error) {
          record_write_back_failure(owner, range, error);
        }));
  }
  PageWriter& writer = *inode->get_page_writer();
  for (DirtyPage& page : context_.served_pages.record_write(node_id, offset, data.view())) {
    writer.add_page(file, std::move(page), inode->has_overdue_pages(), inode->is_update_overdue());
  }
  context_.pages_served.notify_all();
  context_.space.start_write_back(data.size());
  const absl::Cleanup finish_write_back = [&] { context_.space.finish_write_back(data.size()); };
  co_await writer.wait_before_reply();
}

Status CacheOwner::check_write_backs(uint64_t node_id, uint64_t failure_number) const {
  const auto inode = find_inode(node_id);
  return inode ? inode->check_write_backs(failure_number) : Status();
}

Task<Status> CacheOwner::take_write_status(uint64_t node_id, OpenFile& file) {
  const uint64_t failure_count = write_back_failure_count_;
  const Status status = check_write_backs(node_id, file.synced_failure_number);
  if (status) co_return {};
  const auto inode = find_inode(node_id);
  if (co_await inode->update_under_lock()) file.synced_failure_number = failure_count;
  if (inode->check_write_backs(failure_count)) lost_stores_.remove_file(file.handle->get_inode());
  co_return status;
}

bool CacheOwner::may_have_dirty_pages(InodeId file) const {
  return std::ranges::any_of(list_inodes(file), [this](const auto& inode) {
    return context_.served_pages.has_pages(inode->get_node_id());
  });
}

Task<Status> CacheOwner::commit_dirty_pages(uint64_t node_id, InodeId file) {
  if (!may_have_dirty_pages(file)) co_return {};
  record_lock_holder(node_id);
  for (const auto& inode : list_inodes(file)) {
    if (!inode->is_mappable()) continue;
    inode->record_stale_pages(kWholeFile);
    QFS_CO_TRY(co_await inode->update_under_lock());
  }
  co_await flush_writes(file);
  co_return {};
}

bool CacheOwner::may_have_stores() const {
  return std::ranges::any_of(context_.mappable_node_ids, [this](uint64_t node_id) {
    return find_inode(node_id)->may_have_stores();
  });
}

void CacheOwner::record_directory(InodeId file, InodeId directory) {
  for (const auto& inode : list_inodes(file)) inode->set_directory(directory);
}

Task<Status> CacheOwner::commit_stores(std::optional<InodeId> file) {
  Inodes inodes;
  if (file) {
    inodes = list_inodes(*file);
  } else {
    for (const uint64_t node_id : context_.mappable_node_ids) inodes.push_back(find_inode(node_id));
  }
  std::erase_if(inodes, [](const auto& inode) { return !inode->may_have_stores(); });
  if (inodes.empty()) co_return {};
  const auto commit_inode = [&](size_t index) { return inodes[index]->commit_stores(); };
  co_return co_await finish_commits(visit_concurrently(inodes.size(), commit_inode),
                                    context_.client.get_timeout());
}

Task<> CacheOwner::finish_writes(bool is_connected) {
  Inodes inodes;
  for (const auto& [file, node_id] : node_ids_) {
    const auto inode = find_inode(node_id);
    if (inode->may_have_stores() || has_early_writes(file)) inodes.push_back(inode);
  }
  if (inodes.empty()) co_return;
  const auto finish_inode = [&](size_t index) -> Task<> {
    CachedInode& inode = *inodes[index];
    if (is_connected && inode.may_have_stores()) co_await inode.commit_stores();
    co_await flush_writes(inode.get_version().attributes.inode);
  };
  const Status status =
      co_await finish_commits(visit_concurrently(inodes.size(), finish_inode),
                              std::min(context_.client.get_timeout(), kMaxExitStall));
  if (!status) QFS_LOG(error, "the mount ends with unsaved data: {}", status.error());
}

// `commits` may take any time, unless no page is committed for `timeout`.
Task<Status> CacheOwner::finish_commits(Task<> commits, Duration timeout) {
  const auto detect_stall = [&]() -> Task<Status> {
    for (const MonotonicTime start_time = context_.runtime.get_time();;) {
      const MonotonicTime deadline = std::max(start_time, page_commit_time_) + timeout;
      const MonotonicTime now = context_.runtime.get_time();
      if (now >= deadline) break;
      co_await context_.runtime.sleep_for(deadline - now);
    }
    co_return make_error(ErrorCode::no_quorum, "the write-back has stalled: timeout={:.1f}s",
                         to_seconds(timeout));
  };
  co_return (co_await run_until(detect_stall(), std::move(commits))).value_or(Status());
}

// The program may have no descriptor left that could report it.
void CacheOwner::record_write_back_failure(CachedInode& inode, ByteRange range,
                                           const Error& error) {
  const InodeId file = inode.get_version().attributes.inode;
  if (!lost_stores_.get_losses().contains(file)) {
    QFS_LOG(warning, "the write-back of a mapping failed: inode={}: {}", file, error);
  }
  lost_stores_.add_file(file, {inode.get_directory(), error});
  inode.record_write_back_failure(++write_back_failure_count_, range, error);
}

Task<> CacheOwner::synchronize_mappings(InodeId file) {
  for (const auto& inode : list_inodes(file)) {
    inode->record_stale_pages(kWholeFile);
    co_await inode->update_kernel();
  }
  co_await flush_writes(file);
}

// A page may be forgotten only once the kernel no longer has it. This is no update, which would
// answer each write-back early, and so let munmap return before its stores are committed.
Task<> CacheOwner::evict_served_pages() {
  const size_t batch_size = context_.max_served_size / 4;
  while (true) {
    while (context_.served_pages.get_memory_size() < context_.max_served_size - batch_size) {
      co_await context_.pages_served.wait();
    }
    auto spans = context_.served_pages.list_oldest_spans(batch_size);
    std::map<uint64_t, ByteRange> ranges;
    for (const ServedPages::Span& span : spans) {
      ranges[span.node_id] = ranges[span.node_id].join_range(span.range);
    }
    // The drop would commit each changed page by itself.
    for (const auto& [node_id, range] : ranges) {
      if (const auto inode = find_inode(node_id)) co_await inode->write_back_pages(range);
    }
    for (ServedPages::Span& span : spans) {
      span.sequence = context_.served_pages.get_next_sequence();
      if (const auto inode = find_inode(span.node_id)) co_await inode->remove_pages(span.range);
    }
    co_await context_.runtime.sleep_for(kEvictionDelay);
    for (const ServedPages::Span& span : spans) context_.served_pages.remove_span(span);
    context_.state_changed.notify_all();
  }
}

// A cached page causes no READ, which would request a lease that was revoked or never granted.
Task<> CacheOwner::restore_mapping_leases() {
  while (true) {
    while (context_.served_pages.get_memory_size() == 0) co_await context_.pages_served.wait();
    co_await context_.runtime.sleep_for(kLeaseCheckInterval);
    if (!context_.client.can_restore_mapping_leases()) continue;
    for (const auto& [file, node_id] : node_ids_) find_inode(node_id)->restore_mapping_lease();
  }
}

}  // namespace quorumfs::mount
