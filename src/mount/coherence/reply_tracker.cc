#include "mount/coherence/reply_tracker.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMinRemovalCount = 1024;

}  // namespace

void ReplyTracker::record_request(pid_t thread_id, std::shared_ptr<WriteFlag> is_written) {
  if (thread_id == kAnonymousThreadId) return;
  if (!is_written) {
    last_replies_.erase(thread_id);
    return;
  }
  if (last_replies_.size() >= 2 * kept_count_ + kMinRemovalCount) {
    absl::erase_if(last_replies_, [this](const auto& entry) {
      SentReply reply{entry.first, entry.second};
      return kernel_.check_reply(reply) == ReplyState::applied;
    });
    kept_count_ = last_replies_.size();
  }
  last_replies_[thread_id] = std::move(is_written);
}

bool ReplyTracker::is_superseded(const LateReply& reply) const {
  const pid_t thread_id = reply.progress.thread_id;
  if (reply.is_own()) {
    return kernel_.get_thread_role(thread_id) == ThreadRole::caller;
  }
  if (thread_id == kAnonymousThreadId) return false;
  const auto last = last_replies_.find(thread_id);
  return last == last_replies_.end() || last->second != reply.progress.is_written;
}

ReplyState ReplyTracker::check_reply(LateReply& reply) {
  if (is_superseded(reply)) return ReplyState::applied;
  if (reply.is_own()) return ReplyState::pending;
  return kernel_.check_reply(reply.progress);
}

}  // namespace quorumfs::mount
