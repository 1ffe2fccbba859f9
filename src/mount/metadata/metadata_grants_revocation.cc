// How a MetadataGrants ends its grants: for a change, for room, and after a restart.
#include <sys/stat.h>

#include "mount/metadata/metadata_grants.h"
#include "protocol/permissions.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kMinReplyCheckInterval = 50us;
constexpr Duration kMaxReplyCheckInterval = 4ms;
// A directory that keeps changing is held only for this long after its last use, so that an idle
// mount gets no updates.
constexpr Duration kMaxUnusedTime = 10s;
// Evicting several grants at once lets their entries share a barrier.
constexpr size_t kEvictionBatchSize = 64;

bool is_deleted(const Attributes& file) { return file.link_count == 0; }

bool has_acl(const Attributes& file) { return file.has_access_acl || file.has_default_acl; }

template <typename EntryMap>
std::vector<SavedEntry*> list_entries(const EntryMap& entries, InodeId parent) {
  std::vector<SavedEntry*> children;
  for (auto entry = entries.lower_bound({parent, {}});
       entry != entries.end() && entry->first.first == parent; ++entry) {
    children.push_back(entry->second);
  }
  return children;
}

}  // namespace

// The view shows `versions` once this returns. Nothing is granted meanwhile.
Task<> MetadataGrants::prepare_view(std::vector<Attributes> versions) {
  std::vector<InodeId> moved_directories;
  for (const Attributes& file : versions) {
    if (!is_deleted(file) && record_move(file) && follower_ != nullptr) {
      moved_directories.push_back(file.inode);
    }
  }
  std::erase_if(versions,
                [this](const Attributes& file) { return !records_.contains(file.inode); });
  std::vector<Change> changes = plan_changes(versions);
  std::erase_if(changes, std::bind_front(&MetadataGrants::try_apply_change, this));
  if (changes.empty() && moved_directories.empty()) co_return;
  view_prepared_ = {};
  tasks_.spawn(finish_changes(std::move(changes), std::move(moved_directories)));
  std::ignore = co_await view_prepared_;
}

// A name can change only together with both its inode and its directory.
std::vector<MetadataGrants::Change> MetadataGrants::plan_changes(
    std::span<const Attributes> versions) {
  absl::flat_hash_map<InodeId, const Attributes*> new_versions;
  for (const Attributes& file : versions) new_versions[file.inode] = &file;
  const auto may_have_changed = [&](const SavedEntry& entry) {
    const auto parent = new_versions.find(entry.get_parent());
    return parent != new_versions.end() &&
           holder_.find_child(*parent->second, entry.get_name()) != entry.inode;
  };
  std::vector<Change> changes;
  for (const Attributes& file : versions) {
    const Record& record = records_.at(file.inode);
    const bool is_unused =
        !record.has_granted_attributes && runtime_.get_time() > record.use_time + kMaxUnusedTime;
    const bool ends_record = !S_ISDIR(file.mode) || is_deleted(file) || is_unused;
    const bool ends_search =
        !has_same_permissions(record.attributes, file) ||
        (!holder_.is_root_allowed() && !is_searchable_by_all(file.get_permissions()));
    const bool may_have_moved = record.entry != nullptr && may_have_changed(*record.entry);
    // Without an invalidation of its attributes, only a lookup drops its ACL.
    const bool may_keep_acl =
        !record.applied.permissions.is_applied() && (has_acl(record.attributes) || has_acl(file));
    changes.push_back(
        {.attributes = file,
         .ends_entry = ends_record || may_have_moved || may_keep_acl,
         .ends_inner_entries = S_ISDIR(record.attributes.mode) && (ends_record || ends_search),
         .ends_record = ends_record});
  }
  return changes;
}

Task<> MetadataGrants::finish_changes(std::vector<Change> changes,
                                      std::vector<InodeId> moved_directories) {
  for (Duration interval = kMinReplyCheckInterval; !changes.empty();
       interval = std::min(2 * interval, kMaxReplyCheckInterval)) {
    co_await runtime_.sleep_for(interval);
    std::erase_if(changes, std::bind_front(&MetadataGrants::try_apply_change, this));
  }
  std::vector<Task<Status>> moves;
  moves.reserve(moved_directories.size());
  for (const InodeId inode : moved_directories) {
    // The kernel cannot move the entry while the old parent is locked.
    if (const Record* record = find_record(inode);
        record && barriers_.has_mutation(record->parent)) {
      tasks_.spawn(follow_in_background(inode));
    } else {
      moves.push_back(follower_->add_directory(inode));
    }
  }
  // After a failure the follower keeps trying.
  std::ignore = co_await run_concurrently(std::move(moves));
  view_prepared_.set_value({});
}

