#include "fs/operations/ancestry.h"

#include "fs/schema/path_resolution.h"

namespace quorumfs::fs {

Result<Ancestry> read_ancestry(Transaction& transaction, InodeId directory) {
  const Volume& volume = transaction.get_volume();
  if (volume.quota_count == 0 && volume.subtree_lease_count == 0) return Ancestry();
  if (const Ancestry* known = transaction.find_ancestry(directory)) return *known;

  Ancestry ancestry;
  if (volume.quota_count != 0) {
    QFS_TRY(visit_ancestors(transaction, directory, [&](const Inode& ancestor) {
      if (ancestor.directory->has_quota) ancestry.quotas.push_back(ancestor.id);
      return true;
    }));
  }
  InodeId ancestor = volume.subtree_lease_count != 0 ? directory : kRootInode;
  for (size_t distance = 0; ancestor != kRootInode; ++distance) {
    if (transaction.read_lease_summary(ancestor).subtree.count != 0) {
      ancestry.leased_subtrees.push_back(ancestor);
    }
    if (distance == kMaxSubtreeDepth) break;
    ancestor = QFS_TRY(transaction.get_binding(ancestor)).parent;  // Needs no inode record.
  }
  transaction.add_ancestry(directory, ancestry);
  return ancestry;
}

}  // namespace quorumfs::fs
