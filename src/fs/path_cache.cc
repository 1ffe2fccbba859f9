#include "fs/path_cache.h"

#include "fs/entry_bucket.h"

namespace quorumfs::fs {

void PathCache::reset_txid(Txid txid) {
  region_ = btree::HugePageRegion(sizeof(Tables));
  min_txid_ = max_txid_ = txid;
}

void PathCache::invalidate_binding(const Link& link, InodeId directory) {
  Slot& name_slot = get_name_slot(link.directory, get_exact_name_hash(link));
  name_slot = get_inode_slot(directory) = {.min_txid = max_txid_ + 1};
}

void PathCache::prefetch_binding(InodeId parent, std::string_view name) {
  __builtin_prefetch(&get_name_slot(parent, hash_exact_name(name)));
}

void PathCache::prefetch_binding(InodeId directory) {
  const Slot& slot = get_inode_slot(directory);  // It may span two cache lines.
  __builtin_prefetch(&slot);
  __builtin_prefetch(&slot.binding.permissions.gid);
}

std::optional<Binding> PathCache::find_binding(Txid txid, InodeId parent, std::string_view name) {
  const NameSlot& slot = get_name_slot(parent, hash_exact_name(name));
  const bool is_match =
      slot.binding.parent == parent && std::string_view(slot.name, slot.name_size) == name;
  return is_match ? read_slot(slot, txid) : std::nullopt;
}

std::optional<Binding> PathCache::find_binding(Txid txid, InodeId directory) {
  const Slot& slot = get_inode_slot(directory);
  return slot.binding.inode == directory ? read_slot(slot, txid) : std::nullopt;
}

void PathCache::add_binding(Txid txid, const Binding& binding, std::string_view name) {
  NameSlot& slot = get_name_slot(binding.parent, hash_exact_name(name));
  if (!is_usable(slot, txid) || name.size() > sizeof slot.name) return;
  slot.binding = binding;
  slot.name_size = name.copy(slot.name, name.size());
}

void PathCache::add_binding(Txid txid, const Binding& binding) {
  if (Slot& slot = get_inode_slot(binding.inode); is_usable(slot, txid)) slot.binding = binding;
}

size_t PathCache::get_slot_index(uint64_t key) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return key * kFibonacciMultiplier >> (64 - kSlotIndexBits);
}

PathCache::NameSlot& PathCache::get_name_slot(InodeId parent, uint64_t exact_name_hash) {
  return get_tables().by_name[get_slot_index(to_underlying(parent) + exact_name_hash)];
}

PathCache::Slot& PathCache::get_inode_slot(InodeId directory) {
  return get_tables().by_inode[get_slot_index(to_underlying(directory))];
}

std::optional<Binding> PathCache::read_slot(const Slot& slot, Txid txid) const {
  if (slot.binding.inode == InodeId{} || !is_usable(slot, txid)) return std::nullopt;
  return slot.binding;
}

}  // namespace quorumfs::fs
