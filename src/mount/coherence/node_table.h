#pragma once

#include <array>
#include <atomic>
#include <map>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs::mount {

// What a kernel node ID stands for: a live file, a file in a snapshot, or a .snapshots directory.
struct Node {
  bool is_live() const { return view_txid == 0 && anchor == InodeId{}; }
  bool has_own_id() const { return is_live() && alias_number == 0; }  // That is its inode number.
  bool is_in_snapshot() const { return view_txid != 0; }
  bool is_snapshot_list() const { return view_txid == 0 && anchor != InodeId{}; }

  Location get_location() const { return {.base = inode}; }

  // Returns the node of another file in the same view.
  Node with_inode(InodeId other_inode) const {
    return {other_inode, view_txid, anchor, uses_time_names};
  }

  // Returns st_ino. It differs between views, or cp would refuse to restore a file onto "itself".
  uint64_t get_inode_number() const;

  auto operator<=>(const Node&) const = default;

  InodeId inode{};
  Txid view_txid = 0;
  // The live directory through whose .snapshots the node was reached. It keeps the paths to one
  // snapshot directory apart, because the kernel allows a directory only one name.
  InodeId anchor{};
  bool uses_time_names = false;  // Reached through .snapshots/.by-time.
  // A directory in a snapshot that every user may search. Only then may the kernel cache its
  // entries, since a cached entry is used without a permission check.
  bool has_cacheable_entries = false;
  uint32_t alias_number = 0;  // Each other value makes another kernel inode for a live file.
};

// The directory in which the daemon's own threads look up node IDs. No file has this number.
constexpr uint64_t kNodeDirectoryId = INT64_MAX;

// True if `inode_number`, a result of Node::get_inode_number, is that of a live file.
constexpr bool is_live_inode_number(uint64_t inode_number) { return inode_number >> 62 == 0; }

// A copy of a NodeTable's slots in memory that outlives the daemon. It starts as zeros.
struct SavedNodeSlots {
  struct Slot {
    Node base;
    uint32_t number;
    std::atomic<uint64_t> reference_count;  // Written last. Zero if the entry is free.
  };

  std::atomic<uint32_t> next_number;
  std::atomic<size_t> used_count;  // No later entry has been used.
  std::array<Slot, 1 << 20> slots;
};

// Maps nodes to the kernel's node IDs. The ID of a live file is its inode number, which needs no
// state, but that of the mount's root is always 1. Other nodes share a reference-counted slot for
// each view, so memory does not grow with the number of files that the kernel caches.
class NodeTable {
 public:
  // Takes over the slots in `saved`, for which the kernel may still have node IDs, and updates it.
  explicit NodeTable(const Node& root, SavedNodeSlots* saved = nullptr);

  const Node& get_root() const { return root_; }

  // Counts one kernel reference to `node`.
  uint64_t acquire_id(const Node& node);
  void release_id(uint64_t node_id, uint64_t reference_count);

  // For a slot that a dead daemon could not save, returns an inode that does not exist.
  Node get_node(uint64_t node_id) const;

 private:
  struct Slot {
    Node base;  // With the low 32 bits of the inode number cleared.
    uint64_t reference_count = 0;
    SavedNodeSlots::Slot* copy = nullptr;
  };

  uint32_t add_slot(const Node& base);

  const Node root_;
  SavedNodeSlots* const saved_;
  std::vector<SavedNodeSlots::Slot*> free_copies_;
  std::map<uint32_t, Slot> slots_;  // By the high half of the node ID.
  std::map<Node, uint32_t> slot_numbers_;
  uint32_t next_slot_number_ = 0;
};

}  // namespace quorumfs::mount
