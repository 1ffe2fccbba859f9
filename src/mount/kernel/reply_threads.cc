#include "mount/kernel/reply_threads.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr Duration kMaxPollDuration = 50us;

}  // namespace

ReplyThreads::~ReplyThreads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_requested_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ReplyThreads::queue_replies(std::span<Reply> replies, size_t replies_per_thread,
                                 bool allows_polling) {
  std::unique_lock lock(mutex_);
  std::ranges::move(replies, std::back_inserter(queue_));
  allows_polling_ = allows_polling;
  // A thread that is writing may have been preempted by the caller that it woke.
  const size_t free_count = polling_count_ + wake_count_;
  const size_t needed_count = (queue_.size() + replies_per_thread - 1) / replies_per_thread;
  const size_t count =
      std::min(needed_count - std::min(needed_count, free_count), kMaxThreadCount - awake_count_);
  wake_count_ += count;
  const size_t thread_count = awake_count_ += count;
  has_replies_ = true;
  lock.unlock();
  for (size_t index = 0; index < count; ++index) wake_requested_.notify_one();
  while (threads_.size() < thread_count) {
    threads_.emplace_back([this] { write_replies(); });
    pthread_setname_np(threads_.back().native_handle(), "fuse-reply");
  }
}

void ReplyThreads::write_replies() {
  std::unique_lock lock(mutex_);
  while (true) {
    wake_requested_.wait(lock, [this] { return wake_count_ > 0 || is_stopping_; });
    if (wake_count_ == 0) return;
    --wake_count_;
    while (true) {
      if (queue_.empty() && allows_polling_) poll_briefly(lock);
      if (queue_.empty()) break;
      Reply reply = std::move(queue_.front());
      queue_.pop_front();
      has_replies_ = !queue_.empty();
      lock.unlock();
      ReplyMessage(std::move(reply)).write_to(device_);
      lock.lock();
    }
    --awake_count_;
  }
}

// A caller that was woken on this core runs first, while no reply depends on this thread.
void ReplyThreads::poll_briefly(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  sched_yield();
  ++polling_count_;
  const auto deadline = std::chrono::steady_clock::now() + kMaxPollDuration;
  while (!lock) {
    if (std::chrono::steady_clock::now() >= deadline) {
      lock.lock();
    } else if (has_replies_ && lock.try_lock() && queue_.empty()) {
      lock.unlock();  // Another thread was faster.
    }
  }
  --polling_count_;
}

}  // namespace quorumfs::mount
