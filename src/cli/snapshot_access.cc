#include "cli/snapshot_access.h"

#include "base/text.h"

namespace quorumfs::cli {

Task<Result<std::vector<SnapshotInfo>>> list_all_snapshots(client::Client& client) {
  return client.query({}, query::ListSnapshots{.includes_temporary = true});
}

Task<Result<SnapshotInfo>> find_snapshot(client::Client& client, std::string name) {
  const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  if (snapshot != snapshots.end()) co_return *snapshot;
  co_return make_error(ErrorCode::not_found, R"(no snapshot is named "{}")", escape_bytes(name));
}

Task<> release_temporary_snapshot(client::Client& client, std::string name) {
  std::ignore = co_await client.mutate({}, operation::DeleteSnapshot{std::move(name)});
}

Task<Status> visit_changes(client::Client& client, query::ListChanges page_query, Txid target_txid,
                           ChangeVisitor visitor) {
  while (true) {
    const ChangePage page = QFS_CO_TRY(co_await client.query({}, page_query, target_txid));
    if (!page.changes.empty()) QFS_CO_TRY(co_await visitor(page.changes));
    if (!page.next_cursor) co_return {};
    page_query.cursor = *page.next_cursor;
  }
}

Task<Result<std::vector<uint64_t>>> count_chunk_references(client::Client& client,
                                                           std::span<const ChunkId> chunks,
                                                           Txid view_txid) {
  std::vector<uint64_t> counts;
  while (!chunks.empty()) {
    const std::span page = chunks.first(std::min(chunks.size(), kMaxCountedChunkCount));
    chunks = chunks.subspan(page.size());
    const query::CountChunkReferences count{{page.begin(), page.end()}};
    const auto answer = QFS_CO_TRY(co_await client.query({}, count, view_txid));
    if (answer.size() != page.size()) {
      co_return make_error(ErrorCode::corruption, "wrong answer: count={} expected_count={}",
                           answer.size(), page.size());
    }
    counts.insert(counts.end(), answer.begin(), answer.end());
  }
  co_return counts;
}

}  // namespace quorumfs::cli
