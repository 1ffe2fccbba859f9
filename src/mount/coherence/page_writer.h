#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/write_buffers.h"
#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

// Commits the bytes that were stored through the shared mappings of one kernel inode, and no
// others. See journal/mapped-pages.md.
class PageWriter {
 public:
  using ResultHandler = absl::AnyInvocable<void(const MutationResult&)>;

  PageWriter(client::Client& client, WriteBuffers& write_buffers, ResultHandler on_commit)
      : client_(client), write_buffers_(write_buffers), on_commit_(std::move(on_commit)) {}

  // Queues a change, which replaces any earlier one of its bytes. `file` must stay open until a
  // later wait_for_commits returns.
  void add_change(client::FileHandle& file, uint64_t offset, std::string_view bytes);

  // A drop writes back one page at a time. While one is in progress, changes are collected, so that
  // other hosts see those within kMaxChunkSize bytes at once.
  void set_dropping(bool is_dropping);

  // Returns once the changes so far have committed or failed.
  Task<> wait_for_commits();

  // The same, but only until a drop is in progress, because a commit may wait for another host's
  // drop, which may wait for this one's.
  Task<> wait_unless_dropping();

  bool is_idle() const { return !is_running_; }

  // Returns the first failure since the last call.
  Status take_status() { return std::exchange(status_, {}); }

 private:
  // The changes within kMaxChunkSize aligned bytes.
  struct Block {
    void add_change(uint64_t change_offset, std::string_view bytes);
    std::vector<ByteRange> list_runs() const;  // Relative to `offset`.

    client::FileHandle* file = nullptr;
    uint64_t offset = 0;  // Of the first changed byte.
    std::string data;
    std::vector<bool> is_changed;
  };

  Task<> commit_batches();
  Task<Status> commit_block(Block& block);
  Task<Status> commit_merged_block(Block& block);
  Task<Status> commit_run(const Block& block, ByteRange run, Txid unchanged_since_txid = 0);

  client::Client& client_;
  WriteBuffers& write_buffers_;
  ResultHandler on_commit_;
  std::map<uint64_t, Block, std::greater<>> blocks_;  // The next batch, by block index.
  bool is_dropping_ = false;
  uint64_t started_batch_count_ = 0;
  uint64_t finished_batch_count_ = 0;
  bool is_running_ = false;
  Status status_;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
