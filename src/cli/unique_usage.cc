#include "cli/unique_usage.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxConcurrentDirectoryCount = 16;
constexpr uint64_t kMaxConcurrentFileCount = 128;

// A file may be removed during the walk.
Task<Status> ignore_removal(Task<Status> task) {
  const Status status = co_await task;
  co_return status.has_error(ErrorCode::stale_inode) ? Status() : status;
}

class UsageWalker {
 public:
  UsageWalker(client::Client& client, Txid snapshot_txid)
      : client_(client), snapshot_txid_(snapshot_txid) {}

  Task<Result<UniqueUsage>> measure_tree(InodeId root) {
    for (directories_ = {root}; !directories_.empty();) {
      std::vector<Task<Status>> tasks;
      for (; !directories_.empty() && tasks.size() < kMaxConcurrentDirectoryCount;
           directories_.pop_back()) {
        tasks.push_back(ignore_removal(visit_directory(directories_.back())));
      }
      QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
    }
    QFS_CO_TRY(co_await add_unique_chunks());
    co_return usage_;
  }

 private:
  struct ChunkUse {
    uint32_t stored_size = 0;
    uint64_t reference_count = 0;  // Of the files that the deletion removes.
  };

  Task<Status> visit_directory(InodeId directory) {
    query::ListDirectory listing{.location = {directory}, .includes_attributes = true};
    for (DirectoryPage page; !page.is_last;) {
      page = QFS_CO_TRY(co_await client_.query({}, listing));
      std::vector<Task<Status>> tasks;
      for (const DirectoryEntry& entry : page.entries) {
        listing.after_offset = entry.offset;
        if (S_ISDIR(entry.file_type)) directories_.push_back(entry.inode);
        if (!S_ISREG(entry.file_type) || !entry.attributes) continue;
        if (count_link(*entry.attributes)) {
          tasks.push_back(ignore_removal(visit_file(*entry.attributes)));
        }
      }
      QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
      entry_count_ += page.entries.size();
      progress_.show_text(fmt::format("Examining: {} files", entry_count_));
    }
    co_return {};
  }

  // Returns true for the last link of `file`. One outside the tree keeps its data.
  bool count_link(const Attributes& file) {
    if (file.link_count <= 1) return true;
    if (++link_counts_[file.inode] < file.link_count) return false;
    link_counts_.erase(file.inode);
    return true;
  }

  Task<Status> visit_file(Attributes file) {
    const Semaphore::Permit permit = co_await open_files_.acquire();
    uint64_t inline_size = 0;
    for (uint64_t offset = 0; offset < file.size;) {
      const FileContents contents = QFS_CO_TRY(
          co_await client_.query({}, query::ReadFile{{file.inode}, offset, kMaxFileSize - offset}));
      for (const FileExtent& extent : contents.extents) {
        inline_size += extent.inline_data.size();
        if (!extent.inline_data.empty()) continue;
        ChunkUse& use = chunks_[extent.range.chunk.id];
        use = {extent.range.chunk.stored_size, use.reference_count + 1};
      }
      offset = contents.end_offset;
      file.size = contents.attributes.size;
    }
    usage_.unique_bytes += inline_size;
    co_return {};
  }

  Task<Status> add_unique_chunks() {
    std::vector<ChunkId> ids;
    ids.reserve(chunks_.size());
    for (const auto& [id, use] : chunks_) ids.push_back(id);
    const auto counts = QFS_CO_TRY(co_await count_chunk_references(client_, ids, 0));
    std::vector<uint64_t> snapshot_counts(ids.size());
    if (snapshot_txid_ != 0) {
      snapshot_counts = QFS_CO_TRY(co_await count_chunk_references(client_, ids, snapshot_txid_));
    }
    for (size_t index = 0; index < ids.size(); ++index) {
      const ChunkUse& use = chunks_.at(ids[index]);
      if (counts[index] != use.reference_count) continue;
      (snapshot_counts[index] > 0 ? usage_.snapshot_bytes : usage_.unique_bytes) += use.stored_size;
    }
    co_return {};
  }

  client::Client& client_;
  const Txid snapshot_txid_;
  std::vector<InodeId> directories_;  // Not yet listed.
  absl::flat_hash_map<InodeId, uint32_t> link_counts_;
  absl::btree_map<ChunkId, ChunkUse> chunks_;
  Semaphore open_files_{kMaxConcurrentFileCount};
  UniqueUsage usage_;
  uint64_t entry_count_ = 0;
  ProgressLine progress_;
};

}  // namespace

Task<Result<UniqueUsage>> measure_unique_usage(client::Client& client, InodeId directory) {
  // A temporary snapshot or a pin only delays the release.
  const auto snapshots = QFS_CO_TRY(co_await client.query({}, query::ListSnapshots{}));
  UsageWalker walker(client, snapshots.empty() ? 0 : snapshots.back().txid);
  co_return co_await walker.measure_tree(directory);
}

}  // namespace quorumfs::cli
