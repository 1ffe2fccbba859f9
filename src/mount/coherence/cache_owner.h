#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "client/view/external_cache.h"
#include "mount/coherence/cached_inode.h"
#include "mount/coherence/node_table.h"
#include "mount/kernel/restart_state.h"

namespace quorumfs::mount {

// A request from the kernel about a live file.
struct Upcall {
  uint64_t node_id = 0;
  pid_t thread_id = kAnonymousThreadId;
  // Set by the CacheOwner once the reply must be sent without any further suspension.
  std::shared_ptr<WriteFlag> is_reply_written;
  bool has_waited_for_view = false;  // See CacheOwner::wait_for_view.
};

// Decides all that the kernel caches, and keeps it within the promises. Of the live tree, that is
// only the size and the pages of each open file: see CachedInode. Entries and attributes have no
// timeout, except in a snapshot, which cannot change. See journal/kernel-cache-owner.md.
class CacheOwner final : public client::ExternalCache {
 public:
  static constexpr size_t kDefaultMaxServedSize = 128 * kMiB;

  // `max_served_size` bounds the memory for the pages that shared mappings may change.
  CacheOwner(client::Client& client, Kernel& kernel, Fence& fence, RestartState& restart_state,
             size_t max_served_size = kDefaultMaxServedSize);
  CacheOwner(CacheOwner&&) = delete;
  ~CacheOwner() override;

  // The timeouts of a reply. The second is for a name in `parent`, whether or not it exists.
  static uint64_t get_attribute_seconds(const Node& node);
  static uint64_t get_entry_seconds(const Node& parent);

  // True if the kernel may keep the pages or the listing of `node` from one open to the next.
  static bool keeps_contents(const Node& node) { return node.is_in_snapshot(); }

  // A restarted daemon must answer no request until it has ended the grants of its predecessors.
  bool is_ready() const { return is_ready_; }
  Task<> wait_until_ready();

  // Returns the generation of a regular file. The files of a predecessor's handles so keep their
  // own kernel inodes, whose calls all fail.
  uint32_t get_generation() const { return restart_state_.get_generation(); }

  // Registers a handle with `access_mask`, in the instant in which the client has opened it. After
  // add_opened_handle, finish_open must follow. A created handle's reply must follow at once.
  Status add_opened_handle(uint64_t node_id, const client::FileHandle& file, uint32_t access_mask);
  Task<> finish_open(uint64_t node_id);
  Task<Status> add_created_handle(Upcall& upcall, const client::FileHandle& file,
                                  uint32_t access_mask, uint64_t handle);
  void remove_handle(uint64_t node_id, uint64_t handle, uint32_t access_mask);

  // Call it for a request that has opened the file with O_APPEND.
  void record_appender(const Upcall& upcall);

  // Call these when a request arrives that holds the lock of the inode, that uses `handle`, or that
  // may be a part of a truncating open.
  void record_lock_holder(uint64_t node_id);
  void record_handle_use(uint64_t node_id, uint64_t handle);
  void record_nested_request(Upcall& upcall);

  // Call it for the attributes of a regular file in the reply to a GETATTR, or to a request that
  // `returns_entry`.
  // Returns the size to send.
  uint64_t record_size_reply(uint64_t node_id, uint64_t size, pid_t thread_id, bool returns_entry);

  // Returns the current attributes of `file`, once the kernel's size is no smaller. If it
  // `seeks_end`, the size is no larger either.
  Task<Result<Attributes>> get_attributes(Upcall& upcall, InodeId file, bool seeks_end);

  // Answer a READ into the caller's buffer, and one into the page cache.
  Task<Result<BufferChain>> read_file(uint64_t node_id, client::FileHandle& file, ByteRange range);
  Task<Result<BufferChain>> read_pages(const Upcall& upcall, client::FileHandle& file,
                                       ByteRange range);

  // Answers a WRITE from the caller's buffer. One that `appends` ignores the kernel's `offset`.
  // `may_buffer` allows WriteBuffers.
  Task<Status> write_file(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data,
                          bool appends, bool may_buffer);

  // Answers the write-back of mapped pages. A failure is reported by take_write_status.
  Task<> write_pages(uint64_t node_id, client::FileHandle& file, uint64_t offset, Buffer data);
  Status take_write_status(uint64_t node_id);

