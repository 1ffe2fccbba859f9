#include "fs/operations/orphans.h"

#include "fs/operations/extent_changes.h"
#include "fs/operations/lease_suspensions.h"
#include "fs/operations/quotas.h"
#include "fs/operations/totals.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/semantics_version.h"

namespace quorumfs::fs {
namespace {

// In one command.
constexpr size_t kMaxReclaimedOrphanCount = 192;
constexpr size_t kMaxReclaimWriteCount = 1024;

constexpr size_t kMaxDeletedRecordCount = 64;  // In one step.

struct QueuedOrphan {
  Txid txid = 0;
  InodeId inode{};

  Key get_key() const { return Key(KeySpace::orphan, txid, inode); }
};

// The attributes go first, so that nobody reads a file that has lost only some of its extents.
void delete_inode(Transaction& transaction, Inode inode) {
  release_orphan_charge(transaction, inode);
  Volume& volume = transaction.get_volume();
  --volume.inode_count;
  volume.orphan_bytes -= inode.allocated_size;
  volume.inline_bytes -= inode.xattr_bytes;
  if (inode.is_directory() && inode.directory->has_quota) --volume.quota_count;
  transaction.erase_inode(inode);
  if (const Key key = make_key(inode.id, InodePart::former_ancestors);
      transaction.has_record(key)) {
    transaction.erase_record(key);
  }
  if (inode.is_directory()) {
    transaction.erase_record(Key(KeySpace::totals, inode.id));
    erase_suspensions(transaction, inode.id);
  }

  const bool has_only_attributes = inode.is_regular() && inode.allocated_size == 0 &&
                                   inode.xattr_bytes == 0 && !inode.has_pending_punches;
  if (has_only_attributes || continue_deleting_records(transaction, inode.id)) return;
  transaction.put_key(Key(KeySpace::job, JobKind::delete_records, inode.id));
}

// Returns false if `orphan` has to wait for a later command.
Result<bool> reclaim_orphan(Transaction& transaction, const QueuedOrphan& orphan) {
  Result<Inode> inode = transaction.get_inode(orphan.inode);
  // Journaled deltas reach the former ancestors of a directory through its record.
  if (inode && inode->is_directory() &&
      orphan.txid > transaction.get_volume().journal.settled_txid) {
    QFS_TRY(settle_next_shard(transaction));
    return false;
  }
  transaction.erase_record(orphan.get_key());
  if (transaction.has_prefix(Key(KeySpace::opener, orphan.inode))) {
    transaction.put_key(Key(KeySpace::open_orphan, orphan.inode));
    if (inode && inode->orphan_quota != InodeId{}) {
      QFS_TRY(charge_orphan(transaction, *inode, /*checks_limit=*/false));
      transaction.put_inode(*inode);
    }
  } else if (inode) {
    delete_inode(transaction, *inode);
  }
  return true;  // Also after a miss, so that the misses of many orphans load together.
}

}  // namespace

void add_orphan(Transaction& transaction, const Inode& inode) {
  transaction.put_key(QueuedOrphan{transaction.get_txid(), inode.id}.get_key());
  transaction.get_volume().orphan_bytes += inode.allocated_size;
  if (transaction.has_semantics(kConfinementSemanticsVersion) &&
      transaction.has_prefix(Key(KeySpace::opener, inode.id))) {
    save_former_ancestors(transaction, inode);
  }
}

void save_former_ancestors(Transaction& transaction, const Inode& orphan) {
  std::vector<InodeId> ancestors;
  const auto add_ancestor = [&](const Inode& directory) {
    ancestors.push_back(directory.id);
    return true;
  };
  if (!visit_ancestors(transaction, orphan.get_parent(), add_ancestor)) return;
  ancestors.erase(ancestors.begin(),
                  ancestors.end() - std::min(ancestors.size(), kMaxConfinementDepth + 1));
  transaction.put_value(make_key(orphan.id, InodePart::former_ancestors), ancestors);
}

void add_unnamed_file(Transaction& transaction, const Inode& inode, SessionId session) {
  transaction.put_inode(inode);
  transaction.put_key(Key(KeySpace::open_orphan, inode.id));
  add_opener(transaction, inode.id, session);
}

Status remove_unnamed_file(Transaction& transaction, const Inode& inode, SessionId session) {
  const Key key(KeySpace::open_orphan, inode.id);
  if (!transaction.has_record(key) ||
      !transaction.has_record(Key(KeySpace::opener, inode.id, session))) {
    return ErrorCode::not_found;
  }
  transaction.erase_record(key);
  remove_opener(transaction, inode.id, session);
  transaction.get_volume().orphan_bytes -= inode.allocated_size;
  return {};
}

void add_opener(Transaction& transaction, InodeId inode, SessionId session, Txid min_open_txid) {
  const Key key(KeySpace::opener, inode, session);
  min_open_txid == 0 ? transaction.put_key(key) : transaction.put_value(key, min_open_txid);
  transaction.put_key(make_key(session, SessionPart::open_inode, inode));
}

void remove_opener(Transaction& transaction, InodeId inode, SessionId session) {
  transaction.erase_record(Key(KeySpace::opener, inode, session));
  transaction.erase_record(make_key(session, SessionPart::open_inode, inode));
  if (const Key key(KeySpace::open_orphan, inode); transaction.has_record(key)) {
    transaction.erase_record(key);
    transaction.put_key(QueuedOrphan{transaction.get_txid(), inode}.get_key());
  }
}

Status reclaim_orphans(Transaction& transaction, Txid watermark) {
  std::vector<QueuedOrphan> orphans;
  transaction.scan_prefix(Key(KeySpace::orphan), [&](KeyParser key, std::string_view) {
    const QueuedOrphan orphan{key.read_integer(), key.read_integer<InodeId>()};
    if (orphan.txid > watermark || orphan.txid == transaction.get_txid()) return false;
    orphans.push_back(orphan);
    return orphans.size() < kMaxReclaimedOrphanCount;
  });
  const size_t max_write_count = transaction.get_write_count() + kMaxReclaimWriteCount;
  for (const QueuedOrphan& orphan : orphans) {
    if (transaction.get_write_count() >= max_write_count) break;
    if (!QFS_TRY(reclaim_orphan(transaction, orphan))) break;
  }
  return {};
}

bool continue_deleting_records(Transaction& transaction, InodeId inode) {
  const Key prefix(KeySpace::inode, inode);
  const Key extent_prefix(prefix, InodePart::extent);
  absl::InlinedVector<std::pair<std::string, std::string_view>, 4> records;
  const auto collect_record = [&](const btree::RecordView& record) {
    records.emplace_back(record.key, record.value);
    return records.size() < kMaxDeletedRecordCount;
  };
  transaction.get_source().scan_records(prefix, prefix.get_prefix_end(), collect_record);
  for (const auto& [key, bytes] : records) {
    transaction.erase_record(key);
    if (!key.starts_with(extent_prefix)) continue;
    if (const auto value = transaction.decode_value<ExtentValue>(bytes)) {
      KeyParser suffix(std::string_view(key).substr(std::string_view(extent_prefix).size()));
      release_extent(transaction, inode, {suffix.read_integer(), *value});
    }
  }
  return records.size() < kMaxDeletedRecordCount;
}

}  // namespace quorumfs::fs
