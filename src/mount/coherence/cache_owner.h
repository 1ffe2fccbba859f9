#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "client/view/external_cache.h"
#include "mount/coherence/cached_inode.h"
#include "mount/coherence/lost_stores.h"
#include "mount/coherence/node_table.h"
#include "mount/coherence/upcall.h"
#include "mount/kernel/restart_state.h"

namespace quorumfs::mount {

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

  // A file that a dead daemon's handles can read has no pages and an inflated size. Before a reply
  // may change that, adopt_node opens it for as long as those handles exist, as root or else as
  // `caller`. See journal/bugs/restart-breaks-file-mounts.md.
  bool needs_adoption(uint64_t node_id) const;
  Task<Status> adopt_node(const Upcall& upcall, InodeId file, Caller caller);

  // Call the first for the release of such a handle, and the second for a FORGET, since a release
  // can be lost with a daemon.
  void remove_old_handle(uint64_t node_id);
  void check_old_node(uint64_t node_id);

  // A dead daemon's mappings share the pages of new ones, and must not store under a lost lock.
  void record_lock_request(uint64_t node_id);
  bool has_old_lock(uint64_t node_id) const;
  void fail_write_back(uint64_t node_id, InodeId file, ByteRange range);

  // True from add_created_handle until the node's last handle is closed.
  bool is_open_since_create(uint64_t node_id) const {
    return open_nodes_.contains(node_id) && open_nodes_.at(node_id).has_created_handle;
  }

  // Registers a handle with `access_mask`, in the instant in which the client has opened it. After
  // add_opened_handle, finish_open must follow. A created handle's reply must follow at once.
  Status add_opened_handle(const Upcall& upcall, const client::FileHandle& file,
                           uint32_t access_mask);
  Task<Status> finish_open(uint64_t node_id);
  Status add_created_handle(Upcall& upcall, const client::FileHandle& file, uint32_t access_mask,
                            uint64_t handle);
  void remove_handle(uint64_t node_id, uint64_t handle, uint32_t access_mask);

  // True if `access_mask` would write a running program, or run a file that is open for writing.
  // Linux 7.3 omits that check under the fence. A RELEASE can arrive after its close has returned,
  // so call the second first.
  bool is_text_busy(InodeId file, uint32_t access_mask) const;

  // False if the node is open, and is writable or may have another size in the kernel.
  bool may_cache_size(uint64_t node_id, uint64_t size) const;
  Task<> wait_for_releases(InodeId file, uint32_t access_mask);

  // True if all pages that the kernel has of an open file are of its version.
  bool has_current_pages(uint64_t node_id) const {
    return find_inode(node_id)->has_current_pages();
  }

  // True if the fence may deny all reads of anonymous callers until the file is closed.
  bool has_late_copies(uint64_t node_id) const { return context_.late_copies.has_node(node_id); }

  // Call it just before the reply to an OPEN. Returns true if the kernel may keep the pages, which
  // only the handle of a program or library does, or one of a file that is already open.
  bool keep_pages(uint64_t node_id, uint32_t access_mask, bool is_program);

  Task<bool> is_in_dynamic_linker(pid_t thread_id) {
    return context_.kernel.is_in_dynamic_linker(thread_id);
  }

  // Call it for a request that has opened the file with O_APPEND.
  void record_appender(const Upcall& upcall);

  // Call these when a request arrives that holds the lock of the inode exclusively, or that uses
  // `handle`, before it waits for anything.
  void record_lock_holder(uint64_t node_id);
  void record_handle_use(uint64_t node_id, uint64_t handle);

  // Returns the answer to a GETATTR from one of the Kernel's threads, which `seeks_end` or not. The
  // view and the own writes may be waiting for that thread, so it is answered without them.
  ThreadRole get_thread_role(pid_t thread_id) const {
    return context_.kernel.get_thread_role(thread_id);
  }
  Task<Result<Attributes>> answer_own_thread(const Upcall& upcall, bool seeks_end);

  // Makes the kernel ignore the attributes or the ACL in any other reply to such a thread. Returns
  // false if it has no inode with `node_id`.
  bool discard_replies(uint64_t node_id) { return context_.kernel.discard_replies(node_id); }

  // Call it for the attributes of a regular file in the reply to a GETATTR, or to a request that
  // `returns_entry`.
  // Returns the size to send.
  uint64_t record_size_reply(Upcall& upcall, uint64_t node_id, uint64_t size, bool returns_entry);

  // Makes one of the Kernel's threads fetch the attributes of a regular file. With a `lock_timeout`
  // other than zero, that thread takes the inode's lock, and is awaited only for so long.
  Task<Status> refresh_attributes(uint64_t node_id, const Attributes& attributes,
                                  Duration lock_timeout = {});

