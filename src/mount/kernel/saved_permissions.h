#pragma once

#include <array>
#include <atomic>
#include <compare>
#include <cstdint>

namespace quorumfs::mount {

struct KernelPermissions {
  auto operator<=>(const KernelPermissions&) const = default;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// The permissions that the kernel certainly has of recent nodes, in memory that survives the
// daemon's death at any instruction. It starts as zeros. A node replaces another that has the same
// slot.
class SavedPermissions {
 public:
  bool contains(uint64_t node_id, KernelPermissions permissions) const {
    const Slot& slot = slots_[node_id % kSlotCount];
    return slot.node_id == node_id && slot.permissions == permissions;
  }

  void save_node(uint64_t node_id, KernelPermissions permissions) {
    Slot& slot = slots_[node_id % kSlotCount];
    slot.node_id.exchange(0);
    slot.permissions = permissions;
    slot.node_id = node_id;
  }

  void remove_node(uint64_t node_id) {
    Slot& slot = slots_[node_id % kSlotCount];
    if (slot.node_id == node_id) slot.node_id = 0;
  }

 private:
  // A prime, because the inode numbers of different directories start at aligned values.
  static constexpr size_t kSlotCount = 32'749;

  struct Slot {
    std::atomic<uint64_t> node_id;
    KernelPermissions permissions;
  };

  std::array<Slot, kSlotCount> slots_;
};

}  // namespace quorumfs::mount
