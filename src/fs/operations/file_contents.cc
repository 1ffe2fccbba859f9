#include "fs/operations/file_contents.h"

#include "chunk/chunk_codec.h"
#include "fs/operations/chunk_references.h"
#include "fs/operations/extent_changes.h"
#include "fs/operations/replacements.h"
#include "fs/operations/xattrs.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

// A write of up to kMaxInlineSize bytes stays in the tree. Adjacent inline bytes merge within an
// aligned page, and an aligned run of full pages moves to a chunk, so tiny appends leave one extent
// per run.
constexpr uint64_t kMaxInlineSize = kKiB;
constexpr uint64_t kInlinePageSize = 2 * kKiB;
constexpr uint64_t kInlineRunSize = 64 * kKiB;

// Each range of a MatchedData may overwrite as many extents as a whole write.
constexpr size_t kMaxMatchedWriteCount = 4096;

Status write_chunk_range(Transaction& transaction, Inode& file, uint64_t offset,
                         const ChunkRange& range) {
  return insert_extent(transaction, file, {offset + range.size, {.data = range}});
}

Status write_chunk(Transaction& transaction, Inode& file, uint64_t offset,
                   const ChunkReference& chunk) {
  return write_chunk_range(transaction, file, offset, {chunk, 0, chunk.logical_size});
}

// Returns all bytes of the visible inline extent that holds `offset`, if there is one.
std::string_view find_inline_data(Reader& reader, const Inode& file, uint64_t offset) {
  const ExtentList extents = list_extent_records(reader, file, offset, offset + 1, 1);
  if (extents.empty() || extents.front().get_inline_data() == nullptr) return {};
  if (is_extent_hidden(extents.front(), read_pending_punches(reader, file))) return {};
  return *extents.front().get_inline_data();
}

Status write_inline_page(Transaction& transaction, Inode& file, uint64_t offset,
                         std::string_view bytes) {
  const uint64_t end = offset + bytes.size();
  std::string_view before;
  std::string_view after;
  if (offset % kInlinePageSize != 0 || end < file.size) {
    QFS_TRY(punch_range(transaction, file, offset, end));
    if (offset % kInlinePageSize != 0) before = find_inline_data(transaction, file, offset - 1);
    if (end % kInlinePageSize != 0) after = find_inline_data(transaction, file, end);
  }
  std::string merged;
  if (!before.empty() || !after.empty()) bytes = merged.append(before).append(bytes).append(after);
  return insert_extent(transaction, file, {end + after.size(), {.data = bytes}});
}

// Moves the run that ends at `end` to a chunk if all its bytes are inline.
Status pack_inline_run(Transaction& transaction, Inode& file, uint64_t end) {
  const uint64_t begin = end - kInlineRunSize;
  const ExtentMap map =
      read_extent_map(transaction, file, begin, end, kInlineRunSize / kInlinePageSize);
  std::string bytes;
  for (const Extent& extent : map.extents) {
    if (const std::string_view* data = extent.get_inline_data()) bytes += *data;
  }
  if (bytes.size() < kInlineRunSize) return {};
  // Not compressed, because masters with different LZ4 versions must produce equal bytes.
  const Buffer encoded = chunk::encode_uncompressed_chunk(bytes);
  const ChunkReference chunk = QFS_TRY(chunk::describe_chunk(encoded.view()));
  return write_chunk(transaction, file, begin, embed_chunk(transaction, chunk, encoded));
}

Status write_inline_data(Transaction& transaction, Inode& file, uint64_t offset,
                         std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view page = bytes.substr(0, kInlinePageSize - offset % kInlinePageSize);
    QFS_TRY(write_inline_page(transaction, file, offset, page));
    bytes.remove_prefix(page.size());
    offset += page.size();
    if (offset % kInlineRunSize == 0) QFS_TRY(pack_inline_run(transaction, file, offset));
  }
  return {};
}

Status write_embedded_data(Transaction& transaction, Inode& file, uint64_t offset,
                           const ChunkReference& chunk, const Buffer& encoded) {
  if (chunk.logical_size > kMaxInlineSize) {
    return write_chunk(transaction, file, offset, embed_chunk(transaction, chunk, encoded));
  }
  const Buffer bytes = QFS_TRY(chunk::decode_chunk(encoded));
  return write_inline_data(transaction, file, offset, bytes.view());
}

Result<ChunkReference> describe_data(Transaction& transaction, const auto& data) {
  const auto* stored = std::get_if<StoredChunk>(&data);
  if (stored == nullptr) return chunk::describe_chunk(std::get<Buffer>(data).view());
  QFS_TRY(check_stored_chunk(transaction, *stored));
  return stored->chunk;
}

