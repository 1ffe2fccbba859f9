// The functions of LeaseCache that store what nodes have answered.
#include <sys/stat.h>

#include "client/leases/lease_cache.h"

namespace quorumfs::client {

void LeaseCache::record_directory(const Attributes& directory, AnswerOrigin origin) {
  if (is_closed_ || !get_slot(directory.inode).is_unchanged_since(origin.version)) return;
  store_directory(directory, nullptr, origin);
  const LeasedDirectory* leased = inodes_.find_leased_directory(directory.inode);
  if (leased != nullptr && leased->attributes == directory) inodes_.add_current_version(directory);
}

void LeaseCache::record_attributes(const Location& location, const Attributes* file,
                                   AnswerOrigin origin) {
  if (is_plain_name(location.path) && find_storable_directory(location.base, origin) != nullptr) {
    if (file != nullptr) {
      record_child(location, *file, origin);
    } else if (get_slot(location.base, location.path).is_unchanged_since(origin.version)) {
      inodes_.set_name_absent(location);
    }
  }
  if (file != nullptr && S_ISDIR(file->mode)) record_directory(*file, origin);
}

void LeaseCache::record_renamed_file(const Location& location, const Attributes& file,
                                     AnswerOrigin origin) {
  if (!file.was_renamed || file.link_count != 1 || !is_plain_name(location.path)) return;
  const TrustedLease* lease = find_trusted_lease(location.base);
  if (lease != nullptr && lease->covers_renamed_files && lease->txid <= origin.txid &&
      get_coverage(location.base) < LeaseScope::files &&
      get_renamed_files_slot(location.base).is_unchanged_since(origin.version) &&
      get_slot(file.inode).is_unchanged_since(origin.version)) {
    inodes_.add_renamed_file({location.base, {origin.txid, file}});
  }
}

// A directory precedes its children, so it is covered by the time that its own entries follow.
void LeaseCache::record_inodes(std::span<const FetchedInode> inodes, AnswerOrigin origin) {
  if (trusted_leases_.empty()) return;
  absl::flat_hash_map<InodeId, const Attributes*> versions;
  for (const FetchedInode& inode : inodes) versions[inode.attributes.inode] = &inode.attributes;
  for (const FetchedInode& inode : inodes) {
    if (!S_ISDIR(inode.attributes.mode)) continue;
    record_directory(inode.attributes, origin);
    if (inode.entries) record_entries(inode.attributes.inode, *inode.entries, versions, origin);
  }
}

void LeaseCache::record_entries(InodeId directory, const EntryRange& range,
                                const absl::flat_hash_map<InodeId, const Attributes*>& versions,
                                AnswerOrigin origin) {
  for (const DirectoryEntry& entry : range.entries) {
    // Storing an entry may evict the directory.
    if (find_storable_directory(directory, origin) == nullptr) return;
    const Location location{directory, entry.name};
    if (const auto child = versions.find(entry.inode); child != versions.end()) {
      record_child(location, *child->second, origin);
    }
    const LeasedDirectory* leased = inodes_.find_leased_directory(directory);
    if (leased != nullptr && !leased->has_name(entry.name)) {
      inodes_.set_name_unknown(location);
    }
  }
  LeasedDirectory* leased = find_storable_directory(directory, origin);
  if (leased != nullptr && !leased->has_lost_names &&
      range.begin_offset <= leased->listing_offset) {
    leased->listing_offset = std::max(leased->listing_offset, range.end_offset);
  }
}

// Returns `directory` if it has been covered ever since the transaction of the answer, and has been
// told of each own change in it that the answer may lack.
LeasedDirectory* LeaseCache::find_storable_directory(InodeId directory, AnswerOrigin origin) {
  LeasedDirectory* leased = is_closed_ ? nullptr : find_coverage(directory, origin.txid).directory;
  const bool knows_own_changes =
      leased != nullptr &&
      std::min(leased->first_version, get_slot(directory).child_change_version) <= origin.version;
  return knows_own_changes ? leased : nullptr;
}

void LeaseCache::record_child(const Location& location, const Attributes& child,
                              AnswerOrigin origin) {
  if (get_slot(location.base, location.path).is_unchanged_since(origin.version) &&
      get_slot(child.inode).is_unchanged_since(origin.version)) {
    store_child(location, child, origin);
  }
}

// Requires that `location.base` is covered, and that no own mutation has changed the name or the
// inode since `origin`.
void LeaseCache::store_child(const Location& location, const Attributes& child, AnswerOrigin origin,
                             bool is_empty) {
  if (!S_ISDIR(child.mode)) return inodes_.set_leased_file(location, child);
  if (inodes_.find_leased_directory(location.base)->reach <= kFilesReach) {
    return inodes_.set_name_unknown(location);
  }
  store_directory(child, &location, origin, is_empty);
}

// Gives the directory the reach that it has by its own lease or through `covering_entry`. Requires
// that no own mutation has changed its inode since `origin`, other than through its names.
void LeaseCache::store_directory(const Attributes& attributes, const Location* covering_entry,
                                 AnswerOrigin origin, bool is_empty) {
  const InodeId inode = attributes.inode;
  const TrustedLease* lease = find_trusted_lease(inode);
  const Reach own_reach = lease != nullptr && lease->txid <= origin.txid ? lease->reach : 0;
  Reach reach = own_reach;
  if (covering_entry != nullptr) {
    const LeasedDirectory* parent = inodes_.find_leased_directory(covering_entry->base);
    reach = std::max(reach, get_child_reach(parent->reach));
  }
  const bool has_all_changes = get_slot(inode).child_change_version <= origin.version;
  LeasedDirectory* directory = inodes_.find_leased_directory(inode);
  if (directory == nullptr) {
    if (reach == 0) return;
    return inodes_.add_leased_directory(
        {.reach = reach,
         .own_reach = own_reach,
         .first_txid = origin.txid,
         .first_version = ++version_,
         .attributes = attributes,
         .attributes_txid = origin.txid,
         .has_current_attributes = has_all_changes,
         .listing_offset = is_empty && has_all_changes ? kEndOfDirectory : 0},
        covering_entry);
  }
  merge_attributes(*directory, attributes, origin);
  directory->own_reach = std::max(directory->own_reach, own_reach);
  if (reach > directory->reach) {
    // Earlier answers may show files that have changed before the wider lease covered them.
    directory->reach = reach;
    directory->first_txid = std::max(directory->first_txid, origin.txid);
    directory->first_version = ++version_;
  }
  if (covering_entry != nullptr) inodes_.link_leased_directory(inode, *covering_entry);
}

// Each own change of a covered directory returns its attributes, so the newest are the current ones
// unless a change ended before it was covered. Several results may be of one transaction.
void LeaseCache::merge_attributes(LeasedDirectory& directory, const Attributes& attributes,
                                  AnswerOrigin origin) {
  if (std::tie(origin.txid, attributes.change_time) <
      std::tie(directory.attributes_txid, directory.attributes.change_time)) {
    return;
  }
  directory.attributes = attributes;
  directory.attributes_txid = origin.txid;
  directory.has_current_attributes |= directory.first_version <= origin.version;
}

}  // namespace quorumfs::client
