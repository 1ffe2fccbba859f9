#include "fs/operations/directory_entries.h"

#include "protocol/case_folding.h"

namespace quorumfs::fs {

std::optional<StoredEntry> find_linked_entry(Reader& reader, const Link& link) {
  const uint64_t name_hash = link.entry_offset / kBucketSlotCount;
  for (const StoredEntry& entry : reader.read_bucket(link.directory, name_hash)) {
    if (entry.get_offset(name_hash) == link.entry_offset) return entry;
  }
  return std::nullopt;
}

void scan_entries(Reader& reader, InodeId directory, uint64_t after_offset,
                  absl::FunctionRef<bool(uint64_t, const StoredEntry&)> visitor) {
  const Key prefix = make_key(directory, InodePart::entry);
  const Key begin(prefix, after_offset / kBucketSlotCount);
  reader.scan_prefix(prefix, begin, [&](KeyParser key, std::string_view value) {
    const uint64_t name_hash = key.read_integer();
    const auto bucket = reader.decode_value<EntryBucket>(value);
    if (!bucket) return false;
    for (const StoredEntry& entry : *bucket) {
      const uint64_t offset = entry.get_offset(name_hash);
      if (offset > after_offset && !visitor(offset, entry)) return false;
    }
    return true;
  });
}

Result<std::string> find_real_name(Reader& reader, const Inode& directory, std::string_view name) {
  if (const auto entry = reader.find_entry(directory.id, directory.make_name_key(name))) {
    return std::string(entry->name);
  }
  if (directory.is_case_insensitive()) return ErrorCode::not_found;

  constexpr uint64_t kOffsetsPerFoldedHash = uint64_t{kBucketSlotCount} << kExactHashBits;
  const uint64_t first_offset = (hash_name(name) >> kExactHashBits) * kOffsetsPerFoldedHash;
  const FoldedName folded = fold_case(name);
  Result<std::string> real_name = ErrorCode::not_found;
  scan_entries(reader, directory.id, first_offset - 1,
               [&](uint64_t offset, const StoredEntry& entry) {
                 if (fold_case(entry.name) == folded) real_name = std::string(entry.name);
                 return !real_name && offset - first_offset < kOffsetsPerFoldedHash;
               });
  return real_name;
}

std::vector<Link> list_secondary_links(Reader& reader, const Inode& inode, size_t max_count,
                                       const Link& begin) {
  std::vector<Link> links;
  if (inode.is_directory() || inode.link_count < 2 || max_count == 0) return links;
  const Key prefix = make_key(inode.id, InodePart::link);
  const Key first_key(prefix, begin.directory, begin.entry_offset);
  reader.scan_prefix(prefix, first_key, [&](KeyParser key, std::string_view) {
    links.push_back({key.read_integer<InodeId>(), key.read_integer()});
    return links.size() < max_count;
  });
  return links;
}

}  // namespace quorumfs::fs
