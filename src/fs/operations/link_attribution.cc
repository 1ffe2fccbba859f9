#include "fs/operations/link_attribution.h"

#include "fs/operations/directory_entries.h"
#include "fs/operations/totals.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxStepDirectoryCount = 64;
constexpr size_t kMaxQueryDirectoryCount = 1024;

struct PendingAttribution {
  Txid txid = 0;
  uint64_t next_directory = 0;
};

Key make_pending_key(InodeId file) { return Key(KeySpace::pending_attribution, file); }

// Holds the last change that has been pending.
Key make_last_change_key() { return make_pending_key(InodeId{}); }

// Appends one delta for each remaining directory with secondary links to `file`, and advances
// `pending`. Returns false if `deltas` has reached `max_count` first.
bool collect_deltas(Reader& reader, InodeId file, PendingAttribution& pending,
                    std::vector<TotalsDelta>& deltas, size_t max_count) {
  const Key prefix = make_key(file, InodePart::link);
  while (deltas.size() < max_count) {
    std::optional<InodeId> directory;
    reader.scan_prefix(prefix, Key(prefix, pending.next_directory),
                       [&](KeyParser key, std::string_view) {
                         directory = key.read_integer<InodeId>();
                         return false;
                       });
    if (!directory) return true;
    deltas.push_back({*directory, {.last_change_txid = pending.txid}});
    pending.next_directory = to_underlying(*directory) + 1;
  }
  return false;
}

}  // namespace

void attribute_change_to_links(Transaction& transaction, const Inode& file) {
  if (file.link_count <= kMaxStepDirectoryCount) {
    for (const Link& link : list_secondary_links(transaction, file, kMaxStepDirectoryCount)) {
      transaction.add_totals_delta(link.directory, {});
    }
  } else if (transaction.has_semantics(2)) {
    const PendingAttribution pending{transaction.get_txid()};
    transaction.put_value(make_pending_key(file.id), pending);
    transaction.put_value(make_last_change_key(), pending);
    transaction.put_key(Key(KeySpace::job, JobKind::attribute_change, file.id));
  } else {
    transaction.get_volume().unattributed_change_txid = transaction.get_txid();
  }
}

bool continue_attribution(Transaction& transaction, InodeId file) {
  const Key key = make_pending_key(file);
  auto pending = transaction.find_value<PendingAttribution>(key);
  if (!pending) return true;
  std::vector<TotalsDelta>& deltas = transaction.get_totals_deltas();
  const bool is_finished =
      collect_deltas(transaction, file, *pending, deltas, deltas.size() + kMaxStepDirectoryCount);
  is_finished ? transaction.erase_record(key) : transaction.put_value(key, *pending);
  return is_finished;
}

Result<Totals> compute_attributed_totals(Reader& reader, InodeId directory) {
  const auto files =
      reader.list_components<InodeId>(Key(KeySpace::pending_attribution), kMaxQueryDirectoryCount);
  const auto read_pending = [&](const Key& key) {
    return reader.find_value<PendingAttribution>(key).value_or(PendingAttribution());
  };
  std::vector<TotalsDelta> deltas;
  bool is_complete = files.size() < kMaxQueryDirectoryCount;
  for (const InodeId file : files) {
    if (!is_complete) break;
    PendingAttribution pending = read_pending(make_pending_key(file));
    is_complete = collect_deltas(reader, file, pending, deltas, kMaxQueryDirectoryCount);
  }
  if (!is_complete) deltas.clear();
  Totals totals = QFS_TRY(compute_exact_totals(reader, directory, deltas));
  totals.last_change_txid =
      std::max({totals.last_change_txid, reader.read_volume().unattributed_change_txid,
                is_complete ? 0 : read_pending(make_last_change_key()).txid});
  return totals;
}

}  // namespace quorumfs::fs
