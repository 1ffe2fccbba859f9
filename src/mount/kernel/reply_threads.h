#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "mount/kernel/reply.h"

namespace quorumfs::mount {

// The threads that write the replies of a busy loop. Waking one costs the loop as much as writing a
// reply, so they poll for a moment before they sleep. The destructor writes all queued replies.
class ReplyThreads {
 public:
  explicit ReplyThreads(FuseDevice& device) : device_(device) {}
  ~ReplyThreads();

  bool is_awake() const { return awake_count_ > 0; }

  // Takes `replies`, and wakes a thread for each `replies_per_thread` that are queued. Only the
  // loop may call it.
  void queue_replies(std::span<Reply> replies, size_t replies_per_thread, bool allows_polling);

 private:
  void write_replies();
  void poll_briefly(std::unique_lock<std::mutex>& lock);

  FuseDevice& device_;
  std::mutex mutex_;
  std::condition_variable wake_requested_;
  std::deque<Reply> queue_;
  size_t wake_count_ = 0;  // Of the wake-ups that no thread has taken yet.
  bool is_stopping_ = false;
  bool allows_polling_ = false;
  std::atomic<size_t> awake_count_ = 0;  // Includes wake_count_.
  std::atomic<size_t> polling_count_ = 0;
  std::atomic<bool> has_replies_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace quorumfs::mount
