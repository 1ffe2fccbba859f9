#include "fs/operations/pins.h"

#include <ranges>

#include "fs/operations/operations.h"
#include "fs/operations/snapshot_records.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxHolderCount = 4096;       // Of one credential.
constexpr size_t kMaxHeldPinCount = 17;        // The cursors of a watch, and the next one.
constexpr size_t kMaxExpiredHolderCount = 32;  // In one command.

// RenewPins cannot extend a holder beyond this time after its last PinTree.
constexpr Duration kMaxRenewalDuration = std::chrono::days(7);

// Beyond this many pinned roots, one is added per interval. An hour of that rate still fits the
// limit of hidden snapshots.
constexpr uint64_t kUnthrottledRootCount = 240;
constexpr Duration kThrottleInterval = 1s;

struct PinTotals {
  uint64_t root_count = 0;
  WallTime last_create_time;
};

struct HolderId {
  uint64_t owner = 0;
  uint64_t number = 0;

  Key get_key() const { return Key(KeySpace::pin, PinPart::holder, owner, number); }
  Key get_expiry_key(WallTime time) const {
    return Key(KeySpace::pin, PinPart::expiry, time.time_since_epoch().count(), owner, number);
  }
};

struct PinHolder {
  uint64_t label = 0;
  WallTime expiry_time;
  WallTime max_expiry_time;
  std::vector<Txid> txids;  // Ascending. A stored holder has at least one.
};

Key make_totals_key() { return Key(KeySpace::pin, PinPart::totals); }
Key make_root_key(Txid txid) { return Key(KeySpace::pin, PinPart::root, txid); }
std::string make_snapshot_name(Txid txid) { return fmt::format(".pin-{}", txid); }

PinTotals read_totals(Reader& reader) {
  return reader.find_value<PinTotals>(make_totals_key()).value_or(PinTotals());
}

WallTime read_time(KeyParser& key) { return WallTime(WallTime::duration(key.read_integer())); }

// Erases the records of the holder, but not its pins. An absent holder has none.
PinHolder take_holder(Transaction& transaction, HolderId id) {
  const std::optional<PinHolder> holder = transaction.find_value<PinHolder>(id.get_key());
  if (!holder) return {};
  transaction.erase_record(id.get_key());
  transaction.erase_record(id.get_expiry_key(holder->expiry_time));
  return *holder;
}

void put_holder(Transaction& transaction, HolderId id, const PinHolder& holder) {
  QFS_ASSERT(holder.txids.size() <= kMaxHeldPinCount && std::ranges::is_sorted(holder.txids));
  if (holder.txids.empty()) return;
  transaction.put_value(id.get_key(), holder);
  transaction.put_key(id.get_expiry_key(holder.expiry_time));
}

Status release_root(Transaction& transaction, Txid txid) {
  const auto holder_count = transaction.find_value<uint64_t>(make_root_key(txid));
  if (!holder_count) return {};  // An administrator has deleted the snapshot.
  if (*holder_count > 1) {
    transaction.put_value(make_root_key(txid), *holder_count - 1);
  } else {
    erase_pinned_root(transaction, QFS_TRY(delete_snapshot(transaction, make_snapshot_name(txid))));
  }
  return {};
}

// Releases all pins but the newest `keep_count` of those at or before `last_txid`.
Status trim_pins(Transaction& transaction, PinHolder& holder, size_t keep_count, Txid last_txid) {
  std::vector<Txid> kept_txids;
  for (const Txid txid : std::views::reverse(holder.txids)) {
    if (txid <= last_txid && kept_txids.size() < keep_count) {
      kept_txids.insert(kept_txids.begin(), txid);
    } else {
      QFS_TRY(release_root(transaction, txid));
    }
  }
  holder.txids = std::move(kept_txids);
  return {};
}

// Returns the holder that `pin` starts, with the pins that it takes over.
Result<PinHolder> create_holder(Transaction& transaction, uint64_t owner,
                                const operation::PinTree& pin) {
  size_t holder_count = 0;
  std::vector<HolderId> predecessors;
  transaction.scan_prefix(Key(KeySpace::pin, PinPart::holder, owner),
                          [&](KeyParser key, std::string_view value) {
                            ++holder_count;
                            if (pin.resumed_txid == 0) return true;
                            const auto other = transaction.decode_value<PinHolder>(value);
                            if (other && other->label == pin.label &&
                                std::ranges::binary_search(other->txids, pin.resumed_txid)) {
                              predecessors.push_back({owner, key.read_integer()});
                            }
                            return true;
                          });

  PinHolder holder{.label = pin.label};
  if (predecessors.size() == 1) {
    PinHolder predecessor = take_holder(transaction, predecessors[0]);
    const auto end = std::ranges::upper_bound(predecessor.txids, pin.resumed_txid);
    holder.txids.assign(predecessor.txids.begin(), end);
    predecessor.txids.erase(predecessor.txids.begin(), end);
    put_holder(transaction, predecessors[0], predecessor);
    if (predecessor.txids.empty()) --holder_count;
  }
  if (holder_count >= kMaxHolderCount) return ErrorCode::busy;
  return holder;
}

