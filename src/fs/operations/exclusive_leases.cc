#include "fs/operations/exclusive_leases.h"

#include <absl/container/flat_hash_set.h>

#include "fs/operations/lease_records.h"
#include "fs/operations/lease_suspensions.h"
#include "fs/operations/leases.h"
#include "fs/operations/quotas.h"
#include "fs/operations/totals.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr uint64_t kInodeRangeSize = 32 * kReservedInodeCount;
constexpr size_t kMaxInodeRangeCount = 16;

// Appends the leased directories from `directory` upward, until it meets one of `visited`.
void collect_roots(Transaction& transaction, InodeId directory,
                   absl::flat_hash_set<InodeId>& visited, std::vector<InodeId>& roots) {
  while (directory > kRootInode && visited.insert(directory).second) {
    if (!transaction.read_lease_summary(to_exclusive_id(directory)).is_empty()) {
      roots.push_back(directory);
    }
    const Result<Binding> binding = transaction.get_binding(directory);
    directory = binding ? binding->parent : InodeId{};
  }
}

bool is_in_leased_subtree(Transaction& transaction, InodeId directory) {
  absl::flat_hash_set<InodeId> visited;
  std::vector<InodeId> roots;
  collect_roots(transaction, directory, visited, roots);
  return std::ranges::any_of(roots, [&](InodeId root) {
    return has_other_holders(transaction, {}, to_exclusive_id(root), LeaseScope::subtree);
  });
}

// A `limit` of zero is none.
void apply_limit(uint64_t& available, uint64_t limit, __uint128_t usage) {
  if (limit == 0) return;
  available = std::min(available, usage < limit ? limit - static_cast<uint64_t>(usage) : 0);
}

InodeRange reserve_inode_range(Transaction& transaction, SessionId id) {
  Session session = *transaction.find_session(id);
  if (session.batch_inodes.size() == kMaxInodeRangeCount) return {};
  const uint64_t begin = transaction.get_volume().reserve_inodes(kInodeRangeSize);
  const InodeRange range{begin, begin + kInodeRangeSize};
  session.batch_inodes.push_back(range);
  transaction.put_session(id, session);
  return range;
}

}  // namespace

bool has_exclusive_lease(Reader& reader, InodeId directory) {
  return reader.has_record(make_key(to_exclusive_id(directory), LeaseStatePart::summary));
}

bool holds_exclusive_lease(Reader& reader, SessionId session, InodeId directory) {
  const std::optional<Session> holder = reader.find_session(session);
  if (!holder) return false;
  const Lease lease{to_exclusive_id(directory), LeaseScope::subtree, session, holder->lease_epoch};
  return reader.has_record(lease.get_key());
}

std::vector<InodeId> list_changed_subtrees(Transaction& transaction) {
  std::vector<InodeId> roots;
  if (transaction.get_volume().exclusive_lease_count == 0) return roots;
  absl::flat_hash_set<InodeId> visited;
  for (const auto& [kind, directory] : transaction.get_changes()) {
    if (kind == NotedChangeKind::member || kind == NotedChangeKind::directory) {
      collect_roots(transaction, directory, visited, roots);
    }
  }
  return roots;
}

OperationResult describe_subtrees(const OperationContext& context, std::span<const InodeId> roots,
                                  bool reserves_inodes) {
  Transaction& transaction = context.transaction;
  const Volume& volume = transaction.get_volume();
  SubtreeState state{transaction.get_time(), volume.is_reserve_in_use ? 0 : UINT64_MAX, UINT64_MAX};
  apply_limit(state.available_bytes, volume.capacity_bytes, volume.get_used_bytes());
  apply_limit(state.available_bytes, volume.max_embedded_bytes, volume.get_embedded_bytes());
  for (const InodeId root : roots) {
    for (const Quota& quota : QFS_TRY(read_quotas(transaction, root))) {
      apply_limit(state.available_bytes, get_byte_limit(quota), get_total_size(quota.usage));
      apply_limit(state.available_file_count, quota.max_file_count, quota.usage.file_count);
    }
  }
  if (reserves_inodes) state.reserved_inodes = reserve_inode_range(transaction, context.session);
  MutationResult result{.lease_epoch =
                            transaction.find_session(context.session)->get_reported_lease_epoch()};
  result.subtree_state = state;
  return result;
}

OperationResult run_operation(const OperationContext& context,
                              const operation::AcquireSubtree& acquire) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_semantics(kExclusiveLeaseSemanticsVersion) ||
      transaction.get_volume().semantics_version != acquire.semantics_version) {
    return ErrorCode::not_supported;
  }
  // The holder does not predict how such a credential changes its callers.
  if (context.caller.confinement && context.caller.confinement->has_uid_range())
    return ErrorCode::not_supported;
  const Inode directory =
      QFS_TRY(resolve_location(transaction, context.caller, {acquire.directory}));
  if (!directory.is_directory()) return ErrorCode::not_directory;
  if (directory.is_orphan()) return ErrorCode::not_found;
  QFS_TRY(check_access(transaction, context.caller, directory, W_OK | X_OK));
  // A dead holder of the root would delay every change in the volume.
  if (directory.id == kRootInode ||
      !accepts_more_leases(*transaction.find_session(context.session)) ||
      is_in_leased_subtree(transaction, directory.id) ||
      find_unsuspended_scope(transaction, context.session, directory.id, LeaseScope::subtree) !=
          LeaseScope::subtree) {
    return ErrorCode::would_block;
  }
  Lease lease = read_lease(transaction, to_exclusive_id(directory.id), context.session);
  lease.scope = LeaseScope::subtree;
  add_lease(transaction, lease, /*confirmed_txid=*/0);
  MutationResult result =
      QFS_TRY(describe_subtrees(context, {&directory.id, 1}, acquire.reserves_inodes));
  result.binding_entry = find_binding_entry(context, directory);
  return result;
}

}  // namespace quorumfs::fs