Result<uint64_t> measure_matched_data(const MatchedData& data, const ChunkReference& remainder) {
  uint64_t size = remainder.logical_size;
  uint64_t total_gap_size = 0;
  for (const auto& [gap_size, range] : data.ranges) {
    QFS_TRY(chunk::check_range(range));
    size += range.size;
    total_gap_size += gap_size;
  }
  if (size > kMaxChunkSize || total_gap_size > remainder.logical_size) {
    return ErrorCode::invalid_argument;
  }
  return size;
}

Result<uint64_t> write_matched_data(Transaction& transaction, Inode& file, uint64_t offset,
                                    const MatchedData& data) {
  const Volume& volume = transaction.get_volume();
  if (data.membership_epoch != volume.membership_epoch) return ErrorCode::retry;
  ChunkRange gap{QFS_TRY(describe_data(transaction, data.remainder))};
  const uint64_t size = QFS_TRY(measure_matched_data(data, gap.chunk));
  QFS_TRY(check_file_range(offset, size));
  QFS_TRY(volume.check_space(gap.chunk.stored_size + kRecordOverhead));
  if (const auto* encoded = std::get_if<Buffer>(&data.remainder); encoded && !encoded->empty()) {
    if (!volume.check_embedded_space(encoded->size())) return ErrorCode::retry;
    gap.chunk = embed_chunk(transaction, gap.chunk, *encoded);
  }

  const size_t max_write_count = transaction.get_write_count() + kMaxMatchedWriteCount;
  const auto append_range = [&](const ChunkRange& range) -> Status {
    if (range.size == 0) return {};
    if (transaction.get_write_count() > max_write_count) return ErrorCode::retry;
    return write_chunk_range(transaction, file, std::exchange(offset, offset + range.size), range);
  };
  for (const MatchedRange& match : data.ranges) QFS_TRY(pin_chunk(transaction, match.range.chunk));
  for (const auto& [gap_size, range] : data.ranges) {
    gap.size = gap_size;
    QFS_TRY(append_range(gap));
    QFS_TRY(append_range(range));
    gap.offset += gap_size;
  }
  gap.size = gap.chunk.logical_size - gap.offset;
  QFS_TRY(append_range(gap));
  for (const MatchedRange& match : data.ranges) unpin_chunk(transaction, match.range.chunk);
  return size;
}

}  // namespace

Result<uint64_t> write_data(Transaction& transaction, Inode& file, uint64_t offset,
                            const MutationData& data) {
  const auto* encoded = std::get_if<Buffer>(&data);
  if (encoded != nullptr && encoded->empty()) return 0;
  if (const auto* unstored = std::get_if<UnstoredChunk>(&data)) {
    QFS_TRY(transaction.get_volume().check_space(unstored->stored_size));
    return ErrorCode::retry;
  }
  if (const auto* matched = std::get_if<MatchedData>(&data)) {
    return write_matched_data(transaction, file, offset, *matched);
  }
  const ChunkReference chunk = QFS_TRY(describe_data(transaction, data));
  QFS_TRY(check_file_range(offset, chunk.logical_size));
  QFS_TRY(transaction.get_volume().check_space(chunk.stored_size));
  if (encoded != nullptr) QFS_TRY(transaction.get_volume().check_embedded_space(chunk.stored_size));
  QFS_TRY(encoded != nullptr ? write_embedded_data(transaction, file, offset, chunk, *encoded)
                             : write_chunk(transaction, file, offset, chunk));
  return chunk.logical_size;
}

Status write_extent(Transaction& transaction, Inode& file, uint64_t offset, const Extent& extent) {
  if (const ChunkRange* range = extent.get_chunk_range()) {
    return write_chunk_range(transaction, file, offset, *range);
  }
  return write_inline_data(transaction, file, offset, *extent.get_inline_data());
}

Status resize_file(Transaction& transaction, Inode& file, uint64_t size) {
  QFS_TRY(check_file_range(0, size));
  QFS_TRY(punch_range(transaction, file, size, file.size));
  file.size = size;
  return {};
}

Status check_file_range(uint64_t offset, uint64_t size) {
  if (offset > kMaxFileSize || size > kMaxFileSize - offset) return ErrorCode::file_too_large;
  return {};
}

void mark_modified(const OperationContext& context, Inode& file, uint64_t begin, uint64_t end) {
  add_replacement(context.transaction, context.session, file.id, begin, end);
  ++file.content_version;
  context.transaction.add_change({NotedChangeKind::contents, file.id});
  // Clients validate cached data by this time, so it must change even if it was set explicitly.
  const WallTime now = context.transaction.get_time();
  file.modify_time = file.modify_time == now ? now + 1ns : now;
  if (!has_global_capability(context.caller, Capability::fsetid)) {
    clear_setid_bits(context.caller, file);
  }
  remove_capabilities(context.transaction, file);
}

}  // namespace quorumfs::fs
