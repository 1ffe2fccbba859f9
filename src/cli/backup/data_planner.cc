#include "cli/backup/data_planner.h"

#include "base/print.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

constexpr uint64_t kFirstScanInodeCount = 4096;

}  // namespace

Task<Status> DataPlanner::examine_file(Attributes file, bool has_base) {
  last_changed_inode_ = std::max(last_changed_inode_, file.inode);
  const StoredFile base{has_base ? file.inode : InodeId{}, base_txid_};
  for (uint64_t offset = 0; offset < file.size;) {
    const ExtentDifference difference = QFS_CO_TRY(co_await compare_extents(
        client_, {}, {file.inode, target_txid_}, base, {offset, file.size}));
    for (const FileExtent& extent : difference.extents) {
      if (extent.inline_data.empty()) add_range(changed_chunks_, extent.range);
    }
    offset = difference.end_offset;
  }
  co_return {};
}

Task<Status> DataPlanner::select_base_chunks() {
  const BaseChunkMap chunks = std::exchange(changed_chunks_, {});
  std::vector<ChunkId> ids;
  for (const auto& [id, chunk] : chunks) ids.push_back(id);
  const auto counts = QFS_CO_TRY(co_await count_references(std::move(ids), base_txid_));
  if (!counts) co_return {};
  for (auto count = counts->begin(); const auto& [id, chunk] : chunks) {
    if (*count > 0) add_range(unlocated_chunks_, chunk.range).unseen_reference_count = *count;
    ++count;
  }
  co_return {};
}

// No index leads from a chunk to its files. But a build is usually cloned from a recent one, so the
// scan proceeds from the newest inodes to the oldest, in ranges that double.
Task<Status> DataPlanner::find_base_sources(DeclareLink declare_link) {
  InodeId end_inode{UINT64_MAX};
  uint64_t begin = to_underlying(last_changed_inode_);
  for (uint64_t count = kFirstScanInodeCount; end_inode != InodeId{}; count *= 2) {
    begin -= std::min(begin, count);
    QFS_CO_TRY(co_await scan_base(InodeId{begin}, end_inode, declare_link));
    end_inode = InodeId{begin};
  }
  unlocated_chunks_.clear();  // Only deleted files have these.
  co_return {};
}

Task<Result<DataPlanner::ReferenceCounts>> DataPlanner::count_window_references(
    std::span<Window* const> windows) {
  std::vector<ChunkId> ids;
  for (const Window* window : windows) {
    for (const FileExtent& extent : window->extents) {
      if (extent.inline_data.empty()) ids.push_back(extent.range.chunk.id);
    }
  }
  return count_references(std::move(ids), target_txid_);
}

void DataPlanner::plan_windows(std::span<Window* const> windows, const ReferenceCounts& counts) {
  size_t count_index = 0;
  for (Window* window : windows) {
    for (const FileExtent& extent : window->extents) {
      const uint64_t offset = extent.file_offset;
      if (extent.inline_data.empty()) {
        plan_extent(*window, {offset, extent.range}, !counts || (*counts)[count_index++] > 1);
      } else {
        append_range(window->writes, {offset, offset + extent.get_size()});
      }
    }
  }
}

DataPlanner::BaseChunk& DataPlanner::add_range(BaseChunkMap& chunks, const ChunkRange& range) {
  BaseChunk& chunk = chunks.try_emplace(range.chunk.id, BaseChunk{range}).first->second;
  const uint32_t end = std::max(chunk.range.offset + chunk.range.size, range.offset + range.size);
  chunk.range.offset = std::min(chunk.range.offset, range.offset);
  chunk.range.size = end - chunk.range.offset;
  return chunk;
}

Task<Result<DataPlanner::ReferenceCounts>> DataPlanner::count_references(
    std::vector<ChunkId> chunks, Txid view_txid) {
  auto counts = co_await count_chunk_references(client_, chunks, view_txid);
  if (!counts.has_error(ErrorCode::not_supported)) {
    co_return std::optional(QFS_CO_TRY(std::move(counts)));
  }
  if (base_txid_ != 0 && !std::exchange(has_warned_, true)) {
    print_to(stderr, "Warning: the stream may repeat data of its base: {}\n", counts.error());
  }
  co_return ReferenceCounts();
}

Task<Status> DataPlanner::scan_base(InodeId begin_inode, InodeId end_inode,
                                    const DeclareLink& declare_link) {
  query::ListSegmentUsers scan{.begin_inode = begin_inode, .end_inode = end_inode};
  for (const auto& [id, chunk] : unlocated_chunks_) {
    if (scan.segments.empty() || scan.segments.back() != id.segment) {
      scan.segments.push_back(id.segment);
    }
  }
  if (scan.segments.size() > kMaxSelectedSegmentCount) scan.segments.clear();
  while (!unlocated_chunks_.empty()) {
    const auto answer = co_await client_.query({}, scan, base_txid_);
    if (answer.has_error(ErrorCode::not_supported)) break;  // It has failed over to an older node.
    if (!answer) co_return answer.error();
    for (const SegmentUser& file : answer->files) {
      QFS_CO_TRY(co_await add_base_source(file, declare_link));
    }
    scan.cursor = answer->next_cursor;
    if (scan.cursor.empty()) break;
  }
  co_return {};
}

Task<Status> DataPlanner::add_base_source(const SegmentUser& file,
                                          const DeclareLink& declare_link) {
  const auto source = std::make_shared<backup::CloneSource>(backup::CloneSource{.is_base = true});
  bool is_used = false;
  for (const ChunkExtent& extent : file.extents) {
    const auto position = unlocated_chunks_.find(extent.range.chunk.id);
    if (position == unlocated_chunks_.end()) continue;
    is_used |= sources_.add_extent(extent, source);
    BaseChunk& chunk = position->second;
    if (--chunk.unseen_reference_count == 0 || sources_.contains_range(chunk.range)) {
      unlocated_chunks_.erase(position);
    }
  }
  if (is_used) source->base_path = QFS_CO_TRY(co_await declare_link(file.link));
  co_return {};
}

// Only written bytes become sources, so no clone depends on another.
void DataPlanner::plan_extent(Window& window, ChunkExtent extent, bool is_shared) {
  for (auto [offset, range] = extent; range.size > 0;) {
    const SourceIndex::Match match = sources_.find_prefix(range);
    if (match.source != nullptr) {
      window.clones.push_back({offset, match.size, *match.source, match.source_offset});
    } else {
      append_range(window.writes, {offset, offset + match.size});
    }
    offset += match.size;
    remove_prefix(range, match.size);
  }
  if (is_shared) sources_.add_extent(extent, window.file);
}

}  // namespace quorumfs::cli
