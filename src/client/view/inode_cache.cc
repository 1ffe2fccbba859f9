#include "client/view/inode_cache.h"

#include <algorithm>

#include "base/assert.h"

namespace quorumfs::client {
namespace {

// These include the slack of the containers, and an inode's watch.
constexpr uint64_t kInodeOverhead = 320;
constexpr uint64_t kDetailOverhead = 128;
// One directory or file may use this fraction of the capacity.
constexpr uint64_t kMaxDetailsDivisor = 2;

uint64_t get_memory_size(const std::vector<FileExtent>& extents) {
  uint64_t size = kDetailOverhead;
  for (const FileExtent& extent : extents) size += sizeof extent + extent.inline_data.size();
  return size;
}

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

void InodeCache::add_version(const Attributes& attributes) {
  const auto [position, is_new] = entries_.try_emplace(attributes.inode);
  Entry& entry = position->second;
  if (is_new) size_ += kInodeOverhead;
  if (std::exchange(entry.attributes, attributes) != attributes) clear_details(entry);
  mark_used(entry);
  evict_entries();
}

void InodeCache::remove_inode(InodeId inode) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  size_ -= kInodeOverhead + entry->second.details_size;
  entries_.erase(entry);
}

const Attributes* InodeCache::find_attributes(InodeId inode) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return nullptr;
  mark_used(entry->second);
  return &entry->second.attributes;
}

void InodeCache::add_acl(const Attributes& file, Acl acl) {
  Entry* entry = find_version(file);
  if (entry == nullptr || !find_acl(file).empty()) return;
  reserve_details(*entry, acl.size() * sizeof(AclEntry)).acl.assign(acl.begin(), acl.end());
  evict_entries();
}

Acl InodeCache::find_acl(const Attributes& file) {
  const Entry* entry = find_version(file);
  if (entry == nullptr || !entry->details) return {};
  return {entry->details->acl.begin(), entry->details->acl.end()};
}

void InodeCache::add_name(const Attributes& directory, std::string_view name, InodeId child) {
  Entry* entry = find_version(directory);
  if (entry == nullptr || find_name(directory, name)) return;
  reserve_details(*entry, kDetailOverhead + name.size()).names.emplace(name, child);
  evict_entries();
}

std::optional<InodeId> InodeCache::find_name(const Attributes& directory, std::string_view name) {
  const Entry* entry = find_version(directory);
  if (entry == nullptr || !entry->details) return std::nullopt;
  const auto child = entry->details->names.find(absl::string_view(name.data(), name.size()));
  return child == entry->details->names.end() ? std::nullopt : std::optional(child->second);
}

void InodeCache::add_extents(const FileContents& contents, uint64_t offset) {
  QFS_ASSERT(offset < contents.end_offset, "offset={} end_offset={}", offset, contents.end_offset);
  Entry* entry = find_version(contents.attributes);
  if (entry == nullptr) return;
  ExtentRange added{offset, contents.extents};
  // A slice would keep a whole receive buffer alive.
  for (FileExtent& extent : added.extents) {
    if (!extent.inline_data.empty())
      extent.inline_data = Buffer::copy_from(extent.inline_data.view());
  }
  auto& ranges = reserve_details(*entry, get_memory_size(added.extents)).ranges;
  auto range = ranges.upper_bound(offset);
  while (range != ranges.end() && range->second.begin < contents.end_offset) {
    const uint64_t size = get_memory_size(range->second.extents);
    entry->details_size -= size;
    size_ -= size;
    range = ranges.erase(range);
  }
  ranges.emplace(contents.end_offset, std::move(added));
  evict_entries();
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

InodeCache::Entry* InodeCache::find_version(const Attributes& attributes) {
  const auto entry = entries_.find(attributes.inode);
  if (entry == entries_.end() || entry->second.attributes != attributes) return nullptr;
  mark_used(entry->second);
  return &entry->second;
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

void InodeCache::evict_entries() {
  while (size_ > capacity_ || entries_.size() > kMaxInodeCount) {
    const InodeId inode = eviction_order_.front().attributes.inode;
    remove_inode(inode);
    on_eviction_(inode);
  }
}

}  // namespace quorumfs::client
