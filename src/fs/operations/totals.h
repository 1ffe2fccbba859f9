// Recursive directory totals. The exact totals of a directory are its settled totals plus the
// journaled deltas of the directories that are now at or below it.
//
// A transaction only appends its deltas to the journal. Every few hundred deltas, these fresh ones
// are sorted into shards, and one shard is settled: added to the records of all ancestors. Each
// step is thus short, yet a busy directory is rewritten only once per round over the shards.
//
// A transaction that rewrites a directory's inode anyway settles that directory's deltas in the
// inode and journals them for the parent, where those of siblings merge. The settled totals are
// thus the sum of the totals record and DirectoryState::inline_totals.
//
// The records have a key space of their own, in which one leaf holds those of hundreds of
// directories.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "fs/operations/transaction.h"

namespace quorumfs::fs {

// A transaction that finds this many fresh deltas settles a shard first.
constexpr uint64_t kMaxFreshDeltaCount = 256;

using TotalsByDirectory = absl::flat_hash_map<InodeId, Totals>;

// Returns what a file, or a directory without its contents, adds to the totals of its parent.
Totals get_own_totals(const Inode& inode);

// Returns what a record stores for `totals`. Version 1 stores byte counts modulo 2^64.
Totals to_stored_totals(const Transaction& transaction, Totals totals);

// Returns the byte count of the whole contents of a directory, as opposed to a change.
__uint128_t get_total_size(const Totals& totals);

Totals read_settled_totals(Reader& reader, InodeId directory);

// Returns what the journal adds to the settled totals of each directory.
Result<TotalsByDirectory> compute_unsettled_totals(Reader& reader);

// `extra_deltas` are those that are not yet journaled.
Result<Totals> compute_exact_totals(Reader& reader, InodeId directory,
                                    std::span<const TotalsDelta> extra_deltas = {});

// Raises settled_txid at the end of each round.
Status settle_next_shard(Transaction& transaction);

// Journals the deltas of `transaction`, after its last command. Reads nothing.
void append_totals_journal(Transaction& transaction);

}  // namespace quorumfs::fs
