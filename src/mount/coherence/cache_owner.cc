// The handles, sizes and reads of a CacheOwner.
#include "mount/coherence/cache_owner.h"

#include <unistd.h>

namespace quorumfs::mount {
namespace {

constexpr uint64_t kSnapshotCacheSeconds = 3600;
constexpr size_t kClosedNodeCount = 8191;
constexpr size_t kMaxConcurrentUpdateCount = 16;
constexpr Duration kSeekCheckInterval = 1ms;
constexpr Duration kMaxSeekWaitTime = 1s;

Task<Status> visit_remaining(size_t& next_index, size_t count,
                             const std::function<Task<>(size_t)>& function) {
  while (next_index < count) co_await function(next_index++);
  co_return {};
}

Task<> update_for_invalidation(CachedInode& inode) {
  co_await inode.update_or_fence();
  co_await inode.update_after_replies();
  inode.record_acknowledgement();
}

}  // namespace

CacheOwner::CacheOwner(client::Client& client, Kernel& kernel, Fence& fence,
                       RestartState& restart_state, size_t max_served_size)
    : restart_state_(restart_state),
      write_buffers_(client.get_runtime(), client,
                     std::bind_front(&CacheOwner::finish_buffered_write, this)),
      context_{client.get_runtime(), client, kernel,         fence,
               write_buffers_,       tasks_, max_served_size},
      closed_nodes_(kClosedNodeCount) {
  for (const RestartState::Grant& grant : restart_state_.list_grants()) {
    old_nodes_[grant.node_id] = false;
  }
  is_ready_ = old_nodes_.empty();
  if (!is_ready_) {
    context_.add_fence_holder();
    tasks_.spawn(end_old_grants());
  }
  context_.lower_unneeded_fence();
  fence.set_call_handler([this](std::unique_ptr<BlockedCall> call) {
    tasks_.spawn(answer_blocked_call(std::move(call), context_.runtime.get_time()));
  });
  if (!fence.is_available()) tasks_.spawn(suspend_during_lapses());
  tasks_.spawn(evict_served_pages());
  client.set_external_cache(this);
}

CacheOwner::~CacheOwner() {
  context_.client.set_external_cache(nullptr);
  context_.fence.set_call_handler(nullptr);
}

uint64_t CacheOwner::get_attribute_seconds(const Node& node) {
  return node.is_in_snapshot() ? kSnapshotCacheSeconds : 0;
}

uint64_t CacheOwner::get_entry_seconds(const Node& parent) {
  return parent.has_cacheable_entries ? kSnapshotCacheSeconds : 0;
}

std::shared_ptr<CachedInode> CacheOwner::find_inode(uint64_t node_id) const {
  const auto node = open_nodes_.find(node_id);
  return node == open_nodes_.end() ? nullptr : node->second.inode;
}

CacheOwner::Inodes CacheOwner::list_inodes(InodeId file) const {
  Inodes inodes;
  for (auto entry = node_ids_.lower_bound({file, 0});
       entry != node_ids_.end() && entry->first == file; ++entry) {
    inodes.push_back(find_inode(entry->second));
  }
  return inodes;
}

CacheOwner::ClosedNode& CacheOwner::get_closed_node(uint64_t node_id) {
  return closed_nodes_[node_id % closed_nodes_.size()];
}

Result<CachedInode*> CacheOwner::add_handle(uint64_t node_id, const client::FileHandle& file,
                                            uint32_t access_mask) {
  // The kernel repeats the open with a lookup, which replaces the predecessor's inode.
  if (const auto old = old_nodes_.find(node_id); old != old_nodes_.end()) {
    if (!old->second) return ErrorCode::stale_inode;
    old_nodes_.erase(old);
  }
  std::optional<size_t> grant_index;
  if (const auto inode = find_inode(node_id);
      (access_mask & R_OK) != 0 && (!inode || !inode->is_readable())) {
    grant_index = QFS_TRY(restart_state_.add_grant(node_id));
  }
  OpenNode& node = open_nodes_[node_id];
  if (grant_index) node.grant_index = grant_index;
  if (!node.inode) {
    ClosedNode& closed = get_closed_node(node_id);
    const bool is_known = closed.node_id == node_id;
    node.inode = std::make_shared<CachedInode>(context_, node_id, file.get_version(),
                                               is_known ? closed.max_size : UINT64_MAX);
    if (is_known && closed.binding_reply) {
      node.inode->record_binding_reply(*std::exchange(closed.binding_reply, std::nullopt));
    }
    node_ids_.emplace(file.get_inode(), node_id);
  }
  return node.inode.get();
}

Status CacheOwner::add_opened_handle(uint64_t node_id, const client::FileHandle& file,
                                     uint32_t access_mask) {
  CachedInode& inode = *QFS_TRY(add_handle(node_id, file, access_mask));
  if (!inode.is_readable()) {
    inode.record_version(file.get_version());
    inode.initialize_size();
  }
  inode.add_handle(access_mask);
  inode.record_version(file.get_version());
  return {};
}

Task<> CacheOwner::finish_open(uint64_t node_id) {
  const auto inode = find_inode(node_id);
  co_await inode->update_kernel();
}

Task<Status> CacheOwner::add_created_handle(Upcall& upcall, const client::FileHandle& file,
                                            uint32_t access_mask, uint64_t handle) {
  upcall.has_waited_for_view = (access_mask & R_OK) != 0;  // In the client's open.
  QFS_CO_TRY(co_await wait_for_view(upcall));
  old_nodes_.erase(upcall.node_id);
  CachedInode& inode = *QFS_CO_TRY(add_handle(upcall.node_id, file, access_mask));
  const uint64_t size = file.get_version().attributes.size;
  inode.add_handle(access_mask);
  inode.expect_size(size);
  inode.record_version(file.get_version());
  record_binding_reply(upcall, {.kind = BindingReply::Kind::open, .size = size, .handle = handle},
                       /*truncates=*/file.was_created());
  // The file may have existed, and have other kernel inodes that its truncation has made stale.
  for (const auto& other : list_inodes(file.get_inode())) {
    if (other.get() != &inode) other->record_version(file.get_version(), kWholeFile);
    other->start_update();
  }
  co_return {};
}

void CacheOwner::remove_handle(uint64_t node_id, uint64_t handle, uint32_t access_mask) {
  const auto node = open_nodes_.find(node_id);
  CachedInode& inode = *node->second.inode;
  inode.record_handle_use(handle);
  inode.remove_handle(access_mask);
  if (!inode.is_readable() && node->second.grant_index) {
    restart_state_.remove_grant(*std::exchange(node->second.grant_index, std::nullopt));
  }
  if (inode.is_open()) return;
  get_closed_node(node_id) = {node_id, inode.get_max_size()};
  node_ids_.erase({inode.get_version().attributes.inode, node_id});
  open_nodes_.erase(node);
}

void CacheOwner::record_appender(const Upcall& upcall) {
  if (const auto inode = find_inode(upcall.node_id)) inode->set_appender(upcall.thread_id);
}

void CacheOwner::record_lock_holder(uint64_t node_id) {
  if (const auto inode = find_inode(node_id)) inode->record_lock_holder();
}

void CacheOwner::record_handle_use(uint64_t node_id, uint64_t handle) {
  if (const auto inode = find_inode(node_id)) inode->record_handle_use(handle);
}

void CacheOwner::record_nested_request(Upcall& upcall) {
  const auto inode = find_inode(upcall.node_id);
  if (inode) upcall.is_reply_written = inode->prolong_open(upcall.thread_id);
}

uint64_t CacheOwner::record_size_reply(uint64_t node_id, uint64_t size, pid_t thread_id,
                                       bool returns_entry) {
  // A predecessor's inode must keep its inflated size, which no notification can restore once a
  // lookup has replaced it. An invalid size makes the kernel send no more requests about it.
  if (const auto old = old_nodes_.find(node_id); old != old_nodes_.end()) {
    context_.kernel.discard_replies(node_id);
    old->second |= returns_entry;
    if (!old->second) return UINT64_MAX;
  }
  if (const auto inode = find_inode(node_id)) {
    inode->record_size_reply(size, thread_id);
    return size;
  }
  ClosedNode& closed = get_closed_node(node_id);
  if (closed.node_id != node_id) closed = {node_id};
  closed.max_size = std::max(closed.max_size, size);
  return size;
}

void CacheOwner::record_binding_reply(Upcall& upcall, BindingReply reply, bool truncates) {
  upcall.is_reply_written = std::make_shared<WriteFlag>();
  reply.progress = {upcall.thread_id, upcall.is_reply_written};
  reply.send_time = context_.runtime.get_time();
  if (const auto inode = find_inode(upcall.node_id)) {
    return inode->record_binding_reply(std::move(reply), truncates);
  }
  get_closed_node(upcall.node_id) = {upcall.node_id, reply.size, reply};
}

Task<Result<Attributes>> CacheOwner::get_attributes(Upcall& upcall, InodeId file, bool seeks_end) {
  const auto inode = find_inode(upcall.node_id);
  if (!inode || !(seeks_end || inode->is_readable())) {
    co_return co_await context_.client.get_attributes({}, file);
  }
  if (seeks_end) inode->record_lock_holder();
  const MonotonicTime deadline = context_.get_call_deadline();
  while (context_.runtime.get_time() < deadline) {
    if (seeks_end && context_.is_suspended) {
      co_await context_.runtime.wait_until(context_.state_changed, deadline);
      continue;
    }
    const WallTime change_time = inode->get_version().attributes.change_time;
    const Attributes attributes = QFS_CO_TRY(co_await context_.client.get_attributes({}, file));
    // After a change, `attributes` may be the older. The change's own update sets the size.
    if (inode->get_version().attributes.change_time == change_time)
      inode->request_size(attributes.size);
    if (inode->may_have_smaller_size(attributes.size)) co_await inode->update_kernel();
    if (!seeks_end) co_return attributes;
    if (context_.is_suspended) continue;

    // lseek uses the kernel's size, and the kernel may discard the reply.
    const Status status = co_await inode->reduce_size(attributes.size, upcall.thread_id);
    if (!status.has_error(ErrorCode::not_supported)) {
      QFS_CO_TRY(status);
      if (inode->get_max_size() > attributes.size) continue;
    }
    if (!context_.client.is_lagging()) co_return attributes;
    // The advance has already chosen the order of its files.
    if (inode->get_pending_size() > attributes.size && !context_.client.is_view_current()) {
      QFS_CO_TRY(co_await context_.client.wait_for_view());
      continue;
    }
    upcall.is_reply_written = std::make_shared<WriteFlag>();
    inode->record_seek_reply({upcall.thread_id, upcall.is_reply_written});
    co_return attributes;
  }
  co_return make_error(ErrorCode::timeout, "cannot update the kernel's file size: inode={}", file);
}

// The kernel answers the next read itself if that is asynchronous and starts at its size.
Task<Result<BufferChain>> CacheOwner::read_file(uint64_t node_id, client::FileHandle& file,
                                                ByteRange range) {
  if (has_early_writes(file.get_inode())) co_await flush_writes(file.get_inode());
  client::FileData data = QFS_CO_TRY(
      co_await context_.client.read_file_data(file, range.begin, range.end - range.begin));
  const auto inode = find_inode(node_id);
  if (inode->may_have_smaller_size(data.version.attributes.size)) {
    inode->record_version(data.version);
    co_await inode->update_kernel();
  }
  co_return std::move(data.bytes);
}

Task<Result<BufferChain>> CacheOwner::read_pages(const Upcall& upcall, client::FileHandle& file,
                                                 ByteRange range) {
  return find_inode(upcall.node_id)->read_pages(file, range, upcall.thread_id);
}

// A lagging client reads nothing until all files are updated, so the kernel shows the old version
// or nothing. The exception is an lseek that was answered earlier, whose file therefore goes last.
Task<Status> CacheOwner::invalidate_files(std::span<const client::FileVersion> files) {
  std::vector<Invalidation> invalidations;
  for (const client::FileVersion& version : files) {
    for (auto& inode : list_inodes(version.attributes.inode)) {
      invalidations.push_back({std::move(inode), version});
    }
  }
  if (context_.client.is_lagging() && invalidations.size() > 1) {
    for (const auto& [inode, version] : invalidations)
      inode->set_pending_size(version.attributes.size);
    co_await wait_for_seeks(invalidations);
    const auto last =
        std::ranges::partition(invalidations, std::not_fn(&Invalidation::is_visible_to_seek));
    co_await invalidate_inodes({invalidations.begin(), last.begin()});
    co_await invalidate_inodes(last);
    for (const auto& [inode, version] : invalidations) inode->set_pending_size(0);
  } else {
    co_await invalidate_inodes(invalidations);
  }
  for (const auto& [inode, version] : invalidations) inode->start_reduction();
  if (context_.client.is_lagging()) co_return {};
  for (const auto& [inode, version] : invalidations) co_await inode->wait_for_reduction();
  co_return {};
}

// No page of any of the inodes is filled from the first record until its own round has finished.
Task<> CacheOwner::invalidate_inodes(std::span<const Invalidation> invalidations) {
  for (const auto& [inode, version] : invalidations) inode->record_invalidation(version);
  co_await visit_concurrently(invalidations.size(), [&](size_t index) {
    return update_for_invalidation(*invalidations[index].inode);
  });
}

// Only one file can go last, so this waits until the lseek calls on all others have returned.
Task<> CacheOwner::wait_for_seeks(std::span<const Invalidation> invalidations) {
  const auto has_several_seeks = [&] {
    return std::ranges::count_if(invalidations, &Invalidation::is_visible_to_seek) > 1;
  };
  const MonotonicTime deadline = context_.runtime.get_time() + kMaxSeekWaitTime;
  while (has_several_seeks() && context_.runtime.get_time() < deadline) {
    for (const Invalidation& invalidation : invalidations) {
      if (invalidation.is_visible_to_seek()) invalidation.inode->check_seek_reply();
    }
    if (has_several_seeks()) co_await context_.runtime.sleep_for(kSeekCheckInterval);
  }
}

Task<> CacheOwner::visit_concurrently(size_t count, std::function<Task<>(size_t)> function) {
  size_t next_index = 0;
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(count, kMaxConcurrentUpdateCount)) {
    workers.push_back(visit_remaining(next_index, count, function));
  }
  std::ignore = co_await run_concurrently(std::move(workers));
}

}  // namespace quorumfs::mount
