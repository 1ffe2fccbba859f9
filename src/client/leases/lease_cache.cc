#include "client/leases/lease_cache.h"

#include <unistd.h>

#include <algorithm>
#include <queue>

namespace quorumfs::client {

void LeaseCache::close() {
  is_closed_ = true;
  drop_leases();
}

std::optional<Result<Attributes>> LeaseCache::lookup(const Caller& caller, InodeId parent,
                                                     std::string_view name, Txid minimum_txid) {
  Lease* directory = find_trusted_lease(parent);
  if (directory == nullptr || directory->txid > minimum_txid || !is_plain_name(name) ||
      !inodes_.is_access_granted(caller, directory->attributes, X_OK, CallerDetail::partial)) {
    return std::nullopt;
  }
  directory->age = 0;
  if (Lease* child = find_child(parent, name); child != nullptr && child->txid <= minimum_txid) {
    child->age = 0;
    return child->attributes;
  }
  if (get_slot(parent, name).pending_count > 0) return std::nullopt;
  const std::optional<InodeId> child = inodes_.find_leased_name(parent, name);
  if (!child) return std::nullopt;
  if (*child == InodeId{}) return Result<Attributes>(ErrorCode::not_found);
  return find_file(caller, *child, F_OK, minimum_txid);
}

std::optional<Attributes> LeaseCache::find_file(const Caller& caller, InodeId inode,
                                                uint32_t access_mask, Txid minimum_txid) {
  const Attributes* file = inodes_.find_attributes(inode, Validator::lease);
  if (file == nullptr) return std::nullopt;
  const Location& entry = get_file_entry(inode);
  Lease* directory = find_trusted_lease(entry.base);
  if (directory == nullptr || directory->txid > minimum_txid ||
      !is_unchanged_since(entry, inode, version_) ||
      !inodes_.is_access_granted(caller, *file, access_mask, CallerDetail::partial)) {
    return std::nullopt;
  }
  directory->age = 0;
  return *file;
}

bool LeaseCache::grants_directory_access(const Caller& caller, InodeId directory,
                                         uint32_t access_mask, Txid minimum_txid) {
  const Lease* lease = find_trusted_lease(directory);
  // An own rmdir ends the trust only in a lease whose name is known.
  return lease != nullptr && !lease->binding.path.empty() && lease->txid <= minimum_txid &&
         inodes_.is_access_granted(caller, lease->attributes, access_mask, CallerDetail::partial);
}

void LeaseCache::record_file(const Location& location, const Attributes& file, uint64_t version,
                             Txid txid) {
  if (covers_response(location.base, version, txid) &&
      is_unchanged_since(location, file.inode, version)) {
    inodes_.set_leased_file(location, file);
  }
}

void LeaseCache::record_page(const DirectoryPage& page, uint64_t version, Txid txid) {
  if (!covers_response(page.directory, version, txid)) return;
  for (const DirectoryEntry& entry : page.entries) {
    const Location location{page.directory, entry.name};
    if (entry.attributes && is_unchanged_since(location, entry.inode, version)) {
      inodes_.set_leased_file(location, *entry.attributes);
    } else {
      inodes_.set_name_unknown(location);
    }
  }
  if (page.is_last) {
    inodes_.advance_listing(page.directory, std::nullopt);
  } else if (!page.entries.empty()) {
    inodes_.advance_listing(page.directory, page.entries.back().offset);
  }
}

std::optional<uint64_t> LeaseCache::get_listing_offset(InodeId directory) {
  return has_entries(directory) ? inodes_.get_listing_offset(directory) : std::nullopt;
}

void LeaseCache::extend_term(uint64_t epoch, MonotonicTime send_time) {
  if (adopt_epoch(epoch)) term_end_time_ = send_time + kLeaseTerm;
}

bool LeaseCache::has_binding(InodeId directory) {
  const Lease* lease = find_trusted_lease(directory);
  return lease != nullptr && !lease->binding.path.empty();
}

std::vector<InodeId> LeaseCache::age_leases(uint32_t max_age, size_t max_count) {
  std::vector<std::pair<uint32_t, InodeId>> unused;
  for (auto& [directory, lease] : leases_) {
    if (++lease.age > 1) unused.emplace_back(lease.age, directory);
  }
  std::priority_queue oldest(std::less<>(), std::move(unused));
  std::vector<InodeId> directories;
  while (!oldest.empty() &&
         (oldest.top().first > max_age || leases_.size() - directories.size() > max_count)) {
    directories.push_back(oldest.top().second);
    oldest.pop();
  }
  return directories;
}

LeaseCache::Lease* LeaseCache::find_trusted_lease(InodeId directory) {
  const auto entry = leases_.find(directory);
  if (entry == leases_.end()) return nullptr;
  Lease& lease = entry->second;
  return lease.is_trusted && unresolved_slot_.is_unchanged_since(lease.version) ? &lease : nullptr;
}

LeaseCache::Lease* LeaseCache::find_child(InodeId parent, std::string_view name) {
  const auto child = children_.find(std::pair(parent, std::string(name)));
  return child == children_.end() ? nullptr : find_trusted_lease(child->second);
}

// Returns true if the entries of `directory` have been leased ever since both the request at
// `version` and the transaction that its response shows.
bool LeaseCache::covers_response(InodeId directory, uint64_t version, Txid txid) {
  const Lease* lease = find_trusted_lease(directory);
  return lease != nullptr && lease->txid <= txid && lease->entries_version &&
         *lease->entries_version <= version && inodes_.has_leased_directory(directory);
}

bool LeaseCache::is_unchanged_since(const Location& location, InodeId inode, uint64_t version) {
  return get_slot(location.base, location.path).is_unchanged_since(version) &&
         get_slot(inode).is_unchanged_since(version);
}

void LeaseCache::distrust_lease(Lease& lease) {
  if (lease.entries_version) inodes_.remove_leased_directory(lease.attributes.inode);
  const auto child = children_.find(std::pair(lease.binding.base, lease.binding.path));
  if (child != children_.end() && child->second == lease.attributes.inode) children_.erase(child);
  lease = {};
}

void LeaseCache::drop_leases() {
  for (auto& [directory, lease] : leases_) distrust_lease(lease);
  leases_.clear();
  children_.clear();
}

// Returns false if `epoch` is obsolete.
bool LeaseCache::adopt_epoch(uint64_t epoch) {
  if (epoch > epoch_) {
    epoch_ = epoch;
    term_end_time_ = {};
    drop_leases();
  }
  return epoch == epoch_;
}

LeaseCache::Slot& LeaseCache::get_slot(InodeId base, std::string_view name) {
  return slots_[compute_checksum(name, to_underlying(base)) % slots_.size()];
}

}  // namespace quorumfs::client
