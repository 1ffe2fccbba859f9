// Recursive directory totals. A transaction only appends its deltas to a short journal; they reach
// the totals records of all ancestors later, in one batch. The exact totals of a directory are its
// record plus the journaled deltas of the directories that are now at or below it.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "fs/transaction.h"

namespace quorumfs::fs {

// A transaction that finds this many deltas in the journal settles it first.
constexpr uint64_t kMaxJournalDeltaCount = 512;

using TotalsByDirectory = absl::btree_map<InodeId, Totals>;

// Returns what a file, or a directory without its contents, adds to the totals of its parent.
Totals get_own_totals(const Inode& inode);

Totals read_settled_totals(Reader& reader, InodeId directory);

// Returns what the journal and `extra_deltas` add to the totals record of each directory.
Result<TotalsByDirectory> compute_unsettled_totals(Reader& reader,
                                                   std::span<const TotalsDelta> extra_deltas = {});

Result<Totals> compute_exact_totals(Reader& reader, InodeId directory,
                                    std::span<const TotalsDelta> extra_deltas = {});

// Moves the deltas of all earlier transactions from the journal to the totals records.
Status settle_totals(Transaction& transaction);

// Journals the deltas of `transaction`, after its last command. Reads nothing.
void append_totals_journal(Transaction& transaction);

}  // namespace quorumfs::fs
