// The own changes of files, as a CacheOwner handles them.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "client/routing/query_answer.h"
#include "client/view/view.h"
#include "mount/coherence/cache_owner.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kBlockedDropTimeout = 8s;

client::FileVersion get_result_version(const MutationResult& result) {
  return {result.txid, result.attributes.value_or(Attributes())};
}

Task<Result<MutationResult>> run_exclusively(Semaphore& mutex,
                                             Task<Result<MutationResult>> mutation) {
  const Semaphore::Permit permit = co_await mutex.acquire();
  co_return co_await mutation;
}

}  // namespace

// Returns the kernel inodes that need an update. `changed_range` is for `node_id`, and the others
// are stale if the mutation `changes_contents`. A lagging client invalidates own changes too.
CacheOwner::Inodes CacheOwner::record_change(uint64_t node_id, const MutationResult& result,
                                             ByteRange changed_range, bool changes_contents) {
  const client::FileVersion version = get_result_version(result);
  Inodes inodes = list_inodes(version.attributes.inode);
  std::erase_if(inodes, [&](const auto& inode) {
    return inode->is_readable() && context_.client.is_lagging();
  });
  for (const auto& inode : inodes) {
    if (inode->get_node_id() == node_id) {
      inode->record_version(version, changed_range);
    } else if (changes_contents && inode->is_readable()) {
      inode->record_invalidation(version);
    }
  }
  return inodes;
}

Task<> CacheOwner::update_inodes(Inodes inodes) {
  for (const auto& inode : inodes) co_await inode->update_or_fence();
}

Task<Status> CacheOwner::wait_for_view(Upcall& upcall) {
  if (std::exchange(upcall.has_waited_for_view, true)) co_return {};
  co_return co_await context_.client.wait_for_view(upcall.own_txid);
}

Task<Status> CacheOwner::finish_buffered_write(MutationResult result) {
  // A LOOKUP does not wait for the buffer, so one in progress may have read the size without it.
  for (const auto& inode : list_inodes(get_result_version(result).attributes.inode)) {
    if (!inode->is_readable()) discard_replies(inode->get_node_id());
  }
  co_await update_inodes(record_change(0, result, {}, true));
  Upcall upcall;
  co_return co_await wait_for_view(upcall);
}

// An append begins at the kernel's size, and leaves its descriptor's offset there. No reply can
// change that, so the caller must repeat the write once the size is restored.
Task<Status> CacheOwner::refuse_inflated_offset(const Upcall& upcall, InodeId file) {
  Upcall seek{upcall.node_id, upcall.thread_id};
  const Result<Attributes> attributes = co_await get_attributes(seek, file, /*seeks_end=*/true);
  find_inode(upcall.node_id)->record_lock_holder();  // No lseek follows.
  if (attributes.has_error(ErrorCode::timeout)) {
    co_return make_error(ErrorCode::no_quorum, "the write was not sent: {}", attributes.error());
  }
  co_return QFS_CO_TRY(attributes).size >= kInflatedSize ? Status() : ErrorCode::interrupted;
}

Task<Status> CacheOwner::write_file(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data,
                                    bool appends, bool may_buffer) {
  const bool had_many_writes = context_.has_many_writes();
  ++context_.write_count;
  const absl::Cleanup finish_request = [this] { --context_.write_count; };
  if (!had_many_writes && context_.has_many_writes()) {
    for (const uint64_t node_id :
         std::vector(context_.dropping_node_ids.begin(), context_.dropping_node_ids.end())) {
      if (const auto inode = find_inode(node_id)) inode->update_page_writer();
    }
  }
  Status status = file.write_status;
  if (status)
    status = co_await run_write(upcall, file, offset, std::move(data), appends, may_buffer);
  if (!status) co_await find_inode(upcall.node_id)->expect_rollback(upcall.thread_id);
  co_return status;
}

bool CacheOwner::may_be_rollback(uint64_t node_id, uint64_t size) const {
  const auto inode = find_inode(node_id);
  return inode && inode->may_be_rollback(size);
}

