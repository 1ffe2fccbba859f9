#include "mount/metadata/caller_table.h"

#include "base/assert.h"

namespace quorumfs::mount {

// A caller becomes unobservable only by a call of its own.
ReplyProgress check_progress(MetadataKernel& kernel, SentReply& reply) {
  if (!*reply.is_written) return ReplyProgress::pending;
  const ReplyState state =
      reply.record_thread_state(kernel.read_caller_state(reply.thread_id).value_or(ThreadState()));
  if (state == ReplyState::pending) return ReplyProgress::pending;
  return state == ReplyState::applied ? ReplyProgress::applied : ReplyProgress::resumed;
}

CallerTable::CallerTable(MetadataKernel& kernel, SavedGrants& saved,
                         std::function<void(const Reply&)> on_applied)
    : kernel_(kernel),
      saved_(saved),
      on_applied_(std::move(on_applied)),
      callers_(kCallerSlotCount) {
  for (size_t index = 0; index < callers_.size(); ++index) {
    const pid_t thread_id = saved.granted_threads[index];
    if (thread_id == kAnonymousThreadId) continue;
    callers_[index] = {.thread_id = thread_id,
                       .progress = {thread_id, std::make_shared<WriteFlag>(true)}};
    replies_.emplace(InodeId{}, ReplyKind::lookup, index);
  }
}

void CallerTable::record_request(pid_t thread_id) {
  if (thread_id == kAnonymousThreadId) return;
  const size_t index = get_index(thread_id);
  Caller& caller = callers_[index];
  if (caller.thread_id != thread_id) {
    if (caller.progress.is_written && check_reply(index) != ReplyProgress::applied) return;
    caller = {.thread_id = thread_id};
  } else if (caller.progress.is_written) {
    remove_reply(index);
  }
  caller.previous_arrival_number = std::exchange(caller.arrival_number, take_sequence_number());
}

bool CallerTable::can_track_thread(pid_t thread_id) {
  if (!has_thread(thread_id)) return false;
  std::optional<bool>& is_observable = callers_[get_index(thread_id)].is_observable;
  if (!is_observable) is_observable = kernel_.read_caller_state(thread_id).has_value();
  return *is_observable;
}

void CallerTable::add_reply(Upcall& upcall, InodeId inode, ReplyKind kind) {
  const pid_t thread_id = upcall.thread_id;
  QFS_ASSERT(has_thread(thread_id), "thread_id={}", thread_id);
  const size_t index = get_index(thread_id);
  Caller& caller = callers_[index];
  if (caller.progress.is_written) return;
  caller.reply = {inode, kind, caller.previous_arrival_number};
  replies_.emplace(inode, kind, index);
  saved_.granted_threads[index] = thread_id;
  if (!upcall.is_reply_written) upcall.is_reply_written = std::make_shared<WriteFlag>();
  caller.progress = {thread_id, upcall.is_reply_written};
}

ReplyProgress CallerTable::check_replies(InodeId inode, ReplyKind kind,
                                         ReplyProgress final_progress) {
  ReplyProgress progress = ReplyProgress::applied;
  for (size_t next_index = 0;;) {
    const auto reply = replies_.lower_bound({inode, kind, next_index});
    if (reply == replies_.end() || *reply >= std::tuple(inode, kind, SIZE_MAX)) return progress;
    const size_t index = std::get<size_t>(*reply);
    progress = std::min(progress, check_reply(index, final_progress));
    next_index = index + 1;
  }
}

bool CallerTable::has_thread(pid_t thread_id) const {
  return thread_id != kAnonymousThreadId && callers_[get_index(thread_id)].thread_id == thread_id;
}

ReplyProgress CallerTable::check_reply(size_t index, ReplyProgress final_progress) {
  Caller& caller = callers_[index];
  const ReplyProgress progress = check_progress(kernel_, caller.progress);
  if (progress >= final_progress) remove_reply(index);
  return progress;
}

void CallerTable::remove_reply(size_t index) {
  Caller& caller = callers_[index];
  caller.progress = {};
  replies_.erase({caller.reply.inode, caller.reply.kind, index});
  saved_.granted_threads[index] = kAnonymousThreadId;
  on_applied_(caller.reply);
}

}  // namespace quorumfs::mount