Task<> MetadataGrants::follow_in_background(InodeId directory) {
  std::ignore = co_await follower_->add_directory(directory);
}

bool MetadataGrants::try_apply_change(const Change& change) {
  const InodeId inode = change.attributes.inode;
  Record& record = records_.at(inode);
  const MonotonicTime now = runtime_.get_time();
  if (change.ends_entry && record.entry != nullptr) {
    records_.at(record.entry->get_parent()).change_time = now;
    if (!try_revoke_entry(record)) return false;
  }
  if (change.ends_inner_entries && !try_revoke_inner_entries(inode)) return false;
  const bool has_moved = record.attributes.move_count != change.attributes.move_count;
  const bool is_linked_directory =
      S_ISDIR(change.attributes.mode) && !is_deleted(change.attributes);
  if (is_linked_directory && (has_moved || change.ends_record) && !try_end_tree_attributes(inode)) {
    return false;
  }
  const std::optional<bool> is_invalidated = try_end_attributes(record);
  if (!is_invalidated.has_value()) return false;
  revoke_absent_names(inode, change.ends_inner_entries ? nullptr : &change.attributes);
  if (change.ends_record) {
    if (is_linked_directory) {
      hold_until_scan(record);
    } else if (S_ISDIR(record.attributes.mode) && follower_ != nullptr) {
      follower_->record_removal(record.attributes);
    }
    remove_record(record);
    return true;
  }
  record_other_version(record, change.attributes, *is_invalidated);
  if (std::exchange(record.has_granted_attributes, false)) record.use_time = now;
  if (has_moved) clear_parent(record);
  record.attributes = change.attributes;
  record.change_time = now;
  return true;
}

// An invalidation discards late replies only until the kernel evicts the inode, which one of them
// may then create. A caller that is blocked may be waiting for the view, before or after that. It
// holds the directory's lock until then, so a barrier takes over. A record without a parent has
// granted attributes to no such caller.
std::optional<bool> MetadataGrants::try_end_attributes(Record& record) {
  const InodeId inode = record.attributes.inode;
  const ReplyProgress progress =
      record.has_granted_attributes && copies_.may_have_inode(inode)
          ? std::min(callers_.check_replies(inode, ReplyKind::lookup),
                     callers_.check_replies(record.parent, ReplyKind::listing))
          : ReplyProgress::applied;
  if (progress == ReplyProgress::pending) return std::nullopt;
  const bool is_invalidated = invalidate_attributes(record);
  if (progress == ReplyProgress::resumed && record.parent != InodeId{}) {
    late_inodes_.insert(inode);
    barriers_.revoke_entry(save_entry(record.parent, ".", inode));
  }
  return is_invalidated;
}

// A revalidation holds no lock, so its late reply would renew the timeout. It waits for nothing.
bool MetadataGrants::try_revoke_entry(Record& record) {
  if (record.entry == nullptr) return true;
  if (callers_.check_replies(record.attributes.inode, ReplyKind::lookup) ==
      ReplyProgress::pending) {
    return false;
  }
  SavedEntry& entry = *std::exchange(record.entry, nullptr);
  entries_.erase({entry.get_parent(), entry.get_name()});
  barriers_.revoke_entry(entry);
  return true;
}

bool MetadataGrants::try_revoke_inner_entries(InodeId directory) {
  bool has_revoked_all = true;
  for (const SavedEntry* entry : list_entries(entries_, directory)) {
    has_revoked_all &= try_revoke_entry(records_.at(entry->inode));
  }
  return has_revoked_all;
}

// Keeps those that a `new_version` of the directory is known to lack too.
void MetadataGrants::revoke_absent_names(InodeId directory, const Attributes* new_version) {
  for (SavedEntry* entry : list_entries(absent_names_, directory)) {
    if (new_version != nullptr &&
        holder_.find_child(*new_version, entry->get_name()) == InodeId{}) {
      continue;
    }
    absent_names_.erase({directory, entry->get_name()});
    barriers_.revoke_entry(*entry);
  }
}

