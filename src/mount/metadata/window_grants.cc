// What a WindowGrants lets the kernel cache.
#include "mount/metadata/window_grants.h"

#include <sys/stat.h>

#include "protocol/permissions.h"

namespace quorumfs::mount {
namespace {

// A period ends with this many records, so that the supervisor can invalidate them all in time.
constexpr size_t kMaxRecordCount = 4096;
// A file's attributes serve only the next few calls of a thread, since its next LOOKUP ends them.
constexpr size_t kMaxFileCount = 256;
constexpr size_t kMaxHeldPathDepth = 256;
// The first misses in a directory often precede a creation, which would wait for their expiry.
constexpr uint32_t kMinMissCount = 8;

}  // namespace

void WindowGrants::add_reference(const Attributes& attributes) {
  copies_.add_reference(attributes);
  record_attributes(attributes);
}

void WindowGrants::record_attributes(const Attributes& attributes) {
  copies_.record_attributes(attributes);
  Record* record = find_record(attributes.inode);
  if (record == nullptr || record->attributes == attributes) return;
  invalidate_attributes(*record);
  const bool changes_permissions =
      record->attributes.get_permissions() != attributes.get_permissions();
  record->applied.record_change(callers_, changes_permissions);
  if (changes_permissions) {
    revoke_entries(attributes.inode, ReplyKind::lookup);
    revoke_entries(attributes.inode, ReplyKind::absence);
  }
  record->attributes = attributes;
}

void WindowGrants::remove_references(InodeId inode, uint64_t reference_count) {
  copies_.remove_references(inode, reference_count);
  // A late reply may create the inode again, with older attributes.
  if (Record* record = find_record(inode)) record->applied.reset(callers_);
}

Task<> WindowGrants::pass_gate(InodeId directory) {
  check_expiry();
  return gates_.wait_until_open(directory);
}

// The kernel keeps the timeout of a moved entry, which only the gate of its old directory awaits.
Task<> WindowGrants::prepare_rename(const operation::Rename& rename) {
  if (rename.source.base == rename.destination.base) co_return;
  co_await pass_gate(rename.source.base);
  if (rename.mode == operation::RenameMode::exchange) co_await pass_gate(rename.destination.base);
}

// The kernel starts a timeout before it stores the fields, so a grant must change none of them.
bool WindowGrants::grant_attributes(Upcall& upcall, const Attributes& file) {
  if (S_ISDIR(file.mode)) return grant_directory_attributes(upcall, file);
  return S_ISREG(file.mode) && grant_file_attributes(file);
}

bool WindowGrants::grant_file_attributes(const Attributes& file) {
  const Attributes* current =
      may_grant() ? view_.find_stable_version(file.inode, ClaimScope::none) : nullptr;
  if (current == nullptr || *current != file || !copies_.is_only_version(file)) return false;
  if (!records_.contains(file.inode)) files_.push_back(file.inode);
  if (files_.size() > kMaxFileCount) {
    end_attribute_grant(files_.front());
    records_.erase(files_.front());
    files_.pop_front();
  }
  save_grant(add_record(file));
  return true;
}

bool WindowGrants::grant_directory_attributes(Upcall& upcall, const Attributes& directory) {
  if (phase_ == Phase::idle) try_start_period();
  const InodeId inode = directory.inode;
  const Attributes* current =
      may_grant() ? view_.find_stable_version(inode, ClaimScope::contents) : nullptr;
  if (current == nullptr || current->get_permissions() != directory.get_permissions()) return false;
  const bool is_current =
      *current == directory && view_.find_stable_version(inode, ClaimScope::none) != nullptr;
  Record& record = add_record(directory);
  QFS_ASSERT(record.attributes == directory, "a reply was not recorded: inode={}", inode);
  if (copies_.is_only_version(directory)) record.applied.mark_applied();
  if (!record.applied.version.is_applied()) {
    if (callers_.can_track_thread(upcall.thread_id)) {
      callers_.add_reply(upcall, inode, ReplyKind::attributes);
    }
    return false;
  }
  if (!is_current || directory.link_count == 0 || !gates_.is_open(inode) ||
      (inode != root_ && !directories_.is_saved(inode)) || follower_.has_pending_move(inode) ||
      !hold_path(inode)) {
    return false;
  }
  save_grant(record);
  if (inode == root_) {
    has_granted_root_ = true;
  } else {
    directories_.record_attribute_grant(inode);
  }
  if (!scan_) scan_.emplace();
  return true;
}

void WindowGrants::save_grant(Record& record) {
  if (record.saved != nullptr) return;
  record.saved = &inode_slots_.acquire_slot();
  record.saved->key = record.attributes.inode;
}

// A reply that creates the inode can wait for memory before it starts the timeout. So only a
// directory that the kernel has asked about gets an entry.
bool WindowGrants::grant_entry(Upcall& upcall, InodeId parent, std::string_view name,
                               InodeId directory) {
  Record* record = may_grant() ? find_record(directory) : nullptr;
  if (record == nullptr || !directories_.is_saved(directory) || directories_.has_move(directory) ||
      !may_grant_entries(parent) ||
      view_.find_stable_version(directory, ClaimScope::contents) == nullptr ||
      view_.find_stable_child(parent, name) != directory ||
      (record->entry_parent != InodeId{} && record->entry_parent != parent) ||
      !gates_.add_entry(upcall, parent, ReplyKind::lookup)) {
    return false;
  }
  record->entry_parent = parent;
  directories_.record_entry_grant(directory, runtime_.get_time());
  return true;
}

bool WindowGrants::grant_absence(Upcall& upcall, InodeId parent, std::string_view name) {
  return may_grant() && may_grant_entries(parent) &&
         ++records_.at(parent).miss_count >= kMinMissCount &&
         view_.find_stable_version(parent, ClaimScope::none) != nullptr &&
         view_.find_stable_child(parent, name) == InodeId{} &&
         gates_.add_entry(upcall, parent, ReplyKind::absence);
}

// The call that follows the lookup of a file may depend on its size or data.
bool WindowGrants::is_name_current(InodeId parent, std::string_view name) {
  const std::optional<InodeId> child =
      phase_ == Phase::granting ? view_.find_stable_child(parent, name) : std::nullopt;
  if (!child) return false;
  if (*child == InodeId{}) return view_.find_stable_version(parent, ClaimScope::none) != nullptr;
  const Attributes* file = view_.find_stable_version(*child, ClaimScope::contents);
  return file != nullptr &&
         (S_ISDIR(file->mode) || view_.find_stable_version(*child, ClaimScope::none) != nullptr);
}

bool WindowGrants::has_attribute_grant(InodeId inode) const {
  const auto record = records_.find(inode);
  return record != records_.end() && record->second.saved != nullptr;
}

WindowGrants::Record* WindowGrants::find_record(InodeId inode) {
  const auto record = records_.find(inode);
  return record == records_.end() ? nullptr : &record->second;
}

// Keeps an existing record.
WindowGrants::Record& WindowGrants::add_record(const Attributes& attributes) {
  const auto [entry, is_new] = records_.try_emplace(attributes.inode, attributes);
  if (is_new) entry->second.applied.reset(callers_);
  return entry->second;
}

bool WindowGrants::may_grant() {
  if (phase_ != Phase::granting) return false;
  check_expiry();
  if (records_.size() >= kMaxRecordCount) stop_granting();
  return phase_ == Phase::granting;
}

// Returns true if the claim for a move of `directory`, or of an ancestor, will end this period.
bool WindowGrants::hold_path(InodeId directory) {
  std::vector<Attributes> path;
  for (InodeId inode = directory; inode != root_;
       inode = directories_.list_parents(inode).front()) {
    if (const Record* record = find_record(inode); record && record->is_path_held) break;
    if (path.size() == kMaxHeldPathDepth || !directories_.has_directory(inode)) return false;
    const Attributes* version = view_.find_stable_version(inode, ClaimScope::contents);
    // Calls that are relative to a descriptor never look its ancestors up.
    if (version == nullptr && fetched_ancestors_.insert(inode).second) {
      tasks_.spawn(watch_directory(inode));
    }
    if (version == nullptr || directories_.may_have_old_parent(*version)) return false;
    path.push_back(*version);
  }
  for (const Attributes& version : path) add_record(version).is_path_held = true;
  return true;
}

Task<> WindowGrants::watch_directory(InodeId directory) {
  std::ignore = co_await client_.get_attributes({}, directory);
}

// Only the kernel checks the search permission for a granted entry. It uses the mode that its inode
// has, even if a GETATTR has just returned another, and lets root pass whatever the credential
// says.
bool WindowGrants::may_grant_entries(InodeId parent) {
  const Record* record = find_record(parent);
  const Attributes* current = view_.find_stable_version(parent, ClaimScope::contents);
  // The kernel would keep one spelling of a name after another has changed it.
  return record != nullptr && current != nullptr && !current->is_case_insensitive() &&
         record->applied.permissions.is_applied() &&
         record->attributes.get_permissions() == current->get_permissions() &&
         (view_.get_cache().is_root_allowed() || is_searchable_by_all(current->get_permissions()));
}

void WindowGrants::record_applied_reply(const CallerTable::Reply& reply) {
  if (reply.kind != ReplyKind::attributes) return gates_.record_applied_reply(reply);
  if (Record* record = find_record(reply.inode)) record->applied.record_reply(callers_, reply);
}

}  // namespace quorumfs::mount
