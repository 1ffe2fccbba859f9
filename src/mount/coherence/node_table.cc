#include "mount/coherence/node_table.h"

#include "base/random.h"

namespace quorumfs::mount {
namespace {

// Inode numbers stay below 2^63, so this bit of a node ID's high half marks a slot.
constexpr uint32_t kSlotFlag = uint32_t{1} << 31;
constexpr uint64_t kLowHalfMask = UINT32_MAX;

uint32_t get_high_half(uint64_t node_id) { return node_id >> 32; }

bool has_slot(uint64_t node_id) { return (get_high_half(node_id) & kSlotFlag) != 0; }

}  // namespace

uint64_t Node::get_inode_number() const {
  if (anchor == InodeId{}) return to_underlying(inode);
  const uint64_t view_hash =
      Random(Random(view_txid * 2 + (uses_time_names ? 1 : 0))() + to_underlying(anchor))();
  return to_underlying(inode) ^ (view_hash >> 2 | uint64_t{1} << 62);
}

uint64_t NodeTable::acquire_id(const Node& node) {
  const uint64_t inode = to_underlying(node.inode);
  if (node.is_live() && node.alias_number == 0) return inode;
  Node base = node;
  base.inode = InodeId{inode & ~kLowHalfMask};
  const auto [entry, is_new] = slot_numbers_.try_emplace(base);
  if (is_new) entry->second = find_free_slot_number();
  ++slots_.try_emplace(entry->second, base).first->second.reference_count;
  return uint64_t{entry->second} << 32 | (inode & kLowHalfMask);
}

void NodeTable::release_id(uint64_t node_id, uint64_t reference_count) {
  if (!has_slot(node_id)) return;
  Slot& slot = slots_.at(get_high_half(node_id));
  slot.reference_count -= reference_count;
  if (slot.reference_count > 0) return;
  slot_numbers_.erase(slot.base);
  slots_.erase(get_high_half(node_id));
}

Node NodeTable::get_node(uint64_t node_id) const {
  if (InodeId{node_id} == kRootInode) return root_;
  if (!has_slot(node_id)) return {InodeId{node_id}};
  Node node = slots_.at(get_high_half(node_id)).base;
  node.inode = InodeId{to_underlying(node.inode) | (node_id & kLowHalfMask)};
  return node;
}

uint32_t NodeTable::find_free_slot_number() {
  while (slots_.contains(next_slot_number_ | kSlotFlag)) ++next_slot_number_;
  return next_slot_number_++ | kSlotFlag;
}

}  // namespace quorumfs::mount
