#include "replication/chunks/chunk_table_reader.h"

#include "btree/diff_producer.h"
#include "btree/tree_reader.h"

namespace quorumfs::replication {

Txid ChunkTableReader::observe_txid() { return tree_.get_txid(); }

template <typename Function>
Task<std::invoke_result_t<Function&, btree::RecordSource&>> ChunkTableReader::read_tree(
    Function function) {
  co_await runtime_.yield();
  btree::TreeReader reader(tree_);
  co_return co_await btree::run_read(reader, [&] { return function(reader); });
}

Task<Result<ChunkTableReader::SegmentState>> ChunkTableReader::find_segment(SegmentId id) {
  return read_tree([id](btree::RecordSource& source) { return fs::find_segment(source, id); });
}

Task<Result<std::vector<fs::ChunkRecord>>> ChunkTableReader::find_chunks(
    std::span<const ChunkId> ids) {
  return read_tree([ids](btree::RecordSource& source) -> Result<std::vector<fs::ChunkRecord>> {
    std::vector<fs::ChunkRecord> records;
    for (const ChunkId id : ids) {
      if (const auto record = QFS_TRY(fs::find_chunk(source, id))) records.push_back(*record);
    }
    return records;
  });
}

Task<Result<std::vector<fs::ChunkRecord>>> ChunkTableReader::list_chunks(ChunkId first,
                                                                         size_t max_count) {
  return read_tree([first, max_count](btree::RecordSource& source) {
    return fs::list_chunks(source, first, max_count);
  });
}

Task<Result<std::vector<fs::ChunkRecord>>> ChunkTableReader::list_segment_chunks(SegmentId id,
                                                                                 Txid base_txid,
                                                                                 Txid last_txid) {
  constexpr size_t kPageSize = 512;
  std::vector<fs::ChunkRecord> records;
  for (ChunkId first{id};;) {
    const auto page = QFS_CO_TRY(co_await list_chunks(first, kPageSize));
    for (const fs::ChunkRecord& record : page) {
      if (record.chunk.id.segment != id) co_return records;
      if (record.birth_txid > base_txid && record.birth_txid <= last_txid)
        records.push_back(record);
    }
    if (page.size() < kPageSize) co_return records;
    first.offset = page.back().chunk.id.offset + 1;
  }
}

Task<Result<ChunkTableReader::ChangedSegments>> ChunkTableReader::diff_segments(
    Txid base_txid, std::string begin_key) {
  co_await runtime_.yield();
  btree::DiffProducer producer(
      tree_, tree_.pin_root(),
      {.base_txid = base_txid, .range = {std::move(begin_key), fs::get_segment_key_range().end}});
  const btree::DiffBatch batch = QFS_CO_TRY(co_await producer.produce_batch());
  ChangedSegments changed;
  for (const btree::DiffRange& range : batch.ranges) {
    for (const btree::DiffRecord& record : range.records) {
      const fs::SegmentRecord segment = QFS_CO_TRY(fs::decode_segment_record(record.value));
      changed.segments.push_back({segment, record.txid});
    }
  }
  if (!batch.is_last) changed.resume_key = batch.covered_range.end;
  co_return changed;
}

}  // namespace quorumfs::replication
