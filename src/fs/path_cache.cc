#include "fs/path_cache.h"

#include "fs/directory_entries.h"

namespace quorumfs::fs {

void PathCache::reset_txid(Txid txid) {
  table_ = btree::HugePageRegion(kTableSize);
  min_txid_ = max_txid_ = txid;
}

void PathCache::invalidate_binding(const Link& link) {
  Slot& slot = get_slot(link.directory, get_exact_name_hash(link));
  slot.min_txid = max_txid_ + 1;
  slot.parent = {};
}

std::optional<DirectoryBinding> PathCache::find_binding(Txid txid, InodeId parent,
                                                        std::string_view name) {
  const Slot* const slot = find_usable_slot(txid, parent, name);
  if (slot == nullptr || slot->parent != parent ||
      std::string_view(slot->name, slot->name_size) != name) {
    return std::nullopt;
  }
  return slot->binding;
}

void PathCache::add_binding(Txid txid, std::string_view name, const Inode& directory) {
  Slot* const slot = find_usable_slot(txid, directory.get_parent(), name);
  if (slot == nullptr || name.size() > sizeof slot->name) return;
  slot->parent = directory.get_parent();
  slot->binding = {directory.id, directory.get_permissions()};
  slot->name_size = name.copy(slot->name, name.size());
}

PathCache::Slot& PathCache::get_slot(InodeId parent, uint64_t exact_name_hash) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hash = (to_underlying(parent) + exact_name_hash) * kFibonacciMultiplier;
  return reinterpret_cast<Slot*>(table_.data())[hash >> (64 - kSlotIndexBits)];
}

PathCache::Slot* PathCache::find_usable_slot(Txid txid, InodeId parent, std::string_view name) {
  if (txid < min_txid_ || txid > max_txid_) return nullptr;
  Slot& slot = get_slot(parent, hash_exact_name(name));
  return txid >= slot.min_txid ? &slot : nullptr;
}

}  // namespace quorumfs::fs
