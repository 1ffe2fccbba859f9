#include "fs/totals.h"

#include <algorithm>

#include "fs/path_resolution.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kDeltasPerRecord = 48;

using JournalRecord = absl::InlinedVector<TotalsDelta, kDeltasPerRecord>;

TotalsByDirectory read_journal(Reader& reader) {
  TotalsByDirectory sums;
  reader.scan_prefix(Key(KeySpace::totals_journal), [&](KeyParser key, std::string_view value) {
    const Txid txid = key.read_integer();
    auto deltas = reader.decode_value<JournalRecord>(value);
    if (!deltas) return false;
    for (auto& [directory, change] : *deltas) {
      change.last_change_txid = txid;
      sums[directory] += change;
    }
    return true;
  });
  return sums;
}

// Adds each delta to all ancestors of its directory, at a cost of one step per distinct ancestor.
Result<TotalsByDirectory> propagate_deltas(Reader& reader, const TotalsByDirectory& deltas) {
  struct Edge {
    InodeId child;
    InodeId parent;
  };
  std::vector<Edge> edges;  // A parent's edge precedes those of its children.
  TotalsByDirectory sums;
  Status status;
  for (const auto& [directory, change] : deltas) {
    const size_t first_new_index = edges.size();
    const Status walk_status = visit_ancestors(reader, directory, [&](const Inode& ancestor) {
      const bool is_new = sums.try_emplace(ancestor.id).second;
      if (is_new && ancestor.id != kRootInode)
        edges.push_back({ancestor.id, ancestor.get_parent()});
      return is_new;
    });
    // Continuing after a failure lets the misses of all directories load together.
    if (!walk_status) status = walk_status;
    std::reverse(edges.begin() + first_new_index, edges.end());
    sums[directory] += change;
  }
  QFS_TRY(status);
  for (; !edges.empty(); edges.pop_back()) {
    const Totals child_sum = sums[edges.back().child];
    sums[edges.back().parent] += child_sum;
  }
  return sums;
}

}  // namespace

Totals get_own_totals(const Inode& inode) {
  if (inode.is_directory()) return {.directory_count = 1};
  return {.byte_count = inode.is_regular() ? static_cast<int64_t>(inode.size) : 0, .file_count = 1};
}

Totals read_settled_totals(Reader& reader, InodeId directory) {
  return reader.find_value<Totals>(make_key(directory, InodePart::totals)).value_or(Totals());
}

Result<TotalsByDirectory> compute_unsettled_totals(Reader& reader,
                                                   std::span<const TotalsDelta> extra_deltas) {
  TotalsByDirectory deltas = read_journal(reader);
  for (const auto& [directory, change] : extra_deltas) deltas[directory] += change;
  return propagate_deltas(reader, deltas);
}

Result<Totals> compute_exact_totals(Reader& reader, InodeId directory,
                                    std::span<const TotalsDelta> extra_deltas) {
  Totals totals = read_settled_totals(reader, directory);
  totals += QFS_TRY(compute_unsettled_totals(reader, extra_deltas))[directory];
  return totals;
}

Status settle_totals(Transaction& transaction) {
  for (auto& [directory, totals] : QFS_TRY(compute_unsettled_totals(transaction))) {
    totals += read_settled_totals(transaction, directory);
    transaction.put_value(make_key(directory, InodePart::totals), totals);
  }

  const Key prefix(KeySpace::totals_journal);
  std::vector<std::pair<Txid, uint64_t>> parts;
  transaction.scan_prefix(prefix, [&](KeyParser key, std::string_view) {
    parts.push_back({key.read_integer(), key.read_integer()});
    return true;
  });
  for (const auto& [txid, part] : parts) transaction.erase_record(Key(prefix, txid, part));
  transaction.get_volume().journal_delta_count = 0;
  transaction.get_volume().settled_txid = transaction.get_txid() - 1;
  return {};
}

void append_totals_journal(Transaction& transaction) {
  std::vector<TotalsDelta>& deltas = transaction.get_totals_deltas();
  std::ranges::sort(deltas, {}, &TotalsDelta::directory);
  auto delta = deltas.begin();
  for (uint64_t part = 0; delta != deltas.end(); ++part) {
    JournalRecord record;
    while (delta != deltas.end() && record.size() < kDeltasPerRecord) {
      TotalsDelta& sum = record.emplace_back(*delta++);
      for (; delta != deltas.end() && delta->directory == sum.directory; ++delta) {
        sum.change += delta->change;
      }
    }
    transaction.put_value(Key(KeySpace::totals_journal, transaction.get_txid(), part), record);
    transaction.get_volume().journal_delta_count += record.size();
  }
}

}  // namespace quorumfs::fs
