#include "consensus/encoded_entry.h"

#include "base/codec.h"

namespace quorumfs::consensus {
namespace {

struct EntryRecord {
  Term term = 0;
  WallTime timestamp;
  std::optional<Membership> membership;
  std::vector<Buffer> commands;
};

Result<EntryPointer> decode_entry(const LogPosition& previous, Buffer bytes) {
  EntryRecord record = QFS_TRY(decode<EntryRecord>(bytes));
  const LogPosition position{.term = record.term,
                             .txid = previous.txid + 1,
                             .hash = compute_checksum(bytes.view(), previous.hash)};
  if (!is_before(previous, position)) {
    return make_error(ErrorCode::corruption,
                      "log entry is out of order: txid={} term={} previous_term={}", position.txid,
                      position.term, previous.term);
  }
  return std::make_shared<const EncodedEntry>(EncodedEntry{
      {position, record.timestamp, std::move(record.membership), std::move(record.commands)},
      std::move(bytes)});
}

}  // namespace

EntryPointer encode_entry(const LogPosition& previous, Term term, WallTime timestamp,
                          std::optional<Membership> membership, std::vector<Buffer> commands) {
  const EntryRecord record{term, timestamp, std::move(membership), std::move(commands)};
  Result<EntryPointer> entry = decode_entry(previous, encode_to_buffer(record));
  QFS_ASSERT(entry, "{}", entry.error());
  return entry.take_value();
}

Result<std::vector<EntryPointer>> decode_entries(const EntryBatch& batch) {
  std::vector<EntryPointer> entries;
  entries.reserve(batch.entries.size());
  for (const Buffer& bytes : batch.entries) {
    const LogPosition& previous = entries.empty() ? batch.previous : entries.back()->position;
    // A slice would keep a whole receive buffer alive for as long as the entry is retained.
    entries.push_back(QFS_TRY(decode_entry(previous, Buffer::copy_from(bytes.view()))));
  }
  return entries;
}

std::vector<Buffer> list_entry_commands(const Buffer& entry) {
  return decode<EntryRecord>(entry).value().commands;
}

}  // namespace quorumfs::consensus