Task<Status> CacheOwner::run_write(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data,
                                   bool appends, bool may_buffer) {
  const auto inode = find_inode(upcall.node_id);
  context_.replies.record_request(upcall.thread_id);
  inode->record_lock_holder(/*is_exclusive=*/appends);
  inode->record_write_end(offset + data.size());
  const CachedInode::ReductionCounts reduction_counts = inode->get_reduction_counts();
  if (inode->take_inflated_offset(offset, appends)) {
    QFS_CO_TRY(co_await refuse_inflated_offset(upcall, file.handle->get_inode()));
  }
  if (PageWriter* writer = inode->get_page_writer()) co_await writer->wait_for_commits();
  co_await inode->wait_for_refresh();
  const uint64_t end_offset = offset + data.size();
  if (!may_buffer || inode->is_refreshing_under_lock()) {
    co_await write_buffers_.flush_buffer(file.handle->get_inode());
  } else if (co_await write_buffers_.buffer_write(
                 file, appends ? std::nullopt : std::optional(offset), data)) {
    co_await inode->wait_for_fetches(end_offset);
    inode->expect_size(end_offset);
    co_return {};
  }

  std::optional<Semaphore::Permit> permit;
  if (appends) permit.emplace(co_await file.append_mutex.acquire());
  const operation::Write write{.location = file.handle->get_location(),
                               .offset = offset,
                               .appends = appends,
                               .is_open = true};
  const MutationResult result =
      QFS_CO_TRY(co_await context_.client.mutate_file(*file.handle, write, std::move(data)));
  const ByteRange changed_range =
      result.offset == offset ? ByteRange{offset, end_offset} : kWholeFile;
  if (inode->may_miss_extension(reduction_counts)) {
    QFS_CO_TRY(co_await raise_before_caller(upcall, result, changed_range, end_offset));
  }
  co_return co_await finish_write(upcall, result, changed_range, end_offset);
}

Task<Status> CacheOwner::finish_write(Upcall& upcall, const MutationResult& result,
                                      ByteRange changed_range, uint64_t end_offset,
                                      bool clears_pages) {
  const auto inode = find_inode(upcall.node_id);
  upcall.own_txid = result.txid;
  co_await inode->wait_for_fetches(end_offset);
  inode->expect_size(end_offset);
  Inodes inodes = record_change(upcall.node_id, result, changed_range, true);
  if (inode->is_awaiting_callers()) {
    for (const auto& changed : inodes) changed->start_update();
    QFS_CO_TRY(co_await inode->wait_for_callers(context_.get_call_deadline()));
  }
  co_await update_inodes(std::move(inodes));
  QFS_CO_TRY(co_await wait_for_view(upcall));
  // The file may have been truncated since, or an append may have begun at too large a size.
  while (inode->is_readable() && inode->may_expose_padding(end_offset)) {
    inode->record_stale_pages(kWholeFile);
    co_await inode->update_kernel();
  }
  inode->expect_size(end_offset);  // Again, because a refresh may have reset the bounds.
  record_late_reply(upcall, {LateReply::Kind::write, end_offset});
  if (clears_pages && inode->is_mappable()) {
    record_late_reply(upcall, {LateReply::Kind::pages, inode->get_version().attributes.size});
  }
  co_return {};
}

Task<Status> CacheOwner::raise_before_caller(Upcall& upcall, const MutationResult& result,
                                             ByteRange changed_range, uint64_t end_offset) {
  const auto inode = find_inode(upcall.node_id);
  upcall.own_txid = result.txid;
  co_await inode->wait_for_fetches(end_offset);
  if (!inode->is_readable() || !inode->may_have_smaller_size(end_offset)) co_return {};
  co_await update_inodes(record_change(upcall.node_id, result, changed_range, true));
  co_return co_await wait_for_view(upcall);
}

// It raises the size before the caller does: see CachedInode::prepare_attribute_reply.
Task<Status> CacheOwner::finish_allocation(Upcall& upcall, const MutationResult& result,
                                           ByteRange punched_range, uint64_t end_offset) {
  const auto inode = find_inode(upcall.node_id);
  if (!punched_range.is_empty()) inode->set_preallocated_range({});
  QFS_CO_TRY(co_await raise_before_caller(upcall, result, punched_range, end_offset));
  co_return co_await finish_write(upcall, result, punched_range, end_offset,
                                  /*clears_pages=*/!punched_range.is_empty());
}

