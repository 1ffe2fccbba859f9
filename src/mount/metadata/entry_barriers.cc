#include "mount/metadata/entry_barriers.h"

#include "base/log.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kCheckInterval = 1ms;
// The caller of a request this old may be what a directory's lock is waiting for.
constexpr Duration kSlowRequestAge = 100ms;

// For how long a barrier must be stuck without an explanation before it restarts a `call`. ESTALE
// fails a call without a path, so all but a known change are a last resort.
Duration get_restart_delay(DirectoryCall call) {
  if (call == DirectoryCall::change) return 2ms;
  return call == DirectoryCall::unknown ? 200ms : 10s;
}

}  // namespace

void EntryBarriers::revoke_entry(SavedEntry& entry) {
  const InodeId directory = entry.get_parent();
  std::shared_ptr<Barrier>& barrier = barriers_[directory];
  if (!barrier) {
    barrier = std::make_shared<Barrier>(directory);
    callbacks_.end_attribute_grant(directory);
    tasks_.spawn(run_barrier(barrier));
  }
  barrier->queued_entries.push_back(&entry);
}

bool EntryBarriers::has_mutation(InodeId directory) const {
  return std::ranges::any_of(active_requests_, [directory](const ActiveRequest& request) {
    return request.is_mutation && request.node_id == to_underlying(directory);
  });
}

bool EntryBarriers::has_reader(InodeId directory) const {
  return std::ranges::any_of(active_requests_, [directory](const ActiveRequest& request) {
    return request.reads_entries && request.node_id == to_underlying(directory);
  });
}

bool EntryBarriers::is_expiry_blocked(InodeId directory) const {
  const auto barrier = barriers_.find(directory);
  return barrier != barriers_.end() && barrier->second->may_wait_for_lock &&
         barrier->second->may_wait_for_lock();
}

Error EntryBarriers::restart_call(pid_t thread_id, InodeId directory) {
  callbacks_.record_restart(directory, restarted_calls_.is_empty());
  restarted_calls_.add_call(thread_id);
  return {ErrorCode::stale_inode};
}

Task<Status> EntryBarriers::pass_barrier(ActiveRequest& request, InodeId directory) {
  using Visit = RestartedCalls::Visit;
  const Visit visit = restarted_calls_.enter_directory(request.thread_id, directory);
  const bool is_entering = visit != Visit::ordinary;
  if (!is_entering && !has_barrier(directory)) co_return {};
  request.is_deferred = true;
  if (is_entering) {
    const bool may_hold_lock = visit == Visit::first_outside_walk;
    QFS_CO_TRY(co_await close_directory(request.thread_id, directory, may_hold_lock));
  } else {
    QFS_CO_TRY(co_await wait_as_suspect(request.thread_id, barriers_.at(directory)));
  }
  request.is_deferred = false;
  request.arrival_time = runtime_.get_time();
  co_return {};
}

// No directory has granted attributes while a restarted call runs. So each walk that it repeats
// sends a GETATTR of a directory before the call locks it.
Task<Status> EntryBarriers::close_directory(pid_t thread_id, InodeId directory,
                                            bool may_hold_lock) {
  while (!callbacks_.try_close_directory(directory)) co_await runtime_.sleep_for(kCheckInterval);
  if (!has_barrier(directory)) co_return {};
  const std::shared_ptr<Barrier> barrier = barriers_.at(directory);
  if (may_hold_lock) co_return co_await defer_request(thread_id, DirectoryCall::unknown, *barrier);
  while (!barrier->is_lowered) co_await barrier->lowered.wait();
  co_return {};
}

Task<Status> EntryBarriers::wait_as_suspect(pid_t thread_id, std::shared_ptr<Barrier> barrier) {
  // Most barriers end sooner than /proc is worth reading.
  if (!barrier->is_obstructed) co_await runtime_.wait_for(barrier->lowered, kCheckInterval);
  if (barrier->is_lowered) co_return {};
  const DirectoryCall call = co_await kernel_.classify_directory_call(thread_id);
  if (barrier->is_lowered || call == DirectoryCall::resolved) co_return {};
  co_return co_await defer_request(thread_id, call, *barrier);
}

