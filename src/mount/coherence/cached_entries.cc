#include "mount/coherence/cached_entries.h"

#include "io/posix_time.h"
#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kEntryTimeout = 80ms;
// The timeout is a whole number of clock ticks of up to 10 ms. The kernel accepts one more.
constexpr Duration kMaxEntryLifetime = kEntryTimeout + 11ms;
constexpr Duration kCheckInterval = 10ms;
constexpr size_t kMaxEntryCount = 8192;
// Of CPU time in user mode. One tick could be a rounding step.
constexpr uint64_t kMinProgressTicks = 2;

}  // namespace

std::optional<CachedEntries::TrackedReply> CachedEntries::track_reply(pid_t thread_id,
                                                                      const Name& name,
                                                                      InodeId directory) {
  if (!are_all_leased() || pending_replies_.contains(thread_id)) return std::nullopt;
  const auto position = entries_.find(name);
  Entry* entry = position != entries_.end() ? &position->second : nullptr;
  if (entry != nullptr && entry->is_revoked) {
    // A pending reply could be applied after this one.
    if (entry->is_cleared || entry->pending_reply_count > 0) return std::nullopt;
  } else {
    if (suspended_directories_.contains(name.first) || entries_.size() >= kMaxEntryCount) {
      return std::nullopt;
    }
    auto hold = client_.hold_leased_entry(name.first, name.second, directory);
    if (!hold || !hold->is_valid_until(client_.get_runtime().get_time() + 2 * kMaxEntryLifetime)) {
      return std::nullopt;
    }
    if (entry == nullptr) entry = add_entry(name, std::move(*hold));
  }
  ++entry->pending_reply_count;
  TrackedReply reply{entry->is_revoked ? 0ms : kEntryTimeout, std::make_shared<WriteFlag>()};
  pending_replies_[thread_id] = {entry, reply};
  return reply;
}

void CachedEntries::confirm_reply(pid_t thread_id) {
  const auto pending = pending_replies_.extract(thread_id);
  if (!pending) return;
  Entry& entry = *pending.mapped().entry;
  --entry.pending_reply_count;
  if (pending.mapped().reply.timeout == 0ms) {
    entry.is_cleared = true;
    entry_expired_.notify_all();
  } else {
    postpone_expiry(entry);
  }
}

// An entry is added only while the others are leased, so all have the same session and epoch.
bool CachedEntries::are_all_leased() const {
  return entries_.empty() ||
         entries_by_age_.back().hold.is_valid_until(client_.get_runtime().get_time());
}

Task<> CachedEntries::wait_until_leased() {
  while (!are_all_leased()) co_await entry_expired_.wait();
}

bool CachedEntries::revoke_entry(const Name& name) {
  const auto position = entries_.find(name);
  if (position == entries_.end()) return false;
  position->second.is_revoked = true;
  return !position->second.is_cleared;
}

Task<> CachedEntries::wait_until_expired(const Name& name) {
  while (revoke_entry(name)) co_await entry_expired_.wait();
}

Task<> CachedEntries::wait_until_expired(InodeId directory) {
  const auto is_in_directory = [&](const Entry& entry) {
    return entry.name->first == directory && !entry.is_cleared;
  };
  while (std::ranges::any_of(entries_by_age_, is_in_directory)) co_await entry_expired_.wait();
}

CachedEntries::Entry* CachedEntries::add_entry(const Name& name, client::LeaseHold hold) {
  if (entries_.empty()) tasks_.spawn(expire_entries());
  auto& [stored_name, entry] = *entries_.try_emplace(name, std::move(hold)).first;
  entry.name = &stored_name;
  entries_by_age_.push_back(entry);
  return &entry;
}

void CachedEntries::postpone_expiry(Entry& entry) {
  entry.expiry_time = read_clock(CLOCK_MONOTONIC) + kMaxEntryLifetime;
  entry.unlink();
  entries_by_age_.push_back(entry);
}

Task<> CachedEntries::expire_entries() {
  while (!entries_.empty()) {
    co_await client_.get_runtime().sleep_for(kCheckInterval);
    std::vector<pid_t> thread_ids;
    for (auto& [thread_id, pending] : pending_replies_) {
      if (has_applied_reply(thread_id, pending)) thread_ids.push_back(thread_id);
    }
    for (const pid_t thread_id : thread_ids) confirm_reply(thread_id);
    remove_expired_entries();
    entry_expired_.notify_all();
  }
}

// For a thread that sends no further request. Writing the reply makes it runnable, and it neither
// sleeps nor returns to user mode before it has revalidated the entry.
bool CachedEntries::has_applied_reply(pid_t thread_id, PendingReply& pending) {
  // Most threads do send a request before the second check.
  if (!*pending.reply.is_written || ++pending.check_count == 1) return false;
  const std::optional<ThreadState> thread = read_thread_state(thread_id);
  if (!thread) return false;
  if (!pending.initial_user_ticks) pending.initial_user_ticks = thread->user_ticks;
  return !thread->is_runnable ||
         thread->user_ticks >= *pending.initial_user_ticks + kMinProgressTicks;
}

void CachedEntries::remove_expired_entries() {
  // This clock advances with the kernel's tick count, even if ticks are late or the host suspends.
  const Duration now = read_clock(CLOCK_MONOTONIC_COARSE);
  auto next = entries_by_age_.begin();
  while (next != entries_by_age_.end() && next->expiry_time <= now) {
    Entry& entry = *next++;
    if (entry.pending_reply_count > 0) continue;
    if (entry.is_revoked && !std::exchange(entry.is_cleared, true)) {
      postpone_expiry(entry);  // Or the lookup of a restarted call would get a new timeout.
    } else {
      entries_.erase(entries_.find(*entry.name));
    }
  }
}

}  // namespace quorumfs::mount
