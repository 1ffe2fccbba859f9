#include "fs/chunk_table.h"

#include "base/codec.h"
#include "fs/key.h"

namespace quorumfs::fs {
namespace {

template <typename Record, typename Function>
Result<std::vector<Record>> list_records(btree::RecordSource& source, const Key& begin,
                                         const Key& end, size_t max_count, Function decode_view) {
  Result<std::vector<Record>> records;
  source.scan_records(begin, end, [&](const btree::RecordView& view) {
    if (records->size() == max_count) return false;
    const Result<Record> record = decode_view(view);
    if (record) {
      records->push_back(*record);
    } else {
      records = Result<std::vector<Record>>(record.error());
    }
    return record.has_value();
  });
  return records;
}

}  // namespace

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

Result<std::optional<ChunkRecord>> find_chunk(btree::RecordSource& source, ChunkId id) {
  const Key key(KeySpace::chunk, id.segment, id.offset);
  const auto view = source.find_record(key);
  if (!view) return std::nullopt;
  return QFS_TRY(decode_chunk_record(key, view->value));
}

Result<std::optional<SegmentRecord>> find_segment(btree::RecordSource& source, SegmentId id) {
  const auto view = source.find_record(Key(KeySpace::segment, id));
  if (!view) return std::nullopt;
  return QFS_TRY(decode_segment_record(view->value));
}

Result<std::vector<ChunkRecord>> list_chunks(btree::RecordSource& source, ChunkId first,
                                             size_t max_count) {
  return list_records<ChunkRecord>(
      source, Key(KeySpace::chunk, first.segment, first.offset),
      Key(KeySpace::chunk).get_prefix_end(), max_count,
      [](const btree::RecordView& view) { return decode_chunk_record(view.key, view.value); });
}

Result<std::vector<SegmentRecord>> list_segments(btree::RecordSource& source, SegmentId first,
                                                 size_t max_count) {
  return list_records<SegmentRecord>(
      source, Key(KeySpace::segment, first), Key(KeySpace::segment).get_prefix_end(), max_count,
      [](const btree::RecordView& view) { return decode_segment_record(view.value); });
}

}  // namespace quorumfs::fs
