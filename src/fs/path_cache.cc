#include "fs/path_cache.h"

#include "fs/directory_entries.h"

namespace quorumfs::fs {

void PathCache::reset_txid(Txid txid) {
  region_ = btree::HugePageRegion(sizeof(Tables));
  min_txid_ = max_txid_ = txid;
}

void PathCache::invalidate_binding(const Link& link, InodeId directory) {
  BindingSlot& slot = get_binding_slot(link.directory, get_exact_name_hash(link));
  slot.min_txid = max_txid_ + 1;
  slot.parent = {};
  get_parent_slot(directory) = {.min_txid = max_txid_ + 1};
}

std::optional<DirectoryBinding> PathCache::find_binding(Txid txid, InodeId parent,
                                                        std::string_view name) {
  const BindingSlot& slot = get_binding_slot(parent, hash_exact_name(name));
  const bool is_match =
      slot.parent == parent && std::string_view(slot.name, slot.name_size) == name;
  return is_match && is_usable(slot, txid) ? std::optional(slot.binding) : std::nullopt;
}

void PathCache::add_binding(Txid txid, std::string_view name, const Inode& directory) {
  BindingSlot& slot = get_binding_slot(directory.get_parent(), hash_exact_name(name));
  if (!is_usable(slot, txid) || name.size() > sizeof slot.name) return;
  slot.parent = directory.get_parent();
  slot.binding = {directory.id, directory.get_permissions()};
  slot.name_size = name.copy(slot.name, name.size());
}

std::optional<InodeId> PathCache::find_parent(Txid txid, InodeId directory) {
  const ParentSlot& slot = get_parent_slot(directory);
  if (slot.directory != directory || !is_usable(slot, txid)) return std::nullopt;
  return slot.parent;
}

void PathCache::add_parent(Txid txid, const Inode& directory) {
  ParentSlot& slot = get_parent_slot(directory.id);
  if (is_usable(slot, txid)) slot = {slot.min_txid, directory.id, directory.get_parent()};
}

size_t PathCache::get_slot_index(uint64_t key) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return key * kFibonacciMultiplier >> (64 - kSlotIndexBits);
}

PathCache::BindingSlot& PathCache::get_binding_slot(InodeId parent, uint64_t exact_name_hash) {
  return get_tables().bindings[get_slot_index(to_underlying(parent) + exact_name_hash)];
}

PathCache::ParentSlot& PathCache::get_parent_slot(InodeId directory) {
  return get_tables().parents[get_slot_index(to_underlying(directory))];
}

}  // namespace quorumfs::fs
