#include "mount/coherence/late_copies.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kMinCheckInterval = 5ms;
constexpr Duration kMaxCheckInterval = 1s;

}  // namespace

void LateCopies::add_node(uint64_t node_id) {
  if (!fence_.is_available()) return;
  if (node_ids_.insert(node_id).second) fence_.hold_node(node_id);
  ++added_count_;
  state_changed_.notify_all();
  if (!std::exchange(is_watching_, true)) tasks_.spawn(watch_threads());
}

void LateCopies::remove_node(uint64_t node_id) {
  if (node_ids_.erase(node_id) > 0) fence_.release_node(node_id);
}

// A thread is in one call at a time, so its later copies are right.
Task<bool> LateCopies::take_copy(uint64_t node_id, pid_t thread_id) {
  while (has_node(node_id) && listed_count_ < added_count_) co_await state_changed_.wait();
  if (!has_node(node_id)) co_return false;
  if (thread_id != kAnonymousThreadId && busy_threads_.erase(thread_id) > 0) co_return true;
  SentReply caller{thread_id, std::make_shared<WriteFlag>(true)};
  co_return busy_threads_.contains(kAnonymousThreadId) &&
      kernel_.check_reply(caller) == ReplyState::unobservable;
}

Task<> LateCopies::watch_threads() {
  for (Duration interval = kMinCheckInterval; !node_ids_.empty();) {
    if (const uint64_t count = added_count_; listed_count_ < count) {
      for (const pid_t thread_id : co_await kernel_.list_busy_threads()) {
        busy_threads_[thread_id] = {thread_id, std::make_shared<WriteFlag>(true)};
      }
      listed_count_ = count;
      interval = kMinCheckInterval;
      state_changed_.notify_all();
      continue;
    }
    std::vector<SentReply> threads;
    for (const auto& [thread_id, thread] : busy_threads_) threads.push_back(thread);
    threads = co_await kernel_.filter_busy_threads(std::move(threads));
    const auto listed_threads =
        std::exchange(busy_threads_, {});  // take_copy may have erased some.
    for (const SentReply& thread : threads) {
      if (listed_threads.contains(thread.thread_id)) busy_threads_[thread.thread_id] = thread;
    }
    if (listed_count_ < added_count_) continue;
    if (busy_threads_.empty()) break;
    co_await runtime_.wait_for(state_changed_, interval);
    interval = std::min(2 * interval, kMaxCheckInterval);
  }
  for (const uint64_t node_id : std::exchange(node_ids_, {})) fence_.release_node(node_id);
  busy_threads_.clear();
  is_watching_ = false;
}

}  // namespace quorumfs::mount
