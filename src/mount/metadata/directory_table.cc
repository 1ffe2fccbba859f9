#include "mount/metadata/directory_table.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "protocol/case_folding.h"

namespace quorumfs::mount {

DirectoryTable::DirectoryTable(SavedSlots<SavedDirectory>& saved) : slots_(saved) {
  for (SavedDirectory* slot : slots_.list_slots()) {
    directories_.try_emplace(slot->key).first = {
        .parent = {slot->parent, 0},
        .name_hash = slot->name_hash,
        .reference_count = slot->reference_count,
        .saved = slot,
        .has_had_attribute_grant = slot->has_had_attribute_grant};
    if (slot->has_had_entry_grant) record_entry_grant(slot->key, MonotonicTime());
  }
}

// The next daemon repeats a move that is not confirmed.
void DirectoryTable::save_directory(InodeId directory, Directory& entry) {
  if (entry.saved == nullptr && slots_.is_full()) return;
  if (entry.saved == nullptr) entry.saved = &slots_.acquire_slot();
  entry.saved->parent = entry.move.alias_number != 0 ? entry.move.old_parent : entry.parent.first;
  entry.saved->name_hash = entry.name_hash;
  entry.saved->reference_count = entry.reference_count;
  entry.saved->has_had_entry_grant = entry.granted_key != EntryKey();
  entry.saved->has_had_attribute_grant = entry.has_had_attribute_grant;
  entry.saved->key = directory;
}

void DirectoryTable::add_reference(InodeId directory, const Node& parent, std::string_view name) {
  const auto [entry, is_new] = directories_.try_emplace(directory);
  if (is_new) entry.parent = make_key(parent);
  if (entry.parent != make_key(parent)) record_lookup(directory, parent);
  set_entry(directory, entry, parent, name);
  ++entry.reference_count;
  save_directory(directory, entry);
}

void DirectoryTable::set_entry(InodeId directory, Directory& entry, const Node& parent,
                               std::string_view name) {
  entry.key_hash = compute_key_hash(parent, name);
  entry.parent = make_key(parent);
  entry.name_hash = compute_checksum(name);
  if (entry.granted_key != EntryKey{parent.inode, entry.name_hash}) {
    forget_entry_grant(directory, entry);
  }
}

void DirectoryTable::forget_entry_grant(InodeId directory, Directory& entry) {
  if (entry.granted_key == EntryKey()) return;
  const auto granted = granted_entries_.find(std::exchange(entry.granted_key, {}));
  if (granted != granted_entries_.end() && granted->second.directory == directory) {
    granted_entries_.erase(granted);
  }
}

void DirectoryTable::remove_references(InodeId directory, uint64_t reference_count) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return;
  // The kernel also returns the references that it got from a dead daemon.
  entry->reference_count -= std::min<uint64_t>(reference_count, entry->reference_count);
  if (entry->reference_count > 0) return save_directory(directory, *entry);
  if (entry->saved != nullptr) slots_.release_slot(*entry->saved);
  forget_entry_grant(directory, *entry);
  directories_.erase(directory);
  case_insensitive_directories_.erase(directory);
}

bool DirectoryTable::has_move(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->move.alias_number != 0;
}

void DirectoryTable::record_move_count(InodeId directory, uint32_t move_count) {
  directories_.at(directory).move_count = move_count;
}

void DirectoryTable::record_case_folding(const Attributes& directory) {
  if (directory.is_case_insensitive()) {
    case_insensitive_directories_.insert(directory.inode);
  } else {
    case_insensitive_directories_.erase(directory.inode);
  }
}

bool DirectoryTable::is_case_insensitive(InodeId directory) const {
  return case_insensitive_directories_.contains(directory);
}

uint64_t DirectoryTable::compute_key_hash(const Node& parent, std::string_view name) const {
  if (!is_case_insensitive(parent.inode)) return 0;
  return compute_checksum(NameKey(name, /*is_case_insensitive=*/true).get_text());
}

bool DirectoryTable::may_have_old_parent(const Attributes& directory) {
  const Directory* entry = directories_.find(directory.inode);
  return entry != nullptr &&
         (entry->move_count < directory.move_count || entry->move.alias_number != 0);
}

