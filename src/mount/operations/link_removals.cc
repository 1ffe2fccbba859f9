#include "mount/operations/link_removals.h"

#include <sys/stat.h>

namespace quorumfs::mount {
namespace {

constexpr Duration kUnobservedRemovalTime = 100ms;
constexpr size_t kMaxUncheckedCount = 64;

}  // namespace

void LinkRemovals::add_removal(Upcall& upcall, uint64_t node_id) {
  if (removals_.size() >= kMaxUncheckedCount) {
    removals_.remove_if([this](Removal& removal) { return has_finished(removal); });
  }
  if (!upcall.is_reply_written) upcall.is_reply_written = std::make_shared<WriteFlag>();
  removals_.push_back({node_id, {upcall.thread_id, upcall.is_reply_written}});
}

void LinkRemovals::cancel_removal(const Upcall& upcall) {
  removals_.remove_if(
      [&](const Removal& removal) { return removal.reply.is_written == upcall.is_reply_written; });
}

void LinkRemovals::record_request(pid_t thread_id) {
  if (thread_id == kAnonymousThreadId) return;
  removals_.remove_if([&](const Removal& removal) { return removal.reply.thread_id == thread_id; });
}

Task<> LinkRemovals::wait_for_removals(uint64_t node_id, const Attributes& file) {
  if (S_ISREG(file.mode)) co_return;
  const MonotonicTime now = runtime_.get_time();
  MonotonicTime end_time = now;
  for (Removal& removal : removals_) {
    if (removal.node_id == node_id && !has_finished(removal)) {
      end_time = std::max(end_time, removal.end_time.value_or(now));
    }
  }
  if (end_time > now) co_await runtime_.sleep_for(end_time - now);
}

void LinkRemovals::prepare_reply(uint64_t node_id) {
  removals_.remove_if(
      [&](Removal& removal) { return removal.node_id == node_id && has_finished(removal); });
  if (std::ranges::count(removals_, node_id, &Removal::node_id) > 0)
    kernel_.discard_replies(node_id);
}

// The decrement follows the reply at once, and itself discards the replies to earlier requests.
bool LinkRemovals::has_finished(Removal& removal) {
  if (!*removal.reply.is_written) return false;
  const ReplyState state = kernel_.check_reply(removal.reply);
  if (state != ReplyState::unobservable) return state != ReplyState::pending;
  if (!removal.end_time) removal.end_time = runtime_.get_time() + kUnobservedRemovalTime;
  return runtime_.get_time() >= *removal.end_time;
}

}  // namespace quorumfs::mount
