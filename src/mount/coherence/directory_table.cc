#include "mount/coherence/directory_table.h"

#include <algorithm>
#include <utility>

namespace quorumfs::mount {

void DirectoryTable::add_reference(InodeId directory, const Node& parent) {
  const auto [entry, is_new] = directories_.try_emplace(directory);
  if (is_new) entry.parent = make_key(parent);
  ++entry.reference_count;
}

void DirectoryTable::remove_references(InodeId directory, uint64_t reference_count) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return;
  // The kernel also returns the references that it got from a dead daemon.
  entry->reference_count -= std::min<uint64_t>(reference_count, entry->reference_count);
  if (entry->reference_count == 0) directories_.erase(directory);
}

bool DirectoryTable::has_move(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->move.alias_number != 0;
}

DirectoryTable::Move* DirectoryTable::record_lookup(InodeId directory, const Node& parent) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return nullptr;
  if (std::exchange(entry->parent, make_key(parent)) != make_key(parent)) {
    entry->move = {allocate_alias_number()};
  }
  return entry->move.alias_number != 0 ? &entry->move : nullptr;
}

void DirectoryTable::record_rename(InodeId directory, const Node& parent) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return;
  entry->parent = make_key(parent);
  entry->move.thread_id = 0;  // Its lookup was in the old parent.
  ++rename_count_;
}

bool DirectoryTable::has_other_parent(InodeId directory, const Node& parent) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->parent != make_key(parent);
}

void DirectoryTable::confirm_move(const Node& node, pid_t thread_id) {
  if (!node.is_live() || node.alias_number != 0) return;
  Directory* entry = directories_.find(node.inode);
  if (entry != nullptr && entry->move.thread_id == thread_id) entry->move = {};
}

uint32_t DirectoryTable::allocate_alias_number() {
  last_alias_number_ = last_alias_number_ % UINT32_MAX + 1;
  return last_alias_number_;
}

}  // namespace quorumfs::mount
