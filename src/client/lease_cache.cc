#include "client/lease_cache.h"

#include <sys/stat.h>

#include <algorithm>

namespace quorumfs::client {
namespace {

constexpr size_t kFilterBitCount = size_t{1} << 24;
constexpr size_t kMaxAddedNameCount = kFilterBitCount / 8;

uint64_t hash_name(InodeId base, std::string_view name) {
  return compute_checksum(name, to_underlying(base));
}

bool has_search_bit(const Caller& caller, const Attributes& directory, uint32_t root_id) {
  const auto map_id = [&](uint32_t id) { return id == 0 ? root_id : id; };
  if (map_id(caller.uid) == 0) return true;
  if (map_id(caller.uid) == directory.uid) return (directory.mode & S_IXUSR) != 0;
  const bool is_member = map_id(caller.gid) == directory.gid ||
                         std::ranges::count(caller.groups, directory.gid, map_id) > 0;
  return (directory.mode & (is_member ? S_IXGRP : S_IXOTH)) != 0;
}

}  // namespace

bool is_plain_name(std::string_view path) {
  return !path.empty() && path.size() <= kMaxNameSize && path != "." && path != ".." &&
         path != kSnapshotDirectoryName && path.find('/') == std::string_view::npos;
}

LeaseCache::PendingChange::PendingChange(LeaseCache& cache, const MutateRequest& request)
    : cache_(cache), request_(request) {
  const Operation* change = &request.operation;
  if (const auto* create = std::get_if<operation::Create>(change)) {
    add_name(create->location);
  } else if (const auto* link = std::get_if<operation::Link>(change)) {
    add_name(link->destination);
  } else if (const auto* rename = std::get_if<operation::Rename>(change)) {
    add_name(rename->destination);
    change_binding(rename->source);
    change_binding(rename->destination);
  } else if (const auto* removal = std::get_if<operation::RemoveDirectory>(change)) {
    change_binding(removal->location);
  } else if (const auto* update = std::get_if<operation::SetAttributes>(change)) {
    if (update->mode || update->uid || update->gid) change_binding(update->location);
  } else if (const auto* release = std::get_if<operation::ReleaseLeases>(change)) {
    for (const InodeId directory : release->directories) {
      hold_slot(cache_.get_slot(directory, {}));
      if (auto lease = cache_.leases_.extract(directory)) cache_.distrust_lease(lease.mapped());
    }
  }
  start_version_ = cache_.version_;
}

LeaseCache::PendingChange::~PendingChange() {
  for (Slot* slot : slots_) {
    --slot->pending_count;
    slot->change_version = ++cache_.version_;
  }
  if (!is_outcome_known_ && !slots_.empty()) {
    cache_.unknown_sequence_ = std::max(cache_.unknown_sequence_, request_.id.sequence);
  }
}

void LeaseCache::PendingChange::add_name(const Location& location) {
  if (!is_plain_name(location.path)) return hold_slot(cache_.unresolved_slot_);
  if (cache_.added_name_count_++ % kMaxAddedNameCount == 0) {
    if (!cache_.added_names_.empty()) cache_.unresolved_slot_.change_version = ++cache_.version_;
    cache_.added_names_.assign(kFilterBitCount, false);
  }
  cache_.added_names_[hash_name(location.base, location.path) % kFilterBitCount] = true;
}

void LeaseCache::PendingChange::change_binding(const Location& location) {
  if (!location.path.empty() && !is_plain_name(location.path)) {
    return hold_slot(cache_.unresolved_slot_);
  }
  hold_slot(cache_.get_slot(location.base, location.path));
  Lease* lease = location.path.empty() ? cache_.find_trusted_lease(location.base)
                                       : cache_.find_child(location.base, location.path);
  if (lease != nullptr) cache_.distrust_lease(*lease);
  // The name may refer to a directory that was leased by its inode alone.
  const bool changes_mode = std::holds_alternative<operation::SetAttributes>(request_.operation);
  if (changes_mode && !location.path.empty()) hold_slot(cache_.unresolved_slot_);
}

void LeaseCache::PendingChange::hold_slot(Slot& slot) {
  ++slot.pending_count;
  slot.change_version = ++cache_.version_;
  slots_.push_back(&slot);
}

void LeaseCache::PendingChange::record_result(const Result<MutationResult>& result) {
  is_outcome_known_ = !result.has_error(ErrorCode::timeout);
  if (!result || !result->attributes) return;
  if (const auto* create = std::get_if<operation::Create>(&request_.operation)) {
    cache_.is_root_allowed_ |= result->was_created && result->attributes->uid == 0;
    record_grant(create->location, *result, true);
  } else if (const auto* acquire = std::get_if<operation::AcquireLease>(&request_.operation)) {
    record_grant(acquire->location, *result, false);
  }
}

void LeaseCache::PendingChange::record_grant(const Location& location, const MutationResult& result,
                                             bool is_new) {
  if (result.lease_scope == LeaseScope::none || !cache_.adopt_epoch(result.lease_epoch)) return;
  const InodeId directory = result.attributes->inode;
  Lease& lease = cache_.leases_[directory];

  const auto is_unchanged = [&](const Slot& slot) {
    return slot.pending_count == 0 && slot.change_version <= start_version_;
  };
  // A mutation of unknown outcome cannot run after a request whose floor is above it.
  const bool is_trusted = request_.id.sequence_floor > cache_.unknown_sequence_ &&
                          is_unchanged(cache_.unresolved_slot_) &&
                          is_unchanged(cache_.get_slot(directory, {})) &&
                          is_unchanged(cache_.get_slot(location.base, location.path));
  if (!is_trusted || cache_.has_binding(directory)) return;
  cache_.distrust_lease(lease);
  lease = {.is_trusted = true,
           .covers_entries = is_new && result.lease_scope == LeaseScope::entries,
           .version = start_version_,
           .txid = result.txid,
           .attributes = *result.attributes,
           .binding = location};
  if (!location.path.empty()) cache_.children_[{location.base, location.path}] = directory;
}

std::optional<Result<Attributes>> LeaseCache::lookup(const Caller& caller, InodeId parent,
                                                     std::string_view name, Txid minimum_txid) {
  Lease* directory = find_trusted_lease(parent);
  if (directory == nullptr || directory->txid > minimum_txid || !is_plain_name(name) ||
      !may_search(caller, directory->attributes)) {
    return std::nullopt;
  }
  directory->age = 0;
  if (Lease* child = find_child(parent, name); child != nullptr && child->txid <= minimum_txid) {
    child->age = 0;
    return child->attributes;
  }
  if (directory->covers_entries && !added_names_[hash_name(parent, name) % kFilterBitCount]) {
    return Result<Attributes>(ErrorCode::not_found);
  }
  return std::nullopt;
}

void LeaseCache::extend_term(uint64_t epoch, MonotonicTime send_time) {
  if (adopt_epoch(epoch)) term_end_time_ = send_time + kLeaseTerm;
}

bool LeaseCache::has_binding(InodeId directory) {
  const Lease* lease = find_trusted_lease(directory);
  return lease != nullptr && !lease->binding.path.empty();
}

bool LeaseCache::has_entries(InodeId directory) {
  const Lease* lease = find_trusted_lease(directory);
  return lease != nullptr && lease->covers_entries;
}

std::vector<InodeId> LeaseCache::age_leases(uint32_t max_age) {
  std::vector<InodeId> directories;
  for (auto& [directory, lease] : leases_) {
    if (++lease.age > max_age) directories.push_back(directory);
  }
  return directories;
}

LeaseCache::Lease* LeaseCache::find_trusted_lease(InodeId directory) {
  const auto entry = leases_.find(directory);
  if (entry == leases_.end()) return nullptr;
  Lease& lease = entry->second;
  return lease.is_trusted && lease.version >= unresolved_slot_.change_version ? &lease : nullptr;
}

LeaseCache::Lease* LeaseCache::find_child(InodeId parent, std::string_view name) {
  const auto child = children_.find(std::pair(parent, std::string(name)));
  return child == children_.end() ? nullptr : find_trusted_lease(child->second);
}

void LeaseCache::distrust_lease(Lease& lease) {
  const auto child = children_.find(std::pair(lease.binding.base, lease.binding.path));
  if (child != children_.end() && child->second == lease.attributes.inode) children_.erase(child);
  lease = {};
}

// Returns false if `epoch` is obsolete.
bool LeaseCache::adopt_epoch(uint64_t epoch) {
  if (epoch > epoch_) {
    epoch_ = epoch;
    term_end_time_ = {};
    leases_.clear();
    children_.clear();
  }
  return epoch == epoch_;
}

// Returns false also if the answer depends on whether the cluster squashes root.
bool LeaseCache::may_search(const Caller& caller, const Attributes& directory) const {
  return has_search_bit(caller, directory, 0) &&
         (is_root_allowed_ || has_search_bit(caller, directory, kNobodyId));
}

LeaseCache::Slot& LeaseCache::get_slot(InodeId base, std::string_view name) {
  return slots_[hash_name(base, name) % slots_.size()];
}

}  // namespace quorumfs::client