bool CacheOwner::may_clone_lose_stores(uint64_t node_id, ByteRange range) const {
  const auto inode = find_inode(node_id);
  if (!inode || !inode->is_mappable()) return false;
  const uint64_t page_size = context_.kernel.get_page_size();
  return range.begin % page_size != 0 ||
         (range.end % page_size != 0 && range.end < inode->get_version().attributes.size);
}

// The request does not wait for its own kernel inode, whose pages the kernel drops by itself.
Task<Result<MutationResult>> CacheOwner::commit_attributes(uint64_t node_id, InodeId file,
                                                           bool truncates,
                                                           Task<Result<MutationResult>> mutation) {
  if (has_early_writes(file)) co_await flush_writes(file);
  const MutationResult result = QFS_CO_TRY(co_await mutation);
  Inodes inodes = record_change(node_id, result, {}, truncates);
  std::erase(inodes, find_inode(node_id));
  for (const auto& inode : inodes) inode->start_reduction();
  co_await update_inodes(std::move(inodes));
  co_return result;
}

// Until the reply to a truncation, the kernel writes no page of its file back, and so drops no
// dirty one. Without a fence, whatever needs that drop must wait for the reply.
Task<Result<Attributes>> CacheOwner::change_attributes(Upcall& upcall, InodeId file, bool truncates,
                                                       Task<Result<MutationResult>> mutation) {
  context_.replies.record_request(upcall.thread_id);
  record_lock_holder(upcall.node_id);
  const auto truncated_inode = truncates ? find_inode(upcall.node_id) : nullptr;
  if (truncated_inode) truncated_inode->set_truncating(true);
  const absl::Cleanup finish_truncation = [&] {
    if (truncated_inode) truncated_inode->set_truncating(false);
  };
  const bool may_block_drop = truncated_inode && !context_.fence.is_available();
  // Of two in one transaction, neither could return before the other.
  const bool is_exclusive =
      may_block_drop && context_.client.is_lagging() && truncated_inode->is_mappable();
  auto commit = commit_attributes(
      upcall.node_id, file, truncates,
      is_exclusive ? run_exclusively(truncation_mutex_, std::move(mutation)) : std::move(mutation));
  std::optional<Result<MutationResult>> outcome;
  if (may_block_drop && !context_.client.is_lagging()) {
    // Two hosts can wait for each other. The first to give up releases the other.
    const Duration timeout =
        context_.runtime.get_random().draw_duration(kBlockedDropTimeout / 2, kBlockedDropTimeout);
    outcome =
        co_await run_until(std::move(commit), truncated_inode->wait_for_blocked_drop(timeout));
  } else {
    outcome = co_await commit;
  }
  if (!outcome) {
    co_return make_error(ErrorCode::timeout,
                         "the truncation may have run, but held back an update: inode={}", file);
  }
  const MutationResult result = QFS_CO_TRY(std::move(*outcome));
  Attributes attributes = QFS_CO_TRY(client::get_result_attributes(result));
  upcall.own_txid = result.txid;
  if (truncates && attributes.size == 0) lost_stores_.remove_file(file);
  if (may_block_drop && !context_.client.is_view_current()) {
    QFS_CO_TRY(co_await pass_blocked_view(upcall, *truncated_inode, attributes.size));
  }
  QFS_CO_TRY(co_await wait_for_view(upcall));
  if (!S_ISREG(attributes.mode)) co_return attributes;
  if (const auto inode = find_inode(upcall.node_id)) {
    if (truncates) inode->set_preallocated_range({});
    inode->record_version(get_result_version(result));  // It may have been opened since.
    attributes.size = QFS_CO_TRY(co_await inode->prepare_attribute_reply());
  }
  if (needs_adoption(upcall.node_id)) attributes.size = kInflatedSize;
  record_late_reply(upcall, {LateReply::Kind::attributes, attributes.size}, truncates);
  co_return attributes;
}