void MetadataGrants::remove_record(Record& record) {
  clear_parent(record);
  inode_slots_.release_slot(*record.saved);
  records_.erase(InodeId(record.attributes.inode));
}

// The kernel's use of a grant is invisible, so the oldest goes first. A directory outlasts the
// entries and directories in it.
bool MetadataGrants::make_room() {
  if (get_grant_count() < max_count_) return entry_slots_.get_slot_count() < kMaxGrantCount;
  const size_t target_count = max_count_ - std::min(kEvictionBatchSize, (max_count_ + 3) / 4);
  for (size_t count = 0;
       count < 4 * kEvictionBatchSize && get_grant_count() > target_count && !records_.empty();
       ++count) {
    Record& record = eviction_order_.front();
    const InodeId inode = record.attributes.inode;
    record.unlink();
    eviction_order_.push_back(record);
    revoke_absent_names(inode);
    const auto child = entries_.lower_bound({inode, {}});
    if (child != entries_.end() && child->first.first == inode) continue;
    if (has_subdirectory(inode)) continue;
    if (!try_revoke_entry(record) || !try_end_attributes(record).has_value()) continue;
    if (S_ISDIR(record.attributes.mode)) hold_until_scan(record);
    remove_record(record);
  }
  return get_grant_count() < max_count_ && entry_slots_.get_slot_count() < kMaxGrantCount;
}

void MetadataGrants::end_attribute_grant(InodeId directory) {
  Record* record = find_record(directory);
  if (record != nullptr && record->has_granted_attributes) invalidate_attributes(*record);
}

// The move of a held directory is pending from before the view shows it.
bool MetadataGrants::prepare_move(InodeId directory, std::span<const InodeId> parents) {
  for (const InodeId parent : parents) end_attribute_grant(parent);
  return follower_ == nullptr || !records_.contains(directory) ||
         !follower_->has_pending_move(parents.front());
}

// The directory's lock proves that each fresh LOOKUP and READDIRPLUS was applied.
void MetadataGrants::record_expiry(const SavedEntry& entry) {
  if (late_inodes_.erase(entry.inode) == 0 || !kernel_.invalidate_attributes(entry.inode)) return;
  if (Record* record = find_record(entry.inode)) record->applied.record_invalidation(callers_);
}

// A fresh lookup can still create a directory's inode with a timeout, but that has no entries yet.
void MetadataGrants::record_restart(InodeId directory, bool is_first) {
  if (Record* record = find_record(directory)) {
    record->is_contended = true;
    record->change_time = runtime_.get_time();
  }
  if (!is_first) return;
  for (Record& record : eviction_order_) {
    if (S_ISDIR(record.attributes.mode) && record.has_granted_attributes) {
      invalidate_attributes(record);
    }
  }
}

bool MetadataGrants::try_close_directory(InodeId directory) {
  revoke_absent_names(directory);
  return try_revoke_inner_entries(directory);
}

// A barrier cannot tell the calls of anonymous threads apart, so it could restart one twice.
void MetadataGrants::stop_entry_grants() {
  if (std::exchange(has_anonymous_writers_, true)) return;
  for (Record& record : eviction_order_) {
    try_revoke_entry(record);
    revoke_absent_names(record.attributes.inode);
  }
}

// The kernel has shown the last view meanwhile, which is right until a reply shows a later one.
Task<> MetadataGrants::end_old_grants(std::vector<SavedInode*> inodes,
                                      std::vector<SavedEntry*> entries) {
  while (callers_.check_replies(InodeId{}, ReplyKind::lookup) == ReplyProgress::pending) {
    co_await runtime_.sleep_for(kMaxReplyCheckInterval);
  }
  for (SavedInode* inode : inodes) {
    kernel_.invalidate_attributes(inode->key);
    inode_slots_.release_slot(*inode);
  }
  for (SavedEntry* entry : entries) {
    if (entry->inode != InodeId{} && !kernel_.invalidate_attributes(entry->inode)) {
      late_inodes_.insert(entry->inode);
    }
    barriers_.revoke_entry(*entry);
  }
  is_ready_ = true;
  became_ready_.notify_all();
}

}  // namespace quorumfs::mount
