#include "client/view/inode_cache.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/assert.h"
#include "protocol/permissions.h"

namespace quorumfs::client {
namespace {

// Returns the part of `extent` in [begin, end), which it must overlap.
FileExtent clip_extent(FileExtent extent, uint64_t begin, uint64_t end) {
  const uint64_t skipped_size = std::max(begin, extent.file_offset) - extent.file_offset;
  const uint64_t size = std::min(extent.get_size(), end - extent.file_offset) - skipped_size;
  extent.file_offset += skipped_size;
  if (extent.inline_data.empty()) {
    extent.range.offset += skipped_size;
    extent.range.size = size;
  } else {
    extent.inline_data = extent.inline_data.slice(skipped_size, size);
  }
  return extent;
}

}  // namespace

uint64_t InodeCache::ExtentRange::get_memory_size() const {
  uint64_t size = kDetailOverhead;
  for (const FileExtent& extent : extents) size += sizeof extent + extent.inline_data.size();
  return size;
}

CachedInode* InodeCache::peek_inode(InodeId inode) { return entries_.find(inode); }

const Attributes* InodeCache::find_watched_version(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && entry->is_watched ? &entry->attributes : nullptr;
}

bool InodeCache::is_access_granted(const Caller& caller, const Attributes& file,
                                   uint32_t access_mask, CallerDetail detail) {
  if (is_access_certain(caller, file, access_mask, is_root_allowed_)) return true;
  if (detail == CallerDetail::partial) return false;
  Caller effective_caller = caller;
  if (!is_root_allowed_) squash_root(effective_caller);
  return has_access(effective_caller, file.get_permissions(), access_mask, find_acl(file));
}

void InodeCache::add_watched_version(const Attributes& attributes) {
  add_version(attributes).is_watched = true;
  evict_entries();
}

void InodeCache::apply_own_change(const OwnedChange& change) {
  Entry& entry = add_entry(change.attributes.inode);
  if (entry.attributes == change.attributes) return;
  std::unique_ptr<DirectoryNames> names;
  if (entry.attributes.change_time == change.previous_change_time)
    names = take_directory_names(entry);
  add_version(change.attributes);
  if (!change.previous_change_time && S_ISDIR(change.attributes.mode)) {
    names = std::make_unique<DirectoryNames>();
    names->set_range({0, kEndOfDirectory});
  }
  if (names && names->get_memory_size() < capacity_ / kMaxDetailsDivisor) {
    for (const EntryDelta& delta : change.entries) names->apply_delta(delta);
    names->parent = change.parent;
    size_ += names->get_memory_size();
    entry.names = std::move(names);
  }
  evict_entries();
}

void InodeCache::remove_watched_version(InodeId inode) {
  Entry* entry = find_entry(inode);
  if (entry == nullptr) return;
  if (!entry->is_leased()) return remove_entry(*entry);
  entry->is_watched = false;
}

void InodeCache::add_details(std::span<const FetchedInode> inodes) {
  for (const FetchedInode& inode : inodes) {
    Entry* entry = find_version(inode.attributes);
    if (entry == nullptr) continue;
    if (!inode.access_acl.empty() && find_acl(inode.attributes).empty()) {
      const Acl acl = decode_acl(inode.access_acl).value_or(Acl());
      reserve_details(*entry, acl.size() * sizeof(AclEntry)).acl.assign(acl.begin(), acl.end());
    }
    if (!inode.symlink_target.empty() && find_symlink_target(inode.attributes) == nullptr) {
      reserve_details(*entry, inode.symlink_target.size()).symlink_target = inode.symlink_target;
    }
    if (inode.user_xattrs && find_user_xattrs(inode.attributes) == nullptr) {
      uint64_t size = 0;
      for (const auto& [name, value] : *inode.user_xattrs)
        size += sizeof(Xattr) + name.size() + value.size();
      reserve_details(*entry, size).user_xattrs =
          std::make_unique<std::vector<Xattr>>(*inode.user_xattrs);
    }
    if (!inode.entries) continue;
    set_entry_range(*entry, *inode.entries);
    entry->names->parent = inode.parent;
  }
  evict_entries();
}

const std::string* InodeCache::find_symlink_target(const Attributes& link) {
  const Entry* entry = find_version(link);
  const bool is_known =
      entry != nullptr && entry->details && !entry->details->symlink_target.empty();
  return is_known ? &entry->details->symlink_target : nullptr;
}

const std::vector<Xattr>* InodeCache::find_user_xattrs(const Attributes& file) {
  const Entry* entry = find_version(file);
  return entry != nullptr && entry->details ? entry->details->user_xattrs.get() : nullptr;
}

const DirectoryNames* InodeCache::find_directory_names(const Attributes& directory) {
  const Entry* entry = find_version(directory);
  return entry == nullptr ? nullptr : entry->names.get();
}

void InodeCache::update_directory(const Attributes& previous, const Attributes& next,
                                  const EntryChanges& changes) {
  Entry* entry = find_version(previous);
  if (entry == nullptr || !entry->names) return;
  std::unique_ptr<DirectoryNames> names = take_directory_names(*entry);
  add_version(next);
  size_ += names->get_memory_size();
  entry->names = std::move(names);
  for (const EntryRange& range : changes.ranges) {
    if (entry->names->overlaps(range)) set_entry_range(*entry, range);
  }
  entry->names->parent = changes.parent;
  evict_entries();
}

Acl InodeCache::find_acl(const Attributes& file) {
  const Entry* entry = find_version(file);
  if (entry == nullptr || !entry->details) return {};
  return {entry->details->acl.begin(), entry->details->acl.end()};
}

bool InodeCache::add_extents(const FileContents& contents, uint64_t offset) {
  QFS_ASSERT(offset < contents.end_offset, "offset={} end_offset={}", offset, contents.end_offset);
  Entry* entry = find_version(contents.attributes);
  if (entry == nullptr) return false;
  // The answer to a small read may arrive after that of a prefetch around it.
  if (find_extents(contents.attributes, offset, contents.end_offset)) return true;
  ExtentRange added{offset, contents.extents};
  // A slice would keep a whole receive buffer alive.
  for (FileExtent& extent : added.extents) {
    extent.slice.reset();
    if (!extent.inline_data.empty())
      extent.inline_data = Buffer::copy_from(extent.inline_data.view());
  }
  auto& ranges = reserve_details(*entry, added.get_memory_size()).ranges;
  auto range = ranges.upper_bound(offset);
  while (range != ranges.end() && range->second.begin < contents.end_offset) {
    const uint64_t size = range->second.get_memory_size();
    entry->details_size -= size;
    size_ -= size;
    range = ranges.erase(range);
  }
  ranges.emplace(contents.end_offset, std::move(added));
  evict_entries();
  return true;
}

std::optional<FileContents> InodeCache::find_extents(const Attributes& file, uint64_t offset,
                                                     uint64_t end) {
  const Entry* entry = find_version(file);
  if (entry == nullptr || !entry->details) return std::nullopt;
  const auto& ranges = entry->details->ranges;
  FileContents contents{.attributes = file, .end_offset = offset};
  for (auto range = ranges.upper_bound(offset);
       range != ranges.end() && range->second.begin <= contents.end_offset &&
       contents.end_offset < end;
       ++range) {
    const std::vector<FileExtent>& extents = range->second.extents;
    auto extent = std::ranges::partition_point(extents, [&](const FileExtent& candidate) {
      return candidate.file_offset + candidate.get_size() <= offset;
    });
    for (; extent != extents.end() && extent->file_offset < end; ++extent) {
      contents.extents.push_back(clip_extent(*extent, offset, end));
    }
    contents.end_offset = std::min(range->first, end);
  }
  if (contents.end_offset < std::min(end, file.size)) return std::nullopt;
  return contents;
}

void InodeCache::remove_extents(const Attributes& file) {
  if (Entry* entry = find_version(file)) clear_details(*entry);
}

InodeCache::Entry* InodeCache::find_entry(InodeId inode) {
  Entry* entry = entries_.find(inode);
  if (entry != nullptr) mark_used(*entry);
  return entry;
}

InodeCache::Entry* InodeCache::find_version(const Attributes& attributes) {
  Entry* entry = find_entry(attributes.inode);
  return entry != nullptr && entry->attributes == attributes ? entry : nullptr;
}

InodeCache::Entry& InodeCache::add_entry(InodeId inode) {
  const auto [entry, is_new] = entries_.try_emplace(inode);
  if (is_new) size_ += kInodeOverhead;
  entry.attributes.inode = inode;
  mark_used(entry);
  return entry;
}

// Neither a watch nor a lease vouches for a version that it was not given.
InodeCache::Entry& InodeCache::add_version(const Attributes& attributes) {
  Entry& entry = add_entry(attributes.inode);
  if (std::exchange(entry.attributes, attributes) != attributes) {
    clear_details(entry);
    take_directory_names(entry);
    entry.is_watched = false;
    if (!entry.leased_directory) reset_covering_entry(entry);
    reset_covering_directory(entry);
  }
  return entry;
}

void InodeCache::remove_entry(Entry& entry) {
  const InodeId inode = entry.attributes.inode;
  clear_details(entry);
  take_directory_names(entry);
  remove_coverage(entry);
  size_ -= kInodeOverhead;
  entries_.erase(inode);
}

void InodeCache::mark_used(Entry& entry) {
  entry.unlink();
  eviction_order_.push_back(entry);
}

InodeCache::Details& InodeCache::reserve_details(Entry& entry, uint64_t size) {
  if (entry.details_size + size > capacity_ / kMaxDetailsDivisor) clear_details(entry);
  if (!entry.details) {
    entry.details = std::make_unique<Details>();
    size += kDetailOverhead;
  }
  entry.details_size += size;
  size_ += size;
  return *entry.details;
}

void InodeCache::clear_details(Entry& entry) {
  size_ -= std::exchange(entry.details_size, 0);
  entry.details.reset();
}

// A table that overflows starts again.
void InodeCache::set_entry_range(Entry& directory, const EntryRange& range) {
  std::unique_ptr<DirectoryNames> names = take_directory_names(directory);
  if (!names || names->get_memory_size() >= capacity_ / kMaxDetailsDivisor) {
    names = std::make_unique<DirectoryNames>();
  }
  names->set_range(range);
  size_ += names->get_memory_size();
  directory.names = std::move(names);
  for (const DirectoryEntry& entry : range.entries) {
    if (CachedInode* child = peek_inode(entry.inode)) {
      child->usage.parent = directory.attributes.inode;
      child->usage.offset = entry.offset;
    }
  }
}

std::unique_ptr<DirectoryNames> InodeCache::take_directory_names(Entry& directory) {
  if (directory.names) size_ -= directory.names->get_memory_size();
  return std::move(directory.names);
}

void InodeCache::evict_entries() {
  while (size_ > capacity_ || entries_.size() > kMaxInodeCount) {
    const InodeId inode = eviction_order_.front().attributes.inode;
    remove_entry(eviction_order_.front());
    on_eviction_(inode);
  }
}

}  // namespace quorumfs::client
