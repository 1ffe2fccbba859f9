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

PermissionTable::Entry* PermissionTable::find_entry(uint64_t node_id) {
  const auto entry = entries_.find(node_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

// Keeps an existing entry.
PermissionTable::Entry& PermissionTable::add_entry(Key key, Entry entry) {
  if (key.second != to_underlying(key.first)) aliases_.insert(key);
  return entries_.try_emplace(key.second, entry).first->second;
}

uint32_t PermissionTable::intern_permissions(KernelPermissions permissions) {
  const auto next_id = static_cast<uint32_t>(permission_ids_.size() + 1);
  return permission_ids_.try_emplace(permissions, next_id).first->second;
}

bool PermissionTable::is_last_sent(const Entry& entry, KernelPermissions permissions) const {
  const auto id = permission_ids_.find(permissions);
  return id != permission_ids_.end() && id->second == entry.last_sent_id;
}

void PermissionTable::record_reply(uint64_t node_id, const Attributes& file, bool is_applied) {
  if (!S_ISREG(file.mode)) return;
  const KernelPermissions sent = get_kernel_permissions(file);
  const uint32_t sent_id = intern_permissions(sent);
  // The first reply creates the kernel's inode.
  const bool is_first_reply = !entries_.contains(node_id);
  Entry& entry = add_entry({file.inode, node_id}, {.last_sent_id = sent_id,
                                                   .is_applied = !cache_.needs_adoption(node_id)});
  // If the daemon dies before it sends the reply, an existing inode keeps its permissions.
  if (is_first_reply && !is_restarted_ && !is_applied) {
    saved_.save_node(node_id, sent);
  } else if (!saved_.contains(node_id, sent)) {
    saved_.remove_node(node_id);
  }
  if (std::exchange(entry.last_sent_id, sent_id) != sent_id) {
    entry.has_changed = true;
    entry.is_applied = false;
  }
  entry.is_applied |= is_applied;
}

void PermissionTable::add_reference(uint64_t node_id) {
  Entry* entry = find_entry(node_id);
  if (entry != nullptr && entry->reference_count < kMaxReferenceCount) ++entry->reference_count;
}

void PermissionTable::remove_references(uint64_t node_id, InodeId file, uint64_t count) {
  Entry* entry = find_entry(node_id);
  // An entry that outlives the kernel's inode costs at most a needless refresh.
  if (entry == nullptr || entry->reference_count == kMaxReferenceCount) return;
  if (count < entry->reference_count) {
    entry->reference_count -= static_cast<uint32_t>(count);
    return;
  }
  entries_.erase(node_id);
  aliases_.erase({file, node_id});
}

bool PermissionTable::needs_update(uint64_t node_id, const Attributes& file) {
  if (!S_ISREG(file.mode)) return false;
  if (is_restarted_ && !entries_.contains(node_id) &&
      !saved_.contains(node_id, get_kernel_permissions(file)) && kernel_.discard_replies(node_id)) {
    add_entry({file.inode, node_id}, {.is_applied = false});
  }
  return find_stale_node(file).has_value();
}

bool PermissionTable::is_stale(uint64_t node_id, const Attributes& file) const {
  const auto entry = entries_.find(node_id);
  if (entry == entries_.end()) return false;
  const bool is_current =
      entry->second.is_applied && is_last_sent(entry->second, get_kernel_permissions(file));
  // A refresh would end the inflated size of a dead daemon's file.
  return !is_current && !cache_.needs_adoption(node_id);
}

std::optional<uint64_t> PermissionTable::find_stale_node(const Attributes& file,
                                                         uint64_t min_node_id) const {
  const uint64_t own_id = to_underlying(file.inode);  // Less than the ID of each alias.
  if (own_id >= min_node_id && is_stale(own_id, file)) return own_id;
  for (auto alias = aliases_.lower_bound({file.inode, min_node_id});
       alias != aliases_.end() && alias->first == file.inode; ++alias) {
    if (is_stale(alias->second, file)) return alias->second;
  }
  return std::nullopt;
}

Task<Status> PermissionTable::update_kernel(Attributes file) {
  const MonotonicTime deadline = client_.get_runtime().get_time() + client_.get_timeout();
  for (auto node_id = find_stale_node(file); node_id;
       node_id = find_stale_node(file, *node_id + 1)) {
    QFS_CO_TRY(co_await update_node(*node_id, file, deadline));
  }
  co_return {};
}

// Concurrent refreshes would discard each other's replies.
Task<Status> PermissionTable::update_node(uint64_t node_id, Attributes file,
                                          MonotonicTime deadline) {
  Runtime& runtime = client_.get_runtime();
  for (int attempt_count = 0; is_stale(node_id, file);) {
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "cannot update the kernel's permissions: inode={}",
                           file.inode);
    }
    if (find_entry(node_id)->is_updating) {
      co_await runtime.wait_until(update_finished_, deadline);
      continue;
    }
    find_entry(node_id)->is_updating = true;
    const absl::Cleanup finish_update = [&] {
      if (Entry* entry = find_entry(node_id)) entry->is_updating = false;
      update_finished_.notify_all();
    };
    // A local writer makes the kernel discard every refresh that does not hold the inode's lock.
    // But the caller may hold that lock, so the two kinds alternate.
    const Duration lock_timeout =
        attempt_count % 2 == 0 ? Duration() : attempt_count * kLockTimeoutIncrement;
    ++attempt_count;
    const bool has_finished = QFS_CO_TRY(co_await refresh_node(node_id, file, lock_timeout));
    if (has_finished) break;
  }
  co_return {};
}

// Returns false if it must be repeated, and then replaces `file` by its current attributes.
Task<Result<bool>> PermissionTable::refresh_node(uint64_t node_id, Attributes& file,
                                                 Duration lock_timeout) {
  if (!kernel_.discard_replies(node_id)) co_return true;  // The kernel has evicted the inode.
  QFS_CO_TRY(co_await cache_.refresh_attributes(node_id, file, lock_timeout));
  Entry* initial_entry = find_entry(node_id);
  if (initial_entry == nullptr) co_return true;
  initial_entry->has_changed = false;
  const Result<KernelPermissions> applied = co_await kernel_.read_permissions(node_id);
  if (applied.has_error(ErrorCode::would_block)) co_return false;
  Entry* entry = find_entry(node_id);
  // The kernel has evicted the inode, or an unprivileged daemon cannot reach its mount point.
  if (!applied || entry == nullptr) co_return true;
  if (!entry->has_changed && is_last_sent(*entry, *applied)) {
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
