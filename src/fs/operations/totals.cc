#include "fs/operations/totals.h"

#include <algorithm>

#include "base/random.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kDeltasPerRecord = 40;

// Transactions append to kFreshSection. The sections below it are the shards.
constexpr uint64_t kShardCount = 16;
constexpr uint64_t kFreshSection = kShardCount;

using JournalRecord = absl::InlinedVector<TotalsDelta, kDeltasPerRecord>;
using DeltaList = std::vector<TotalsDelta>;

// Directories that were created together share a shard, because they mostly share ancestors too.
uint64_t get_shard(const TotalsDelta& delta) {
  constexpr uint64_t kInodeRangeSize = 4096;
  return Random(to_underlying(delta.directory) / kInodeRangeSize).draw_index(kShardCount);
}

// Sorts `deltas` and leaves one for each directory.
void merge_deltas(DeltaList& deltas) {
  std::ranges::sort(deltas, {}, &TotalsDelta::directory);
  size_t count = 0;
  for (const TotalsDelta& delta : deltas) {
    if (count > 0 && deltas[count - 1].directory == delta.directory) {
      deltas[count - 1].change += delta.change;
    } else {
      deltas[count++] = delta;
    }
  }
  deltas.resize(count);
}

DeltaList read_deltas(Reader& reader, const Key& prefix) {
  DeltaList deltas;
  reader.scan_prefix(prefix, [&](KeyParser, std::string_view value) {
    const auto record = reader.decode_value<JournalRecord>(value);
    if (record) deltas.insert(deltas.end(), record->begin(), record->end());
    return true;
  });
  return deltas;
}

DeltaList take_section(Transaction& transaction, uint64_t section) {
  const Key prefix(KeySpace::totals_journal, section);
  DeltaList deltas = read_deltas(transaction, prefix);
  for (const uint64_t number : transaction.list_components<uint64_t>(prefix, SIZE_MAX)) {
    transaction.erase_record(Key(prefix, number));
  }
  return deltas;
}

void append_deltas(Transaction& transaction, uint64_t section,
                   std::span<const TotalsDelta> deltas) {
  while (!deltas.empty()) {
    JournalRecord record(deltas.begin(),
                         deltas.begin() + std::min(deltas.size(), kDeltasPerRecord));
    for (TotalsDelta& delta : record) delta.change = to_stored_totals(transaction, delta.change);
    const uint64_t number = transaction.get_volume().journal.next_record_number++;
    transaction.put_value(Key(KeySpace::totals_journal, section, number), record);
    deltas = deltas.subspan(record.size());
  }
}

void distribute_fresh_deltas(Transaction& transaction) {
  std::array<DeltaList, kShardCount> shards;
  for (const TotalsDelta& delta : take_section(transaction, kFreshSection)) {
    shards[get_shard(delta)].push_back(delta);
  }
  for (uint64_t shard = 0; shard < kShardCount; ++shard) {
    merge_deltas(shards[shard]);
    append_deltas(transaction, shard, shards[shard]);
  }
  transaction.get_volume().journal.fresh_delta_count = 0;
}

// Adds each delta to all ancestors of its directory, at a cost of one step per distinct ancestor.
// Returns one sum for each directory.
Result<DeltaList> propagate_deltas(Reader& reader, const DeltaList& deltas) {
  DeltaList sums(1);  // A parent precedes its children. The first is the parent of the root.
  std::vector<size_t> parent_indexes(1);
  absl::flat_hash_map<InodeId, size_t> indexes({{InodeId{}, 0}}, 4 * deltas.size());
  std::vector<InodeId> new_ancestors;
  Status status;
  for (auto [directory, change] : deltas) {
    auto [position, is_new] = indexes.try_emplace(directory);
    for (; is_new; std::tie(position, is_new) = indexes.try_emplace(directory)) {
      new_ancestors.push_back(directory);
      const Result<Binding> binding = reader.get_binding(directory);
      // Continuing after a failure lets the misses of all directories load together.
      if (!binding) status = Status(binding.error());
      directory = binding ? binding->parent : InodeId{};
    }

    size_t index = position->second;
    for (; !new_ancestors.empty(); new_ancestors.pop_back()) {
      parent_indexes.push_back(std::exchange(index, sums.size()));
      indexes[new_ancestors.back()] = index;
      sums.push_back({new_ancestors.back()});
    }
    sums[index].change += change;
  }
  QFS_TRY(status);

  for (size_t index = sums.size() - 1; index > 0; --index) {
    sums[parent_indexes[index]].change += sums[index].change;
  }
  sums.erase(sums.begin());
  return sums;
}

