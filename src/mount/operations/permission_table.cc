#include "mount/operations/permission_table.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

namespace quorumfs::mount {
namespace {

constexpr Duration kLockTimeoutIncrement = 10ms;

KernelPermissions get_kernel_permissions(const Attributes& file) {
  return {file.mode, file.uid, file.gid};
}

}  // namespace

PermissionTable::Entry* PermissionTable::find_entry(Key key) {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void PermissionTable::record_reply(uint64_t node_id, const Attributes& file, bool is_applied) {
  if (!S_ISREG(file.mode)) return;
  const KernelPermissions sent = get_kernel_permissions(file);
  // The first reply creates the kernel's inode.
  const Entry first_entry{.last_sent = sent, .is_applied = !cache_.needs_adoption(node_id)};
  const auto [iterator, is_first_reply] = entries_.try_emplace({file.inode, node_id}, first_entry);
  // If the daemon dies before it sends the reply, an existing inode keeps its permissions.
  if (is_first_reply && !is_restarted_ && !is_applied) {
    saved_.save_node(node_id, sent);
  } else if (!saved_.contains(node_id, sent)) {
    saved_.remove_node(node_id);
  }
  Entry& entry = iterator->second;
  if (std::exchange(entry.last_sent, sent) != sent) {
    ++entry.change_count;
    entry.is_applied = false;
  }
  entry.is_applied |= is_applied;
}

void PermissionTable::add_reference(uint64_t node_id, InodeId file) {
  if (Entry* entry = find_entry({file, node_id})) ++entry->reference_count;
}

void PermissionTable::remove_references(uint64_t node_id, InodeId file, uint64_t count) {
  Entry* entry = find_entry({file, node_id});
  if (entry == nullptr) return;
  entry->reference_count -= std::min(count, entry->reference_count);
  if (entry->reference_count == 0) entries_.erase({file, node_id});
}

bool PermissionTable::needs_update(uint64_t node_id, const Attributes& file) {
  if (!S_ISREG(file.mode)) return false;
  const Key key{file.inode, node_id};
  if (is_restarted_ && !entries_.contains(key) &&
      !saved_.contains(node_id, get_kernel_permissions(file)) && kernel_.discard_replies(node_id)) {
    entries_.emplace(key, Entry{.is_applied = false});
  }
  return find_stale_node(file).has_value();
}

std::optional<uint64_t> PermissionTable::find_stale_node(const Attributes& file,
                                                         uint64_t min_node_id) const {
  for (auto entry = entries_.lower_bound({file.inode, min_node_id});
       entry != entries_.end() && entry->first.first == file.inode; ++entry) {
    const uint64_t node_id = entry->first.second;
    const bool is_current =
        entry->second.is_applied && entry->second.last_sent == get_kernel_permissions(file);
    // A refresh would end the inflated size of a dead daemon's file.
    if (!is_current && !cache_.needs_adoption(node_id)) return node_id;
  }
  return std::nullopt;
}

Task<Status> PermissionTable::update_kernel(Attributes file) {
  const MonotonicTime deadline = client_.get_runtime().get_time() + client_.get_timeout();
  for (auto node_id = find_stale_node(file); node_id;
       node_id = find_stale_node(file, *node_id + 1)) {
    QFS_CO_TRY(co_await update_node({file.inode, *node_id}, file, deadline));
  }
  co_return {};
}

// Concurrent refreshes would discard each other's replies.
Task<Status> PermissionTable::update_node(Key key, Attributes file, MonotonicTime deadline) {
  Runtime& runtime = client_.get_runtime();
  for (int attempt_count = 0; find_stale_node(file, key.second) == key.second;) {
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "cannot update the kernel's permissions: inode={}",
                           file.inode);
    }
    if (std::exchange(find_entry(key)->is_updating, true)) {
      co_await runtime.wait_until(update_finished_, deadline);
      continue;
    }
    const absl::Cleanup finish_update = [&] {
      if (Entry* entry = find_entry(key)) entry->is_updating = false;
      update_finished_.notify_all();
    };
    // A local writer makes the kernel discard every refresh that does not hold the inode's lock.
    // But the caller may hold that lock, so the two kinds alternate.
    const Duration lock_timeout =
        attempt_count % 2 == 0 ? Duration() : attempt_count * kLockTimeoutIncrement;
    ++attempt_count;
    const bool has_finished = QFS_CO_TRY(co_await refresh_node(key, file, lock_timeout));
    if (has_finished) break;
  }
  co_return {};
}

// Returns false if it must be repeated, and then replaces `file` by its current attributes.
Task<Result<bool>> PermissionTable::refresh_node(Key key, Attributes& file, Duration lock_timeout) {
  const uint64_t node_id = key.second;
  if (!kernel_.discard_replies(node_id)) co_return true;  // The kernel has evicted the inode.
  QFS_CO_TRY(co_await cache_.refresh_attributes(node_id, file, lock_timeout));
  const Entry* initial_entry = find_entry(key);
  if (initial_entry == nullptr) co_return true;
  const uint32_t change_count = initial_entry->change_count;
  const Result<KernelPermissions> applied = co_await kernel_.read_permissions(node_id);
  if (applied.has_error(ErrorCode::would_block)) co_return false;
  Entry* entry = find_entry(key);
  // The kernel has evicted the inode, or an unprivileged daemon cannot reach its mount point.
  if (!applied || entry == nullptr) co_return true;
  if (entry->change_count == change_count && entry->last_sent == *applied) {
    entry->is_applied = true;
    saved_.save_node(node_id, *applied);
  }
  if (*applied == get_kernel_permissions(file)) co_return true;
  const Result<Attributes> current = co_await client_.get_attributes({}, file.inode);
  if (current.has_error(ErrorCode::stale_inode)) co_return true;
  file = QFS_CO_TRY(current);
  co_return *applied == get_kernel_permissions(file);
}

}  // namespace quorumfs::mount
