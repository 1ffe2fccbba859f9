// The functions of InodeCache that keep the names of leased directories.
#include <sys/stat.h>

#include "client/view/inode_cache.h"

namespace quorumfs::client {
namespace {

// See LeaseScope::files. The allocated size of a file with holes may still be falling, because a
// large punch continues in follow-up transactions, which recall nothing.
bool is_covered(const Attributes& file) {
  return !S_ISDIR(file.mode) && file.link_count == 1 &&
         (!S_ISREG(file.mode) || file.allocated_size == file.size);
}

absl::string_view to_key(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

std::optional<InodeId> InodeCache::find_leased_name(InodeId directory, std::string_view name) {
  const NameTable* names = find_names(directory);
  if (names == nullptr) return std::nullopt;
  const auto child = names->children.find(to_key(name));
  if (child != names->children.end()) return child->second;
  return names->is_complete ? std::optional(InodeId{}) : std::nullopt;
}

void InodeCache::add_leased_directory(InodeId directory, bool is_complete) {
  NameTable& names = add_names(add_entry(directory));
  names.is_complete = is_complete;
  if (!is_complete) names.listing_offset = 0;
  evict_entries();
}

void InodeCache::remove_leased_directory(InodeId directory) {
  Entry* entry = find_entry(directory);
  if (entry == nullptr) return;
  entry->is_watched ? remove_names(*entry) : remove_entry(*entry);
}

bool InodeCache::has_leased_directory(InodeId directory) {
  return find_names(directory) != nullptr;
}

void InodeCache::set_leased_file(const Location& location, const Attributes& attributes) {
  if (const Location* previous = find_covering_entry(attributes.inode)) {
    set_leased_name(Location(*previous), std::nullopt);
  }
  if (!is_covered(attributes)) return set_name_unknown(location);
  if (!set_leased_name(location, attributes.inode)) return;
  add_version(attributes).covering_entry = std::make_unique<Location>(location);
  evict_entries();
}

// The name is erased, so that temporary files do not fill the table.
void InodeCache::set_name_absent(const Location& location) {
  NameTable* names = find_names(location.base);
  if (names == nullptr) return;
  const auto child = names->children.extract(location.path);
  if (!child) return;
  if (child.mapped()) end_coverage(*child.mapped());
  names->size -= get_name_size(location.path);
  size_ -= get_name_size(location.path);
}

void InodeCache::set_name_unknown(const Location& location) {
  set_leased_name(location, std::nullopt);
  evict_entries();
}

const Location* InodeCache::find_covering_entry(InodeId file) {
  const Entry* entry = find_entry(file);
  return entry == nullptr ? nullptr : entry->covering_entry.get();
}

std::optional<uint64_t> InodeCache::get_listing_offset(InodeId directory) {
  const NameTable* names = find_names(directory);
  return names == nullptr ? std::nullopt : names->listing_offset;
}

void InodeCache::advance_listing(InodeId directory, std::optional<uint64_t> offset) {
  NameTable* names = find_names(directory);
  if (names == nullptr || !names->listing_offset) return;
  names->listing_offset = offset;
  names->is_complete = !offset;
}

// A leased name is also stored with its file.
uint64_t InodeCache::get_name_size(std::string_view name) {
  return kDetailOverhead + 2 * name.size();
}

InodeCache::NameTable* InodeCache::find_names(InodeId directory) {
  Entry* entry = find_entry(directory);
  return entry == nullptr ? nullptr : entry->leased_names.get();
}

// Replaces any previous table.
InodeCache::NameTable& InodeCache::add_names(Entry& directory) {
  remove_names(directory);
  std::unique_ptr<NameTable>& names = directory.leased_names;
  names = std::make_unique<NameTable>();
  names->size = kDetailOverhead;
  size_ += kDetailOverhead;
  return *names;
}

void InodeCache::remove_names(Entry& directory) {
  const std::unique_ptr<NameTable> names = std::move(directory.leased_names);
  if (!names) return;
  size_ -= names->size;
  for (const auto& [name, child] : names->children) {
    if (child) end_coverage(*child);
  }
}

// A table that overflows starts again, and no listing completes it.
void InodeCache::set_name(Entry& directory, std::string_view name, std::optional<InodeId> child) {
  NameTable* names = directory.leased_names.get();
  if (names->size >= capacity_ / kMaxDetailsDivisor) names = &add_names(directory);
  const auto [position, is_new] = names->children.try_emplace(to_key(name));
  if (is_new) {
    names->size += get_name_size(name);
    size_ += get_name_size(name);
  }
  const std::optional<InodeId> previous = std::exchange(position->second, child);
  if (previous) end_coverage(*previous);
}

// Returns false if the directory is not leased.
bool InodeCache::set_leased_name(const Location& location, std::optional<InodeId> child) {
  Entry* directory = find_entry(location.base);
  if (directory == nullptr || !directory->leased_names) return false;
  set_name(*directory, location.path, child);
  return true;
}

// The extents stay, since the next lease may cover the same version.
void InodeCache::end_coverage(InodeId file) {
  const auto position = entries_.find(file);
  if (position == entries_.end() || !position->second.covering_entry) return;
  Entry& entry = position->second;
  entry.covering_entry.reset();
  if (!entry.is_watched && !entry.details && !entry.names) remove_entry(entry);
}

}  // namespace quorumfs::client
