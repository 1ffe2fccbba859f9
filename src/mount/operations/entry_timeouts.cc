#include "mount/operations/entry_timeouts.h"

#include <unistd.h>

namespace quorumfs::mount {
namespace {

// With the mount option hidepid, /proc shows the threads of other users only to root.
bool can_observe_thread(const Request& request) {
  static const uid_t daemon_uid = geteuid();
  return request.context.pid != kAnonymousThreadId &&
         (daemon_uid == 0 || daemon_uid == request.context.uid);
}

// The kernel repeats a system call after ESTALE, but only once.
bool can_restart_call(const Request& request, bool may_be_restarted) {
  if (may_be_restarted || request.context.pid == kAnonymousThreadId) return false;
  const std::optional<ThreadState> thread = read_thread_state(request.context.pid);
  return thread && !thread->is_kernel_thread;
}

}  // namespace

Duration choose_entry_timeout(Request& request, const char* name, const Node& directory) {
  MountState& mount = request.mount;
  const pid_t thread_id = request.context.pid;
  if (!mount.caches_directories || !can_observe_thread(request)) return {};
  if (directory.alias_number != 0 || request.node.alias_number != 0 ||
      mount.cached_directories.has_move(directory.inode)) {
    // The kernel itself raises ESTALE if it cannot move the directory.
    mount.lookups.get_lookups(thread_id).may_be_restarted = true;
    return {};
  }
  // The kernel may sleep while it sets up a new inode, which would look like an applied reply.
  if (!mount.cached_directories.has_directory(directory.inode)) return {};
  auto reply =
      mount.cached_entries.track_reply(thread_id, {request.node.inode, name}, directory.inode);
  if (!reply) return {};
  request.is_reply_written = std::move(reply->is_written);
  return reply->timeout;
}

// A repeated call looks up every name again, which clears the timeouts far sooner than they expire.
// A notification cannot do that: it needs the parent's lock, which the caller holds.
Task<Status> expire_entries(Request& request, std::span<const CachedEntries::Name> names) {
  CachedEntries& entries = request.mount.cached_entries;
  const bool may_be_restarted =
      std::exchange(request.mount.lookups.get_lookups(request.context.pid).may_be_restarted, false);
  bool has_timeout = false;
  for (const CachedEntries::Name& name : names) has_timeout |= entries.revoke_entry(name);
  if (!has_timeout) co_return {};
  if (can_restart_call(request, may_be_restarted)) co_return ErrorCode::stale_inode;
  for (const CachedEntries::Name& name : names) co_await entries.wait_until_expired(name);
  co_return {};
}

}  // namespace quorumfs::mount
