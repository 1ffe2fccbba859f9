#include "client/view/directory_names.h"

#include <algorithm>

#include "protocol/name_hash.h"

namespace quorumfs::client {
namespace {

// These include the slack of the containers.
constexpr uint64_t kTableOverhead = 256;
constexpr uint64_t kChildOverhead = 88;
constexpr uint64_t kRangeOverhead = 24;

}  // namespace

uint64_t DirectoryNames::get_first_offset(const NameKey& name) {
  return hash_name(name.get_text()) * kBucketSlotCount;
}

uint64_t DirectoryNames::get_memory_size() const {
  return kTableOverhead + children_.size() * kChildOverhead + name_size_ +
         known_ranges_.size() * kRangeOverhead;
}

std::optional<InodeId> DirectoryNames::find_child(const NameKey& name) const {
  const uint64_t begin = get_first_offset(name);
  if (const Child* child = find_in_bucket(begin, name)) return child->inode;
  const bool is_known = find_unknown_offset(begin) >= begin + kBucketSlotCount;
  return is_known ? std::optional(InodeId{}) : std::nullopt;
}

const DirectoryNames::Child* DirectoryNames::find_entry(const NameKey& name) const {
  return find_in_bucket(get_first_offset(name), name);
}

const DirectoryNames::Child* DirectoryNames::find_in_bucket(uint64_t first_offset,
                                                            const NameKey& name) const {
  for (auto child = children_.lower_bound(first_offset);
       child != children_.end() && child->first < first_offset + kBucketSlotCount; ++child) {
    if (name.matches(child->second.name)) return &child->second;
  }
  return nullptr;
}

uint64_t DirectoryNames::find_unknown_offset(uint64_t offset) const {
  const auto range = known_ranges_.upper_bound(offset);
  return range != known_ranges_.end() && range->second <= offset ? range->first : offset;
}

bool DirectoryNames::overlaps(const EntryRange& range) const {
  const auto known = known_ranges_.upper_bound(range.begin_offset);
  return known != known_ranges_.end() && known->second < range.end_offset;
}

void DirectoryNames::set_range(const EntryRange& range) {
  if (range.begin_offset >= range.end_offset) return;
  auto child = children_.lower_bound(range.begin_offset);
  while (child != children_.end() && child->first < range.end_offset) {
    name_size_ -= child->second.name.size();
    child = children_.erase(child);
  }
  for (const DirectoryEntry& entry : range.entries) {
    if (children_.try_emplace(entry.offset, entry.name, entry.inode, entry.file_type).second) {
      name_size_ += entry.name.size();
    }
  }

  uint64_t begin = range.begin_offset;
  uint64_t end = range.end_offset;
  auto known = known_ranges_.lower_bound(begin);
  while (known != known_ranges_.end() && known->second <= end) {
    begin = std::min(begin, known->second);
    end = std::max(end, known->first);
    known = known_ranges_.erase(known);
  }
  known_ranges_.emplace(end, begin);
}

void DirectoryNames::apply_delta(const EntryDelta& entry) {
  if (find_unknown_offset(entry.offset) == entry.offset) return;
  EntryRange range{entry.offset, entry.offset + 1};
  if (entry.inode != InodeId{}) {
    range.entries.push_back({entry.name, entry.offset, entry.inode, entry.file_type});
  }
  set_range(range);
}

}  // namespace quorumfs::client
