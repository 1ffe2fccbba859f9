// How a CacheOwner stops the kernel from answering while a lease has lapsed, and after a restart.
#include <unistd.h>

#include "mount/coherence/cache_owner.h"

namespace quorumfs::mount {
namespace {

// Without a fence, each file that is open for reading must be suspended within this time.
constexpr Duration kSuspensionLeadTime = 250ms;
constexpr Duration kSuspensionTimePerFile = 2us;  // Adds up to as much again.

}  // namespace

void CacheOwner::set_lease_deadline(MonotonicTime deadline) {
  const bool had_lapsed = !context_.is_lease_valid();
  context_.lease_deadline = deadline;
  if (had_lapsed && context_.is_lease_valid()) ++context_.ended_lapse_count;
  context_.fence.set_deadline(deadline);
  context_.lower_unneeded_fence();
  context_.state_changed.notify_all();
}

Duration CacheOwner::get_deadline_margin() const {
  return context_.fence.is_available() ? kWindowAllowance : 2 * kSuspensionLeadTime;
}

void CacheOwner::set_lease_lost(InodeId file, bool is_lost) {
  for (const auto& inode : list_inodes(file)) {
    inode->set_lease_lost(is_lost && inode->is_readable());
    if (!is_lost) inode->start_reduction();
  }
}

Task<> CacheOwner::answer_blocked_call(std::unique_ptr<BlockedCall> call) {
  if (co_await prepare_blocked_call(*call)) call->allow_call();
  context_.lower_unneeded_fence();  // The supervisor may have raised it during an extension.
}

// Returns false if the call must be denied.
Task<bool> CacheOwner::prepare_blocked_call(BlockedCall& call) {
  const bool is_old_node = needs_adoption(call.get_node_id());
  const ReadCall kind = co_await context_.kernel.classify_call(call.get_thread_id());
  if (kind == ReadCall::direct) co_return true;
  co_await wait_until_ready();
  const auto inode = find_inode(call.get_node_id());
  if (is_old_node) co_return kind == ReadCall::cached;
  if (!inode || !inode->is_readable()) co_return true;

  const MonotonicTime deadline = context_.get_call_deadline();
  if (!co_await inode->wait_for_late_writes(deadline)) co_return false;
  do {
    while (!context_.is_lease_valid()) {
      if (!co_await context_.runtime.wait_until(context_.state_changed, deadline)) co_return false;
    }
    co_await inode->update_kernel();
  } while (!context_.is_lease_valid());
  // An unknown call counts as a copy.
  co_return kind == ReadCall::cached ||
      !co_await context_.late_copies.take_copy(call.get_node_id(), call.get_thread_id());
}

// A thread for each file would take seconds, so only those that are busy get their own update.
Task<> CacheOwner::suspend_files() {
  Inodes inodes;
  for (const auto& [file, node_id] : node_ids_) inodes.push_back(find_inode(node_id));
  const auto list_idle_nodes = [&](bool needs_pages) {
    std::erase_if(inodes, [](const auto& inode) { return !inode->prepare_suspension(); });
    std::vector<uint64_t> node_ids;
    for (const auto& inode : inodes) {
      if (!needs_pages || inode->has_pages()) node_ids.push_back(inode->get_node_id());
    }
    return node_ids;
  };
  co_await context_.kernel.drop_all_pages(list_idle_nodes(/*needs_pages=*/true));
  co_await context_.kernel.raise_all_sizes(list_idle_nodes(/*needs_pages=*/false), kInflatedSize);
  for (const auto& inode : inodes) inode->finish_suspension();
}

// The sizes of files without an appender stay inflated afterwards, until a call needs them.
Task<> CacheOwner::suspend_during_lapses() {
  const auto get_suspension_time = [this] {
    const Duration file_time = kSuspensionTimePerFile * static_cast<int64_t>(open_nodes_.size());
    return std::max(context_.lease_deadline, MonotonicTime()) - kSuspensionLeadTime -
           std::min(file_time, kSuspensionLeadTime);
  };
  while (true) {
    while (context_.runtime.get_time() < get_suspension_time()) {
      co_await context_.runtime.wait_until(
          context_.state_changed,
          std::min(get_suspension_time(), context_.runtime.get_time() + 1h));
    }
    // Each would conflict with the suspension, and start an update of its file when it is retired.
    for (const auto& [file, node_id] : node_ids_) find_inode(node_id)->retire_finished_replies();
    context_.is_suspended = true;
    co_await suspend_files();
    while (context_.runtime.get_time() >= get_suspension_time()) {
      co_await context_.state_changed.wait();
    }
    context_.is_suspended = false;
    for (const auto& [file, node_id] : node_ids_) {
      const auto inode = find_inode(node_id);
      if (const auto appender = inode->get_appender()) inode->start_reduction(*appender);
    }
    context_.state_changed.notify_all();
  }
}

Task<> CacheOwner::wait_until_ready() {
  while (!is_ready_) co_await context_.state_changed.wait();
}

Task<> CacheOwner::end_old_grants() {
  std::vector<uint64_t> node_ids;
  for (const auto& [node_id, node] : old_nodes_) node_ids.push_back(node_id);
  co_await visit_concurrently(node_ids.size(),
                              [&](size_t index) { return end_old_grant(node_ids[index]); });
  for (const uint64_t node_id : node_ids) {
    check_old_node(node_id);
    if (old_nodes_.contains(node_id) && !context_.client.is_lagging()) {
      context_.late_copies.add_node(node_id);
    }
  }
  is_ready_ = true;
  context_.remove_fence_holder();
  context_.state_changed.notify_all();
}

// Every call on the file then reaches the daemon, which refuses the handles of its predecessors.
Task<> CacheOwner::end_old_grant(uint64_t node_id) {
  const Future<Status> drop;
  context_.kernel.start_page_drop(node_id, kWholeFile, [drop] { drop.set_value({}); });
  std::ignore = co_await drop;
  co_await context_.kernel.raise_size(node_id, kInflatedSize);
}

bool CacheOwner::needs_adoption(uint64_t node_id) const {
  const auto node = old_nodes_.find(node_id);
  return node != old_nodes_.end() && !node->second.file;
}

Task<Status> CacheOwner::adopt_node(const Upcall& upcall, InodeId file, Caller caller) {
  const uint64_t node_id = upcall.node_id;
  auto handle = co_await context_.client.open_file({}, {file}, R_OK);
  if (handle.has_error(ErrorCode::access_denied)) {
    handle = co_await context_.client.open_file(std::move(caller), {file}, R_OK);
  }
  if (!needs_adoption(node_id)) co_return {};
  auto& adopted_file = old_nodes_.at(node_id).file = QFS_CO_TRY(std::move(handle));
  const client::FileVersion version = adopted_file->get_version();
  closed_files_.add_file(node_id, {});  // Its bounds cover the inflated size.
  const auto inode = open_node(node_id, version).shared_from_this();
  inode->add_handle(R_OK);
  inode->record_version(version);
  // An append would begin at the inflated size.
  QFS_CO_TRY(co_await inode->update_under_lock());
  inode->start_reduction(upcall.thread_id);
  co_await inode->wait_for_reduction();
  co_return {};
}

void CacheOwner::remove_old_handle(uint64_t node_id) {
  const auto node = old_nodes_.find(node_id);
  if (node == old_nodes_.end()) return;
  std::vector<size_t>& indexes = node->second.grant_indexes;
  if (indexes.size() == 1) return remove_old_node(node_id);
  restart_state_.remove_grant(indexes.back());
  indexes.pop_back();
}

void CacheOwner::check_old_node(uint64_t node_id) {
  if (old_nodes_.contains(node_id) && !discard_replies(node_id)) remove_old_node(node_id);
}

void CacheOwner::remove_old_node(uint64_t node_id) {
  const OldNode node = std::move(old_nodes_.extract(node_id).mapped());
  for (const size_t index : node.grant_indexes) restart_state_.remove_grant(index);
  if (node.file) {
    find_inode(node_id)->remove_handle(R_OK);
    close_unused_node(node_id);
  } else {
    closed_files_.add_file(node_id, {});
    context_.late_copies.remove_node(node_id);
  }
}

void CacheOwner::record_lock_request(uint64_t node_id) {
  const auto node = open_nodes_.find(node_id);
  if (node == open_nodes_.end() || node->second.grant_indexes.empty()) return;
  restart_state_.record_lock(node->second.grant_indexes.front());
}

bool CacheOwner::has_old_lock(uint64_t node_id) const {
  const auto node = old_nodes_.find(node_id);
  return node != old_nodes_.end() && node->second.has_lock;
}

void CacheOwner::fail_write_back(uint64_t node_id, InodeId file, ByteRange range) {
  const Error error = make_error(ErrorCode::io_error,
                                 "a dead daemon's handle may map the file: node_id={}", node_id);
  if (const auto inode = find_inode(node_id))
    return record_write_back_failure(*inode, range, error);
  lost_stores_.add_file(file, {.error = error});
}

}  // namespace quorumfs::mount
