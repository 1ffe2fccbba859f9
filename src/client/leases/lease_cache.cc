// The functions of LeaseCache that keep the leases and answer from them.
#include "client/leases/lease_cache.h"

#include <unistd.h>

#include <algorithm>
#include <queue>

namespace quorumfs::client {

void LeaseCache::close() {
  is_closed_ = true;
  distrust_all_leases();
  grants_.clear();
}

std::optional<Result<Attributes>> LeaseCache::lookup(const Reader& reader, InodeId parent,
                                                     std::string_view name) {
  const Attributes* permissions = use_permissions(parent, reader.minimum_txid);
  if (permissions == nullptr || !is_plain_name(name) ||
      !inodes_.is_access_granted(reader.caller, *permissions, X_OK, reader.detail) ||
      get_slot(parent, name).pending_count > 0) {
    return std::nullopt;
  }
  const NameKey key(name, permissions->is_case_insensitive());
  std::optional<InodeId> child;
  const LeasedDirectory* directory = inodes_.find_leased_directory(parent);
  if (directory != nullptr && directory->first_txid <= reader.minimum_txid) {
    const auto entry =
        directory->children.find(absl::string_view(key.get_text().data(), key.get_text().size()));
    if (entry != directory->children.end()) child = entry->second;
    if (entry == directory->children.end() && directory->is_complete()) child = InodeId{};
  }
  if (child == InodeId{}) return Result<Attributes>(ErrorCode::not_found);
  if (!child) {
    child = find_leased_child(parent, name);
    const TrustedLease* lease = find_trusted_lease(*child);
    if (lease == nullptr || lease->txid > reader.minimum_txid ||
        !key.matches(lease->binding.path)) {
      return std::nullopt;
    }
  }
  if (const auto file = find_file(reader, *child, F_OK)) return file;
  permissions = use_permissions(*child, reader.minimum_txid);
  return permissions != nullptr ? std::optional(*permissions) : std::nullopt;
}

std::optional<Attributes> LeaseCache::find_file(const Reader& reader, InodeId inode,
                                                uint32_t access_mask) {
  const Slot& slot = get_slot(inode);
  if (slot.pending_count > 0) return std::nullopt;
  const Attributes* file = inodes_.find_covered_file(inode);
  Coverage coverage;
  if (file != nullptr) {
    const Location& entry = *inodes_.find_covering_entry(inode);
    if (get_slot(entry.base, entry.path).pending_count > 0) return std::nullopt;
    coverage = find_coverage(entry.base, reader.minimum_txid);
  } else if (slot.pending_child_count == 0) {
    coverage = find_coverage(inode, reader.minimum_txid);
    if (coverage.directory != nullptr && coverage.directory->has_current_attributes) {
      file = &coverage.directory->attributes;
    }
  }
  if (file == nullptr || coverage.directory == nullptr ||
      !inodes_.is_access_granted(reader.caller, *file, access_mask, reader.detail)) {
    return std::nullopt;
  }
  record_use(coverage.root);
  return *file;
}

std::optional<Attributes> LeaseCache::find_permissions(const Reader& reader, InodeId directory,
                                                       uint32_t access_mask) {
  // An own rmdir ends the trust only in a lease whose name is known.
  if (get_coverage(directory) == LeaseScope::binding && directory != kRootInode &&
      find_binding(directory) == nullptr) {
    return std::nullopt;
  }
  const Attributes* permissions = use_permissions(directory, reader.minimum_txid);
  if (permissions == nullptr ||
      !inodes_.is_access_granted(reader.caller, *permissions, access_mask, reader.detail)) {
    return std::nullopt;
  }
  return *permissions;
}

std::optional<FileVersion> LeaseCache::find_renamed_file(const Reader& reader, InodeId inode,
                                                         uint32_t access_mask) {
  const auto file = is_closed_ ? std::nullopt : inodes_.find_renamed_file(inode);
  if (!file || !inodes_.is_access_granted(reader.caller, file->version.attributes, access_mask,
                                          reader.detail)) {
    return std::nullopt;
  }
  record_use(file->directory);
  return file->version;
}

LeaseScope LeaseCache::get_coverage(InodeId directory) {
  const LeasedDirectory* leased = inodes_.find_leased_directory(directory);
  if (leased == nullptr) {
    const TrustedLease* lease = find_trusted_lease(directory);
    if (lease == nullptr) return LeaseScope::none;
    return lease->covers_renamed_files ? LeaseScope::renamed_files : LeaseScope::binding;
  }
  if (leased->reach > kFilesReach) return LeaseScope::subtree;
  return leased->reach == kFilesReach ? LeaseScope::files : LeaseScope::directory;
}

const Location* LeaseCache::find_binding(InodeId directory) {
  const TrustedLease* lease = find_trusted_lease(directory);
  return lease != nullptr && !lease->binding.path.empty() ? &lease->binding : nullptr;
}

void LeaseCache::extend_term(uint64_t epoch, MonotonicTime send_time) {
  if (adopt_epoch(epoch)) term_end_time_ = send_time + kLeaseTerm;
}

LeaseCache::Grant LeaseCache::get_grant(InodeId directory) const {
  const auto grant = grants_.find(directory);
  return grant == grants_.end() ? Grant() : grant->second;
}

std::vector<InodeId> LeaseCache::age_leases(uint32_t max_age, size_t max_count) {
  std::vector<std::pair<uint32_t, InodeId>> unused;
  for (auto& [directory, grant] : grants_) {
    if (++grant.age > 1) unused.emplace_back(grant.age, directory);
  }
  std::priority_queue oldest(std::less<>(), std::move(unused));
  std::vector<InodeId> directories;
  while (!oldest.empty() &&
         (oldest.top().first > max_age || grants_.size() - directories.size() > max_count)) {
    directories.push_back(oldest.top().second);
    oldest.pop();
  }
  return directories;
}

// The eviction of a directory uncovers all below it, so the walk also marks those above as used.
LeaseCache::Coverage LeaseCache::find_coverage(InodeId directory, Txid minimum_txid) {
  Coverage coverage{inodes_.find_leased_directory(directory), directory};
  if (coverage.directory == nullptr || coverage.directory->first_txid > minimum_txid) return {};
  for (const LeasedDirectory* each = coverage.directory; each->own_reach < each->reach;) {
    coverage.root = inodes_.find_covering_entry(coverage.root)->base;
    each = inodes_.find_leased_directory(coverage.root);
  }
  return coverage;
}

const Attributes* LeaseCache::use_permissions(InodeId directory, Txid minimum_txid) {
  if (get_slot(directory).pending_count > 0) return nullptr;
  if (const auto [leased, root] = find_coverage(directory, minimum_txid); leased != nullptr) {
    record_use(root);
    return &leased->attributes;
  }
  const TrustedLease* lease = find_trusted_lease(directory);
  if (lease == nullptr || lease->txid > minimum_txid) return nullptr;
  record_use(directory);
  return &lease->attributes;
}

void LeaseCache::record_use(InodeId root) {
  Grant& grant = grants_.at(root);
  ++grant.use_count;
  grant.age = 0;
}

LeaseCache::TrustedLease* LeaseCache::find_trusted_lease(InodeId directory) {
  const auto lease = trusted_leases_.find(directory);
  return lease == trusted_leases_.end() ? nullptr : &lease->second;
}

// An own change may name a directory in any spelling, even if nothing is known of its parent.
std::pair<InodeId, std::string> LeaseCache::make_child_key(InodeId parent, std::string_view name) {
  return {parent, std::string(NameKey(name, /*is_case_insensitive=*/true).get_text())};
}

// Returns zero unless `name` is the binding of a trusted lease, apart from letter case.
InodeId LeaseCache::find_leased_child(InodeId parent, std::string_view name) {
  const auto child = leased_children_.find(make_child_key(parent, name));
  return child == leased_children_.end() ? InodeId{} : child->second;
}

void LeaseCache::distrust_lease(InodeId directory) {
  const auto lease = trusted_leases_.extract(directory);
  if (!lease) return;
  leased_children_.erase(make_child_key(lease.mapped().binding.base, lease.mapped().binding.path));
  inodes_.end_own_lease(directory);
}

void LeaseCache::distrust_all_leases() {
  if (trusted_leases_.empty()) return;
  for (const auto& [directory, lease] : trusted_leases_) inodes_.end_own_lease(directory);
  trusted_leases_.clear();
  leased_children_.clear();
}

// Returns false if `epoch` is obsolete.
bool LeaseCache::adopt_epoch(uint64_t epoch) {
  if (epoch > epoch_) {
    epoch_ = epoch;
    term_end_time_ = {};
    distrust_all_leases();
    grants_.clear();
  }
  return epoch == epoch_;
}

LeaseCache::Slot& LeaseCache::get_slot(InodeId base, std::string_view name) {
  const NameKey key(name, /*is_case_insensitive=*/true);
  return slots_[compute_checksum(key.get_text(), to_underlying(base)) % slots_.size()];
}

}  // namespace quorumfs::client
