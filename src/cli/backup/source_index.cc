#include "cli/backup/source_index.h"

namespace quorumfs::cli {

SourceIndex::Match SourceIndex::find_prefix(const ChunkRange& range) const {
  const auto position = entries_.upper_bound({range.chunk.id, range.offset});
  if (position == entries_.end() || position->first.first != range.chunk.id) return {range.size};
  const Entry& entry = position->second;
  if (entry.begin > range.offset) return {std::min(range.size, entry.begin - range.offset)};
  return {std::min(range.size, position->first.second - range.offset), entry.source.get(),
          entry.source_offset + (range.offset - entry.begin)};
}

bool SourceIndex::contains_range(ChunkRange range) const {
  while (range.size > 0) {
    const Match match = find_prefix(range);
    if (match.source == nullptr) return false;
    remove_prefix(range, match.size);
  }
  return true;
}

bool SourceIndex::add_extent(ChunkExtent extent, const SourcePointer& source) {
  const size_t entry_count = entries_.size();
  for (auto& [file_offset, range] = extent; range.size > 0;) {
    const Match match = find_prefix(range);
    if (match.source == nullptr) {
      entries_.insert(
          {{range.chunk.id, range.offset + match.size}, {range.offset, file_offset, source}});
    }
    file_offset += match.size;
    remove_prefix(range, match.size);
  }
  return entries_.size() > entry_count;
}

}  // namespace quorumfs::cli
