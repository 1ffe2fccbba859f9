#include "fs/schema/chunk_table.h"

#include "base/codec.h"
#include "chunk/segment.h"
#include "fs/schema/key.h"

namespace quorumfs::fs {

bool SegmentRecord::can_reopen() const {
  // The files of a segment without `last_birth_txid` may have final stamps.
  return is_sealed && chunk_count > 0 && last_birth_txid > 0 &&
         generation + 1 < chunk::kMaxGenerationCount;
}

btree::KeyRange get_chunk_key_range() { return make_key_range(KeySpace::chunk, KeySpace::chunk); }

btree::KeyRange get_segment_key_range() {
  return make_key_range(KeySpace::segment, KeySpace::segment);
}

std::string encode_chunk_key(ChunkId id) {
  return std::string(Key(KeySpace::chunk, id.segment, id.offset));
}

std::string encode_segment_key(SegmentId id) { return std::string(Key(KeySpace::segment, id)); }

Result<ChunkId> decode_chunk_key(std::string_view key) {
  KeyParser parser = parse_key(key);
  const ChunkId id{parser.read_integer<SegmentId>(), parser.read_integer()};
  if (key != Key(KeySpace::chunk, id.segment, id.offset)) {
    return make_error(ErrorCode::corruption, "malformed chunk key: size={}", key.size());
  }
  return id;
}

Result<ChunkRecord> decode_chunk_record(std::string_view key, std::string_view value) {
  ChunkRecord record = QFS_TRY(decode<ChunkRecord>(value));
  record.chunk.id = QFS_TRY(decode_chunk_key(key));
  return record;
}

Result<SegmentRecord> decode_segment_record(std::string_view value) {
  return decode<SegmentRecord>(value);
}

Result<SegmentState> find_segment(btree::RecordSource& source, SegmentId id) {
  if (const auto view = source.find_record(Key(KeySpace::segment, id))) {
    return SegmentState{QFS_TRY(decode_segment_record(view->value)), view->txid};
  }
  const auto view = source.find_record(Key(KeySpace::empty_segment, id));
  return SegmentState{{.id = id, .is_sealed = view.has_value()}, view ? view->txid : 0};
}

Result<std::vector<SegmentState>> list_changed_segments(const btree::ChangeSet& changes) {
  std::vector<SegmentState> segments;
  for (const auto& [key, value] : select_changes(changes, KeySpace::segment)) {
    if (value) segments.push_back({QFS_TRY(decode_segment_record(*value)), changes.txid});
  }
  for (const auto& [key, value] : select_changes(changes, KeySpace::empty_segment)) {
    const auto id = parse_key(key).read_integer<SegmentId>();
    segments.push_back({{.id = id, .is_sealed = true}, changes.txid});
  }
  return segments;
}

Result<std::optional<ChunkRecord>> find_chunk(btree::RecordSource& source, ChunkId id) {
  const Key key(KeySpace::chunk, id.segment, id.offset);
  const auto view = source.find_record(key);
  if (!view) return std::nullopt;
  return QFS_TRY(decode_chunk_record(key, view->value));
}

Result<std::vector<ChunkRecord>> list_chunks(btree::RecordSource& source, ChunkId first,
                                             size_t max_count) {
  Result<std::vector<ChunkRecord>> records;
  const auto add_record = [&](const btree::RecordView& view) {
    if (records->size() == max_count) return false;
    const Result<ChunkRecord> record = decode_chunk_record(view.key, view.value);
    if (record) {
      records->push_back(*record);
    } else {
      records = Result<std::vector<ChunkRecord>>(record.error());
    }
    return record.has_value();
  };
  source.scan_records(encode_chunk_key(first), get_chunk_key_range().end, add_record);
  return records;
}

}  // namespace quorumfs::fs
