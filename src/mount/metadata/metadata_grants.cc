// What a MetadataGrants lets the kernel cache.
#include "mount/metadata/metadata_grants.h"

#include <sys/stat.h>

#include "protocol/permissions.h"

namespace quorumfs::mount {
namespace {

// The memory for a record, its saved entry, and its hold and watch in the client.
constexpr uint64_t kGrantSize = 768;
constexpr uint64_t kMemoryDivisor = 8;
// A directory that changes more often is not worth a read of /proc.
constexpr Duration kMinUnchangedTime = 10ms;
// Each revoked entry stops the walks through its directory for a moment. So a directory that has
// changed within this time gets no entries but those of directories, which most paths need.
constexpr Duration kChangePeriod = 1s;
// Most lookups of absent names precede their creation in a directory that has changed this
// recently.
constexpr Duration kAbsenceChangePeriod = 3s;
// Where a barrier had to restart a call, it gets none at all.
constexpr Duration kContendedChangePeriod = 10s;

}  // namespace

size_t MetadataGrants::get_max_count(uint64_t memory_limit) {
  return std::min(kMaxGrantCount, memory_limit / kMemoryDivisor / kGrantSize);
}

MetadataGrants::MetadataGrants(client::Client& client, MetadataKernel& kernel, SavedGrants& saved,
                               size_t max_count)
    : client_(client),
      runtime_(client.get_runtime()),
      kernel_(kernel),
      max_count_(max_count),
      holder_(client, std::bind_front(&MetadataGrants::prepare_view, this)),
      inode_slots_(saved.inodes),
      entry_slots_(saved.entries),
      copies_(saved),
      callers_(kernel, saved, std::bind_front(&MetadataGrants::record_applied_reply, this)),
      barriers_(runtime_, kernel, saved, entry_slots_,
                {std::bind_front(&MetadataGrants::end_attribute_grant, this),
                 std::bind_front(&MetadataGrants::record_expiry, this),
                 std::bind_front(&MetadataGrants::record_restart, this),
                 std::bind_front(&MetadataGrants::try_close_directory, this)}) {
  QFS_ASSERT(max_count <= kMaxGrantCount, "max_count={}", max_count);
  is_ready_ = inode_slots_.get_slot_count() + entry_slots_.get_slot_count() == 0;
  if (!is_ready_)
    tasks_.spawn(end_old_grants(inode_slots_.list_slots(), entry_slots_.list_slots()));
}

Task<> MetadataGrants::wait_until_ready() {
  while (!is_ready_) co_await became_ready_.wait();
}

void MetadataGrants::record_request(ActiveRequest& request, RequestKind kind) {
  request.arrival_time = runtime_.get_time();
  barriers_.add_request(request);
  if (kind == RequestKind::background) return;
  callers_.record_request(request.thread_id);
  request.is_mutation = kind == RequestKind::mutation;
  barriers_.get_restarted_calls().record_request(request.thread_id, request.is_mutation);
  if (request.is_mutation && request.thread_id == kAnonymousThreadId) stop_entry_grants();
}

void MetadataGrants::add_reference(const Attributes& attributes) {
  copies_.add_reference(attributes);
  record_attributes(attributes);
}

void MetadataGrants::record_attributes(const Attributes& attributes) {
  copies_.record_attributes(attributes);
  if (!S_ISDIR(attributes.mode)) return;
  if (Record* record = find_record(attributes.inode); record && record->attributes != attributes) {
    record_other_version(*record, attributes, /*is_invalidated=*/false);
  }
}

void MetadataGrants::remove_references(InodeId inode, uint64_t reference_count) {
  copies_.remove_references(inode, reference_count);
  // A late reply may create the inode again, with older attributes.
  if (Record* record = find_record(inode)) record->applied.reset(callers_);
}

std::optional<Result<Attributes>> MetadataGrants::find_cached_entry(const Caller& caller,
                                                                    InodeId parent,
                                                                    std::string_view name) {
  auto answer = client_.find_cached_entry(caller, parent, name);
  if (!answer || !*answer || !S_ISDIR((*answer)->mode) || !client_.is_view_current()) return answer;
  const Record* record = find_record((*answer)->inode);
  if (record == nullptr || record->attributes.change_time <= (*answer)->change_time) return answer;
  return record->attributes;
}

bool MetadataGrants::grant_attributes(Upcall& upcall, const Attributes& file) {
  const bool is_directory = S_ISDIR(file.mode);
  Record* record = is_directory || copies_.is_only_version(file) ? hold_record(file) : nullptr;
  if (record == nullptr) return false;
  // The callers so far may have been short programs, which make no further request.
  if (is_directory && !record->applied.version.is_applied() &&
      runtime_.get_time() >= record->change_time + kMinUnchangedTime) {
    callers_.check_replies(file.inode, ReplyKind::attributes);
  }
  if (grant_held_attributes(*record)) return true;
  if (!record->applied.version.is_applied() && callers_.can_track_thread(upcall.thread_id)) {
    callers_.add_reply(upcall, file.inode, ReplyKind::attributes);
  }
  return false;
}

// A file that has changed gets no grant until the kernel forgets it. The kernel also changes the
// size of such a file by itself, and then makes a revalidation wait for its pages.
MetadataGrants::Grant MetadataGrants::grant_entry(Upcall& upcall, InodeId parent,
                                                  std::string_view name, const Attributes& file) {
  barriers_.get_restarted_calls().record_lookup(upcall.thread_id, file.inode);
  if (!S_ISDIR(file.mode) && (file.link_count > 1 || !copies_.is_only_version(file))) return {};
  // A directory is held in any case, because it may be the ancestor of a working directory.
  const bool is_tracked = callers_.can_track_thread(upcall.thread_id);
  Record* record = is_tracked || S_ISDIR(file.mode) ? hold_record(file) : nullptr;
  if (record == nullptr) return {};
  set_parent(*record, parent);
  if (!is_tracked) return {};
  callers_.add_reply(upcall, file.inode, ReplyKind::lookup);
  return {.has_entry = may_grant_entry(parent, file) && add_entry(parent, name, *record),
          .has_attributes = grant_held_attributes(*record)};
}

MetadataGrants::Grant MetadataGrants::grant_listed_entry(Upcall& upcall, InodeId parent,
                                                         std::string_view name,
                                                         const Attributes& file) {
  if (!may_grant_entry(parent, file) || !callers_.can_track_thread(upcall.thread_id) ||
      (copies_.may_have_inode(file.inode) && !copies_.is_only_version(file))) {
    return {};
  }
  Record* record = hold_record(file);  // It may evict grants in `parent`.
  if (record == nullptr || !may_grant_entry(parent, file) || !add_entry(parent, name, *record)) {
    return {};
  }
  set_parent(*record, parent);
  add_reference(file);
  callers_.add_reply(upcall, parent, ReplyKind::listing);
  return {.has_entry = true, .has_attributes = grant_held_attributes(*record)};
}

// The kernel looks an absent name up only under the directory's lock, so no reply can be late.
bool MetadataGrants::grant_absence(const Caller& caller, InodeId parent, std::string_view name) {
  if (name.size() > kMaxNameSize || !may_grant_entry(parent, /*is_directory=*/false)) return false;
  const Attributes& directory = records_.at(parent).attributes;
  if (directory.is_case_insensitive() ||
      runtime_.get_wall_time() < directory.change_time + kAbsenceChangePeriod ||
      !holder_.hold_version(directory, /*is_first=*/false)) {
    return false;
  }
  // The answer of a query may be older than the view by now, and that of the cache cannot.
  const auto answer = client_.find_cached_entry(caller, parent, name);
  if (!answer || !answer->has_error(ErrorCode::not_found)) return false;
  if (absent_names_.contains({parent, name})) return true;
  if (!make_room() || !may_grant_entry(parent, /*is_directory=*/false)) return false;
  SavedEntry& entry = save_entry(parent, name, InodeId{});
  absent_names_[{parent, entry.get_name()}] = &entry;
  return true;
}

MetadataGrants::Record* MetadataGrants::find_record(InodeId inode) {
  const auto record = records_.find(inode);
  return record == records_.end() ? nullptr : &record->second;
}

// Returns null unless `attributes` are those at the view.
MetadataGrants::Record* MetadataGrants::hold_record(const Attributes& attributes) {
  if (attributes.link_count == 0) return nullptr;
  client::InodeHolder::Hold hold = holder_.hold_version(attributes, records_.empty());
  if (!hold) return nullptr;
  Record* record = find_record(attributes.inode);
  if (record == nullptr) {
    if (!make_room()) return nullptr;
    record = &records_[attributes.inode];
    record->attributes = attributes;
    record->hold = std::move(hold);
    record->saved = &inode_slots_.acquire_slot();
    record->saved->key = attributes.inode;
    record->applied.reset(callers_);
  }
  QFS_ASSERT(record->attributes == attributes, "a change was missed: inode={}", attributes.inode);
  record->unlink();
  eviction_order_.push_back(*record);
  record->use_time = runtime_.get_time();
  return record;
}

bool MetadataGrants::grant_held_attributes(Record& record) {
  if (copies_.is_only_version(record.attributes)) record.applied.mark_applied();
  const Attributes& file = record.attributes;
  if (!record.applied.version.is_applied() ||
      (S_ISDIR(file.mode) && !may_skip_checks(file.inode))) {
    return false;
  }
  record.has_granted_attributes = true;
  return true;
}

// False if the daemon needs the GETATTR of each walk through `directory`.
bool MetadataGrants::may_skip_checks(InodeId directory) {
  return barriers_.allows_attributes(directory) &&
         (follower_ == nullptr || !follower_->has_pending_move(directory)) &&
         try_hold_path(directory);
}

// Only the kernel checks the search permission for a granted entry. It uses the mode that its inode
// has, even if a GETATTR has just returned another, and lets root pass whatever the credential
// says.
bool MetadataGrants::may_grant_entry(InodeId parent, bool is_directory) {
  Record* directory = find_record(parent);
  if (directory == nullptr || has_anonymous_writers_ || !barriers_.allows_entries(parent)) {
    return false;
  }
  const MonotonicTime now = runtime_.get_time();
  directory->is_contended &= now < directory->change_time + kContendedChangePeriod;
  return !directory->is_contended && directory->applied.permissions.is_applied() &&
         (is_directory || now >= directory->change_time + kChangePeriod) &&
         kernel_.can_expire_entries() &&
         (holder_.is_root_allowed() ||
          is_searchable_by_all(directory->attributes.get_permissions()));
}

// An inode has one name on record, which can change only together with its attributes.
bool MetadataGrants::may_grant_entry(InodeId parent, const Attributes& file) {
  return (S_ISDIR(file.mode) || file.link_count == 1) &&
         may_grant_entry(parent, S_ISDIR(file.mode));
}

// The kernel has an entry for each spelling of a file's name, and may keep only that of the stored
// one. It moves the one entry of a directory between spellings, which could take a timeout along.
bool MetadataGrants::add_entry(InodeId parent, std::string_view name, Record& record) {
  if (const Attributes& directory = records_.at(parent).attributes;
      directory.is_case_insensitive() &&
      (S_ISDIR(record.attributes.mode) ||
       holder_.find_child(directory, name) != record.attributes.inode)) {
    return false;
  }
  if (record.entry != nullptr) {
    return record.entry->get_parent() == parent && record.entry->get_name() == name;
  }
  if (entry_slots_.get_slot_count() >= max_count_ || entries_.contains({parent, name}))
    return false;
  record.entry = &save_entry(parent, name, record.attributes.inode);
  entries_[{parent, record.entry->get_name()}] = record.entry;
  return true;
}

SavedEntry& MetadataGrants::save_entry(InodeId parent, std::string_view name, InodeId inode) {
  QFS_ASSERT(name.size() <= kMaxNameSize, "name_size={}", name.size());
  SavedEntry& entry = entry_slots_.acquire_slot();
  entry.inode = inode;
  entry.name_size = name.copy(entry.name.data(), entry.name.size());
  entry.key = parent;
  return entry;
}

void MetadataGrants::record_applied_reply(const CallerTable::Reply& reply) {
  Record* record = reply.kind == ReplyKind::attributes ? find_record(reply.inode) : nullptr;
  if (record == nullptr) return;
  record->applied.record_reply(callers_, reply);
}

// The kernel has, or is about to get, other attributes than it should have from now on.
void MetadataGrants::record_other_version(Record& record, const Attributes& other,
                                          bool is_invalidated) {
  record.applied.record_change(callers_, !has_same_permissions(record.attributes, other),
                               is_invalidated);
}

// Returns true if the replies so far are discarded. After a GETATTR whose reply is discarded, the
// kernel checks the permissions that it had before. So those must have been right until now.
bool MetadataGrants::invalidate_attributes(Record& record) {
  if (!record.has_granted_attributes && !record.applied.permissions.is_applied()) return false;
  if (!kernel_.invalidate_attributes(record.attributes.inode)) return false;
  record.applied.record_invalidation(callers_);
  return true;
}

bool MetadataGrants::has_same_permissions(const Attributes& file, const Attributes& other) {
  return std::tie(file.mode, file.uid, file.gid) == std::tie(other.mode, other.uid, other.gid);
}

}  // namespace quorumfs::mount
