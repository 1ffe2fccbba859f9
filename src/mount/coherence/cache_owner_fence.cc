// How a CacheOwner stops the kernel from answering while a lease has lapsed, and after a restart.
#include "mount/coherence/cache_owner.h"

namespace quorumfs::mount {
namespace {

// Without a fence, each file that is open for reading must be suspended within this time.
constexpr Duration kSuspensionLeadTime = 250ms;

}  // namespace

void CacheOwner::set_lease_deadline(MonotonicTime deadline) {
  const bool had_lapsed = !context_.is_lease_valid();
  context_.lease_deadline = deadline;
  if (had_lapsed && context_.is_lease_valid()) {
    ++context_.ended_lapse_count;
    context_.lapse_end_time = context_.runtime.get_time();
  }
  context_.fence.set_deadline(deadline);
  context_.lower_unneeded_fence();
  context_.state_changed.notify_all();
}

Task<> CacheOwner::answer_blocked_call(std::unique_ptr<BlockedCall> call,
                                       MonotonicTime arrival_time) {
  if (co_await prepare_blocked_call(*call, arrival_time)) call->allow_call();
  context_.lower_unneeded_fence();  // The supervisor may have raised it during an extension.
}

// Returns false if the call must be denied.
Task<bool> CacheOwner::prepare_blocked_call(BlockedCall& call, MonotonicTime arrival_time) {
  const bool is_old_node = old_nodes_.contains(call.get_node_id());
  const ReadCall kind = co_await context_.kernel.classify_call(call.get_thread_id());
  if (kind == ReadCall::direct) co_return true;
  co_await wait_until_ready();
  const auto inode = find_inode(call.get_node_id());
  if (is_old_node) co_return kind == ReadCall::cached;
  if (!inode || !inode->is_readable()) co_return true;

  const MonotonicTime deadline = context_.get_call_deadline();
  if (inode->has_conflicting_reply()) {
    // Its lseek proves that those replies were applied whose callers hold the inode's lock.
    if (!co_await call.refresh_size()) co_return false;
    if (inode->has_conflicting_reply()) inode->distrust_size();
  }
  do {
    while (!context_.is_lease_valid()) {
      if (!co_await context_.runtime.wait_until(context_.state_changed, deadline)) co_return false;
    }
    co_await inode->update_kernel();
  } while (!context_.is_lease_valid());
  co_return !inode->must_deny_call(kind, arrival_time);
}

// The sizes of files without an appender stay inflated afterwards, until a reply reduces them.
Task<> CacheOwner::suspend_during_lapses() {
  const auto get_suspension_time = [this] {
    return std::max(context_.lease_deadline, MonotonicTime()) - kSuspensionLeadTime;
  };
  while (true) {
    while (context_.runtime.get_time() < get_suspension_time()) {
      co_await context_.runtime.wait_until(
          context_.state_changed,
          std::min(get_suspension_time(), context_.runtime.get_time() + 1h));
    }
    context_.is_suspended = true;
    Inodes inodes;
    for (const auto& [file, node_id] : node_ids_) inodes.push_back(find_inode(node_id));
    for (const auto& inode : inodes) inode->record_version(inode->get_version());
    TaskScope scope;
    scope.spawn(visit_concurrently(inodes.size(),
                                   [&](size_t index) { return inodes[index]->update_kernel(); }));
    while (context_.runtime.get_time() >= get_suspension_time()) {
      co_await context_.state_changed.wait();
    }
    context_.is_suspended = false;
    for (const auto& [file, node_id] : node_ids_) {
      const auto inode = find_inode(node_id);
      inode->restore_append_offset(inode->get_appender());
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
