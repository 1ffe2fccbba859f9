// The handles, sizes and reads of a CacheOwner.
#include "mount/coherence/cache_owner.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kSnapshotCacheSeconds = 3600;
constexpr size_t kMaxConcurrentUpdateCount = 16;

// The write-back may be waiting for another host, and that for this invalidation.
constexpr Duration kOwnResultTimeout = 1s;
constexpr Duration kReleaseCheckInterval = 1ms;
constexpr size_t kReleaseCheckCount = 100;

Task<Status> visit_remaining(size_t& next_index, size_t count,
                             const std::function<Task<>(size_t)>& function) {
  while (next_index < count) co_await function(next_index++);
  co_return {};
}

// A refresh may wait for a lock of the kernel that the caller holds.
Task<Status> finish_refresh(CacheContext& context, Task<> refresh) {
  const auto time_out = [&]() -> Task<Status> {
    co_await context.runtime.sleep_for(context.client.get_timeout());
    co_return make_error(ErrorCode::timeout, "cannot refresh the kernel's attributes");
  };
  co_return (co_await run_until(time_out(), std::move(refresh))).value_or(Status());
}

}  // namespace

CacheOwner::CacheOwner(client::Client& client, Kernel& kernel, Fence& fence,
                       RestartState& restart_state, size_t max_served_size)
    : restart_state_(restart_state),
      write_buffers_(client.get_runtime(), client,
                     std::bind_front(&CacheOwner::finish_buffered_write, this)),
      context_{client.get_runtime(), client, kernel,         fence,
               write_buffers_,       tasks_, max_served_size} {
  for (const RestartState::Grant& grant : restart_state_.list_grants()) {
    OldNode& node = old_nodes_[grant.node_id];
    node.grant_indexes.push_back(grant.index);
    if (!grant.has_lock) continue;
    node.has_lock = true;
    std::swap(node.grant_indexes.front(), node.grant_indexes.back());
  }
  is_ready_ = old_nodes_.empty();
  if (!is_ready_) {
    context_.add_fence_holder();
    tasks_.spawn(end_old_grants());
  }
  context_.lower_unneeded_fence();
  fence.set_call_handler([this](std::unique_ptr<BlockedCall> call) {
    tasks_.spawn(answer_blocked_call(std::move(call)));
  });
  if (!fence.is_available()) tasks_.spawn(suspend_during_lapses());
  tasks_.spawn(evict_served_pages());
  if (client.is_lagging() && client.is_writable()) tasks_.spawn(restore_mapping_leases());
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

CachedInode& CacheOwner::open_node(uint64_t node_id, const client::FileVersion& version) {
  OpenNode& node = open_nodes_[node_id];
  if (!node.inode) {
    node.inode =
        std::make_shared<CachedInode>(context_, node_id, version, closed_files_.take_file(node_id));
    node_ids_.emplace(version.attributes.inode, node_id);
  }
  return *node.inode;
}

void CacheOwner::close_unused_node(uint64_t node_id) {
  const auto inode = find_inode(node_id);
  if (inode->is_open()) return;
  closed_files_.add_file(node_id, inode->make_closed_file());
  node_ids_.erase({inode->get_version().attributes.inode, node_id});
  open_nodes_.erase(node_id);
}

Result<CachedInode*> CacheOwner::add_handle(uint64_t node_id, const client::FileHandle& file,
                                            uint32_t access_mask) {
  // Only a CREATE of an existing file gets here. The kernel repeats the call with an OPEN.
  if (needs_adoption(node_id)) return ErrorCode::stale_inode;
  std::optional<size_t> grant_index;
  if ((access_mask & R_OK) != 0) grant_index = QFS_TRY(restart_state_.add_grant(node_id));
  CachedInode& inode = open_node(node_id, file.get_version());
  if (grant_index) open_nodes_.at(node_id).grant_indexes.push_back(*grant_index);
  return &inode;
}

Status CacheOwner::add_opened_handle(const Upcall& upcall, const client::FileHandle& file,
                                     uint32_t access_mask) {
  context_.replies.record_request(upcall.thread_id);
  CachedInode& inode = *QFS_TRY(add_handle(upcall.node_id, file, access_mask));
  if (!inode.is_readable()) {
    inode.record_version(file.get_version());
    inode.initialize_size(upcall.only_sent_size);
  }
  inode.add_handle(access_mask);
  inode.record_version(file.get_version());
  return {};
}

Task<Status> CacheOwner::finish_open(uint64_t node_id) {
  const auto inode = find_inode(node_id);
  inode->request_unleased_page_drop();
  QFS_CO_TRY(co_await inode->update_under_lock());
  co_await inode->wait_for_refresh();
  co_return {};
}

Status CacheOwner::add_created_handle(Upcall& upcall, const client::FileHandle& file,
                                      uint32_t access_mask, uint64_t handle) {
  upcall.has_waited_for_view = true;  // In the client's create.
  CachedInode& inode = *QFS_TRY(add_handle(upcall.node_id, file, access_mask));
  open_nodes_.at(upcall.node_id).has_created_handle = true;
  const uint64_t size = file.get_version().attributes.size;
  inode.add_handle(access_mask);
  inode.expect_size(size);
  inode.record_version(file.get_version());
  const bool has_kernel_inode = !file.was_created() && discard_replies(upcall.node_id);
  record_late_reply(upcall,
                    {.kind = LateReply::Kind::create,
                     .size = size,
                     .handle = handle,
                     .entry_count = has_kernel_inode ? 1U : 0U},
                    /*truncates=*/file.was_created());
  // The file may have existed, and have other kernel inodes that its truncation has made stale.
  for (const auto& other : list_inodes(file.get_inode())) {
    if (other.get() != &inode) other->record_version(file.get_version(), kWholeFile);
    other->start_update();
  }
  return {};
}

void CacheOwner::remove_handle(uint64_t node_id, uint64_t handle, uint32_t access_mask) {
  const auto node = open_nodes_.find(node_id);
  CachedInode& inode = *node->second.inode;
  inode.record_handle_use(handle);
  inode.remove_handle(access_mask);
  if (const InodeId file = inode.get_version().attributes.inode;
      access_mask == (R_OK | W_OK) && context_.client.is_lagging() &&
      std::ranges::none_of(list_inodes(file), &CachedInode::is_mappable)) {
    context_.client.release_mapping_lease(file);
  }
  if ((access_mask & R_OK) != 0) {
    // The first grant, which has the lock flag, goes last.
    restart_state_.remove_grant(node->second.grant_indexes.back());
    node->second.grant_indexes.pop_back();
  }
  close_unused_node(node_id);
}

bool CacheOwner::is_text_busy(InodeId file, uint32_t access_mask) const {
  if (!context_.fence.is_available() || (access_mask & (W_OK | X_OK)) == 0) return false;
  return std::ranges::any_of(list_inodes(file), [access_mask](const auto& inode) {
    return access_mask == X_OK ? inode->is_writable() : inode->is_executed();
  });
}

bool CacheOwner::may_cache_size(uint64_t node_id, uint64_t size) const {
  const auto inode = find_inode(node_id);
  return inode ? !inode->is_writable() && inode->has_exact_size(size) : !needs_adoption(node_id);
}

// Readahead and write-back keep their handle open.
Task<> CacheOwner::wait_for_releases(InodeId file, uint32_t access_mask) {
  const MonotonicTime deadline = context_.get_call_deadline();
  for (size_t count = 0; count < kReleaseCheckCount && is_text_busy(file, access_mask) &&
                         context_.runtime.get_time() < deadline;) {
    co_await context_.runtime.sleep_for(kReleaseCheckInterval);
    if (!has_early_writes(file) &&
        std::ranges::none_of(list_inodes(file), &CachedInode::has_page_reads)) {
      ++count;
    }
  }
}

bool CacheOwner::keep_pages(uint64_t node_id, uint32_t access_mask, bool is_program) {
  const auto inode = find_inode(node_id);
  // A drop also removes the pages that a read into a mapping has pinned, and so loses its data.
  if (inode->has_other_mapper(access_mask) && !inode->may_have_unleased_pages()) return true;
  // Without another handle, only a program could use the pages, since an mmap of any other handle
  // drops them. A handle that may be mapped for writing needs a record of each page that it gets.
  const bool has_use = is_program || (inode->has_other_handle() && access_mask != (R_OK | W_OK));
  const bool keeps_pages = has_use && inode->has_current_pages();
  keeps_pages ? inode->record_keeping_open() : inode->record_dropping_open();
  return keeps_pages;
}

void CacheOwner::record_appender(const Upcall& upcall) {
  if (const auto inode = find_inode(upcall.node_id)) inode->set_appender(upcall.thread_id);
}

void CacheOwner::record_lock_holder(uint64_t node_id) {
  if (const auto inode = find_inode(node_id)) {
    inode->end_rollback();
    inode->record_lock_holder();
  } else {
    closed_files_.record_lock_holder(node_id);
  }
}

void CacheOwner::record_handle_use(uint64_t node_id, uint64_t handle) {
  if (const auto inode = find_inode(node_id)) inode->record_handle_use(handle);
}

// A seeker also asks for the attributes to check its permission, and may then wait for the lock.
Task<Result<Attributes>> CacheOwner::answer_own_thread(const Upcall& upcall, bool seeks_end) {
  const auto inode = find_inode(upcall.node_id);
  if (seeks_end) record_lock_holder(upcall.node_id);
  if (inode && (seeks_end || get_thread_role(upcall.thread_id) == ThreadRole::refresher)) {
    co_return co_await inode->answer_refresh(upcall.thread_id);
  }
  discard_replies(upcall.node_id);
  const bool is_directory =
      InodeId{upcall.node_id} == kRootInode || upcall.node_id == kNodeDirectoryId;
  const uint32_t type = is_directory ? S_IFDIR : S_IFREG;
  co_return Attributes{.mode = type};
}

uint64_t CacheOwner::record_size_reply(Upcall& upcall, uint64_t node_id, uint64_t size,
                                       bool returns_entry) {
  if (needs_adoption(node_id) && discard_replies(node_id)) return size;
  if (const auto inode = find_inode(node_id)) {
    return inode->record_size_reply(size, track_reply(upcall), returns_entry);
  }
  closed_files_.record_reply(node_id, {LateReply::Kind::status, size, track_reply(upcall)});
  return size;
}

SentReply CacheOwner::track_reply(Upcall& upcall) {
  if (!upcall.is_reply_written) {
    upcall.is_reply_written = std::make_shared<WriteFlag>();
    context_.replies.record_request(upcall.thread_id, upcall.is_reply_written);
  }
  const bool is_observable = context_.kernel.can_observe_thread(upcall.thread_id);
  return {is_observable ? upcall.thread_id : kAnonymousThreadId, upcall.is_reply_written};
}

void CacheOwner::record_late_reply(Upcall& upcall, LateReply reply, bool truncates) {
  reply.progress = track_reply(upcall);
  if (const auto inode = find_inode(upcall.node_id)) {
    return inode->record_late_reply(std::move(reply), truncates);
  }
  closed_files_.record_reply(upcall.node_id, std::move(reply));
}

// The caller's own reply will be discarded, and the kernel checks permissions by its mode.
Task<Status> CacheOwner::refresh_for_anonymous_caller(uint64_t node_id,
                                                      const Attributes& attributes) {
  const auto inode = find_inode(node_id);
  if (!S_ISREG(attributes.mode) || needs_adoption(node_id) ||
      (inode ? inode->has_exact_size(attributes.size)
             : closed_files_.has_exact_size(node_id, attributes.size))) {
    co_return {};
  }
  co_return co_await refresh_attributes(node_id, attributes);
}

Task<Status> CacheOwner::refresh_attributes(uint64_t node_id, const Attributes& attributes,
                                            Duration lock_timeout) {
  const auto inode = open_node(node_id, {.attributes = attributes}).shared_from_this();
  inode->add_handle(F_OK);
  const absl::Cleanup close_node = [&] { remove_handle(node_id, kFenceHandle, F_OK); };
  auto refresh = lock_timeout > Duration() ? inode->refresh_under_lock(lock_timeout)
                                           : inode->refresh_attributes();
  co_return co_await finish_refresh(context_, std::move(refresh));
}

Task<Result<Attributes>> CacheOwner::get_attributes(Upcall& upcall, InodeId file, bool seeks_end) {
  const bool is_anonymous = !context_.kernel.can_observe_thread(upcall.thread_id);
  const auto inode = find_inode(upcall.node_id);
  if (!inode || !(seeks_end || inode->is_readable())) {
    const Attributes attributes =
        QFS_CO_TRY(co_await context_.client.get_attributes({}, file, F_OK, 0, &upcall.barrier));
    if (is_anonymous) QFS_CO_TRY(co_await refresh_for_anonymous_caller(upcall.node_id, attributes));
    co_return attributes;
  }
  const MonotonicTime deadline = context_.get_call_deadline();
  if (seeks_end) co_return co_await prepare_seek(upcall, *inode, deadline);
  const Attributes attributes =
      QFS_CO_TRY(co_await raise_to_current_size(*inode, /*seeks_end=*/false, deadline));
  if (is_anonymous) {
    QFS_CO_TRY(co_await finish_refresh(context_, inode->wait_for_refresh()));
    QFS_CO_TRY(co_await refresh_for_anonymous_caller(upcall.node_id, attributes));
  }
  co_return attributes;
}

// Returns the current attributes. The query has no txid, so a version that is adopted meanwhile may
// be older or newer. If that matters, or if an lseek will hold the version, a second query has one.
Task<Result<Attributes>> CacheOwner::raise_to_current_size(CachedInode& inode, bool seeks_end,
                                                           MonotonicTime deadline) {
  const Attributes initial = inode.get_version().attributes;
  Attributes attributes = QFS_CO_TRY(co_await context_.client.get_attributes({}, initial.inode));
  const bool has_changed = inode.get_version().attributes.change_time != initial.change_time;
  const bool needs_version =
      inode.is_readable() && !context_.client.is_lagging() &&
      attributes.size != inode.get_version().attributes.size &&
      (seeks_end || (has_changed && inode.may_have_smaller_size(attributes.size)));
  if (needs_version) {
    attributes = QFS_CO_TRY(co_await inode.fetch_newest_version());
  } else if (!has_changed) {
    inode.request_size(attributes.size);
  }
  if (seeks_end && inode.is_awaiting_callers())
    QFS_CO_TRY(co_await inode.wait_for_callers(deadline));
  if (inode.may_have_smaller_size(attributes.size)) QFS_CO_TRY(co_await inode.update_under_lock());
  co_return (needs_version && seeks_end) ? inode.get_version().attributes : attributes;
}

// lseek returns the kernel's size, and the kernel may discard the reply.
Task<Result<Attributes>> CacheOwner::prepare_seek(Upcall& upcall, CachedInode& inode,
                                                  MonotonicTime deadline) {
  const InodeId file = inode.get_version().attributes.inode;
  while (context_.runtime.get_time() < deadline) {
    if (context_.is_suspended) {
      co_await context_.runtime.wait_until(context_.state_changed, deadline);
      continue;
    }
    const Attributes attributes =
        QFS_CO_TRY(co_await raise_to_current_size(inode, /*seeks_end=*/true, deadline));
    if (context_.is_suspended) continue;
    if (inode.is_lease_lost()) {
      co_return make_error(ErrorCode::session_expired, "the file has no lease: inode={}", file);
    }
    co_await inode.wait_for_raises();
    QFS_CO_TRY(co_await inode.reduce_size(attributes.size, upcall.thread_id));
    if (!inode.has_stable_size(attributes.size) || context_.is_suspended) continue;
    if (!inode.is_readable()) co_return attributes;
    // An advance that has begun since may raise this size before it has updated the other files.
    if (inode.get_version().attributes.size != attributes.size) {
      QFS_CO_TRY(co_await context_.client.wait_for_view());
      continue;
    }
    // Only a holder of the inode's lock is a proof for an anonymous caller, and may be
    // unrecognized.
    const bool accepts_newer_size =
        !context_.client.is_lagging() && !context_.kernel.can_observe_thread(upcall.thread_id);
    record_late_reply(upcall, {.kind = LateReply::Kind::seek,
                               .size = attributes.size,
                               .accepts_newer_size = accepts_newer_size});
    co_return attributes;
  }
  co_return make_error(ErrorCode::timeout, "cannot update the kernel's file size: inode={}", file);
}

// The kernel answers the next read itself if that is asynchronous and starts at its size.
Task<Result<BufferChain>> CacheOwner::read_file(uint64_t node_id, client::FileHandle& file,
                                                ByteRange range) {
  if (has_page_writes(file.get_inode())) co_await flush_writes(file.get_inode());
  if (auto bytes = write_buffers_.find_buffered_bytes(file, range.begin, range.end - range.begin)) {
    QFS_CO_TRY(co_await context_.client.check_file_locks(file));
    co_return BufferChain{std::move(*bytes)};
  }
  client::FileData data =
      QFS_CO_TRY(co_await write_buffers_.read_file(file, range.begin, range.end - range.begin));
  const auto inode = find_inode(node_id);
  const bool has_older_pages =
      !context_.client.is_lagging() && inode->may_show_older_pages(data.version);
  const uint64_t size = data.version.attributes.size;
  if (!has_older_pages && !inode->may_have_smaller_size(size)) co_return std::move(data.bytes);
  const auto update_kernel = [&]() -> Task<Result<BufferChain>> {
    if (has_older_pages) QFS_CO_TRY(co_await inode->drop_older_pages(data.version));
    if (inode->may_have_smaller_size(size)) {
      inode->record_version(data.version);
      QFS_CO_TRY(co_await inode->update_under_lock());
    }
    co_return std::move(data.bytes);
  };
  // It occupies a background slot if it is asynchronous, but must fail only as a last resort.
  co_return co_await context_.readahead.run_read(update_kernel(), {}, kAnonymousThreadId);
}

Task<Result<BufferChain>> CacheOwner::read_pages(const Upcall& upcall, client::FileHandle& file,
                                                 ByteRange range, bool checks_space) {
  return context_.readahead.run_read(
      find_inode(upcall.node_id)->read_pages(file, range, upcall.thread_id, checks_space), range,
      upcall.thread_id);
}

// A lagging client reads nothing until all files are updated, so the kernel shows the old version
// or nothing.
Task<Status> CacheOwner::invalidate_files(std::span<const client::FileVersion> files) {
  const MonotonicTime deadline = context_.runtime.get_time() + kOwnResultTimeout;
  for (const client::FileVersion& version : files) {
    for (const auto& inode : list_inodes(version.attributes.inode)) {
      co_await inode->wait_for_own_version(version, deadline);
    }
  }
  Inodes inodes;
  std::vector<bool> is_partial;
  std::vector<Txid> txids;
  for (const client::FileVersion& version : files) {
    for (auto& inode : list_inodes(version.attributes.inode)) {
      const bool is_own = inode->record_own_version(version);
      is_partial.push_back(!is_own && inode->start_partial_invalidation(version));
      if (!is_own && !is_partial.back()) inode->record_invalidation(version);
      inodes.push_back(std::move(inode));
      txids.push_back(version.txid);
    }
  }
  co_await visit_concurrently(inodes.size(), [&](size_t index) {
    return inodes[index]->finish_invalidation(txids[index], is_partial[index]);
  });
  for (const auto& inode : inodes) inode->start_reduction();
  if (context_.client.is_lagging()) co_return {};
  for (const auto& inode : inodes) co_await inode->wait_for_reduction();
  co_return {};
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
