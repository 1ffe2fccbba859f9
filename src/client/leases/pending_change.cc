#include "client/leases/pending_change.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace quorumfs::client {
namespace {

template <typename T, typename... Candidates>
constexpr bool kIsOneOf = (std::same_as<T, Candidates> || ...);

// Returns whether `change` has added, removed or replaced the name at its `location`.
bool has_changed_name(const Operation& change, const Location& location,
                      const MutationResult& result) {
  return std::visit(
      [&]<typename T>(const T& alternative) {
        if constexpr (std::same_as<T, operation::Create>) {
          return result.was_created && !alternative.is_unnamed;
        } else if constexpr (std::same_as<T, operation::Link>) {
          return &location == &alternative.destination;
        } else {
          return !kIsOneOf<T, operation::Write, operation::Allocate, operation::CloneRange>;
        }
      },
      change);
}

}  // namespace

PendingChange::PendingChange(LeaseCache& cache, const MutateRequest& request)
    : cache_(cache), request_(request), start_version_(cache.version_) {
  std::visit([this](const auto& change) { begin_change(change); }, request.operation);
  std::visit([this](const auto& change) { hold_renamed_files(change); }, request.operation);
}

PendingChange::~PendingChange() {
  if (slots_.empty()) return;
  const uint64_t version = ++cache_.version_;
  for (Slot* slot : slots_) {
    --slot->pending_count;
    slot->change_version = version;
  }
  for (const Location* location : locations_) {
    if (location->path.empty()) continue;
    Slot& parent = cache_.get_slot(location->base);
    --parent.pending_child_count;
    parent.child_change_version = version;
  }
  if (is_outcome_known_) return;
  cache_.unknown_sequence_ = std::max(cache_.unknown_sequence_, request_.id.sequence);
  cache_.unresolved_slot_.change_version = version;
  cache_.distrust_all_leases();
}

template <typename T>
void PendingChange::begin_change(const T& change) {
  if constexpr (kIsOneOf<T, operation::Create, operation::Write, operation::Allocate>) {
    hold_location(change.location);
  } else if constexpr (std::same_as<T, operation::CloneRange>) {
    hold_location(change.destination);
  } else if constexpr (kIsOneOf<T, operation::Link, operation::Rename>) {
    hold_and_uncover(change.source);
    hold_and_uncover(change.destination);
  } else if constexpr (kIsOneOf<T, operation::Unlink, operation::RemoveDirectory,
                                operation::InstallFile>) {
    hold_and_uncover(change.location);
  } else if constexpr (kIsOneOf<T, operation::SetAttributes, operation::SetXattr,
                                operation::RemoveXattr>) {
    // A name may refer to any directory, and case folding changes the keys of a directory's names.
    const bool is_local = change.location.path.empty() && !sets_case_folding(request_.operation);
    is_local ? hold_location(change.location) : hold_everything();
  } else if constexpr (std::same_as<T, operation::ReleaseLeases>) {
    for (const InodeId directory : change.inodes) {
      hold_slot(cache_.get_slot(directory));
      cache_.distrust_lease(directory);
      cache_.grants_.erase(directory);
    }
  } else if constexpr (std::same_as<T, operation::Batch> || (requires {
                         change.location;
                       } && !kIsOneOf<T, operation::AcquireLease, operation::SetQuota>)) {
    hold_everything();
  }
}

// Removing a file, or renaming it in its directory, changes nothing that is covered of it.
template <typename T>
void PendingChange::hold_renamed_files(const T& change) {
  if constexpr (std::same_as<T, operation::Create>) {
    if (!change.is_exclusive) hold_renamed_file(change.location);
  } else if constexpr (std::same_as<T, operation::Link>) {
    hold_renamed_file(change.source);
  } else if constexpr (std::same_as<T, operation::Rename>) {
    if (change.source.base == change.destination.base) return;
    hold_renamed_file(change.source);
    if (change.mode == operation::RenameMode::exchange) hold_renamed_file(change.destination);
  } else if constexpr (!kIsOneOf<T, operation::Unlink, operation::RemoveDirectory,
                                 operation::InstallFile>) {
    for (const Location* location : locations_) hold_renamed_file(*location);
  }
}