  // Returns the current attributes of `file`, once the kernel's size is no smaller. If it
  // `seeks_end`, the size is no larger either.
  Task<Result<Attributes>> get_attributes(Upcall& upcall, InodeId file, bool seeks_end);

  bool has_mappable_pages() const { return context_.served_pages.get_memory_size() > 0; }

  // Answer a READ into the caller's buffer, and one into the page cache. If that
  // `checks_space`, it fails with no_space for a hole that the volume has no room to fill.
  Task<Result<BufferChain>> read_file(uint64_t node_id, client::FileHandle& file, ByteRange range);
  Task<Result<BufferChain>> read_pages(const Upcall& upcall, client::FileHandle& file,
                                       ByteRange range, bool checks_space = false);

  // Answers a WRITE from the caller's buffer. One that `appends` ignores the kernel's `offset`.
  // `may_buffer` allows WriteBuffers.
  Task<Status> write_file(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data,
                          bool appends, bool may_buffer);

  // False if `offset` is below each size from which the kernel can have begun an append.
  bool may_be_append(uint64_t node_id, uint64_t offset) const {
    return find_inode(node_id)->may_be_append(offset);
  }

  // True if a truncation to `size` may be the kernel's own after a failed write, which would remove
  // other hosts' data. It must then change nothing.
  bool may_be_rollback(uint64_t node_id, uint64_t size) const;

  // Answers the write-back of mapped pages. Its failures are numbered from 1, across all files.
  Task<> write_pages(uint64_t node_id, client::FileHandle& file, uint64_t offset, Buffer data);
  uint64_t get_write_back_failure_count() const { return write_back_failure_count_; }

  // Fails if a write-back of `node_id` has failed after the failure with `failure_number`.
  Status check_write_backs(uint64_t node_id, uint64_t failure_number) const;

  // The same for an fsync of `file`, which reports each failure until its pages have been dropped.
  // So stores that are repeated afterwards differ from their pages again.
  Task<Status> take_write_status(uint64_t node_id, OpenFile& file);

  // True if a shared mapping of `file` may have stores that the kernel has not written back.
  bool may_have_dirty_pages(InodeId file) const;

  // Commits those stores, for a request that holds the lock of `node_id` and sets metadata that a
  // later write-back would change.
  Task<Status> commit_dirty_pages(uint64_t node_id, InodeId file);

  // False if commit_stores has nothing to do for any file.
  bool may_have_stores() const;

  // Returns once the stores so far to `file`, or to all files, have committed or failed. It keeps
  // the pages and takes no inode's lock. Fails with no_quorum if the commits stall.
  Task<Status> commit_stores(std::optional<InodeId> file);

  // The failures, each with the `directory` that was last recorded while its file was open.
  LostStores& get_lost_stores() { return lost_stores_; }
  void record_directory(InodeId file, InodeId directory);

  // Commits all stores and buffered writes before the daemon exits, unless that stalls.
  Task<> finish_writes(bool is_connected);

  // Call it for the RELEASE of a handle with kWriteBackFlags that the session has answered itself.
  void record_write_back_release() { context_.kernel.record_write_back_release(); }

  // Fails with no_space if the volume has no room to fill `size` bytes of an open file.
  Task<Status> check_allocation(uint64_t node_id, uint64_t size);

  // Returns the size for st_blocks, which covers what fallocate has added while the file is open.
  uint64_t get_allocated_size(const Attributes& file) const;
  void record_preallocation(uint64_t node_id, ByteRange range);

  // A request about `file` must wait for the writes that were answered early. The reads, the
  // writes and change_attributes do so themselves.
  bool has_early_writes(InodeId file) const;
  Task<> flush_writes(InodeId file);
  Task<Status> flush_all_buffers() { return write_buffers_.flush_all_buffers(); }

  // Writes the mapped pages of `file` back and drops them, as each lock and unlock must.
  Task<> synchronize_mappings(InodeId file);

  // On a lagging mount, the kernel's caches must be as new as an own mutation before a reply shows
  // its outcome. This is the only wait for that. It waits once for each `upcall`, so a member that
  // must record its reply afterwards calls it early.
  Task<Status> wait_for_view(Upcall& upcall);

  // Runs the `mutation` of a SETATTR or LINK, and returns the attributes for its reply.
  Task<Result<Attributes>> change_attributes(Upcall& upcall, InodeId file, bool truncates,
                                             Task<Result<MutationResult>> mutation);

  // Completes an own mutation, after whose reply the kernel raises its size to `end_offset`. For a
  // hole punch or a clone, it also `clears_pages` in `changed_range`.
  Task<Status> finish_write(Upcall& upcall, const MutationResult& result, ByteRange changed_range,
                            uint64_t end_offset, bool clears_pages = false);