  // A request about `file` must wait for the writes that were answered early. The reads, the
  // writes and change_attributes do so themselves.
  bool has_early_writes(InodeId file) const;
  Task<> flush_writes(InodeId file);

  // Writes the mapped pages of `file` back and drops them, as each lock and unlock must.
  Task<> synchronize_mappings(InodeId file);

  // On a lagging mount, the kernel's caches must be as new as an own mutation before a reply shows
  // its outcome. This is the only wait for that. It waits once for each `upcall`, so a member that
  // must record its reply afterwards calls it early.
  Task<Status> wait_for_view(Upcall& upcall);

  // Runs the `mutation` of a SETATTR or LINK, and returns the attributes for its reply.
  Task<Result<Attributes>> change_attributes(Upcall& upcall, InodeId file, bool truncates,
                                             Task<Result<MutationResult>> mutation);

  // Each completes an own mutation. After the first, the kernel raises its size to `end_offset`.
  // The second is for an OPEN with O_TRUNC that returns `handle`.
  Task<Status> finish_write(Upcall& upcall, const MutationResult& result, ByteRange changed_range,
                            uint64_t end_offset);
  Task<Status> finish_truncating_open(Upcall& upcall, const MutationResult& result,
                                      uint64_t handle);

  Task<Status> invalidate_files(std::span<const client::FileVersion> files) override;
  void record_view(Txid txid) override { restart_state_.record_view(txid); }
  void set_lease_deadline(MonotonicTime deadline) override;

 private:
  using Inodes = std::vector<std::shared_ptr<CachedInode>>;

  struct OpenNode {
    std::shared_ptr<CachedInode> inode;
    std::optional<size_t> grant_index;  // While it is open for reading.
  };

  struct Invalidation {
    // True if an lseek that was answered earlier could return the new size.
    bool is_visible_to_seek() const {
      return inode->has_seek_reply() &&
             version.attributes.size > inode->get_version().attributes.size;
    }

    std::shared_ptr<CachedInode> inode;
    client::FileVersion version;
  };

  // What the replies have left in the kernel for a file that is not open.
  struct ClosedNode {
    uint64_t node_id = 0;
    uint64_t max_size = 0;
    std::optional<BindingReply> binding_reply;
  };

  std::shared_ptr<CachedInode> find_inode(uint64_t node_id) const;
  Inodes list_inodes(InodeId file) const;
  ClosedNode& get_closed_node(uint64_t node_id);
  Result<CachedInode*> add_handle(uint64_t node_id, const client::FileHandle& file,
                                  uint32_t access_mask);
  void record_binding_reply(Upcall& upcall, BindingReply reply, bool truncates);

  Task<> invalidate_inodes(std::span<const Invalidation> invalidations);
  Task<> wait_for_seeks(std::span<const Invalidation> invalidations);

  // cache_owner_writes.cc
  Inodes record_change(uint64_t node_id, const MutationResult& result, ByteRange changed_range,
                       bool changes_contents);
  Task<Status> wait_for_change(Upcall& upcall, Inodes inodes);
  Task<Status> finish_buffered_write(MutationResult result);
  Task<> evict_served_pages();

  // cache_owner_fence.cc
  Task<> answer_blocked_call(std::unique_ptr<BlockedCall> call, MonotonicTime arrival_time);
  Task<bool> prepare_blocked_call(BlockedCall& call, MonotonicTime arrival_time);
  Task<> suspend_during_lapses();
  Task<> end_old_grants();
  Task<> end_old_grant(RestartState::Grant grant);

  // Calls `function` with each index below `count`, a limited number at a time.
  static Task<> visit_concurrently(size_t count, std::function<Task<>(size_t)> function);

  RestartState& restart_state_;
  WriteBuffers write_buffers_;
  CacheContext context_;
  absl::flat_hash_map<uint64_t, OpenNode> open_nodes_;
  absl::btree_set<std::pair<InodeId, uint64_t>> node_ids_;  // Of `open_nodes_`, by file.
  std::vector<ClosedNode> closed_nodes_;                    // By a hash; a collision evicts.
  // The ended grants whose file was not opened since. True once a lookup may have given the node ID
  // to a new kernel inode.
  absl::flat_hash_map<uint64_t, bool> old_nodes_;
  bool is_ready_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
