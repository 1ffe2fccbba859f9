#include "fs/operations/inodes.h"

#include <dirent.h>

#include "fs/operations/directory_entries.h"
#include "fs/operations/link_attribution.h"
#include "fs/operations/orphans.h"
#include "fs/operations/quotas.h"
#include "fs/operations/totals.h"

namespace quorumfs::fs {
namespace {

constexpr uint32_t kMaxLinkCount = 65000;
constexpr uint64_t kDirectorySize = 4096;

// A directory reserves as many inode numbers at a time as it has entries, within these bounds.
constexpr uint64_t kMinReservationSize = 64;
constexpr uint64_t kMaxReservationSize = 4096;

InodeId take_inode_number(Volume& volume, DirectoryState& directory) {
  if (directory.reserved_inode_count == 0) {
    directory.reserved_inode_count =
        std::clamp(directory.entry_count, kMinReservationSize, kMaxReservationSize);
    directory.next_inode = volume.reserve_inodes(directory.reserved_inode_count);
  }
  --directory.reserved_inode_count;
  return InodeId{directory.next_inode++};
}

// Sets the change time, stores `inode`, and notes the change in its own totals or in those above
// its secondary links. The caller accounts for the primary link.
void store_changed_inode(Transaction& transaction, Inode& inode,
                         ClaimScope scope = ClaimScope::all) {
  transaction.add_changed_inode(inode, scope);
  transaction.add_member_change(inode);
  inode.change_time = transaction.get_time();
  transaction.put_inode(inode);
  if (inode.is_orphan()) return;
  if (inode.is_directory()) return transaction.add_totals_delta(inode.id, {});
  attribute_change_to_links(transaction, inode);
}

// No lease covers a file with several links, so a change has only one chain of ancestors to check.
void note_file_change(Transaction& transaction, const Inode& file) {
  if (file.link_count == 1) transaction.add_change({NotedChangeKind::file, file.get_parent()});
}

void note_renamed_file_change(Transaction& transaction, const Inode& file) {
  if (file.was_renamed && file.link_count <= 1) {
    transaction.add_change({NotedChangeKind::renamed_file, file.get_parent()});
  }
}

// An access ACL can change while the Permissions stay equal.
bool may_change_access(const Inode& previous, const Inode& inode) {
  return inode.has_access_acl || inode.get_permissions() != previous.get_permissions();
}

void note_directory_change(Transaction& transaction, const Inode& previous,
                           const Inode& directory) {
  transaction.add_change({NotedChangeKind::directory, directory.id});
  if (may_change_access(previous, directory)) {
    transaction.add_change({NotedChangeKind::binding, directory.id});
  }
}

Status charge_directory(Transaction& transaction, InodeId directory, const Totals& change) {
  transaction.add_totals_delta(directory, change);
  return charge_quotas(transaction, directory, change);
}

// Moves the totals and the quota usage of `inode` to the directory of `link`.
Status change_primary_link(Transaction& transaction, Inode& inode, const Link& link) {
  const InodeId old_parent = std::exchange(inode.primary_link, link).directory;
  if (old_parent == link.directory) return {};
  // Journaled deltas below a directory will reach its new ancestors by themselves.
  Totals totals = get_own_totals(inode);
  if (inode.is_directory()) totals += read_settled_totals(transaction, inode.id);
  transaction.add_totals_delta(old_parent, -totals);
  transaction.add_totals_delta(link.directory, totals);
  return transfer_quotas(transaction, inode, old_parent, link.directory);
}

Key make_link_key(const Inode& inode, const Link& link) {
  return make_key(inode.id, InodePart::link, link.directory, link.entry_offset);
}

// Accounts in its directory for the `entry` of `link`, which was added (+1) or removed (-1).
Status count_entry(Transaction& transaction, const Link& link, const StoredEntry& entry,
                   int change) {
  Inode parent = QFS_TRY(transaction.get_inode(link.directory));
  parent.directory->entry_count += change;
  if (entry.file_type == DT_DIR) {
    parent.link_count += change;
    transaction.invalidate_binding(link, entry.inode);
  }
  transaction.add_changed_entry(
      parent, {std::string(entry.name), link.entry_offset, change > 0 ? entry.inode : InodeId{},
               static_cast<uint32_t>(DTTOIF(entry.file_type))});
  parent.modify_time = parent.change_time = transaction.get_time();
  transaction.put_inode(parent);
  transaction.add_change({NotedChangeKind::directory, parent.id});
  return {};
}

Result<Link> insert_entry(Transaction& transaction, const ResolvedName& name, const Inode& inode) {
  const InodeId directory = name.parent.id;
  const uint64_t name_hash = hash_name(name.parent.make_name_key(name.name).get_text());
  EntryBucket bucket = transaction.read_bucket(directory, name_hash);
  StoredEntry entry{0, static_cast<uint8_t>(IFTODT(inode.mode)), inode.id, name.name};
  while (entry.slot < bucket.size() && bucket[entry.slot].slot == entry.slot) ++entry.slot;
  if (entry.slot >= kBucketSlotCount) return ErrorCode::no_space;
  bucket.insert(bucket.begin() + entry.slot, entry);
  transaction.put_value(make_key(directory, InodePart::entry, name_hash), bucket);
  const Link link{directory, entry.get_offset(name_hash)};
  QFS_TRY(count_entry(transaction, link, entry, +1));
  return link;
}

void add_secondary_link(Transaction& transaction, const Inode& inode, const Link& link) {
  transaction.put_key(make_link_key(inode, link));
  transaction.add_totals_delta(inode.get_parent(), {});
}

// Removes the back-reference `link` of a file that has others.
Status remove_one_of_links(Transaction& transaction, Inode& inode, const Link& link) {
  if (link != inode.primary_link) {
    transaction.erase_record(make_link_key(inode, link));
    transaction.add_totals_delta(inode.get_parent(), {});
    return {};
  }
  const std::vector<Link> successors = list_secondary_links(transaction, inode, 1);
  if (successors.empty()) return ErrorCode::corruption;
  transaction.erase_record(make_link_key(inode, successors.front()));
  return change_primary_link(transaction, inode, successors.front());
}

}  // namespace

Result<Inode> allocate_inode(Transaction& transaction, InodeId parent, uint32_t mode,
                             InodeId reserved_inode) {
  const WallTime now = transaction.get_time();
  Inode inode{.mode = mode, .access_time = now, .modify_time = now, .change_time = now};
  Volume& volume = transaction.get_volume();
  ++volume.inode_count;
  if (S_ISDIR(mode)) {
    inode.directory.emplace();
    inode.size = kDirectorySize;
  }
  if (reserved_inode != InodeId{}) {
    inode.id = reserved_inode;
  } else if (S_ISDIR(mode)) {
    // The first number of its own reservation puts its entries next to its first files.
    inode.id = take_inode_number(volume, *inode.directory);
  } else {
    Inode parent_inode = QFS_TRY(transaction.get_inode(parent));
    inode.id = take_inode_number(volume, *parent_inode.directory);
    transaction.put_inode(parent_inode);
  }
  transaction.add_changed_inode(inode, ClaimScope::all, /*is_new=*/true);
  return inode;
}

Status create_root_directory(Transaction& transaction) {
  Inode root = QFS_TRY(allocate_inode(transaction, InodeId{}, S_IFDIR | S_ISVTX | ACCESSPERMS));
  root.link_count = 2;
  transaction.put_inode(root);
  return {};
}

Status add_link(Transaction& transaction, const ResolvedName& name, Inode& inode) {
  if (inode.link_count >= kMaxLinkCount) return ErrorCode::too_many_links;
  const Link link = QFS_TRY(insert_entry(transaction, name, inode));
  note_renamed_file_change(transaction, inode);
  if (inode.link_count == 0) {
    inode.primary_link = link;
    QFS_TRY(charge_directory(transaction, link.directory, get_own_totals(inode)));
  } else {
    QFS_TRY(check_link_quotas(transaction, inode, inode.get_parent(), link.directory));
    note_file_change(transaction, inode);
    add_secondary_link(transaction, inode, link);
  }
  inode.link_count += inode.is_directory() ? 2 : 1;
  store_changed_inode(transaction, inode);
  return {};
}

Status remove_link(Transaction& transaction, const ResolvedName& name, Inode& inode) {
  const Link link = QFS_TRY(detach_link(transaction, name));
  if (inode.is_directory() || inode.link_count == 1) {
    QFS_TRY(charge_directory(transaction, link.directory, -get_own_totals(inode)));
    inode.link_count = 0;
    QFS_TRY(select_orphan_quota(transaction, inode));
    if (inode.is_directory()) transaction.add_change({NotedChangeKind::removal, inode.id});
    add_orphan(transaction, inode);
  } else {
    QFS_TRY(remove_one_of_links(transaction, inode, link));
    --inode.link_count;
  }
  store_changed_inode(transaction, inode);
  return {};
}

Result<Link> detach_link(Transaction& transaction, const ResolvedName& name) {
  const InodeId directory = name.parent.id;
  const NameKey name_key = name.parent.make_name_key(name.name);
  const uint64_t name_hash = hash_name(name_key.get_text());
  EntryBucket bucket = transaction.read_bucket(directory, name_hash);
  const auto* position = std::ranges::find_if(
      bucket, [&](const StoredEntry& entry) { return name_key.matches(entry.name); });
  if (position == bucket.end()) return ErrorCode::not_found;
  const StoredEntry entry = *position;
  bucket.erase(position);

  const Key key = make_key(directory, InodePart::entry, name_hash);
  bucket.empty() ? transaction.erase_record(key) : transaction.put_value(key, bucket);
  const Link link{directory, entry.get_offset(name_hash)};
  QFS_TRY(count_entry(transaction, link, entry, -1));
  transaction.add_totals_delta(directory, {});
  return link;
}

Status attach_link(Transaction& transaction, const ResolvedName& name, Inode& inode,
                   const Link& old_link) {
  const Link link = QFS_TRY(insert_entry(transaction, name, inode));
  if (inode.is_directory()) {
    transaction.add_change({NotedChangeKind::binding, inode.id});
    transaction.add_change({NotedChangeKind::position, inode.id});
  }
  if (link.directory != old_link.directory) note_renamed_file_change(transaction, inode);
  inode.was_renamed = inode.is_regular() && transaction.has_semantics(2);
  if (old_link == inode.primary_link) {
    QFS_TRY(change_primary_link(transaction, inode, link));
  } else {
    QFS_TRY(check_link_quotas(transaction, inode, old_link.directory, link.directory));
    transaction.erase_record(make_link_key(inode, old_link));
    add_secondary_link(transaction, inode, link);
  }
  store_changed_inode(transaction, inode);
  return {};
}

Status update_inode(Transaction& transaction, const Inode& previous, Inode& inode) {
  const int64_t xattr_change = int64_t{inode.charged_xattr_bytes} - previous.charged_xattr_bytes;
  if (inode.is_orphan() && (inode.size != previous.size || xattr_change != 0)) {
    QFS_TRY(charge_orphan(transaction, inode, inode.size > previous.size || xattr_change > 0));
  }
  const bool changes_access = may_change_access(previous, inode);
  const bool changes_reads = changes_access || inode.size != previous.size ||
                             inode.content_version != previous.content_version;
  const ClaimScope scope = changes_access ? ClaimScope::all : ClaimScope::contents;
  store_changed_inode(transaction, inode,
                      changes_reads && inode.was_renamed ? ClaimScope::renamed_file : scope);
  if (inode.is_directory()) transaction.invalidate_binding(inode.primary_link, inode.id);
  if (changes_reads) note_renamed_file_change(transaction, inode);
  if (inode.is_orphan()) return {};
  if (inode.is_directory()) {
    note_directory_change(transaction, previous, inode);
    if (xattr_change == 0 || inode.id == kRootInode) return {};
  } else {
    note_file_change(transaction, inode);
  }
  return charge_directory(transaction, inode.get_parent(),
                          {.byte_count = static_cast<int64_t>(inode.size - previous.size),
                           .xattr_byte_count = xattr_change});
}

}  // namespace quorumfs::fs
