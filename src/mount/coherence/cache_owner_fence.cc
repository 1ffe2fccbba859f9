// How a CacheOwner stops the kernel from answering while a lease has lapsed, and after a restart.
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
  const bool is_old_node = old_nodes_.contains(call.get_node_id());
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
  const std::vector<RestartState::Grant> grants = restart_state_.list_grants();
  co_await visit_concurrently(grants.size(),
                              [&](size_t index) { return end_old_grant(grants[index]); });
  if (!context_.client.is_lagging()) {
    context_.late_copies.add_node(LateCopies::kReplacedNodeId);
    for (const RestartState::Grant& grant : grants) context_.late_copies.add_node(grant.node_id);
  }
  is_ready_ = true;
  context_.remove_fence_holder();
  context_.state_changed.notify_all();
}

// Every call on the file then reaches the daemon, which refuses the handles of its predecessors.
Task<> CacheOwner::end_old_grant(RestartState::Grant grant) {
  const Future<Status> drop;
  context_.kernel.start_page_drop(grant.node_id, kWholeFile, [drop] { drop.set_value({}); });
  std::ignore = co_await drop;
  co_await context_.kernel.raise_size(grant.node_id, kInflatedSize);
  restart_state_.remove_grant(grant.index);
}

}  // namespace quorumfs::mount