// Waits for the view, unless that waits for this truncation. Then no other file may show anything
// older until the view is current, and the caller must drop this file's pages before it returns.
Task<Status> CacheOwner::pass_blocked_view(Upcall& upcall, CachedInode& truncated_inode,
                                           uint64_t size) {
  std::optional<Status> status =
      co_await run_until(wait_for_view(upcall), truncated_inode.wait_for_blocked_drop({}));
  if (status) co_return *status;
  status = co_await run_until(hide_other_files(truncated_inode, upcall.own_txid),
                              truncated_inode.wait_for_blocked_drop(kBlockedDropTimeout));
  if (!status) {
    co_return make_error(ErrorCode::timeout, "the truncation ran, but held back the view");
  }
  // It does so if the reply changes the size.
  co_await truncated_inode.raise_size(
      std::max(size, truncated_inode.get_version().attributes.size) + 1);
  co_return {};
}

// Returns true if the kernel can show nothing of `inode` that had changed by `txid`.
Task<bool> CacheOwner::is_shown_at(const CachedInode& inode, Txid txid) {
  if (inode.get_oldest_version().txid >= txid) co_return true;
  const Attributes oldest = inode.get_oldest_version().attributes;
  const query::GetAttributes query{{inode.get_version().attributes.inode}};
  const Result<Attributes> attributes = client::take_answer<Attributes>(
      co_await context_.client.get_view().fetch_answer({.query = query, .view_txid = txid}));
  co_return attributes && *attributes == oldest;
}

// A mapped file is hidden only if it must be, since a second truncation can hold back its drop.
Task<Status> CacheOwner::hide_other_files(const CachedInode& truncated_inode, Txid txid) {
  Inodes inodes;
  for (const auto& [file, node_id] : node_ids_) {
    if (node_id != truncated_inode.get_node_id()) inodes.push_back(find_inode(node_id));
  }
  const absl::Cleanup restore_sizes = [&] {
    for (const auto& inode : inodes) inode->start_reduction();
  };
  co_await visit_concurrently(inodes.size(), [&](size_t index) -> Task<> {
    CachedInode& inode = *inodes[index];
    if (inode.is_mappable() && co_await is_shown_at(inode, txid)) co_return;
    while (inode.is_readable() && inode.may_have_smaller_size(kInflatedSize)) {
      inode.request_size(kInflatedSize);
      co_await inode.update_kernel();
      co_await inode.wait_for_raises();
    }
  });
  co_return {};
}

uint64_t CacheOwner::get_allocated_size(const Attributes& file) const {
  uint64_t size = file.allocated_size;
  for (const auto& inode : list_inodes(file.inode)) {
    const ByteRange range = inode->get_preallocated_range();
    size = std::max(size, range.end - range.begin);
  }
  return size;
}

// It assumes that the range contains all data of the file.
Task<Status> CacheOwner::check_allocation(uint64_t node_id, uint64_t size) {
  size -= std::min(size, find_inode(node_id)->get_version().attributes.allocated_size);
  if (size > 0) co_await context_.space.update_estimate(size);
  co_return context_.space.check_space(size);
}

void CacheOwner::record_preallocation(uint64_t node_id, ByteRange range) {
  const auto inode = find_inode(node_id);
  inode->set_preallocated_range(inode->get_preallocated_range().join_range(range));
}

bool CacheOwner::has_early_writes(InodeId file) const {
  return write_buffers_.has_buffer(file) || has_page_writes(file);
}

bool CacheOwner::has_page_writes(InodeId file) const {
  for (auto entry = node_ids_.lower_bound({file, 0});
       entry != node_ids_.end() && entry->first == file; ++entry) {
    const PageWriter* writer = open_nodes_.at(entry->second).inode->get_page_writer();
    if (writer != nullptr && !writer->is_idle()) return true;
  }
  return false;
}

Task<> CacheOwner::flush_writes(InodeId file) {
  co_await write_buffers_.flush_buffer(file);
  for (const auto& inode : list_inodes(file)) {
    if (PageWriter* writer = inode->get_page_writer()) co_await writer->wait_for_commits();
  }
}

}  // namespace quorumfs::mount
