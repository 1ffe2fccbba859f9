#include "mount/metadata/move_barriers.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kMinCheckInterval = 50us;
constexpr Duration kMaxCheckInterval = 4ms;
constexpr size_t kMinRemovalCount = 256;

}  // namespace

void MoveBarriers::record_request(pid_t thread_id) {
  if (thread_id == kAnonymousThreadId) return;
  replies_.erase(thread_id);
  for (QueueWait& wait : queue_waits_) {
    wait.has_second_request |= !wait.thread_ids.insert(thread_id).second;
  }
}

Task<> MoveBarriers::pass_barrier(Upcall& upcall, InodeId directory) {
  while (Barrier* barrier = find_barrier(directory)) co_await wait_briefly(*barrier);
  record_reply(upcall, {directory, ReplyKind::attributes});
}

Task<> MoveBarriers::wait_for_barriers(InodeId directory) {
  while (Barrier* barrier = find_barrier(directory)) co_await wait_briefly(*barrier);
}

void MoveBarriers::record_lookup_reply(Upcall& upcall, InodeId directory) {
  record_reply(upcall, {directory});
}

// The late reply to a lookup of the old name would move the entry back, so the replies keep their
// order.
Task<> MoveBarriers::prepare_move(Upcall& upcall, InodeId directory, Parents parents,
                                  bool had_timeout) {
  std::shared_ptr<Barrier> barrier = raise_barrier(parents);
  barrier->directory = directory;
  while (true) {
    Barrier& first = *std::ranges::find(barriers_, directory, &Barrier::directory);
    if (&first == barrier.get()) break;
    co_await wait_briefly(first);
  }
  if (had_timeout) co_await wait_for_busy_threads();
  co_await wait_for_callers([&](const Reply& reply) {
    return reply.kind == ReplyKind::lookup ? reply.directory == directory
                                           : std::ranges::count(parents, reply.directory) > 0;
  });
  record_reply(upcall, {.directory = directory, .barrier = std::move(barrier)});
}

Task<> MoveBarriers::prepare_rename(Upcall& upcall, Parents parents, MonotonicTime start_time) {
  std::shared_ptr<Barrier> barrier = raise_barrier(parents);
  co_await wait_for_callers([&](const Reply& reply) {
    return reply.kind == ReplyKind::attributes && reply.time >= start_time &&
           std::ranges::count(parents, reply.directory) > 0;
  });
  record_reply(upcall, {.barrier = std::move(barrier)});
}

std::shared_ptr<MoveBarriers::Barrier> MoveBarriers::raise_barrier(Parents parents) {
  const auto barrier = std::make_shared<Barrier>();
  barrier->parents = parents;
  barriers_.push_back(*barrier);
  return barrier;
}

MoveBarriers::Barrier* MoveBarriers::find_barrier(InodeId directory) {
  for (Barrier& barrier : barriers_) {
    if (std::ranges::count(barrier.parents, directory) > 0) return &barrier;
  }
  return nullptr;
}

Task<> MoveBarriers::wait_briefly(Barrier& barrier) {
  if (!try_lower_barrier(barrier))
    co_await runtime_.wait_for(barrier.state_changed, kMaxCheckInterval);
}

// /proc takes 20 ms to show that a thread which never sleeps has finished. An expiry of a name that
// no entry has only waits for the lock.
bool MoveBarriers::try_lower_barrier(Barrier& barrier) {
  if (!barrier.thread_id) return false;
  Reply& reply = replies_.at(*barrier.thread_id);
  if (barrier.is_unlocked || check_progress(kernel_, reply.progress) != ReplyProgress::pending) {
    reply.barrier.reset();
    return true;
  }
  if (std::exchange(barrier.is_probing_lock, true)) return false;
  kernel_.start_entry_expiry(barrier.parents.front(), {"."}, [weak = std::weak_ptr(reply.barrier)] {
    if (const auto unlocked = weak.lock()) {
      unlocked->is_unlocked = true;
      unlocked->state_changed.notify_all();
    }
  });
  return false;
}

void MoveBarriers::record_reply(Upcall& upcall, Reply reply) {
  if (upcall.thread_id == kAnonymousThreadId) return;
  if (replies_.size() >= 2 * kept_count_ + kMinRemovalCount) {
    ReplyIds idle;
    check_replies([](const Reply&) { return true; }, idle);
    kept_count_ = replies_.size();
    tasks_.spawn(remove_replies(std::move(idle)));
  }
  if (!upcall.is_reply_written) upcall.is_reply_written = std::make_shared<WriteFlag>();
  reply.time = runtime_.get_time();
  reply.progress = {upcall.thread_id, upcall.is_reply_written};
  if (reply.barrier) reply.barrier->thread_id = upcall.thread_id;
  replies_[upcall.thread_id] = std::move(reply);
}

bool MoveBarriers::check_replies(const ReplyFilter& is_selected, ReplyIds& idle) {
  bool has_pending_reply = false;
  for (auto& [thread_id, reply] : replies_) {
    if (!is_selected(reply)) continue;
    const ReplyProgress progress = check_progress(kernel_, reply.progress);
    has_pending_reply |= progress == ReplyProgress::pending;
    if (progress == ReplyProgress::applied) idle.emplace_back(thread_id, reply.progress.is_written);
  }
  return has_pending_reply;
}

// An idle caller may be waiting for a revalidation whose name the kernel has yet to copy.
Task<> MoveBarriers::remove_replies(ReplyIds idle) {
  co_await wait_for_queued_requests();
  for (const auto& [thread_id, is_written] : idle) {
    const auto reply = replies_.find(thread_id);
    if (reply != replies_.end() && reply->second.progress.is_written == is_written) {
      replies_.erase(reply);
    }
  }
  kept_count_ = std::min(kept_count_, replies_.size());
}

Task<> MoveBarriers::wait_for_callers(ReplyFilter is_selected) {
  for (Duration interval = kMinCheckInterval;;
       interval = std::min(2 * interval, kMaxCheckInterval)) {
    ReplyIds idle;
    const bool has_pending_reply = check_replies(is_selected, idle);
    if (!has_pending_reply && idle.empty()) co_return;
    if (has_pending_reply) co_await runtime_.sleep_for(interval);
    co_await remove_replies(std::move(idle));
  }
}

// A starved thread can take minutes to show progress, but its stack usually rules it out.
Task<> MoveBarriers::wait_for_busy_threads() {
  std::vector<pid_t> thread_ids = co_await kernel_.list_busy_threads();
  absl::flat_hash_map<pid_t, SentReply> observations;
  const auto has_run = [&](pid_t thread_id) {
    SentReply& observation = observations[thread_id];
    if (!observation.is_written) observation = {thread_id, std::make_shared<WriteFlag>(true)};
    return check_progress(kernel_, observation) != ReplyProgress::pending;
  };
  for (std::erase_if(thread_ids, has_run); !thread_ids.empty();
       std::erase_if(thread_ids, has_run)) {
    thread_ids = co_await kernel_.list_path_walkers(thread_ids);
    if (!thread_ids.empty()) co_await runtime_.sleep_for(kMaxCheckInterval);
  }
  co_await wait_for_queued_requests();
}

Task<> MoveBarriers::wait_for_queued_requests() {
  QueueWait wait;
  queue_waits_.push_back(wait);
  while (!wait.has_second_request && kernel_.has_queued_requests()) {
    co_await runtime_.sleep_for(kMinCheckInterval);
  }
}

}  // namespace quorumfs::mount