// Returns the oldest pinned root at or after `minimum_txid`, or else creates one for this
// transaction. Returns zero if that must wait.
Result<Txid> select_root(Transaction& transaction, Txid minimum_txid) {
  Txid txid = 0;
  transaction.scan_prefix(Key(KeySpace::pin, PinPart::root), make_root_key(minimum_txid),
                          [&](KeyParser key, std::string_view) {
                            txid = key.read_integer();
                            return false;
                          });
  if (txid != 0) return txid;

  const PinTotals totals = read_totals(transaction);
  const Duration age = transaction.get_time() - totals.last_create_time;
  if (totals.root_count >= kUnthrottledRootCount && age >= 0s && age < kThrottleInterval) return 0;
  txid = transaction.get_txid();
  const Status status = create_snapshot(
      transaction, {.name = make_snapshot_name(txid), .expiry_time = kPinnedExpiryTime});
  if (status.has_error(ErrorCode::already_exists)) return ErrorCode::retry;  // A user's name.
  QFS_TRY(status);
  transaction.put_value(make_totals_key(),
                        PinTotals{totals.root_count + 1, transaction.get_time()});
  return txid;
}

}  // namespace

OperationResult run_operation(const OperationContext& context, const operation::PinTree& pin) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_semantics(2)) return ErrorCode::version_mismatch;
  const HolderId id{context.owner, pin.holder};
  PinHolder holder = take_holder(transaction, id);
  if (holder.txids.empty()) holder = QFS_TRY(create_holder(transaction, context.owner, pin));

  const Txid held_txid = holder.txids.empty() ? 0 : holder.txids.back();
  const Txid minimum_txid =
      std::min(std::max(pin.minimum_txid, held_txid + 1), transaction.get_txid());
  const Txid txid = QFS_TRY(select_root(transaction, minimum_txid));
  if (txid > held_txid) {
    const Key key = make_root_key(txid);
    transaction.put_value(key, transaction.find_value<uint64_t>(key).value_or(0) + 1);
    holder.txids.push_back(txid);
    QFS_TRY(trim_pins(transaction, holder, kMaxHeldPinCount, txid));
  }
  holder.expiry_time = transaction.get_time() + pin.lifetime;
  holder.max_expiry_time = holder.expiry_time + kMaxRenewalDuration;
  put_holder(transaction, id, holder);
  return MutationResult{.pinned_txid = txid};
}

OperationResult run_operation(const OperationContext& context,
                              const operation::RenewPins& renewal) {
  Transaction& transaction = context.transaction;
  if (!transaction.has_semantics(2)) return ErrorCode::version_mismatch;
  const HolderId id{context.owner, renewal.holder};
  PinHolder holder = take_holder(transaction, id);
  if (holder.txids.empty()) return ErrorCode::not_found;
  QFS_TRY(trim_pins(transaction, holder, renewal.keep_count, renewal.last_txid));
  holder.expiry_time = std::min(transaction.get_time() + renewal.lifetime, holder.max_expiry_time);
  put_holder(transaction, id, holder);
  return MutationResult();
}

std::optional<WallTime> find_next_pin_expiry(Reader& reader) {
  std::optional<WallTime> time;
  reader.scan_prefix(Key(KeySpace::pin, PinPart::expiry), [&](KeyParser key, std::string_view) {
    time = read_time(key);
    return false;
  });
  return time;
}

Status expire_pin_holders(Transaction& transaction) {
  std::vector<HolderId> ids;
  transaction.scan_prefix(Key(KeySpace::pin, PinPart::expiry),
                          [&](KeyParser key, std::string_view) {
                            if (read_time(key) > transaction.get_time()) return false;
                            ids.push_back({key.read_integer(), key.read_integer()});
                            return ids.size() < kMaxExpiredHolderCount;
                          });
  for (const HolderId id : ids) {
    PinHolder holder = take_holder(transaction, id);
    QFS_TRY(trim_pins(transaction, holder, 0, 0));
  }
  return {};
}

void erase_pinned_root(Transaction& transaction, Txid txid) {
  if (!transaction.has_record(make_root_key(txid))) return;
  transaction.erase_record(make_root_key(txid));
  PinTotals totals = read_totals(transaction);
  --totals.root_count;
  transaction.put_value(make_totals_key(), totals);
}

}  // namespace quorumfs::fs
