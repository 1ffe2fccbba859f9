#include "fs/operations/replacements.h"

#include "protocol/position_lease.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxRemovedHolderCount = 32;  // In one step.

struct RevokedHolder {
  Key get_key() const {
    return {make_key(file, LeaseStatePart::revoked_holder), session, renewal_number};
  }
  Key get_index_key() const {
    return make_key(session, SessionPart::revoked_lease, renewal_number, file);
  }

  InodeId file{};
  SessionId session{};
  uint64_t renewal_number = 0;  // Of the session, when its lease was removed.
};

struct Holder {
  Txid confirmed_txid = UINT64_MAX;
  SessionId session{};
};

// Returns the two holders with the lowest confirmed txids. The author of a change need not confirm
// it, so the second decides for the changes of the first.
std::pair<Holder, Holder> find_slowest_holders(Reader& reader, InodeId file) {
  Holder first;
  Holder second;
  const Key prefix(KeySpace::lease, file, LeaseScope::contents);
  reader.scan_prefix(prefix, [&](KeyParser key, std::string_view value) {
    Holder holder{reader.decode_value<Txid>(value).value_or(0), key.read_integer<SessionId>()};
    if (holder.confirmed_txid < first.confirmed_txid) std::swap(holder, first);
    if (holder.confirmed_txid < second.confirmed_txid) second = holder;
    return true;
  });
  return {first, second};
}

Key make_replacements_key(InodeId file) { return make_key(file, LeaseStatePart::replacements); }

Key make_revoked_replacements_key(InodeId file) {
  return make_key(file, LeaseStatePart::revoked_replacements);
}

std::vector<Replacement> decode_replacements(Reader& reader,
                                             const std::optional<std::string>& blob) {
  if (!blob) return {};
  return reader.decode_value<std::vector<Replacement>>(*blob).value_or(std::vector<Replacement>());
}

void join_oldest_replacements(std::vector<Replacement>& replacements) {
  const Replacement& oldest = replacements[0];
  Replacement& next = replacements[1];
  if (next.session != oldest.session) next.session = {};
  next.begin = std::min(next.begin, oldest.begin);
  next.end = std::max(next.end, oldest.end);
  next.is_exact = false;
  replacements.erase(replacements.begin());
}

// Appends `change` to the list at `key`, after removing each that `is_obsolete`.
void append_replacement(Transaction& transaction, const Key& key, const Replacement& change,
                        absl::FunctionRef<bool(const Replacement&)> is_obsolete) {
  const std::optional<std::string> blob = transaction.find_blob(key);
  std::vector<Replacement> replacements = decode_replacements(transaction, blob);
  std::erase_if(replacements, is_obsolete);
  replacements.push_back(change);
  if (replacements.size() > kMaxReplacementCount) join_oldest_replacements(replacements);
  if (blob) transaction.erase_blob(key, blob->size());
  transaction.put_blob(key, encode_to_string(replacements));
}

bool has_revoked_holder(Reader& reader, InodeId file) {
  return reader.has_prefix(make_key(file, LeaseStatePart::revoked_holder));
}

std::vector<RevokedHolder> list_expired_holders(Reader& reader, SessionId session,
                                                size_t max_count) {
  const std::optional<Session> record = reader.find_session(session);
  std::vector<RevokedHolder> holders;
  const Key prefix = make_key(session, SessionPart::revoked_lease);
  reader.scan_prefix(prefix, [&](KeyParser key, std::string_view) {
    const uint64_t renewal_number = key.read_integer();
    if (record && record->renewal_number < renewal_number + kRevokedLeaseRenewalCount) return false;
    holders.push_back({key.read_integer<InodeId>(), session, renewal_number});
    return holders.size() < max_count;
  });
  return holders;
}

}  // namespace

std::vector<Replacement> read_replacements(Reader& reader, InodeId file) {
  return decode_replacements(reader, reader.find_blob(make_replacements_key(file)));
}

std::vector<Replacement> read_revoked_replacements(Reader& reader, InodeId file) {
  return decode_replacements(reader, reader.find_blob(make_revoked_replacements_key(file)));
}

void add_replacement(Transaction& transaction, SessionId author, InodeId file, uint64_t begin,
                     uint64_t end) {
  if (begin >= end || !transaction.has_semantics(3)) return;
  const std::pair<Holder, Holder> holders = find_slowest_holders(transaction, file);
  const auto is_confirmed = [&](const Replacement& change) {
    const Holder& holder = holders.first.session == change.session ? holders.second : holders.first;
    return change.txid <= holder.confirmed_txid;
  };
  const Replacement change{transaction.get_txid(), transaction.get_time(), author, begin, end};
  if (!is_confirmed(change)) {
    append_replacement(transaction, make_replacements_key(file), change, is_confirmed);
  }
  if (has_revoked_holder(transaction, file)) {
    // A page that precedes `earlier` precedes `change` too, and so loses the same stores.
    const auto is_covered = [&](const Replacement& earlier) {
      return begin <= earlier.begin && earlier.end <= end;
    };
    append_replacement(transaction, make_revoked_replacements_key(file), change, is_covered);
  }
}

void remove_unleased_replacements(Transaction& transaction, InodeId file) {
  if (!transaction.has_semantics(3)) return;
  const Key key = make_replacements_key(file);
  const std::optional<std::string> blob = transaction.find_blob(key);
  if (blob && !transaction.has_prefix(Key(KeySpace::lease, file, LeaseScope::contents))) {
    transaction.erase_blob(key, blob->size());
  }
}

void add_revoked_holder(Transaction& transaction, InodeId file, SessionId session) {
  if (!transaction.has_semantics(3) || is_position_id(file)) return;
  const std::optional<Session> record = transaction.find_session(session);
  if (!record) return;
  // An existing second list began as such a copy, while this lease was held or before.
  if (!has_revoked_holder(transaction, file)) {
    const std::optional<std::string> blob = transaction.find_blob(make_replacements_key(file));
    if (blob) transaction.put_blob(make_revoked_replacements_key(file), *blob);
  }
  const RevokedHolder holder{file, session, record->renewal_number};
  transaction.put_key(holder.get_key());
  transaction.put_key(holder.get_index_key());
}

bool has_expired_revoked_holder(Reader& reader, SessionId session) {
  return !list_expired_holders(reader, session, 1).empty();
}

bool remove_revoked_holders(Transaction& transaction, SessionId session) {
  const std::vector<RevokedHolder> holders =
      list_expired_holders(transaction, session, kMaxRemovedHolderCount);
  for (const RevokedHolder& holder : holders) {
    transaction.erase_record(holder.get_key());
    transaction.erase_record(holder.get_index_key());
    if (has_revoked_holder(transaction, holder.file)) continue;
    const Key key = make_revoked_replacements_key(holder.file);
    if (const auto blob = transaction.find_blob(key)) transaction.erase_blob(key, blob->size());
  }
  return holders.size() < kMaxRemovedHolderCount;
}

}  // namespace quorumfs::fs
