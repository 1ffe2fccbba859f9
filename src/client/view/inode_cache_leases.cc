// The functions of InodeCache that keep what leases cover.
#include <sys/stat.h>

#include "base/assert.h"
#include "client/view/inode_cache.h"

namespace quorumfs::client {
namespace {

constexpr uint64_t kLeasedNameOverhead = 128;  // Includes the slack of the table.

// The allocated size of a file with holes may still be falling, because a large punch continues in
// follow-up transactions, which recall nothing.
bool may_be_covered(const Attributes& file) {
  return file.link_count == 1 && (!S_ISREG(file.mode) || file.allocated_size == file.size);
}

// A leased name is also stored with its file.
uint64_t get_leased_name_size(std::string_view name) {
  return kLeasedNameOverhead + 2 * name.size();
}

}  // namespace

LeasedDirectory* InodeCache::find_leased_directory(InodeId directory) {
  Entry* entry = find_entry(directory);
  return entry == nullptr ? nullptr : entry->leased_directory.get();
}

const Location* InodeCache::find_covering_entry(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry == nullptr ? nullptr : entry->covering_entry.get();
}

const Attributes* InodeCache::find_covered_file(InodeId file) {
  const Entry* entry = find_entry(file);
  const bool is_covered = entry != nullptr && entry->covering_entry && !entry->leased_directory;
  return is_covered ? &entry->attributes : nullptr;
}

void InodeCache::add_leased_directory(LeasedDirectory directory, const Location* covering_entry) {
  Entry& entry = add_entry(directory.attributes.inode);
  QFS_ASSERT(!entry.leased_directory && (directory.own_reach > 0 || covering_entry != nullptr),
             "inode={}", directory.attributes.inode);
  directory.size = sizeof directory;
  size_ += directory.size;
  entry.leased_directory = std::make_unique<LeasedDirectory>(std::move(directory));
  if (covering_entry != nullptr) set_covering_entry(entry.attributes.inode, *covering_entry);
  evict_entries();
}

void InodeCache::link_leased_directory(InodeId directory, const Location& covering_entry) {
  set_covering_entry(directory, covering_entry);
  evict_entries();
}

void InodeCache::end_own_lease(InodeId directory) {
  uncover_renamed_files(directory);
  LeasedDirectory* leased = find_leased_directory(directory);
  if (leased == nullptr) return;
  leased->own_reach = 0;
  update_coverage({directory});
}

void InodeCache::set_leased_file(const Location& location, const Attributes& attributes) {
  const LeasedDirectory* directory = find_leased_directory(location.base);
  if (directory == nullptr) return;
  if (directory->reach < kFilesReach || !may_be_covered(attributes)) {
    return set_name_unknown(location);
  }
  add_version(attributes);
  set_covering_entry(attributes.inode, location);
  evict_entries();
}

std::optional<InodeCache::RenamedFile> InodeCache::find_renamed_file(InodeId file) {
  const Entry* entry = renamed_files_.empty() ? nullptr : find_entry(file);
  if (entry == nullptr || entry->covering_directory == InodeId{}) return std::nullopt;
  return RenamedFile{entry->covering_directory, {entry->linked_txid, entry->attributes}};
}

void InodeCache::add_renamed_file(const RenamedFile& file) {
  Entry& entry = add_version(file.version.attributes);
  if (entry.covering_directory != file.directory) {
    reset_covering_directory(entry);
    entry.covering_directory = file.directory;
    renamed_files_.emplace(file.directory, entry.attributes.inode);
  }
  entry.linked_txid = std::max(entry.linked_txid, file.version.txid);
  evict_entries();
}

void InodeCache::uncover_renamed_file(InodeId file) {
  if (Entry* entry = entries_.find(file)) reset_covering_directory(*entry);
}

void InodeCache::uncover_renamed_files(InodeId directory) {
  while (true) {
    const auto file = renamed_files_.lower_bound({directory, InodeId{}});
    if (file == renamed_files_.end() || file->first != directory) return;
    reset_covering_directory(entries_.at(file->second));
  }
}

void InodeCache::add_current_version(const Attributes& attributes) {
  add_version(attributes);
  evict_entries();
}

// A complete table needs no record of it, so temporary files do not fill that.
void InodeCache::set_name_absent(const Location& location) {
  LeasedDirectory* directory = set_leased_name(location, InodeId{});
  if (directory != nullptr && directory->is_complete()) {
    const std::string key(directory->make_key(location.path).get_text());
    directory->children.erase(key);
    directory->size -= get_leased_name_size(key);
    size_ -= get_leased_name_size(key);
  }
  evict_entries();
}

void InodeCache::set_name_unknown(const Location& location) {
  set_leased_name(location, std::nullopt);
  evict_entries();
}

void InodeCache::watch_coverage(InodeId file) { entries_.at(file).is_coverage_watched = true; }

// Returns null if the directory is not leased. A table that overflows starts again.
LeasedDirectory* InodeCache::set_leased_name(const Location& location,
                                             std::optional<InodeId> child) {
  LeasedDirectory* directory = find_leased_directory(location.base);
  if (directory == nullptr) return nullptr;
  std::vector<InodeId> uncovered;
  if (directory->size >= capacity_ / kMaxDetailsDivisor) {
    clear_leased_names(*directory, uncovered);
  }
  const auto [position, is_new] =
      directory->children.try_emplace(std::string(directory->make_key(location.path).get_text()));
  if (is_new) {
    directory->size += get_leased_name_size(position->first);
    size_ += get_leased_name_size(position->first);
  }
  const std::optional<InodeId> previous = std::exchange(position->second, child);
  if (previous && previous != child) unlink_child(*previous, uncovered);
  // The caller is about to link `child`, so its entry must stay.
  if (child) std::erase(uncovered, *child);
  update_coverage(std::move(uncovered));
  return directory;
}

// Requires that the parent is leased, and that the cache holds `inode`.
void InodeCache::set_covering_entry(InodeId inode, const Location& location) {
  set_leased_name(location, inode);
  entries_.at(inode).covering_entry = std::make_unique<Location>(location);
}

void InodeCache::unlink_child(InodeId child, std::vector<InodeId>& uncovered) {
  Entry* found = entries_.find(child);
  if (found == nullptr || !found->covering_entry) return;
  reset_covering_entry(*found);
  uncovered.push_back(child);
}

void InodeCache::reset_covering_entry(Entry& entry) {
  entry.covering_entry.reset();
  report_uncovered_file(entry);
}

void InodeCache::reset_covering_directory(Entry& entry) {
  if (entry.covering_directory == InodeId{}) return;
  renamed_files_.erase({std::exchange(entry.covering_directory, {}), entry.attributes.inode});
  entry.linked_txid = 0;
  report_uncovered_file(entry);
}

void InodeCache::report_uncovered_file(Entry& entry) {
  if (std::exchange(entry.is_coverage_watched, false)) {
    uncovered_files_.push_back(entry.attributes.inode);
  }
}

void InodeCache::clear_leased_names(LeasedDirectory& directory, std::vector<InodeId>& uncovered) {
  for (const auto& [name, child] : std::exchange(directory.children, {})) {
    if (child) unlink_child(*child, uncovered);
  }
  size_ -= std::exchange(directory.size, sizeof directory) - sizeof directory;
  directory.listing_offset = 0;
  directory.has_lost_names = true;
}

void InodeCache::remove_leased_directory(Entry& entry, std::vector<InodeId>& uncovered) {
  clear_leased_names(*entry.leased_directory, uncovered);
  size_ -= entry.leased_directory->size;
  entry.leased_directory.reset();
}

void InodeCache::remove_coverage(Entry& entry) {
  reset_covering_entry(entry);
  reset_covering_directory(entry);
  if (!entry.leased_directory) return;
  std::vector<InodeId> uncovered;
  remove_leased_directory(entry, uncovered);
  update_coverage(std::move(uncovered));
}

void InodeCache::lower_reach(Entry& entry, std::vector<InodeId>& uncovered) {
  LeasedDirectory& directory = *entry.leased_directory;
  Reach reach = directory.own_reach;
  if (entry.covering_entry) {
    const Entry& parent = entries_.at(entry.covering_entry->base);
    reach = std::max(reach, get_child_reach(parent.leased_directory->reach));
  }
  if (reach >= directory.reach) return;
  if (reach == 0) return remove_leased_directory(entry, uncovered);
  directory.reach = reach;
  for (auto& [name, child] : directory.children) {
    Entry* found = child ? entries_.find(*child) : nullptr;
    if (found == nullptr) continue;
    const bool is_directory = found->leased_directory != nullptr;
    if (is_directory ? reach <= kFilesReach : reach < kFilesReach) {
      unlink_child(*std::exchange(child, std::nullopt), uncovered);
    } else if (is_directory) {
      uncovered.push_back(*child);
    }
  }
}

// Each of `uncovered` may have lost some coverage, which its descendants then lose too. The details
// of a version stay, since the next lease may cover the same one.
void InodeCache::update_coverage(std::vector<InodeId> uncovered) {
  while (!uncovered.empty()) {
    Entry* found = entries_.find(uncovered.back());
    uncovered.pop_back();
    if (found == nullptr) continue;
    Entry& entry = *found;
    if (entry.leased_directory) lower_reach(entry, uncovered);
    if (!entry.is_leased() && !entry.is_watched && !entry.details && !entry.names)
      remove_entry(entry);
  }
}

}  // namespace quorumfs::client
