#pragma once

#include "protocol/change_summary.h"
#include "replication/feed/change_feed.h"

namespace quorumfs::node {

// Bounds the work and the size of a summary: its transactions plus their changed inode records.
constexpr size_t kMaxSummaryCost = 512;

// Returns nullopt if `after_txid` is zero, if the range is empty or too large, or if `feed` lacks
// any part of it.
std::optional<ChangeSummary> summarize_changes(const replication::ChangeFeed& feed, Txid after_txid,
                                               Txid last_txid);

}  // namespace quorumfs::node
