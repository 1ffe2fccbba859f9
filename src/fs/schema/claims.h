// The records of claims and of the nodes that grant windows. See journal/claims-and-windows.md.
#pragma once

#include "fs/schema/reader.h"
#include "protocol/window_messages.h"

namespace quorumfs::fs {

constexpr uint32_t kClaimSemanticsVersion = 4;
constexpr uint64_t kClaimBlockSize = 64;  // In inode numbers.

// After this time without a use, a claim may be taken, or released for a reader.
constexpr Duration kMinClaimIdleTime = 1s;

// One inode, or the aligned block that begins with it. The claim of an inode overrides its block's.
struct ClaimTarget {
  InodeId first_inode{};
  bool is_block = false;

  static ClaimTarget for_block(InodeId inode) {
    return {InodeId{to_underlying(inode) / kClaimBlockSize * kClaimBlockSize}, true};
  }
  static ClaimTarget parse(KeyParser key) {
    const auto first_inode = key.read_integer<InodeId>();
    return {first_inode, key.read_integer() != 0};
  }

  Key to_key() const { return Key(KeySpace::claim, first_inode, is_block); }
  uint64_t get_inode_count() const { return is_block ? kClaimBlockSize : 1; }
  auto operator<=>(const ClaimTarget&) const = default;
};

struct Claim {
  SessionId owner{};  // Zero if every session may use it.
  ClaimScope scope = ClaimScope::none;
  Txid txid = 0;      // It may be used once no window lacks this transaction.
  WallTime use_time;  // Of a recent change, or the latest time of its first.
};

struct WindowNodeRecord {
  WindowNode node;
  Txid retirement_txid = 0;  // From then on it grants no window. Zero while it is registered.
};

// How long after a commit no window of `window_length` lacks it. It allows for a slower clock.
inline Duration get_full_wait(Duration window_length) { return window_length + window_length / 20; }

}  // namespace quorumfs::fs
