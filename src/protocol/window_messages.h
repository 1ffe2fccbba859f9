// The messages of claims and windows. See journal/claims-and-windows.md.
#pragma once

#include "base/ids.h"
#include "protocol/message_type.h"
#include "protocol/topology.h"

namespace quorumfs {

constexpr uint32_t kWindowWireVersion = 4;
constexpr Duration kMaxWindowLength = 1s;
// How long a process may take to stop a cache in the kernel from answering.
constexpr Duration kWindowAllowance = 150ms;

constexpr size_t kMaxReleasedClaimCount = 256;  // Of one request.

// What a writer may change. Each includes the previous one.
enum class ClaimScope : uint8_t {
  none,
  contents,  // The data, entries, xattrs, size and times, and the link count of a directory.
  all,       // Also the permissions, and each name of the inode.
  // Also the data and permissions of a file that was renamed, which the others exclude. Programs
  // rename a file when it is complete, so its readers need not wait for its claim's release.
  renamed_file,
};

// One process of a node that grants windows.
struct WindowNode {
  uint64_t instance = 0;  // Chosen at random.
  NodeDescriptor node;
  Duration window_length{};  // The longest that it grants.
  uint64_t version = 0;      // Rises with each change of the length.
};

struct WindowRequest {
  SessionId session{};  // Whose claims count as the client's own. May be zero.
  Duration margin{};    // The last part of a window, which the client's caches cannot use.
  Duration round_trip{};
  bool is_strict = false;  // The client has no use for an update without a window.
};

struct ClaimConfirmation {
  bool is_idle = false;  // No client has asked for a window lately.
};

// From a master to a node. The response waits until no client can answer, under a window of
// `instance`, from a state that lacks a claim up to `txid`. Another process fails it with
// not_found.
struct ConfirmClaimsRequest {
  static constexpr MessageType kType{17};
  using Response = ClaimConfirmation;

  uint64_t instance = 0;
  Txid txid = 0;
};

}  // namespace quorumfs
