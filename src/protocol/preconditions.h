// What a mutation relies on. The masters check it in the mutation's own transaction, and change
// nothing unless all of it holds. Stored in the log, so fields and alternatives are append-only.
#pragma once

#include <variant>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs::precondition {

// `location` resolves to `inode`, or does not exist if that is zero. Otherwise: stale_inode.
struct NameMapsTo {
  Location location;
  InodeId inode{};
};

// `directory` is `ancestor` or lies below it, and is not removed. Otherwise: stale_inode.
struct IsAtOrBelow {
  InodeId directory{};
  InodeId ancestor{};
};

// The inode still has `change_time`, which each change of its data, attributes, links or entries
// replaces, as does its rename. Otherwise: stale_inode.
struct InodeUnchanged {
  InodeId inode{};
  WallTime change_time;
};

// `owner` holds a lock on some range of `inode` in the mutation's session. Otherwise: no_locks.
struct LockHeld {
  InodeId inode{};
  LockFamily family = LockFamily::fcntl;
  uint64_t owner = 0;
};

// No other session has made a Replacement in `file` from `begin` up to `end` after `txid`, and the
// mutation's session has confirmed no later txid. Otherwise: would_block. It always holds if that
// session has no contents lease on `file`.
struct RangeUnreplaced {
  InodeId file{};
  uint64_t begin = 0;
  uint64_t end = 0;
  Txid txid = 0;
};

}  // namespace quorumfs::precondition

namespace quorumfs {

using Precondition =
    std::variant<precondition::NameMapsTo, precondition::IsAtOrBelow, precondition::InodeUnchanged,
                 precondition::LockHeld, precondition::RangeUnreplaced>;
using Preconditions = std::vector<Precondition>;

constexpr size_t kMaxPreconditionCount = 16;  // Their paths have at most kMaxPathSize bytes in all.

// Below these versions a mutation runs without its preconditions.
constexpr uint32_t kPreconditionWireVersion = 3;
constexpr uint32_t kPreconditionSemanticsVersion = 3;

}  // namespace quorumfs
