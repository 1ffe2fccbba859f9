#include "mount/splice_guard.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxLeaseCount = 65536;
constexpr Duration kLeaseIdleTimeout = 2s;
constexpr Duration kDropDelayStep = 2ms;
constexpr Duration kDropTimeout = kLeaseTerm / 2;

}  // namespace

Task<> SpliceGuard::prepare_page_read(Node node) {
  while (leases_.contains(node) || leases_.size() < kMaxLeaseCount) {
    const auto [entry, is_new] = leases_.try_emplace(node);
    Lease& lease = entry->second;
    if (is_new) tasks_.spawn(hold_lease(node, lease));
    if (lease.admits_reads) {
      ++lease.read_count;
      lease.last_read_time = runtime_.get_time();
      co_return;
    }
    co_await lease.state_changed.wait();
  }
}

// OpenFileValidator repeats a refresh or drop that fails here, if the file has changed.
Task<> SpliceGuard::hold_lease(Node node, Lease& lease) {
  lease.grant = co_await client_.acquire_file_lease(node.inode);
  std::ignore = co_await refresher_.refresh_size(node, DiscardPolicy::fail);
  lease.admits_reads = true;
  lease.last_read_time = runtime_.get_time();
  lease.state_changed.notify_all();
  co_await runtime_.yield();  // The waiting READs proceed even if the lease is already recalled.
  co_await wait_until_idle_or_recalled(lease);
  co_await drop_leased_pages(node, lease);
  if (lease.grant) co_await lease.grant->release_lease();
  lease.state_changed.notify_all();
  leases_.erase(node);
}

Task<> SpliceGuard::wait_until_idle_or_recalled(Lease& lease) {
  Notifier& notifier = lease.grant ? lease.grant->get_recall_notifier() : lease.state_changed;
  while ((!lease.grant || lease.grant->is_valid()) &&
         runtime_.get_time() < lease.last_read_time + kLeaseIdleTimeout) {
    co_await runtime_.wait_until(notifier, lease.last_read_time + kLeaseIdleTimeout);
  }
}

// New READs wait for the next lease. But a drop may need the locks of their pages, so a slow one
// admits them and is repeated. A file that is not open needs none, because an open drops its pages.
Task<> SpliceGuard::drop_leased_pages(Node node, Lease& lease) {
  lease.admits_reads = false;
  const MonotonicTime deadline = runtime_.get_time() + kDropTimeout;
  for (Duration delay = kDropDelayStep; runtime_.get_time() < deadline && inodes_.find_inode(node);
       delay += kDropDelayStep) {
    const uint64_t previous_read_count = lease.read_count;
    TaskScope timer;
    timer.spawn(admit_reads_after(lease, delay));
    std::ignore = co_await refresher_.drop_pages(node);
    lease.admits_reads = false;
    if (lease.read_count == previous_read_count) break;
  }
}

Task<> SpliceGuard::admit_reads_after(Lease& lease, Duration delay) {
  co_await runtime_.sleep_for(delay);
  lease.admits_reads = true;
  lease.state_changed.notify_all();
}

}  // namespace quorumfs::mount
