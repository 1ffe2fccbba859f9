#include "fs/schema/path_cache.h"

#include "btree/key_order.h"
#include "fs/schema/entry_bucket.h"

namespace quorumfs::fs {

void PathCache::limit_victim_size(uint64_t size) {
  constexpr uint64_t kMaxSlotVictimCount = 256;  // They are searched linearly.
  max_slot_victim_count_ =
      std::clamp<uint64_t>((size / sizeof(Victim)) >> kSlotIndexBits, 1, kMaxSlotVictimCount);
}

void PathCache::advance_txid() {
  ++max_txid_;
  last_invalidations_.swap(invalidations_);
  invalidations_.clear();
}

void PathCache::reset_txid(Txid txid) {
  invalidations_.clear();
  victims_.clear();
  region_ = btree::HugePageRegion(sizeof(Tables));
  min_txid_ = max_txid_ = txid;
}

void PathCache::invalidate_binding(const Link& link, InodeId directory) {
  invalidations_.push_back({link, directory});
  NameSlot& name_slot = get_name_slot(link.directory, get_exact_name_hash(link));
  const auto is_affected = [&](const auto& cached) {
    return cached.binding.inode == directory || cached.binding.parent == link.directory;
  };
  if (VictimList* const victims = find_victims(name_slot)) std::erase_if(*victims, is_affected);
  if (!is_affected(name_slot)) evict_binding(name_slot);
  static_cast<Slot&>(name_slot) = get_inode_slot(directory) = {.min_txid = max_txid_ + 1};
}

void PathCache::end_sharing() {
  is_shared_ = false;
  for (const auto& [txid, binding, name] : deferred_bindings_) {
    name ? add_binding(txid, binding, *name) : add_binding(txid, binding);
  }
  deferred_bindings_.clear();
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
  NameSlot& slot = get_name_slot(parent, hash_exact_name(name));
  // Not memcmp, whose vector load reaches the slot's second cache line even for a short name.
  const bool is_match =
      slot.binding.parent == parent && btree::compare_keys({slot.name, slot.name_size}, name) == 0;
  return is_match ? read_slot(slot, txid) : restore_victim(txid, slot, parent, name);
}

std::optional<Binding> PathCache::find_binding(Txid txid, InodeId directory) {
  const Slot& slot = get_inode_slot(directory);
  return slot.binding.inode == directory ? read_slot(slot, txid) : std::nullopt;
}

void PathCache::add_binding(Txid txid, const Binding& binding, std::string_view name) {
  NameSlot& slot = get_name_slot(binding.parent, hash_exact_name(name));
  if (!is_usable(slot, txid) || name.size() > sizeof slot.name) return;
  if (is_shared_) return defer_binding({txid, binding, std::string(name)});
  if (slot.binding.inode != binding.inode) evict_binding(slot);
  slot.binding = binding;
  slot.name_size = name.copy(slot.name, name.size());
}

void PathCache::add_binding(Txid txid, const Binding& binding) {
  Slot& slot = get_inode_slot(binding.inode);
  if (!is_usable(slot, txid)) return;
  if (is_shared_) return defer_binding({txid, binding});
  slot.binding = binding;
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

PathCache::VictimList* PathCache::find_victims(const NameSlot& slot) {
  return victims_.empty() ? nullptr : &victims_[&slot - get_tables().by_name];
}

void PathCache::evict_binding(const NameSlot& slot) {
  if (slot.binding.inode == InodeId{}) return;
  victims_.resize(std::size(get_tables().by_name));
  VictimList& victims = *find_victims(slot);
  std::erase_if(victims,
                [&](const Victim& victim) { return victim.binding.inode == slot.binding.inode; });
  if (victims.size() >= max_slot_victim_count_) victims.erase(victims.begin());
  victims.push_back({slot.binding, {slot.name, slot.name_size}});
}

std::optional<Binding> PathCache::restore_victim(Txid txid, NameSlot& slot, InodeId parent,
                                                 std::string_view name) {
  VictimList* const victims = find_victims(slot);
  if (victims == nullptr || !is_usable(slot, txid)) return std::nullopt;
  const auto position = std::ranges::find_if(*victims, [&](const Victim& victim) {
    return victim.binding.parent == parent && victim.name == name;
  });
  if (position == victims->end()) return std::nullopt;
  const Binding binding = position->binding;
  if (!is_shared_) victims->erase(position);
  add_binding(txid, binding, name);
  return binding;
}

void PathCache::defer_binding(DeferredBinding binding) {
  const std::lock_guard lock(deferred_mutex_);
  deferred_bindings_.push_back(std::move(binding));
}

std::optional<Binding> PathCache::read_slot(const Slot& slot, Txid txid) const {
  if (slot.binding.inode == InodeId{} || !is_usable(slot, txid)) return std::nullopt;
  return slot.binding;
}

}  // namespace quorumfs::fs
