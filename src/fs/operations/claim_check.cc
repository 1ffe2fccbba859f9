#include "fs/operations/claim_check.h"

#include "fs/schema/claims.h"

namespace quorumfs::fs {
namespace {

// A claim that nobody contends lasts so long that a slow writer rarely waits for it again.
constexpr Duration kMaxIdleTime = 60s;
constexpr Duration kUseTimeResolution = 500ms;
// A session that claims again within this time claims blocks, twice as many each time.
constexpr Duration kEscalationInterval = 1s;
constexpr uint64_t kMaxClaimedBlockCount = 64;
constexpr uint64_t kMaxNeighborCount = 256;  // Of the claims that one search examines.
constexpr uint64_t kMaxWindowNodeCount = 1024;
constexpr size_t kMaxReportedChangeCount = 4;  // As many as a rename has.
static_assert(kClaimBlockSize == kReservedInodeCount, "reservations are aligned to blocks");

struct FoundClaim {
  ClaimTarget target;
  Claim claim;
};

std::optional<FoundClaim> find_claim(Transaction& transaction, InodeId inode) {
  for (const ClaimTarget target : {ClaimTarget{inode}, ClaimTarget::for_block(inode)}) {
    if (const auto claim = transaction.find_value<Claim>(target.to_key()))
      return {{target, *claim}};
  }
  return std::nullopt;
}

// The cluster's time may also have jumped backward.
bool is_idle_for(const Claim& claim, WallTime now, Duration idle_time) {
  return now - claim.use_time >= idle_time || claim.use_time - now > kMaxIdleTime;
}

void record_use(Transaction& transaction, FoundClaim found) {
  const WallTime now = transaction.get_time();
  if (std::chrono::abs(now - found.claim.use_time) < kUseTimeResolution) return;
  found.claim.use_time = now;
  transaction.put_value(found.target.to_key(), found.claim);
}

bool is_usable_by(const Claim& claim, SessionId author) {
  return claim.owner == author || claim.owner == SessionId{};
}

bool allows_change(const std::optional<FoundClaim>& found, SessionId author, ClaimScope scope) {
  return found && is_usable_by(found->claim, author) && found->claim.scope >= scope;
}

void put_claim(Transaction& transaction, ClaimTarget target, SessionId owner, ClaimScope scope,
               Txid txid) {
  if (!transaction.has_record(target.to_key())) ++transaction.get_volume().claim_count;
  const WallTime use_time = transaction.get_time() + (txid != 0 ? kMaxWindowLength : 0s);
  transaction.put_value(target.to_key(), Claim{owner, scope, txid, use_time});
}

// The directories that this transaction has created are not seen, but have claims of their own.
bool has_only_new_inodes(Transaction& transaction, InodeId inode) {
  const uint64_t first_inode = to_underlying(ClaimTarget::for_block(inode).first_inode);
  const ChangedInodeList& changes = transaction.get_changed_inodes();
  bool is_new = true;
  transaction.get_source().scan_records(
      Key(KeySpace::inode, first_inode), Key(KeySpace::inode, first_inode + kClaimBlockSize),
      [&](const btree::RecordView& record) {
        const auto* change = std::ranges::find(
            changes, parse_key(record.key).read_integer<InodeId>(), &ChangedInode::inode);
        return is_new = change != changes.end() && change->is_new;
      });
  return is_new;
}

// No client can have cached a new inode, so its claim is ready at once. Returns the owner.
SessionId claim_new_inode(Transaction& transaction, SessionId author, InodeId inode) {
  const std::optional<FoundClaim> found = find_claim(transaction, inode);
  if (allows_change(found, author, ClaimScope::all)) {
    record_use(transaction, *found);
    return found->claim.owner;
  }
  const bool takes_block = !found && has_only_new_inodes(transaction, inode);
  put_claim(transaction, takes_block ? ClaimTarget::for_block(inode) : ClaimTarget{inode}, author,
            ClaimScope::all, /*txid=*/0);
  return author;
}

bool is_reportable(const ChangedInodeList& changes) {
  return changes.size() <= kMaxReportedChangeCount &&
         std::ranges::all_of(changes, [](const ChangedInode& change) {
           return change.entries.size() <= kMaxReportedChangeCount;
         });
}

OwnedChange describe_change(Transaction& transaction, const ChangedInode& change) {
  OwnedChange owned{.attributes = {.inode = change.inode}, .entries = change.entries};
  if (!change.is_new) owned.previous_change_time = change.previous_change_time;
  if (const Result<Inode> inode = transaction.get_inode(change.inode)) {
    owned.attributes = inode->get_attributes();
    owned.parent = change.inode == kRootInode ? kRootInode : inode->get_parent();
  }
  return owned;
}

bool has_claim_near(Transaction& transaction, SessionId author, InodeId inode, uint64_t distance) {
  const uint64_t begin = to_underlying(inode) - std::min(to_underlying(inode), distance);
  const Key prefix(KeySpace::claim);
  bool is_found = false;
  uint64_t examined_count = 0;
  transaction.scan_prefix(prefix, Key(prefix, begin), [&](KeyParser key, std::string_view value) {
    if (key.read_integer() > to_underlying(inode) + distance) return false;
    is_found = transaction.decode_value<Claim>(value).value_or(Claim()).owner == author;
    return !is_found && ++examined_count < kMaxNeighborCount;
  });
  return is_found;
}

// Returns the number of blocks that the session's next claim may cover. Scattered changes would not
// use their neighbors, so it rises only while each is near an earlier claim.
uint64_t escalate_claims(Transaction& transaction, SessionId author,
                         const ChangedInodeList& changes) {
  std::optional<Session> session = transaction.find_session(author);
  if (!session) return 0;
  auto& block_count = session->claimed_block_count;
  const auto is_near = [&](const ChangedInode& change) {
    return !change.is_new &&
           has_claim_near(transaction, author, change.inode, (block_count + 2) * kClaimBlockSize);
  };
  if (transaction.get_time() >= session->claim_time + kEscalationInterval) {
    block_count = 0;
  } else if (std::ranges::any_of(changes, is_near)) {
    block_count = std::clamp<uint64_t>(2 * block_count, 1, kMaxClaimedBlockCount);
  } else {
    block_count /= 4;
  }
  session->claim_time = transaction.get_time();
  transaction.put_session(author, *session);
  return block_count;
}

// A walk may proceed in either direction, so the blocks lie on both sides of the change.
void claim_free_blocks(Transaction& transaction, SessionId author, const ChangedInode& change,
                       uint64_t block_count) {
  const uint64_t index = to_underlying(change.inode) / kClaimBlockSize;
  const uint64_t first_index = index - std::min(index, block_count / 2);
  for (uint64_t each = first_index; each < first_index + block_count; ++each) {
    const ClaimTarget target{InodeId{each * kClaimBlockSize}, true};
    // The free numbers belong to other writers. The first block has the root.
    if (each == 0 || each * kClaimBlockSize >= transaction.get_volume().next_inode ||
        transaction.has_record(target.to_key())) {
      continue;
    }
    put_claim(transaction, target, author, change.scope, transaction.get_txid());
  }
}

bool changes_entries(const ChangedInode& change) {
  return change.is_directory && change.scope == ClaimScope::contents;
}

// A directory whose new files are outside its block would keep that claim in use, and with it its
// own name and its first files unstable. A narrower claim needs no wait.
bool narrow_claim(Transaction& transaction, const ChangedInodeList& changes,
                  const ChangedInode& change, const FoundClaim& found) {
  const auto is_outside = [&](const ChangedInode& other) {
    return other.is_new && !other.is_directory &&
           ClaimTarget::for_block(other.inode) != found.target;
  };
  if (!changes_entries(change) || found.claim.scope == ClaimScope::contents ||
      std::ranges::none_of(changes, is_outside)) {
    return false;
  }
  put_claim(transaction, {change.inode}, found.claim.owner, change.scope, found.claim.txid);
  return true;
}

// The nodes see only the end of each transaction. So they could not tell the creator of an inode
// that it has lost a claim which began in the same one.
bool may_be_unreported(Transaction& transaction, const FoundClaim& found) {
  if (found.claim.txid != 0) return false;
  const Key key = found.target.to_key();
  const auto record = transaction.get_source().find_record(key);
  return record && record->txid == transaction.get_txid();
}

// Two writers of one inode share its claim, so that they do not wait at each turn.
void take_claim(Transaction& transaction, SessionId author, const ChangedInode& change,
                uint64_t& block_count) {
  std::optional<FoundClaim> found = find_claim(transaction, change.inode);
  if (found && found->claim.owner != author && may_be_unreported(transaction, *found)) return;
  const bool is_abandoned = found && found->claim.owner != author &&
                            is_idle_for(found->claim, transaction.get_time(), kMinClaimIdleTime);
  if (is_abandoned)
    put_claim(transaction, found->target, author, change.scope, transaction.get_txid());
  // A directory whose entries change leaves its block to the claim that those need.
  if ((!found || is_abandoned) && !changes_entries(change)) {
    claim_free_blocks(transaction, author, change, block_count);
    block_count = std::min<uint64_t>(block_count, 1);  // Bounds the writes of one command.
  }
  found = find_claim(transaction, change.inode);
  if (allows_change(found, author, change.scope)) return;
  if (!found) {
    return put_claim(transaction, {change.inode}, author, change.scope, transaction.get_txid());
  }
  const SessionId owner = found->claim.owner == author ? author : SessionId{};
  // Paths through a directory that several writers fill must stay stable.
  if (changes_entries(change) && found->claim.owner != SessionId{} && owner == SessionId{}) {
    return put_claim(transaction, {change.inode}, owner, change.scope, transaction.get_txid());
  }
  put_claim(transaction, found->target, owner, std::max(found->claim.scope, change.scope),
            transaction.get_txid());
}

std::vector<ClaimTarget> list_next_idle_claims(Transaction& transaction) {
  Volume& volume = transaction.get_volume();
  const Duration idle_time = volume.window_node_count != 0 ? kMaxIdleTime : kMinClaimIdleTime;
  std::vector<ClaimTarget> targets;
  uint64_t examined_count = 0;
  const auto examine_claim = [&](KeyParser key, std::string_view value) {
    const ClaimTarget target = ClaimTarget::parse(key);
    if (++examined_count > kClaimsPerRelease) {
      volume.next_released_inode = to_underlying(target.first_inode);
      return false;
    }
    const Claim claim = transaction.decode_value<Claim>(value).value_or(Claim());
    if (is_idle_for(claim, volume.time, idle_time)) targets.push_back(target);
    return true;
  };
  const Key prefix(KeySpace::claim);
  transaction.scan_prefix(prefix, Key(prefix, std::exchange(volume.next_released_inode, 0)),
                          examine_claim);
  return targets;
}

std::vector<ClaimTarget> list_idle_claims(Transaction& transaction,
                                          std::span<const InodeId> inodes) {
  std::vector<ClaimTarget> targets;
  for (const InodeId inode : inodes) {
    const std::optional<FoundClaim> found = find_claim(transaction, inode);
    if (found && is_idle_for(found->claim, transaction.get_time(), kMinClaimIdleTime) &&
        std::ranges::count(targets, found->target) == 0) {
      targets.push_back(found->target);
    }
  }
  return targets;
}

}  // namespace

Status check_claims(Transaction& transaction, SessionId author, Txid ready_txid,
                    MutationResult& result) {
  if (transaction.get_volume().window_node_count == 0) return {};
  const ChangedInodeList changes = transaction.get_changed_inodes();
  const WallTime now = transaction.get_time();
  bool is_claimed = true;
  Txid claim_txid = 0;
  absl::InlinedVector<const ChangedInode*, kMaxReportedChangeCount> owned_changes;
  for (const ChangedInode& change : changes) {
    if (change.is_new) {
      if (claim_new_inode(transaction, author, change.inode) == author)
        owned_changes.push_back(&change);
      continue;
    }
    const std::optional<FoundClaim> found = find_claim(transaction, change.inode);
    is_claimed &= allows_change(found, author, change.scope);
    if (!is_claimed) break;
    if (found->claim.owner == author) owned_changes.push_back(&change);
    claim_txid = std::max(claim_txid, found->claim.txid);
    if (!narrow_claim(transaction, changes, change, *found)) record_use(transaction, *found);
  }
  if (is_claimed && claim_txid <= ready_txid) {
    if (!is_reportable(changes)) return {};
    result.owned_changes.emplace();
    for (const ChangedInode* change : owned_changes) {
      result.owned_changes->push_back(describe_change(transaction, *change));
    }
    return {};
  }

  transaction.roll_back();
  transaction.get_volume().time = now;
  if (!is_claimed) {
    uint64_t block_count = escalate_claims(transaction, author, changes);
    for (const ChangedInode& change : changes) {
      if (!change.is_new) take_claim(transaction, author, change, block_count);
    }
    claim_txid = transaction.get_txid();
  }
  transaction.set_awaited_claim(claim_txid);
  return transaction.fail_with_changes(ErrorCode::retry);
}

void release_idle_claims(Transaction& transaction, const ReleaseClaims& release) {
  Volume& volume = transaction.get_volume();
  const std::vector<ClaimTarget> idle_targets =
      release.contended_inodes.empty() ? list_next_idle_claims(transaction)
                                       : list_idle_claims(transaction, release.contended_inodes);
  for (const ClaimTarget target : idle_targets) transaction.erase_record(target.to_key());
  volume.claim_count -= idle_targets.size();
  // The claim of the block now covers the inode, possibly with a wider scope.
  for (const ClaimTarget target : idle_targets) {
    const Key key = ClaimTarget::for_block(target.first_inode).to_key();
    if (std::optional<Claim> claim = transaction.find_value<Claim>(key)) {
      claim->txid = transaction.get_txid();
      transaction.put_value(key, *claim);
    }
  }
}

void update_window_node(Transaction& transaction, const UpdateWindowNode& update) {
  if (!transaction.has_semantics(kClaimSemanticsVersion)) return;
  const Key key(KeySpace::window_node, update.record.node.instance);
  std::optional<WindowNodeRecord> record = transaction.find_value<WindowNodeRecord>(key);
  uint64_t& node_count = transaction.get_volume().window_node_count;
  switch (update.step) {
    case UpdateWindowNode::Step::add:
      if (!record && node_count == kMaxWindowNodeCount) return;
      if (!record) ++node_count;
      // A delayed request must not shorten the windows that a later one has registered.
      if (!record || record->node.version < update.record.node.version) record = update.record;
      return transaction.put_value(key, WindowNodeRecord{record->node});
    case UpdateWindowNode::Step::retire:
      if (!record || record->retirement_txid != 0) return;
      record->retirement_txid = transaction.get_txid();
      return transaction.put_value(key, *record);
    case UpdateWindowNode::Step::remove:
      if (!record || record->retirement_txid == 0 ||
          record->retirement_txid != update.record.retirement_txid) {
        return;
      }
      --node_count;
      return transaction.erase_record(key);
  }
}

}  // namespace quorumfs::fs
