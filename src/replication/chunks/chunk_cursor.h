#pragma once

#include <deque>

#include "chunk/chunk_codec.h"
#include "replication/chunks/chunk_table_reader.h"

namespace quorumfs::replication {

// Iterates over the listed chunks of one segment.
class ChunkCursor {
 public:
  ChunkCursor(ChunkTableReader& table, SegmentId segment) : table_(table), next_id_{segment} {}

  // Returns the next chunk that ends after `offset`, if there is one.
  Task<Result<std::optional<ChunkReference>>> find_next_chunk(uint64_t offset) {
    while (true) {
      while (!chunks_.empty() &&
             chunks_.front().id.offset + chunks_.front().stored_size <= offset) {
        chunks_.pop_front();
      }
      if (!chunks_.empty()) co_return chunks_.front();
      if (is_at_end_) co_return std::nullopt;
      next_id_.offset =
          std::max(next_id_.offset, offset - std::min(offset, chunk::kMaxEncodedSize));
      QFS_CO_TRY(co_await load_page());
    }
  }

 private:
  static constexpr size_t kPageSize = 128;

  Task<Status> load_page() {
    const auto records = QFS_CO_TRY(co_await table_.list_chunks(next_id_, kPageSize));
    for (const fs::ChunkRecord& record : records) {
      if (record.chunk.id.segment != next_id_.segment) break;
      chunks_.push_back(record.chunk);
      next_id_.offset = record.chunk.id.offset + 1;
    }
    is_at_end_ = chunks_.size() < kPageSize;
    co_return {};
  }

  ChunkTableReader& table_;
  ChunkId next_id_;
  std::deque<ChunkReference> chunks_;
  bool is_at_end_ = false;
};

}  // namespace quorumfs::replication
