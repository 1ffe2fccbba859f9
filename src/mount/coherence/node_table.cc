#include "mount/coherence/node_table.h"

#include <span>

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
  if (anchor == InodeId{} && view_txid == 0) return to_underlying(inode);
  const uint64_t view_hash =
      Random(Random(view_txid * 2 + (uses_time_names ? 1 : 0))() + to_underlying(anchor))();
  return to_underlying(inode) ^ (view_hash >> 2 | uint64_t{1} << 62);
}

NodeTable::NodeTable(const Node& root, SavedNodeSlots* saved) : root_(root), saved_(saved) {
  if (saved == nullptr) return;
  next_slot_number_ = saved->next_number;
  for (SavedNodeSlots::Slot& copy : std::span(saved->slots).first(saved->used_count)) {
    if (copy.reference_count == 0) {
      free_copies_.push_back(&copy);
      continue;
    }
    slots_[copy.number] = {copy.base, copy.reference_count, &copy};
    // Each daemon numbers its aliases anew, and must not get the kernel inode of an older one.
    if (copy.base.alias_number == 0) slot_numbers_[copy.base] = copy.number;
  }
}

uint64_t NodeTable::acquire_id(const Node& node) {
  const uint64_t inode = to_underlying(node.inode);
  if (node.has_own_id()) return node == root_ ? to_underlying(kRootInode) : inode;
  Node base = node;
  base.inode = InodeId{inode & ~kLowHalfMask};
  const auto [entry, is_new] = slot_numbers_.try_emplace(base);
  if (is_new) entry->second = add_slot(base);
  Slot& slot = slots_.at(entry->second);
  ++slot.reference_count;
  if (slot.copy != nullptr) slot.copy->reference_count = slot.reference_count;
  return uint64_t{entry->second} << 32 | (inode & kLowHalfMask);
}

void NodeTable::release_id(uint64_t node_id, uint64_t reference_count) {
  const auto entry = slots_.find(get_high_half(node_id));
  if (entry == slots_.end()) return;
  auto& [number, slot] = *entry;
  slot.reference_count -= reference_count;
  if (slot.copy != nullptr) slot.copy->reference_count = slot.reference_count;
  if (slot.reference_count > 0) return;
  if (slot.copy != nullptr) free_copies_.push_back(slot.copy);
  const auto current = slot_numbers_.find(slot.base);
  if (current != slot_numbers_.end() && current->second == number) slot_numbers_.erase(current);
  slots_.erase(entry);
}

Node NodeTable::get_node(uint64_t node_id) const {
  if (InodeId{node_id} == kRootInode) return root_;
  if (!has_slot(node_id)) return {InodeId{node_id}};
  const auto slot = slots_.find(get_high_half(node_id));
  if (slot == slots_.end()) return {InodeId{node_id}};
  Node node = slot->second.base;
  node.inode = InodeId{to_underlying(node.inode) | (node_id & kLowHalfMask)};
  return node;
}

uint32_t NodeTable::add_slot(const Node& base) {
  while (slots_.contains(next_slot_number_ | kSlotFlag)) ++next_slot_number_;
  const uint32_t number = next_slot_number_++ | kSlotFlag;
  Slot& slot = slots_[number] = {base};
  if (saved_ == nullptr) return number;
  saved_->next_number = next_slot_number_;
  if (free_copies_.empty() && saved_->used_count < saved_->slots.size()) {
    free_copies_.push_back(&saved_->slots[saved_->used_count++]);
  }
  if (free_copies_.empty()) return number;
  slot.copy = free_copies_.back();
  free_copies_.pop_back();
  slot.copy->base = base;
  slot.copy->number = number;
  return number;
}

}  // namespace quorumfs::mount
