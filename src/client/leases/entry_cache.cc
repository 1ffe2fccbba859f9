#include "client/leases/entry_cache.h"

#include <sys/stat.h>

namespace quorumfs::client {
namespace {

constexpr size_t kMaxNameCount = 1 << 16;  // About 17 MiB.
constexpr size_t kMaxDirectoryNameCount = 1 << 14;

// See LeaseScope::entries. The allocated size of a file with holes may still be falling, because a
// large punch continues in follow-up transactions, which recall nothing.
bool is_covered(const Attributes& file) {
  return !S_ISDIR(file.mode) && file.link_count == 1 &&
         (!S_ISREG(file.mode) || file.allocated_size == file.size);
}

absl::string_view to_key(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

void EntryCache::add_directory(InodeId directory, uint64_t version, bool is_empty) {
  remove_directory(directory);
  directories_[directory] = {.version = version,
                             .listing_offset = is_empty ? std::nullopt : std::optional<uint64_t>(0),
                             .is_complete = is_empty};
}

void EntryCache::remove_directory(InodeId directory) {
  if (auto entry = directories_.extract(directory)) clear_names(entry.mapped());
}

bool EntryCache::has_directory(InodeId directory, uint64_t version) const {
  const auto entry = directories_.find(directory);
  return entry != directories_.end() && entry->second.version <= version;
}

const EntryCache::File* EntryCache::find_file(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry == files_.end() ? nullptr : &entry->second;
}

const EntryCache::File* EntryCache::find_file(InodeId directory, std::string_view name) const {
  const auto parent = directories_.find(directory);
  if (parent == directories_.end()) return nullptr;
  const auto entry = parent->second.names.find(to_key(name));
  return entry == parent->second.names.end() ? nullptr : find_file(entry->second);
}

bool EntryCache::is_absent(InodeId directory, std::string_view name) const {
  const auto parent = directories_.find(directory);
  return parent != directories_.end() && parent->second.is_complete &&
         !parent->second.names.contains(to_key(name));
}

void EntryCache::set_file(const Location& location, const Attributes& attributes) {
  if (const File* previous = find_file(attributes.inode)) set_unknown(Location(previous->location));
  InodeId* inode = reset_name(location);
  if (inode == nullptr || !is_covered(attributes)) return;
  *inode = attributes.inode;
  files_[attributes.inode] = {location, attributes};
}

void EntryCache::set_absent(const Location& location) {
  if (reset_name(location) == nullptr) return;
  name_count_ -= directories_.at(location.base).names.erase(location.path);
}

void EntryCache::set_unknown(const Location& location) { reset_name(location); }

std::optional<uint64_t> EntryCache::get_listing_offset(InodeId directory) const {
  const auto entry = directories_.find(directory);
  return entry == directories_.end() ? std::nullopt : entry->second.listing_offset;
}

void EntryCache::advance_listing(InodeId directory, std::optional<uint64_t> offset) {
  if (!get_listing_offset(directory)) return;
  Directory& listed = directories_.at(directory);
  listed.listing_offset = offset;
  listed.is_complete = !offset;
}

// Makes the name unknown. Returns its value, or null if its directory is not in the cache.
InodeId* EntryCache::reset_name(const Location& location) {
  while (name_count_ >= kMaxNameCount) {
    const auto next = directories_.upper_bound(last_evicted_directory_);
    last_evicted_directory_ = (next == directories_.end() ? directories_.begin() : next)->first;
    remove_directory(last_evicted_directory_);
  }
  const auto parent = directories_.find(location.base);
  if (parent == directories_.end()) return nullptr;
  if (parent->second.names.size() >= kMaxDirectoryNameCount) clear_names(parent->second);
  const auto [entry, is_new] = parent->second.names.try_emplace(location.path);
  if (is_new) ++name_count_;
  files_.erase(std::exchange(entry->second, InodeId{}));
  return &entry->second;
}

void EntryCache::clear_names(Directory& directory) {
  for (const auto& [name, inode] : directory.names) files_.erase(inode);
  name_count_ -= directory.names.size();
  directory = {.version = directory.version};
}

}  // namespace quorumfs::client