// Returns once `barrier` is lowered, or has restarted the call.
Task<Status> EntryBarriers::defer_request(pid_t thread_id, DirectoryCall call, Barrier& barrier) {
  DeferredRequest request{.thread_id = thread_id, .call = call};
  barrier.requests.push_back(request);
  barrier.state_changed.notify_all();
  co_return co_await request.outcome;
}

Task<bool> EntryBarriers::wait_for_barrier(InodeId directory, Duration timeout) {
  if (!has_barrier(directory)) co_return true;
  const std::shared_ptr<Barrier> barrier = barriers_.at(directory);
  co_await runtime_.wait_for(barrier->lowered, timeout);
  co_return barrier->is_lowered;
}

Task<> EntryBarriers::run_barrier(std::shared_ptr<Barrier> barrier) {
  while (!barrier->queued_entries.empty()) co_await expire_entries(barrier);
  barriers_.erase(barrier->directory);
  barrier->is_lowered = true;
  barrier->lowered.notify_all();
  for (DeferredRequest& request : barrier->requests) request.outcome.set_value({});
}

Task<> EntryBarriers::expire_entries(std::shared_ptr<Barrier> barrier) {
  barrier->expiring_entries = std::exchange(barrier->queued_entries, {});
  std::vector<std::string> names;
  for (const SavedEntry* entry : barrier->expiring_entries) names.emplace_back(entry->get_name());
  barrier->has_expired_entries = false;
  barrier->idle_time = barrier->stuck_time = {};
  barrier->may_wait_for_lock =
      kernel_.start_entry_expiry(barrier->directory, std::move(names), [barrier] {
        barrier->has_expired_entries = true;
        barrier->state_changed.notify_all();
      });
  while (!barrier->has_expired_entries) {
    restart_lock_holders(*barrier);
    const MonotonicTime start_time = runtime_.get_time();
    co_await runtime_.wait_for(barrier->state_changed, kCheckInterval);
    record_wait(*barrier, std::min(runtime_.get_time() - start_time, kCheckInterval));
    if (barrier->requests.empty() || barrier->idle_time == Duration() ||
        !barrier->may_wait_for_lock()) {
      barrier->idle_time = barrier->stuck_time = {};
    }
  }

  for (SavedEntry* entry : std::exchange(barrier->expiring_entries, {})) {
    callbacks_.record_expiry(*entry);
    slots_.release_slot(*entry);
  }
}

void EntryBarriers::record_wait(Barrier& barrier, Duration elapsed) const {
  barrier.idle_time += elapsed;
  barrier.stuck_time += elapsed;
  const MonotonicTime now = runtime_.get_time();
  for (const ActiveRequest& request : active_requests_) {
    if (request.is_deferred) continue;
    if (request.node_id == to_underlying(barrier.directory)) {
      barrier.idle_time = barrier.stuck_time = {};
      return;
    }
    if (request.arrival_time + kSlowRequestAge < now) barrier.stuck_time = {};
  }
}

// Nothing tells which caller holds the lock. So all are restarted for which that is harmless, and
// the others one at a time.
void EntryBarriers::restart_lock_holders(Barrier& barrier) {
  DeferredRequest* suspect = nullptr;
  for (auto next = barrier.requests.begin(); next != barrier.requests.end();) {
    DeferredRequest& request = *next++;
    const Duration delay = get_restart_delay(request.call);
    if (request.call != DirectoryCall::change) {
      if (suspect == nullptr || delay < get_restart_delay(suspect->call)) suspect = &request;
    } else if (barrier.is_obstructed || barrier.idle_time >= delay) {
      restart_request(barrier, request);
    }
  }
  if (suspect != nullptr && barrier.stuck_time >= get_restart_delay(suspect->call)) {
    QFS_LOG(warning, "a call may keep entries from expiring, and gets ESTALE: inode={} pid={}",
            barrier.directory, suspect->thread_id);
    restart_request(barrier, *suspect);
  }
}

void EntryBarriers::restart_request(Barrier& barrier, DeferredRequest& request) {
  request.unlink();
  request.outcome.set_value(restart_call(request.thread_id, barrier.directory));
  barrier.stuck_time = {};
  barrier.is_obstructed = true;
}

}  // namespace quorumfs::mount
