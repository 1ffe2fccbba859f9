#pragma once

#include <sys/types.h>

#include <array>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace quorumfs::mount {

// A daemon numbers its handles upward from here, which tells them from those of its predecessors.
constexpr uint64_t get_handle_base(uint32_t generation) { return uint64_t{generation} << 48; }

// The directory's change time in each open listing, at its handle modulo the size. With it, the
// next daemon of a lagging mount can tell whether a continued listing is still of one transaction.
struct SavedListing {
  uint64_t handle;  // Zero if the slot is free.
  WallTime change_time;
  uint64_t end_offset;  // No entry follows it. Zero until the last page has been fetched.
};
using SavedListings = std::array<SavedListing, 1 << 14>;

// What a restarted daemon must know of its predecessors. The supervisor holds the memory, so each
// call takes effect at once and survives the daemon's death at any instruction.
class RestartState {
 public:
  virtual ~RestartState() = default;

  // Zero in the first daemon of a mount. Handles and node IDs must differ between generations.
  virtual uint32_t get_generation() const = 0;

  // Call the first before a reply shows `txid`. The second returns the highest so far.
  virtual void record_view(Txid txid) = 0;
  virtual Txid get_view_txid() const = 0;

  // Call it before the reply to each LOOKUP, with a zero `inode` if it fails. Returns the result of
  // the thread's last lookup of another name if a predecessor has answered that, or else zero.
  virtual InodeId record_lookup(pid_t thread_id, InodeId parent, std::string_view name,
                                InodeId inode) = 0;

  // Call it for each handle that lets the kernel answer for `node_id` by itself, before the reply.
  // Returns the index for the other methods, or fails with no_space.
  virtual Result<size_t> add_grant(uint64_t node_id) = 0;
  virtual void remove_grant(size_t index) = 0;
  virtual void record_lock(size_t index) = 0;  // The handle's file may be locked from now on.

  struct Grant {
    size_t index = 0;
    uint64_t node_id = 0;
    bool has_lock = false;
  };

  virtual std::vector<Grant> list_grants() const = 0;
};

}  // namespace quorumfs::mount
