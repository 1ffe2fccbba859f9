#include "fs/operations/replacements.h"

namespace quorumfs::fs {
namespace {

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

}  // namespace

std::vector<Replacement> read_replacements(Reader& reader, InodeId file) {
  return decode_replacements(reader, reader.find_blob(make_replacements_key(file)));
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
  if (is_confirmed(change)) return;

  const Key key = make_replacements_key(file);
  const std::optional<std::string> blob = transaction.find_blob(key);
  std::vector<Replacement> replacements = decode_replacements(transaction, blob);
  std::erase_if(replacements, is_confirmed);
  replacements.push_back(change);
  if (replacements.size() > kMaxReplacementCount) join_oldest_replacements(replacements);
  if (blob) transaction.erase_blob(key, blob->size());
  transaction.put_blob(key, encode_to_string(replacements));
}

void remove_unleased_replacements(Transaction& transaction, InodeId file) {
  if (!transaction.has_semantics(3)) return;
  const Key key = make_replacements_key(file);
  const std::optional<std::string> blob = transaction.find_blob(key);
  if (blob && !transaction.has_prefix(Key(KeySpace::lease, file, LeaseScope::contents))) {
    transaction.erase_blob(key, blob->size());
  }
}

}  // namespace quorumfs::fs