  // The same for a FALLOCATE.
  Task<Status> finish_allocation(Upcall& upcall, const MutationResult& result,
                                 ByteRange punched_range, uint64_t end_offset);

  // After a clone, the kernel discards each page that `range` touches, with any unsaved stores.
  // Returns true if that can lose a store outside `range`.
  bool may_clone_lose_stores(uint64_t node_id, ByteRange range) const;

  Task<Status> invalidate_files(std::span<const client::FileVersion> files) override;
  void record_view(Txid txid) override { restart_state_.record_view(txid); }
  void set_lease_deadline(MonotonicTime deadline) override;
  Duration get_deadline_margin() const override;
  void set_lease_lost(InodeId file, bool is_lost) override;

 private:
  using Inodes = std::vector<std::shared_ptr<CachedInode>>;

  struct OpenNode {
    std::shared_ptr<CachedInode> inode;
    std::vector<size_t> grant_indexes;  // One for each handle that can read.
    bool has_created_handle = false;
  };

  struct OldNode {
    std::vector<size_t> grant_indexes;
    bool has_lock = false;
    std::unique_ptr<client::FileHandle> file;  // Null until adopt_node.
  };

  std::shared_ptr<CachedInode> find_inode(uint64_t node_id) const;
  Inodes list_inodes(InodeId file) const;
  CachedInode& open_node(uint64_t node_id, const client::FileVersion& version);
  void close_unused_node(uint64_t node_id);
  Task<Status> refresh_for_anonymous_caller(uint64_t node_id, const Attributes& attributes);
  Task<Result<Attributes>> raise_to_current_size(CachedInode& inode, bool seeks_end,
                                                 MonotonicTime deadline);
  Task<Result<Attributes>> prepare_seek(Upcall& upcall, CachedInode& inode, MonotonicTime deadline);
  SentReply track_reply(Upcall& upcall);
  Result<CachedInode*> add_handle(uint64_t node_id, const client::FileHandle& file,
                                  uint32_t access_mask);
  void record_late_reply(Upcall& upcall, LateReply reply, bool truncates = false);

  // cache_owner_writes.cc
  Inodes record_change(uint64_t node_id, const MutationResult& result, ByteRange changed_range,
                       bool changes_contents);
  static Task<> update_inodes(Inodes inodes);
  Task<Status> finish_buffered_write(MutationResult result);
  Task<Status> run_write(Upcall& upcall, OpenFile& file, uint64_t offset, Buffer data, bool appends,
                         bool may_buffer);
  // Precedes finish_write, and raises the kernel's size to `end_offset` in place of the caller.
  Task<Status> raise_before_caller(Upcall& upcall, const MutationResult& result,
                                   ByteRange changed_range, uint64_t end_offset);
  Task<Status> refuse_inflated_offset(const Upcall& upcall, InodeId file);
  Task<Result<MutationResult>> commit_attributes(uint64_t node_id, InodeId file, bool truncates,
                                                 Task<Result<MutationResult>> mutation);
  Task<Status> pass_blocked_view(Upcall& upcall, CachedInode& truncated_inode, uint64_t size);
  Task<Status> hide_other_files(const CachedInode& truncated_inode, Txid txid);
  Task<bool> is_shown_at(const CachedInode& inode, Txid txid);
  bool has_page_writes(InodeId file) const;

  // cache_owner_mappings.cc
  Task<Status> finish_commits(Task<> commits, Duration timeout);
  void record_write_back_failure(CachedInode& inode, ByteRange range, const Error& error);
  Task<> evict_served_pages();
  Task<> restore_mapping_leases();

  // cache_owner_fence.cc
  Task<> answer_blocked_call(std::unique_ptr<BlockedCall> call);
  Task<bool> prepare_blocked_call(BlockedCall& call);
  Task<> suspend_files();
  Task<> suspend_during_lapses();
  Task<> end_old_grants();
  Task<> end_old_grant(uint64_t node_id);
  void remove_old_node(uint64_t node_id);

  // Calls `function` with each index below `count`, a limited number at a time.
  static Task<> visit_concurrently(size_t count, std::function<Task<>(size_t)> function);

  RestartState& restart_state_;
  WriteBuffers write_buffers_;
  CacheContext context_;
  absl::flat_hash_map<uint64_t, OpenNode> open_nodes_;
  absl::btree_set<std::pair<InodeId, uint64_t>> node_ids_;  // Of `open_nodes_`, by file.
  ClosedFiles closed_files_{context_.kernel, context_.replies};
  absl::flat_hash_map<uint64_t, OldNode> old_nodes_;  // Those that dead daemons' handles can read.
  Semaphore truncation_mutex_{1};
  uint64_t write_back_failure_count_ = 0;
  LostStores lost_stores_;
  MonotonicTime page_commit_time_;  // Of the last commit of any PageWriter.
  bool is_ready_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