// The slot of an inode is already held. A name may refer to any file in its directory.
void PendingChange::hold_renamed_file(const Location& location) {
  if (location.path.empty()) return cache_.inodes_.uncover_renamed_file(location.base);
  hold_slot(cache_.get_renamed_files_slot(location.base));
  cache_.inodes_.uncover_renamed_files(location.base);
}

void PendingChange::hold_location(const Location& location) {
  if (!location.path.empty() && !is_plain_name(location.path)) return hold_everything();
  locations_.push_back(&location);
  hold_slot(cache_.get_slot(location.base, location.path));
  if (!location.path.empty()) ++cache_.get_slot(location.base).pending_child_count;
}

// Once the mutation has run, other sessions may change the file, or anything below the directory,
// without a recall. That can be long before its result arrives.
void PendingChange::hold_and_uncover(const Location& location) {
  hold_location(location);
  if (cache_.is_closed_) return;
  InodeCache& inodes = cache_.inodes_;
  if (!location.path.empty()) {
    cache_.distrust_lease(cache_.find_leased_child(location.base, location.path));
    inodes.set_name_unknown(location);
  } else if (const Location* entry = inodes.find_covering_entry(location.base)) {
    inodes.set_name_unknown(Location(*entry));
  }
}

void PendingChange::hold_everything() {
  hold_slot(cache_.unresolved_slot_);
  cache_.distrust_all_leases();
}

void PendingChange::hold_slot(Slot& slot) {
  ++slot.pending_count;
  slots_.push_back(&slot);
}

void PendingChange::record_result(const Result<MutationResult>& result) {
  is_outcome_known_ = !result.has_error(ErrorCode::timeout);
  if (!result || cache_.is_closed_) return;
  if (!locations_.empty()) {
    update_directories(*result);
    const bool is_directory_inode =
        locations_.back()->path.empty() && result->attributes && S_ISDIR(result->attributes->mode);
    is_directory_inode ? update_directory_inode(*result) : update_names(*result);
  }
  if (!result->attributes) return;
  if (const auto* create = std::get_if<operation::Create>(&request_.operation)) {
    if (result->was_created && result->attributes->uid == 0) cache_.inodes_.set_root_allowed(true);
    record_grant(create->location, *result);
  } else if (const auto* acquire = std::get_if<operation::AcquireLease>(&request_.operation)) {
    record_grant(result->binding_entry.value_or(acquire->location), *result);
  }
}

bool PendingChange::is_unaffected_by_others(const Slot& slot) const {
  return std::cmp_equal(slot.pending_count, std::ranges::count(slots_, &slot)) &&
         slot.change_version <= start_version_;
}

// A result shows the middle of its transaction, so only the order of the requests proves that the
// directory was covered by then.
bool PendingChange::may_store_name(const Location& location) {
  const LeasedDirectory* directory =
      location.path.empty() ? nullptr : cache_.find_coverage(location.base).directory;
  return directory != nullptr && directory->first_version <= start_version_ &&
         is_unaffected_by_others(cache_.get_slot(location.base, location.path));
}

// Updates the attributes of the directories whose names have changed.
void PendingChange::update_directories(const MutationResult& result) {
  for (const Location* location : locations_) {
    LeasedDirectory* directory = cache_.inodes_.find_leased_directory(location->base);
    if (directory == nullptr || location->path.empty() ||
        !has_changed_name(request_.operation, *location, result)) {
      continue;
    }
    const auto attributes =
        std::ranges::find(result.leased_directories, location->base, &Attributes::inode);
    if (attributes != result.leased_directories.end()) {
      LeaseCache::merge_attributes(*directory, *attributes, {start_version_, result.txid});
    } else if (result.txid >= directory->attributes_txid) {
      directory->has_current_attributes = false;
      directory->first_version = ++cache_.version_;
    }
  }
}

