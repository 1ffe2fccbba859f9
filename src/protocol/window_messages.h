// The messages of claims and windows. See journal/claims-and-windows.md.
#pragma once

#include "base/ids.h"
#include "protocol/message_type.h"
#include "protocol/topology.h"

namespace quorumfs {

constexpr uint32_t kWindowWireVersion = 4;
constexpr Duration kMaxWindowLength = 1s;

// What a writer may change. Each includes the previous one.
enum class ClaimScope : uint8_t {
  none,
  contents,  // The data, entries, xattrs, size and times, and the link count of a directory.
  all,       // Also the permissions, and each name of the inode.
};

// One process of a read node that grants windows.
struct WindowNode {
  uint64_t instance = 0;  // Chosen at random.
  NodeDescriptor node;
  Duration window_length{};
};

struct ClaimConfirmation {
  bool is_idle = false;  // No client has asked for a window lately.
};

// From a master to a read node. The response waits until no client can answer, under a window of
// `instance`, from a state that lacks a claim up to `txid`. Another process fails it with
// not_found.
struct ConfirmClaimsRequest {
  static constexpr MessageType kType{17};
  using Response = ClaimConfirmation;

  uint64_t instance = 0;
  Txid txid = 0;
};

}  // namespace quorumfs
