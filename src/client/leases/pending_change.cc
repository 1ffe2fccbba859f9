#include "client/leases/pending_change.h"

#include <algorithm>
#include <utility>

namespace quorumfs::client {

PendingChange::PendingChange(LeaseCache& cache, const MutateRequest& request)
    : cache_(cache), request_(request), start_version_(cache.version_) {
  const auto begin_change = [this]<typename T>(const T& change) {
    if constexpr (std::same_as<T, operation::Link> || std::same_as<T, operation::Rename>) {
      hold_location(change.source);
    }
    if constexpr (std::same_as<T, operation::RemoveTree>) {
      return hold_slot(cache_.unresolved_slot_);  // Its result does not list the removed names.
    }
    if constexpr (requires { change.destination; }) hold_location(change.destination);
    if constexpr (requires { change.location; } && !std::same_as<T, operation::AcquireLease>) {
      hold_location(change.location);
    }

    if constexpr (std::same_as<T, operation::Rename> ||
                  std::same_as<T, operation::RemoveDirectory>) {
      for (const Location* location : locations_) change_binding(*location);
    } else if constexpr (requires { change.location; }) {
      if (changes_permissions(request_.operation)) change_binding(change.location);
    } else if constexpr (std::same_as<T, operation::ReleaseLeases>) {
      for (const InodeId directory : change.inodes) {
        hold_slot(cache_.get_slot(directory));
        if (auto lease = cache_.leases_.extract(directory)) cache_.distrust_lease(lease.mapped());
      }
    }
  };
  std::visit(begin_change, request.operation);
}

PendingChange::~PendingChange() {
  if (slots_.empty()) return;
  const uint64_t version = ++cache_.version_;
  for (Slot* slot : slots_) {
    --slot->pending_count;
    slot->change_version = version;
  }
  for (const Location* location : locations_) {
    cache_.get_slot(location->base).child_change_version = version;
  }
  if (is_outcome_known_) return;
  cache_.unknown_sequence_ = std::max(cache_.unknown_sequence_, request_.id.sequence);
  cache_.unresolved_slot_.change_version = version;  // Distrusts every lease.
}

void PendingChange::hold_location(const Location& location) {
  if (!location.path.empty() && !is_plain_name(location.path)) {
    return hold_slot(cache_.unresolved_slot_);
  }
  locations_.push_back(&location);
  hold_slot(cache_.get_slot(location.base, location.path));
}

void PendingChange::hold_slot(Slot& slot) {
  ++slot.pending_count;
  slots_.push_back(&slot);
}

void PendingChange::change_binding(const Location& location) {
  auto* lease = location.path.empty() ? cache_.find_trusted_lease(location.base)
                                      : cache_.find_child(location.base, location.path);
  if (lease != nullptr) cache_.distrust_lease(*lease);
  // The name may refer to a directory that was leased by its inode alone.
  if (changes_permissions(request_.operation) && !location.path.empty()) {
    hold_slot(cache_.unresolved_slot_);
  }
}

void PendingChange::record_result(const Result<MutationResult>& result) {
  is_outcome_known_ = !result.has_error(ErrorCode::timeout);
  if (!result || cache_.is_closed_) return;
  if (!locations_.empty()) update_entries(*result);
  if (!result->attributes) return;
  if (const auto* create = std::get_if<operation::Create>(&request_.operation)) {
    if (result->was_created && result->attributes->uid == 0) cache_.inodes_.set_root_allowed(true);
    record_grant(create->location, *result);
  } else if (const auto* acquire = std::get_if<operation::AcquireLease>(&request_.operation)) {
    record_grant(acquire->location, *result);
  }
}

bool PendingChange::is_unaffected_by_others(const Slot& slot) const {
  return std::cmp_equal(slot.pending_count, std::ranges::count(slots_, &slot)) &&
         slot.change_version <= start_version_;
}

bool PendingChange::may_store_result(const Location& location, Txid txid) {
  return !location.path.empty() && cache_.covers_response(location.base, start_version_, txid) &&
         is_unaffected_by_others(cache_.get_slot(location.base, location.path));
}

// Makes every affected name unknown, and then stores what `result` proves.
void PendingChange::update_entries(const MutationResult& result) {
  InodeCache& inodes = cache_.inodes_;
  Location name;
  for (const Location* location : locations_) {
    const Location* entry =
        location->path.empty() ? inodes.find_covering_entry(location->base) : nullptr;
    name = entry != nullptr ? *entry : *location;
    if (!name.path.empty()) inodes.set_name_unknown(name);
  }
  if (!result.attributes) return;

  const Operation& change = request_.operation;
  const InodeId inode = result.attributes->inode;
  // A rename between two links to one file leaves both.
  if (const auto* rename = std::get_if<operation::Rename>(&change);
      rename != nullptr && rename->mode != operation::RenameMode::exchange &&
      result.replaced_inode != inode && may_store_result(rename->source, result.txid)) {
    inodes.set_name_absent(rename->source);
  }
  if (!may_store_result(name, result.txid)) return;
  if (std::holds_alternative<operation::Unlink>(change) ||
      std::holds_alternative<operation::RemoveDirectory>(change)) {
    inodes.set_name_absent(name);
  } else if (result.attributes->link_count > 0 && is_unaffected_by_others(cache_.get_slot(inode))) {
    inodes.set_leased_file(name, *result.attributes);
  }
}

void PendingChange::record_grant(const Location& location, const MutationResult& result) {
  if (result.lease_scope == LeaseScope::none || !cache_.adopt_epoch(result.lease_epoch)) return;
  if (result.lease_scope == LeaseScope::contents) return;  // It answers no query.
  const InodeId directory = result.attributes->inode;
  LeaseCache::Lease& lease = cache_.leases_[directory];

  // A mutation of unknown outcome cannot run after a request whose floor is above it.
  const bool is_trusted = request_.id.sequence_floor > cache_.unknown_sequence_ &&
                          is_unaffected_by_others(cache_.unresolved_slot_) &&
                          is_unaffected_by_others(cache_.get_slot(directory)) &&
                          is_unaffected_by_others(cache_.get_slot(location.base, location.path));
  if (!is_trusted) return;
  if (!cache_.has_attributes(directory)) {
    cache_.distrust_lease(lease);
    lease = {.is_trusted = true, .version = start_version_, .attributes = *result.attributes};
  }
  lease.txid = std::max(lease.txid, result.txid);
  if (!location.path.empty() && lease.binding.path.empty()) {
    lease.binding = location;
    cache_.children_[{location.base, location.path}] = directory;
  }
  if (result.lease_scope == LeaseScope::files &&
      !(lease.entries_version && cache_.inodes_.has_leased_directory(directory))) {
    const bool is_empty =
        result.was_created && cache_.get_slot(directory).child_change_version <= start_version_;
    lease.entries_version = ++cache_.version_;
    cache_.inodes_.add_leased_directory(directory, /*is_complete=*/is_empty);
  }
}

}  // namespace quorumfs::client