void PendingChange::update_directory_inode(const MutationResult& result) {
  const InodeId inode = result.attributes->inode;
  if (LeasedDirectory* directory = cache_.inodes_.find_leased_directory(inode)) {
    LeaseCache::merge_attributes(*directory, *result.attributes, {start_version_, result.txid});
  }
  if (!is_unaffected_by_others(cache_.get_slot(inode))) return cache_.distrust_lease(inode);
  if (auto* lease = cache_.find_trusted_lease(inode)) lease->attributes = *result.attributes;
}

// Stores what `result` proves about the affected names, and makes the others unknown.
void PendingChange::update_names(const MutationResult& result) {
  InodeCache& inodes = cache_.inodes_;
  Location name;
  for (const Location* location : locations_) {
    if (!name.path.empty()) inodes.set_name_unknown(name);
    const Location* entry =
        location->path.empty() ? inodes.find_covering_entry(location->base) : nullptr;
    name = entry != nullptr ? *entry : *location;
  }
  const Operation& change = request_.operation;
  const InodeId inode = result.attributes ? result.attributes->inode : InodeId{};
  // A rename between two links to one file leaves both.
  if (const auto* rename = std::get_if<operation::Rename>(&change);
      rename != nullptr && rename->mode != operation::RenameMode::exchange &&
      result.replaced_inode != inode && may_store_name(rename->source)) {
    inodes.set_name_absent(rename->source);
  }
  const bool is_removal = std::holds_alternative<operation::Unlink>(change) ||
                          std::holds_alternative<operation::RemoveDirectory>(change);
  if (std::holds_alternative<operation::RemoveDirectory>(change)) {
    cache_.distrust_lease(inode);
    cache_.grants_.erase(inode);  // The cluster has released it.
  }
  if (name.path.empty()) return;
  const bool may_store = result.attributes && may_store_name(name);
  if (may_store && is_removal) {
    inodes.set_name_absent(name);
  } else if (may_store && result.attributes->link_count > 0 &&
             is_unaffected_by_others(cache_.get_slot(inode))) {
    cache_.store_child(name, *result.attributes, {start_version_, result.txid}, result.was_created);
  } else {
    inodes.set_name_unknown(name);
  }
}

// `location` has a path if the directory's name is known.
void PendingChange::record_grant(const Location& location, const MutationResult& result) {
  if (result.lease_scope == LeaseScope::none || !cache_.adopt_epoch(result.lease_epoch)) return;
  if (result.lease_scope == LeaseScope::contents) return;  // It answers no query.
  const InodeId directory = result.attributes->inode;
  LeaseCache::Grant& grant = cache_.grants_[directory];
  grant.scope = std::max(grant.scope, result.lease_scope);

  // A mutation of unknown outcome cannot run after a request whose floor is above it.
  const bool is_trusted = request_.id.sequence_floor > cache_.unknown_sequence_ &&
                          is_unaffected_by_others(cache_.unresolved_slot_) &&
                          is_unaffected_by_others(cache_.get_slot(directory)) &&
                          is_unaffected_by_others(cache_.get_slot(location.base, location.path));
  if (!is_trusted) return;
  const InodeId other_spelling = cache_.find_leased_child(location.base, location.path);
  if (other_spelling != directory) cache_.distrust_lease(other_spelling);
  LeaseCache::TrustedLease& lease = cache_.trusted_leases_[directory];
  lease.txid = std::max(lease.txid, result.txid);
  lease.attributes = *result.attributes;
  if (!location.path.empty()) {
    lease.binding = location;
    cache_.leased_children_[LeaseCache::make_child_key(location.base, location.path)] = directory;
  }
  // Without its name, an own rename or removal of the directory would go unnoticed.
  if (!lease.binding.path.empty() || directory == kRootInode) {
    lease.reach = std::max(lease.reach, to_reach(result.lease_scope));
    lease.covers_renamed_files |= result.lease_scope >= LeaseScope::renamed_files;
  }
  cache_.store_directory(*result.attributes, nullptr, {start_version_, result.txid},
                         result.was_created);
  if (!result.was_created && lease.reach > 0)
    cache_.inodes_.add_current_version(*result.attributes);
}

}  // namespace quorumfs::client
