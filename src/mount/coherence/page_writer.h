#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/commit_chain.h"
#include "mount/coherence/dirty_page.h"
#include "mount/coherence/replacement_log.h"
#include "mount/coherence/write_buffers.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// A file can change several times in one transaction.
inline bool is_newer(const client::FileVersion& version, const client::FileVersion& other) {
  return std::tie(version.txid, version.attributes.change_time) >
         std::tie(other.txid, other.attributes.change_time);
}

// Commits the bytes that were stored through the shared mappings of one kernel inode, and no
// others. Under a lease, another change returns only after the pages that it made stale have been
// written back. Their stores therefore precede it, and are omitted where it has replaced them.
// See journal/mapped-pages.md.
class PageWriter {
 public:
  using ResultHandler = absl::AnyInvocable<void(const MutationResult&)>;
  using FailureHandler = absl::AnyInvocable<void(ByteRange, const Error&)>;

  enum class Mode : uint8_t {
    commit,
    // A write-back is answered before its commit, which may wait for another host's update, which
    // may wait for this host's.
    answer_early,
    // The same during a drop, which writes back one page at a time. The changes are also collected,
    // so that other hosts see those within kMaxChunkSize bytes at once.
    collect,
  };

  // `on_failure` receives each range whose stores may be lost.
  PageWriter(client::Client& client, WriteBuffers& write_buffers, ReplacementLog& replacements,
             ResultHandler on_commit, FailureHandler on_failure)
      : client_(client),
        write_buffers_(write_buffers),
        replacements_(replacements),
        on_commit_(std::move(on_commit)),
        on_failure_(std::move(on_failure)) {}

  // Queues a page. `file` must stay open until a later wait_for_commits returns. If `is_overdue`, a
  // change may have returned before the page was dropped, in spite of the lease. If it
  // `follows_confirmation`, that may be a change by another client.
  void add_page(client::FileHandle& file, DirtyPage page, bool is_overdue,
                bool follows_confirmation);

  void set_mode(Mode mode);

  // Applies the changes that the base version may lack to `bytes`, which it has at `offset`.
  void apply_changes(uint64_t offset, std::span<char> bytes) const;
  void set_base_version(const client::FileVersion& version);

  // Returns once the changes so far have committed or failed.
  Task<> wait_for_commits();

  // The same, but only while the mode is `commit`.
  Task<> wait_before_reply();

  // True if only own write-backs have changed the file from `from` to the later `to`. The second
  // waits for a commit in flight that may show that.
  bool has_made_change(const Attributes& from, const Attributes& to) const {
    return chain_.has_version(from) && chain_.has_version(to);
  }
  Task<> wait_for_result(Attributes from, Attributes to, MonotonicTime deadline);

  bool is_idle() const { return !is_running_; }

  // Returns when the oldest page that has yet to commit was queued.
  std::optional<MonotonicTime> get_oldest_queue_time() const;

 private:
  // The changes within kMaxChunkSize aligned bytes.
  struct Block {
    ByteRange get_range() const { return {pages.begin()->first, pages.rbegin()->second.get_end()}; }
    std::vector<ByteRange> list_runs() const;
    void apply_changes(uint64_t bytes_offset, std::span<char> bytes) const;
    void apply_replacement(const Replacement& change);

    client::FileHandle* file = nullptr;
    std::map<uint64_t, DirtyPage> pages;  // By offset.
    client::ContentsLease lease;          // Under which all of them were written back.
    MonotonicTime queue_time;
    bool is_overdue = false;
    bool follows_confirmation = false;
    bool has_all_replacements = false;  // Up to the version with which it was last merged.
    bool has_conflict = false;          // Another change of its pages is known.
    bool may_have_lost_store = false;
    client::FileVersion version;  // After its last commit.
  };

  // A page that was written back with its served bytes.
  struct EqualStore {
    client::FileHandle* file = nullptr;
    uint64_t offset = 0;
  };

  bool has_next_batch() const { return !blocks_.empty() || equal_store_; }
  void start_commits();
  Task<> commit_batches();
  Task<> update_times(EqualStore store);
  Task<Status> commit_block(Block& block);
  Task<Result<client::FileData>> merge_block(Block& block, bool is_retry);
  Task<Status> commit_runs(Block& block, const Buffer& merged, Txid unchanged_since_txid);
  bool was_replaced(const DirtyPage& page) const;
  void apply_replacements(Block& block) const;
  Task<> check_lease(Block& block);
  Task<Status> commit_run(Block& block, const Buffer& merged, ByteRange run,
                          Txid unchanged_since_txid, const client::FileVersion* base,
                          Preconditions preconditions = {});
  Task<Result<MutationResult>> write_bytes(client::FileHandle& file, uint64_t offset, Buffer bytes,
                                           Txid unchanged_since_txid,
                                           const client::FileVersion* base,
                                           Preconditions preconditions = {});

  client::Client& client_;
  WriteBuffers& write_buffers_;
  ReplacementLog& replacements_;
  ResultHandler on_commit_;
  FailureHandler on_failure_;
  std::map<uint64_t, Block, std::greater<>> blocks_;  // The next batch, by block index.
  std::optional<EqualStore> equal_store_;  // The next batch must update the file's times for it.
  std::map<uint64_t, Block, std::greater<>> batch_;
  std::vector<Block> committed_blocks_;  // Those that are newer than `base_version_`.
  client::FileVersion base_version_;
  std::optional<WallTime> logged_change_time_;  // `replacements_` is complete up to that version.
  CommitChain chain_;
  bool is_extending_chain_ = false;
  Notifier chain_extended_;
  Mode mode_ = Mode::commit;
  uint64_t started_batch_count_ = 0;
  uint64_t finished_batch_count_ = 0;
  bool is_running_ = false;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