// A name can have had several directories that the kernel still references.
std::vector<InodeId> DirectoryTable::resolve_paths(
    InodeId root, std::span<const std::vector<std::string>> paths) {
  if (paths.empty()) return {};
  absl::flat_hash_map<uint64_t, std::multimap<InodeId, InodeId>> children;  // By name and parent.
  for (const std::string& name : std::views::join(paths))
    children.try_emplace(compute_checksum(name));
  directories_.visit_entries([&](InodeId inode, const Directory& entry) {
    const auto name = children.find(entry.name_hash);
    if (name != children.end()) name->second.emplace(entry.parent.first, inode);
  });
  std::vector<InodeId> results;
  for (const std::vector<std::string>& path : paths) {
    std::vector<InodeId> level{root};
    for (const std::string& name : path) {
      std::vector<InodeId> next_level;
      for (const InodeId parent : level) {
        auto [child, end] = children.at(compute_checksum(name)).equal_range(parent);
        for (; child != end; ++child) next_level.push_back(child->second);
      }
      if (next_level.empty()) break;
      level = std::move(next_level);
    }
    results.insert(results.end(), level.begin(), level.end());
  }
  return results;
}

DirectoryTable::Move* DirectoryTable::record_lookup(InodeId directory, const Node& parent) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return nullptr;
  if (entry->parent != make_key(parent)) {
    entry->move = {.alias_number = allocate_alias_number(), .old_parent = entry->parent.first};
    entry->parent = make_key(parent);
  }
  return entry->move.alias_number != 0 ? &entry->move : nullptr;
}

void DirectoryTable::record_rename(InodeId directory, const Node& parent, std::string_view name) {
  Directory* entry = directories_.find(directory);
  if (entry == nullptr) return;
  set_entry(directory, *entry, parent, name);
  entry->move.thread_id = 0;  // Its lookup was in the old parent.
  save_directory(directory, *entry);
  ++entry->move_count;
  ++rename_count_;
}

bool DirectoryTable::may_move_entry(InodeId directory, const Node& parent, std::string_view name) {
  const Directory* entry = directories_.find(directory);
  if (entry == nullptr) return false;
  if (entry->move.alias_number != 0 || entry->parent != make_key(parent)) return true;
  return entry->name_hash != compute_checksum(name) &&
         (entry->key_hash == 0 || entry->key_hash != compute_key_hash(parent, name));
}

std::array<InodeId, 2> DirectoryTable::list_parents(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  if (entry == nullptr) return {};
  return {entry->parent.first, entry->move.old_parent};
}

bool DirectoryTable::has_other_parent(InodeId directory, const Node& parent) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->parent != make_key(parent);
}

void DirectoryTable::confirm_move(const Node& node, pid_t thread_id) {
  if (!node.is_live() || node.alias_number != 0) return;
  Directory* entry = directories_.find(node.inode);
  if (entry == nullptr || entry->move.thread_id != thread_id) return;
  entry->move = {};
  save_directory(node.inode, *entry);
}

void DirectoryTable::record_attribute_grant(InodeId directory) {
  Directory& entry = directories_.at(directory);
  entry.has_had_attribute_grant = true;
  save_directory(directory, entry);
}

void DirectoryTable::record_entry_grant(InodeId directory, MonotonicTime time) {
  Directory& entry = directories_.at(directory);
  entry.granted_key = {entry.parent.first, entry.name_hash};
  granted_entries_[entry.granted_key] = {directory, time};
  save_directory(directory, entry);
}

bool DirectoryTable::is_saved(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->saved != nullptr;
}

bool DirectoryTable::has_had_attribute_grant(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->has_had_attribute_grant;
}

bool DirectoryTable::has_had_entry_grant(InodeId directory) {
  const Directory* entry = directories_.find(directory);
  return entry != nullptr && entry->granted_key != EntryKey();
}

std::optional<DirectoryTable::GrantedEntry> DirectoryTable::find_granted_entry(
    InodeId parent, std::string_view name) const {
  const auto granted = granted_entries_.find(EntryKey{parent, compute_checksum(name)});
  return granted != granted_entries_.end() ? std::optional(granted->second) : std::nullopt;
}

uint32_t DirectoryTable::allocate_alias_number() {
  last_alias_number_ = last_alias_number_ % UINT32_MAX + 1;
  return last_alias_number_;
}

}  // namespace quorumfs::mount