Result<DeltaList> propagate_journal(Reader& reader, std::span<const TotalsDelta> extra_deltas) {
  DeltaList deltas = read_deltas(reader, Key(KeySpace::totals_journal));
  deltas.insert(deltas.end(), extra_deltas.begin(), extra_deltas.end());
  return propagate_deltas(reader, deltas);
}

Totals read_totals_record(Reader& reader, InodeId directory) {
  return reader.find_value<Totals>(Key(KeySpace::totals, directory)).value_or(Totals());
}

// Moves each delta up to the first directory whose inode `transaction` has not written.
void settle_in_written_inodes(Transaction& transaction, DeltaList& deltas) {
  for (auto& [directory, change] : deltas) {
    for (size_t depth = 0; Inode* const inode = transaction.find_written_directory(directory);
         ++depth) {
      QFS_ASSERT(depth < transaction.count_decoded_directories(), "directory cycle: inode={}",
                 directory);
      Totals& totals = inode->directory->inline_totals;
      totals = to_stored_totals(transaction, totals += change);
      directory = inode->get_parent();
    }
  }
  std::erase_if(deltas, [](const TotalsDelta& delta) { return delta.directory == InodeId{}; });
}

}  // namespace

Totals get_own_totals(const Inode& inode) {
  Totals totals{.byte_count = inode.is_regular() ? static_cast<int64_t>(inode.size) : 0};
  (inode.is_directory() ? totals.directory_count : totals.file_count) = 1;
  totals.xattr_byte_count = inode.charged_xattr_bytes;
  return totals;
}

Totals to_stored_totals(const Transaction& transaction, Totals totals) {
  if (!transaction.has_semantics(2)) totals.byte_count_carry = 0;
  return totals;
}

__uint128_t get_total_size(const Totals& totals) {
  // Only a count that wrapped around under version 1 is negative.
  if (totals.get_byte_count() < 0) return static_cast<uint64_t>(totals.byte_count);
  return totals.get_byte_count();
}

Totals read_settled_totals(Reader& reader, InodeId directory) {
  Totals totals = read_totals_record(reader, directory);
  const Result<Inode> inode = reader.get_inode(directory);
  if (inode && inode->is_directory()) totals += inode->directory->inline_totals;
  return totals;
}

Result<TotalsByDirectory> compute_unsettled_totals(Reader& reader) {
  TotalsByDirectory totals;
  for (const TotalsDelta& sum : QFS_TRY(propagate_journal(reader, {}))) {
    totals[sum.directory] = sum.change;
  }
  return totals;
}

Result<Totals> compute_exact_totals(Reader& reader, InodeId directory,
                                    std::span<const TotalsDelta> extra_deltas) {
  Totals totals = read_settled_totals(reader, directory);
  for (const TotalsDelta& sum : QFS_TRY(propagate_journal(reader, extra_deltas))) {
    if (sum.directory == directory) totals += sum.change;
  }
  return totals;
}

Status settle_next_shard(Transaction& transaction) {
  distribute_fresh_deltas(transaction);
  JournalState& journal = transaction.get_volume().journal;
  const DeltaList deltas = take_section(transaction, journal.next_shard);
  DeltaList sums = QFS_TRY(propagate_deltas(transaction, deltas));
  std::ranges::sort(sums, {}, &TotalsDelta::directory);  // Visits each leaf once.
  for (auto& [directory, totals] : sums) {
    totals += read_totals_record(transaction, directory);
    transaction.put_value(Key(KeySpace::totals, directory), to_stored_totals(transaction, totals));
  }
  if (journal.next_shard == 0) journal.round_txid = transaction.get_txid() - 1;
  journal.next_shard = (journal.next_shard + 1) % kShardCount;
  if (journal.next_shard == 0) journal.settled_txid = journal.round_txid;
  return {};
}

void append_totals_journal(Transaction& transaction) {
  DeltaList& deltas = transaction.get_totals_deltas();
  settle_in_written_inodes(transaction, deltas);
  merge_deltas(deltas);
  append_deltas(transaction, kFreshSection, deltas);
  transaction.get_volume().journal.fresh_delta_count += deltas.size();
}

}  // namespace quorumfs::fs
