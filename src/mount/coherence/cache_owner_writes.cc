// The own changes of files, as a CacheOwner handles them.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "mount/coherence/cache_owner.h"

namespace quorumfs::mount {
namespace {

// In Linux 6.12, a page can be dropped while a copy of it is still on its way to the daemon.
constexpr Duration kEvictionDelay = 100ms;

client::FileVersion get_result_version(const MutationResult& result) {
  return {result.txid, result.attributes.value_or(Attributes())};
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

Task<Status> CacheOwner::wait_for_change(Upcall& upcall, Inodes inodes) {
  for (const auto& inode : inodes) {
    co_await inode->update_or_fence();
    if (inode->has_conflicting_open()) co_await inode->update_after_replies();
    inode->record_acknowledgement();
  }
  co_return co_await wait_for_view(upcall);
}

Task<Status> CacheOwner::wait_for_view(Upcall& upcall) {
  if (std::exchange(upcall.has_waited_for_view, true)) co_return {};
  co_return co_await context_.client.wait_for_view();
}

Task<Status> CacheOwner::finish_buffered_write(MutationResult result) {
  Upcall upcall;
  co_return co_await wait_for_change(upcall, record_change(0, result, {}, true));
}

Task<Status> CacheOwner::write_file(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data,
                                    bool appends, bool may_buffer) {
  const auto inode = find_inode(upcall.node_id);
  inode->record_lock_holder();
  if (!appends && offset >= kInflatedSize && offset <= inode->get_max_size() &&
      inode->get_version().attributes.size < kInflatedSize && !context_.fence.is_available()) {
    co_return make_error(ErrorCode::no_quorum, "RWF_APPEND began while the lease had lapsed");
  }
  if (PageWriter* writer = inode->get_page_writer()) co_await writer->wait_for_commits();
  co_await inode->wait_for_refresh();
  const uint64_t end_offset = offset + data.size();
  if (!may_buffer) {
    co_await write_buffers_.flush_buffer(file.handle->get_inode());
  } else if (co_await write_buffers_.buffer_write(
                 file, appends ? std::nullopt : std::optional(offset), data.view())) {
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
  const Status status = co_await finish_write(
      upcall, result, result.offset == offset ? ByteRange{offset, end_offset} : kWholeFile,
      end_offset);
  if (appends && offset >= kInflatedSize && !context_.is_suspended) {
    inode->restore_append_offset(upcall.thread_id);
  }
  co_return status;
}

Task<Status> CacheOwner::finish_write(Upcall& upcall, const MutationResult& result,
                                      ByteRange changed_range, uint64_t end_offset) {
  const auto inode = find_inode(upcall.node_id);
  inode->expect_size(end_offset);
  QFS_CO_TRY(
      co_await wait_for_change(upcall, record_change(upcall.node_id, result, changed_range, true)));
  // The file may have been truncated since, or an append may have begun at too large a size.
  while (inode->is_readable() && inode->may_expose_padding(end_offset)) {
    inode->record_stale_pages(kWholeFile);
    co_await inode->update_kernel();
  }
  inode->expect_size(end_offset);  // Again, because a refresh may have reset the bounds.
  if (inode->is_readable()) {
    record_binding_reply(upcall, {BindingReply::Kind::write, end_offset}, /*truncates=*/false);
  }
  co_return {};
}

// The request does not wait for its own kernel inode, whose pages the kernel drops by itself.
Task<Result<Attributes>> CacheOwner::change_attributes(Upcall& upcall, InodeId file, bool truncates,
                                                       Task<Result<MutationResult>> mutation) {
  record_lock_holder(upcall.node_id);
  const auto truncated_inode = truncates ? find_inode(upcall.node_id) : nullptr;
  if (truncated_inode) truncated_inode->set_truncating(true);
  const absl::Cleanup finish_truncation = [&] {
    if (truncated_inode) truncated_inode->set_truncating(false);
  };
  if (has_early_writes(file)) co_await flush_writes(file);
  const MutationResult result = QFS_CO_TRY(co_await mutation);
  Inodes inodes = record_change(upcall.node_id, result, {}, truncates);
  std::erase(inodes, find_inode(upcall.node_id));
  for (const auto& inode : inodes) inode->start_reduction();
  QFS_CO_TRY(co_await wait_for_change(upcall, std::move(inodes)));
  Attributes attributes = QFS_CO_TRY(client::get_result_attributes(result));
  if (!S_ISREG(attributes.mode)) co_return attributes;
  if (const auto inode = find_inode(upcall.node_id)) {
    inode->record_version(get_result_version(result));  // It may have been opened since.
    // The reply to that open would undo this one.
    if (truncates && inode->has_conflicting_open()) co_await inode->wait_briefly_for_replies();
    attributes.size = inode->get_reply_size();
  }
  if (old_nodes_.contains(upcall.node_id)) attributes.size = kInflatedSize;
  record_binding_reply(upcall, {BindingReply::Kind::attributes, attributes.size}, truncates);
  co_return attributes;
}

Task<Status> CacheOwner::finish_truncating_open(Upcall& upcall, const MutationResult& result,
                                                uint64_t handle) {
  Inodes inodes = record_change(upcall.node_id, result, {}, true);
  std::erase(inodes, find_inode(upcall.node_id));
  QFS_CO_TRY(co_await wait_for_change(upcall, std::move(inodes)));
  record_binding_reply(upcall, {.kind = BindingReply::Kind::open, .handle = handle},
                       /*truncates=*/true);
  co_return {};
}

Task<> CacheOwner::write_pages(uint64_t node_id, client::FileHandle& file, uint64_t offset,
                               Buffer data) {
  const auto inode = find_inode(node_id);
  if (inode->get_page_writer() == nullptr) {
    inode->set_page_writer(std::make_unique<PageWriter>(
        context_.client, write_buffers_, [this, node_id](const MutationResult& result) {
          for (const auto& changed : record_change(node_id, result, {}, true)) {
            changed->start_update();
          }
        }));
  }
  PageWriter& writer = *inode->get_page_writer();
  context_.served_pages.record_write(node_id, offset, data.view(),
                                     [&](uint64_t change_offset, std::string_view bytes) {
                                       writer.add_change(file, change_offset, bytes);
                                     });
  context_.pages_served.notify_all();
  co_await writer.wait_unless_dropping();
}

Status CacheOwner::take_write_status(uint64_t node_id) {
  const auto inode = find_inode(node_id);
  return inode && inode->get_page_writer() ? inode->get_page_writer()->take_status() : Status();
}

bool CacheOwner::has_early_writes(InodeId file) const {
  if (write_buffers_.has_buffer(file)) return true;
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

Task<> CacheOwner::synchronize_mappings(InodeId file) {
  for (const auto& inode : list_inodes(file)) {
    inode->record_stale_pages(kWholeFile);
    co_await inode->update_kernel();
  }
  co_await flush_writes(file);
}

// A page may be forgotten only once the kernel no longer has it.
Task<> CacheOwner::evict_served_pages() {
  const size_t batch_size = context_.max_served_size / 4;
  while (true) {
    while (context_.served_pages.get_memory_size() < context_.max_served_size - batch_size) {
      co_await context_.pages_served.wait();
    }
    const auto spans = context_.served_pages.list_oldest_spans(batch_size);
    for (const ServedPages::Span& span : spans) {
      if (const auto inode = find_inode(span.node_id)) {
        inode->record_stale_pages(span.range);
        co_await inode->update_kernel();
      }
    }
    co_await context_.runtime.sleep_for(kEvictionDelay);
    for (const ServedPages::Span& span : spans) context_.served_pages.remove_span(span);
    context_.state_changed.notify_all();
  }
}

}  // namespace quorumfs::mount
