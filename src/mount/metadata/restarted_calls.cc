#include "mount/metadata/restarted_calls.h"

#include <algorithm>

namespace quorumfs::mount {
namespace {

constexpr Duration kCheckInterval = 20ms;
// A thread also sleeps while its request is on its way to the daemon.
constexpr size_t kMinIdleCheckCount = 3;
// A runnable thread may still be in the call, and waiting for a core.
constexpr size_t kMinRunnableCheckCount = 100;

}  // namespace

RestartedCalls::RestartedCalls(Runtime& runtime, MetadataKernel& kernel, SavedGrants& saved,
                               const AutoUnlinkList<ActiveRequest>& requests)
    : runtime_(runtime), kernel_(kernel), saved_(saved), requests_(requests) {
  for (const pid_t thread_id : saved.restarted_threads) {
    if (thread_id != kAnonymousThreadId) calls_[thread_id].is_inherited = true;
  }
  is_checking_ = !calls_.empty();
  if (is_checking_) tasks_.spawn(remove_ended_calls());
}

void RestartedCalls::replace_saved_thread(pid_t old_thread_id, pid_t new_thread_id) {
  for (std::atomic<pid_t>& slot : saved_.restarted_threads) {
    if (slot == old_thread_id) return slot.store(new_thread_id);
  }
}

bool RestartedCalls::is_closed(InodeId directory) const {
  return std::ranges::any_of(calls_, [&](const auto& call) {
    return call.second.is_inherited || call.second.directories.contains(directory);
  });
}

void RestartedCalls::add_call(pid_t thread_id) {
  if (thread_id == kAnonymousThreadId) return;
  if (!calls_.contains(thread_id)) replace_saved_thread(kAnonymousThreadId, thread_id);
  calls_[thread_id] = {};
  if (!std::exchange(is_checking_, true)) tasks_.spawn(remove_ended_calls());
}

RestartedCalls::Visit RestartedCalls::enter_directory(pid_t thread_id, InodeId directory) {
  const auto call = calls_.find(thread_id);
  if (call == calls_.end()) return Visit::ordinary;
  const bool is_in_walk = (call->second.directories.empty() && !call->second.is_inherited) ||
                          call->second.last_found_inode == directory;
  if (!call->second.directories.insert(directory).second) return Visit::ordinary;
  return is_in_walk ? Visit::first_in_walk : Visit::first_outside_walk;
}

void RestartedCalls::record_lookup(pid_t thread_id, InodeId inode) {
  const auto call = calls_.find(thread_id);
  if (call != calls_.end()) call->second.last_found_inode = inode;
}

void RestartedCalls::record_request(pid_t thread_id, bool is_mutation) {
  const auto call = calls_.find(thread_id);
  if (call == calls_.end()) return;
  call->second.idle_check_count = call->second.runnable_check_count = 0;
  if (!std::exchange(call->second.has_sent_mutation, is_mutation)) return;
  replace_saved_thread(thread_id, kAnonymousThreadId);
  calls_.erase(call);
}

// A call can also end without a request, as with EEXIST.
Task<> RestartedCalls::remove_ended_calls() {
  while (!calls_.empty()) {
    co_await runtime_.sleep_for(kCheckInterval);
    for (auto call = calls_.begin(); call != calls_.end();) {
      const bool is_ended = has_ended(call->first, call->second);
      if (is_ended) replace_saved_thread(call->first, kAnonymousThreadId);
      call = is_ended ? calls_.erase(call) : std::next(call);
    }
  }
  is_checking_ = false;
}

bool RestartedCalls::has_ended(pid_t thread_id, Call& call) const {
  const bool has_request = std::ranges::any_of(
      requests_, [&](const ActiveRequest& request) { return request.thread_id == thread_id; });
  if (has_request || call.has_sent_mutation) return !has_request;
  const std::optional<ThreadState> state = kernel_.read_caller_state(thread_id);
  if (state && state->activity == ThreadActivity::blocked) return false;
  if (state && state->activity == ThreadActivity::idle) {
    return ++call.idle_check_count >= kMinIdleCheckCount;
  }
  return ++call.runnable_check_count >= kMinRunnableCheckCount;
}

}  // namespace quorumfs::mount
