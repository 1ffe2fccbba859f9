#pragma once

#include <algorithm>

#include "base/units.h"

namespace quorumfs::consensus {

constexpr size_t kMaxCommandSize = 256 * kKiB;
// Of the commands in an entry. It is the batch_size of the smallest log, which any peer may have.
constexpr size_t kMaxEntrySize = kMaxCommandSize;
constexpr size_t kMaxEntryCommandCount = 256;
constexpr size_t kMaxMemberCount = 15;
constexpr uint64_t kMinLogSize = 2 * kMiB;

// The limits, in bytes, that follow from the size of the log on disk.
struct LogLimits {
  explicit LogLimits(uint64_t log_size)
      : batch_size(std::min(log_size / 8, kMiB)),
        uncommitted_size(std::min(log_size / 8, 16 * kMiB)),
        retained_size(log_size / 2),
        backlog_size(log_size) {}

  // Of the entries in a message or a disk write. At least kMaxEntrySize.
  uint64_t batch_size;
  // Small enough that a checkpoint always makes room for the entry that commits the others.
  uint64_t uncommitted_size;
  // Of the entries kept in memory for peers that are behind. A longer gap needs a resync.
  uint64_t retained_size;
  // Of the entries in memory that are not yet applied or not yet durable.
  uint64_t backlog_size;
};

}  // namespace quorumfs::consensus
