#include "fs/queries/chunk_sharing.h"

#include <absl/container/btree_map.h>

#include "fs/operations/directory_entries.h"
#include "fs/operations/snapshot_records.h"
#include "fs/schema/chunk_table.h"
#include "fs/schema/confined_tree.h"
#include "fs/schema/extents.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

// The limits of one page.
constexpr size_t kMaxScannedRecordCount = 4096;
constexpr size_t kMaxUserCount = 1024;

constexpr size_t kMaxDigestedExtentCount = 16;  // Of one file.
constexpr size_t kMaxOrphanRecordCount = 16'384;

Status check_count(std::string_view name, size_t count, size_t limit) {
  if (count <= limit) return {};
  return make_error(ErrorCode::invalid_argument, "limit exceeded: {}={} limit={}", name, count,
                    limit);
}

std::optional<Digest> digest_file(Reader& reader, const Caller& caller, InodeId inode) {
  const Result<Inode> file = get_reachable_inode(reader, caller, inode);
  if (!file || !file->is_regular() || !check_access(reader, caller, *file, R_OK))
    return std::nullopt;
  ExtentMap map = read_extent_map(reader, *file, 0, file->size, kMaxDigestedExtentCount);
  if (map.end < file->size) return std::nullopt;
  for (Extent& extent : map.extents) {
    extent.value.generation = 0;
    // The digest is not cryptographic, so it could reveal a checksum that a seal withholds.
    if (auto* range = std::get_if<ChunkRange>(&extent.value.data)) range->chunk.checksum = 0;
  }
  return compute_digest(encode_to_string(map));
}

void add_user_extent(Reader& reader, SegmentUserPage& page, InodeId inode, const Extent& extent) {
  const Result<Inode> file = reader.get_inode(inode);
  if (!file || file->is_orphan()) return;
  if (is_extent_hidden(extent, read_pending_punches(reader, *file))) return;
  if (page.files.empty() || page.files.back().inode != inode) {
    const std::optional<StoredEntry> entry = find_linked_entry(reader, file->primary_link);
    if (!entry) return;
    page.files.push_back({inode, {file->get_parent(), std::string(entry->name)}});
  }
  page.files.back().extents.push_back({extent.get_begin(), *extent.get_chunk_range()});
}

// The queued orphans precede the open ones.
std::vector<InodeId> list_orphans(Reader& reader, size_t max_count) {
  std::vector<InodeId> orphans;
  reader.scan_prefix(Key(KeySpace::orphan), [&](KeyParser key, std::string_view) {
    key.read_integer<Txid>();
    orphans.push_back(key.read_integer<InodeId>());
    return orphans.size() < max_count;
  });
  std::ranges::copy(reader.list_components<InodeId>(Key(KeySpace::open_orphan), max_count),
                    std::back_inserter(orphans));
  return orphans;
}

}  // namespace

Result<std::vector<std::optional<Digest>>> digest_extents(Reader& reader, const Caller& caller,
                                                          const query::DigestExtents& query) {
  QFS_TRY(check_count("file_count", query.files.size(), kMaxDigestedFileCount));
  std::vector<std::optional<Digest>> digests;
  digests.reserve(query.files.size());
  for (const InodeId file : query.files) digests.push_back(digest_file(reader, caller, file));
  return digests;
}

Result<std::vector<uint64_t>> count_chunk_references(Reader& reader,
                                                     const query::CountChunkReferences& query) {
  QFS_TRY(check_count("chunk_count", query.chunks.size(), kMaxCountedChunkCount));
  std::vector<uint64_t> counts;
  for (const ChunkId id : query.chunks) {
    const std::optional<ChunkRecord> record = QFS_TRY(find_chunk(reader.get_source(), id));
    counts.push_back(record ? record->reference_count : 0);
  }
  return counts;
}

Result<SegmentUserPage> list_segment_users(Reader& reader, const query::ListSegmentUsers& query) {
  QFS_TRY(check_count("segment_count", query.segments.size(), kMaxSelectedSegmentCount));
  QFS_TRY(check_count("cursor_size", query.cursor.size(), btree::kMaxKeySize));
  SegmentUserPage page;
  size_t record_count = 0;
  const auto visit_record = [&](const btree::RecordView& record) {
    if (++record_count > kMaxScannedRecordCount || page.files.size() == kMaxUserCount) {
      page.next_cursor = record.key;
      return false;
    }
    KeyParser key = parse_key(record.key);
    const auto inode = key.read_integer<InodeId>();
    if (key.read_integer<InodePart>() != InodePart::extent) return true;
    const Extent extent{key.read_integer(),
                        reader.decode_value<ExtentValue>(record.value).value_or(ExtentValue())};
    const ChunkRange* range = extent.get_chunk_range();
    if (range != nullptr && (query.segments.empty() ||
                             std::ranges::binary_search(query.segments, range->chunk.id.segment))) {
      add_user_extent(reader, page, inode, extent);
    }
    return true;
  };
  const Key first_key(KeySpace::inode, query.begin_inode);
  const Key end_key(KeySpace::inode, query.end_inode);
  const auto begin_key = std::max<std::string_view>(first_key, query.cursor);
  if (begin_key < std::string_view(end_key)) {
    reader.get_source().scan_records(begin_key, end_key, visit_record);
  }
  return page;
}

Result<uint64_t> measure_orphans(Reader& reader) {
  uint64_t size = 0;
  size_t record_count = 0;
  absl::btree_map<ChunkId, uint64_t> reference_counts;
  const auto count_extent = [&](KeyParser, std::string_view bytes) {
    const Extent extent{.value = reader.decode_value<ExtentValue>(bytes).value_or(ExtentValue())};
    const ChunkRange* range = extent.get_chunk_range();
    range != nullptr ? ++reference_counts[range->chunk.id] : size += extent.get_size();
    return ++record_count < kMaxOrphanRecordCount;
  };
  for (const InodeId orphan : list_orphans(reader, kMaxOrphanRecordCount)) {
    if (++record_count >= kMaxOrphanRecordCount) break;
    reader.scan_prefix(make_key(orphan, InodePart::extent), count_extent);
  }
  if (reference_counts.empty()) return size;
  const Txid last_snapshot = find_last_snapshot(reader);
  for (const auto& [id, count] : reference_counts) {
    const std::optional<ChunkRecord> record = QFS_TRY(find_chunk(reader.get_source(), id));
    if (record && record->reference_count == count && record->birth_txid > last_snapshot) {
      size += record->chunk.stored_size;
    }
  }
  return size;
}

}  // namespace quorumfs::fs
