#pragma once

#include "base/semaphore.h"
#include "mount/coherence/cache_context.h"
#include "mount/coherence/closed_files.h"
#include "mount/coherence/page_writer.h"

namespace quorumfs::mount {

// The size and the pages that the kernel caches for one open file. While it is open for reading,
// update_kernel establishes the invariant:
//
//   Every page is of the newest version, and the kernel's size is at least that version's.
//
// A size that is too large is harmless without pages, since each call then reaches the daemon. So
// the size is reduced before a READ of the last page or an lseek is answered, if not earlier.
//
// A LateReply holds the version for which it was sent. A version with another size is deferred
// until there is proof that the caller has finished, however long that takes, and READs get the
// held version meanwhile. So a reply is right whenever it is applied. See journal/late-replies.md.
//
// A caller may have finished unnoticed, and wait for a lock whose holder waits for that proof. A
// request that holds the inode's lock is itself the proof for most replies, and a hold ends when
// its caller is blocked or keeps running in the kernel. See journal/mount-waits.md.
class CachedInode : public std::enable_shared_from_this<CachedInode> {
 public:
  CachedInode(CacheContext& context, uint64_t node_id, const client::FileVersion& version,
              ClosedFile file)
      : context_(context),
        node_id_(node_id),
        version_(version),
        shown_version_(version),
        min_size_(file.min_size),
        max_size_(file.max_size),
        late_replies_(std::move(file.late_replies)),
        has_anonymous_callers_(file.has_anonymous_callers),
        page_origin_(file.page_origin) {}

  // Returns what must outlast the last handle.
  ClosedFile make_closed_file() const;

  uint64_t get_node_id() const { return node_id_; }
  const client::FileVersion& get_version() const { return version_; }  // Never a deferred one.
  // The oldest version that the kernel may still show.
  const client::FileVersion& get_oldest_version() const {
    return is_updating_ ? replaced_version_ : shown_version_;
  }
  bool may_have_smaller_size(uint64_t size) const { return min_size_ < size || is_raising(); }
  bool is_open() const { return handle_count_ > 0; }
  bool is_readable() const { return reader_count_ > 0; }
  bool is_executed() const { return executor_count_ > 0; }
  bool is_writable() const { return writer_count_ > 0; }
  bool has_page_reads() const { return !page_reads_.empty(); }
  bool has_pages() const { return has_pages_; }
  bool is_mappable() const { return mapper_count_ > 0; }  // With PROT_WRITE and MAP_SHARED.
  // True if it would be mappable without one of its handles with `access_mask`.
  bool has_other_mapper(uint32_t access_mask) const;

  // `access_mask` has R_OK, W_OK or both, or else X_OK. Only R_OK brings invalidations.
  void add_handle(uint32_t access_mask);
  void remove_handle(uint32_t access_mask);

  // Each open reports just before its reply whether the kernel will keep the pages, which it may
  // only if they are current.
  bool has_current_pages() const { return page_origin_.is_version(version_.attributes); }
  bool has_other_handle() const { return handle_count_ > 1; }
  void record_dropping_open();
  void record_keeping_open() { has_pages_ = true; }

  // True until the pages from before the first reader are known to be gone. They got no
  // invalidation, and that opener drops them only when it next runs. The second needs an update.
  bool may_have_unleased_pages() const { return may_have_unleased_pages_; }
  void request_unleased_page_drop();

  // Gives the kernel the newest size, for an open while the file has no reader.
  void initialize_size(std::optional<uint64_t> only_sent_size);

  // Each of these needs an update_kernel afterwards. The first is for a change by another session.
  void record_invalidation(const client::FileVersion& version);
  void record_version(const client::FileVersion& version, ByteRange changed_range = {});
  void record_stale_pages(ByteRange range);
  void request_size(uint64_t size);

  // While the lease is lost, the size stays inflated, so that each call reaches the daemon.
  bool is_lease_lost() const { return is_lease_lost_; }
  void set_lease_lost(bool is_lost);

  // Establishes the invariant for all that was recorded. It waits for the callers that hold the
  // version, for no other host, and for no unanswered request but a truncation, which holds back
  // the write-back that a drop may need. Cancelling it stops nothing.
  Task<> update_kernel();
  void start_update();

  // The same for a request that may hold a lock of the kernel. It fails like wait_for_callers.
  Task<Status> update_under_lock();

  // The same for a caller that a truncation may wait for. If there is a fence, it raises that and
  // the size instead of waiting.
  Task<> update_or_fence();

  // In a suspension, returns true if the caller must drop the pages and inflate the size, and then
  // call finish_suspension. Otherwise an update does what is needed.
  bool prepare_suspension();
  void finish_suspension();

  // Removes pages that need not be stale, as the kernel may at any time. Their write-backs are
  // answered early only if an update needs that.
  Task<> remove_pages(ByteRange range);

  void set_truncating(bool is_truncating);

  // Call it when the drop may have become blocked, or the writer's mode may have to change.
  void update_page_writer();

  // Returns once a truncation has probably held back a drop for `duration`, or does during a
  // suspension.
  Task<> wait_for_blocked_drop(Duration duration);

  // Null until set_page_writer.
  PageWriter* get_page_writer() const { return page_writer_.get(); }
  void set_page_writer(std::unique_ptr<PageWriter> writer);

  // Drops the pages of `range`, which hold stores that the file may lack.
  void record_write_back_failure(uint64_t failure_number, ByteRange range, const Error& error);
  Status check_write_backs(uint64_t failure_number) const {
    return failure_number < write_back_failure_number_ ? write_back_status_ : Status();
  }

  // The span of the ranges that fallocate has allocated since the last truncation or hole punch.
  ByteRange get_preallocated_range() const { return preallocated_range_; }
  void set_preallocated_range(ByteRange range) { preallocated_range_ = range; }

  // cached_inode_sizes.cc

  // Records an own write, after whose reply the kernel raises its size to `end_offset`.
  void expect_size(uint64_t end_offset);

  // The kernel does not raise its size after an asynchronous write that began within that size,
  // even if the size has been reduced since. Such a write looks like any other, and was in progress
  // at the reduction or is the first to arrive after it. Sample the counts when a write arrives,
  // and pass them once it has committed. A result of true means that an update must raise the size.
  struct ReductionCounts {
    uint64_t total = 0;   // Of the replies that may have reduced the size of a writable file.
    uint64_t passed = 0;  // Of those, the ones that preceded the arrival of a committed write.
  };
  ReductionCounts get_reduction_counts() const { return reduction_counts_; }
  bool may_miss_extension(ReductionCounts sample);

  // The second is for the arrival of each WRITE from a caller's buffer.
  bool may_be_append(uint64_t offset) const {
    return offset >= min_append_offset_ || min_rollback_size_.has_value();
  }
  void record_write_end(uint64_t end_offset) {
    min_append_offset_ = std::max(min_append_offset_, end_offset);
  }

  // True if a kernel size of `size` would show the zeros that pad the last page.
  bool may_expose_padding(uint64_t size) const { return has_pages_ && size > get_target_size(); }

  // True if a write that `appends` at `offset` may have taken that from an inflated size. Ask once
  // for each write.
  bool take_inflated_offset(uint64_t offset, bool appends);

  // After a failed asynchronous write past its size, the kernel truncates the file to that size
  // before it unlocks the inode. The SETATTR looks like that of an ftruncate. Call the first before
  // the reply to each failed WRITE, and the second for each other holder of the inode's lock.
  Task<> expect_rollback(pid_t thread_id);
  void end_rollback();
  bool may_be_rollback(uint64_t size) const {
    return min_rollback_size_ && size >= *min_rollback_size_ && size <= max_rollback_size_;
  }

  // True if a reply with `size` changes nothing.
  bool has_exact_size(uint64_t size);

  // True if the kernel has `size`, and no update that has begun will change it.
  bool has_stable_size(uint64_t size) const {
    return min_size_ == size && max_size_ == size && !is_raising();
  }
  Task<> wait_for_raises();

  // Records the newest version, and returns its attributes.
  Task<Result<Attributes>> fetch_newest_version();

  // Records a reply to a LOOKUP or GETATTR, and returns the size to send. A caller that changes the
  // kernel's size goes on to zero or remove pages. So such a reply is discarded, unless it has the
  // version's size and /proc can show that its caller has finished.
  uint64_t record_size_reply(uint64_t size, SentReply progress, bool returns_entry);

  // Answers the GETATTR by which a thread of the Kernel reduces the size.
  Task<Result<Attributes>> answer_refresh(pid_t thread_id);

  // Returns the size for the reply to a SETATTR or LINK, which must follow at once.
  Task<Result<uint64_t>> prepare_attribute_reply();

  // Raises the kernel's size to `size`, and leaves the pages.
  Task<> raise_size(uint64_t size);

  // Makes the kernel fetch the file's size, unless it has at most `size`. The file may have grown
  // by then. Fails like Kernel::refresh_size, for which `thread_id` is the user.
  Task<Status> reduce_size(uint64_t size, pid_t thread_id = kAnonymousThreadId);

  // Makes the kernel fetch the attributes, in place of a caller whose reply may be discarded. The
  // second excludes writers by the inode's lock, and returns after `timeout` at the latest.
  Task<> refresh_attributes();
  Task<> refresh_under_lock(Duration timeout);
  bool is_refreshing_under_lock() const { return is_refreshing_under_lock_; }

  // Tries a reduction in the background for the newest version, and waits briefly.
  void start_reduction(pid_t thread_id = kAnonymousThreadId);
  Task<> wait_for_reduction();

  // Each write that completes and each discard makes the kernel ignore a refresh, so they wait
  // here.
  Task<> wait_for_refresh();

  // The last thread that opened the file with O_APPEND.
  std::optional<pid_t> get_appender() const { return appender_thread_id_; }
  void set_appender(pid_t thread_id) { appender_thread_id_ = thread_id; }

  // cached_inode_replies.cc

  void record_late_reply(LateReply reply, bool truncates = false);

  // Proofs that callers have finished: a request that holds the inode's lock, or that uses
  // `handle`.
  void record_lock_holder(bool is_exclusive = true);
  void record_handle_use(uint64_t handle);

  // Asks for the proofs that no conflict has needed yet.
  void retire_finished_replies();

  // True if the reply to a write may yet raise the size above the version's. The fence is raised
  // meanwhile. The second returns false at `deadline`.
  bool has_late_write() const;
  Task<bool> wait_for_late_writes(MonotonicTime deadline);

  // An own write raises the size to `size` whatever holds the version, so it waits here before it
  // is recorded. Its hold of the inode's lock has ended the other holds.
  Task<> wait_for_fetches(uint64_t size);

  // A request that holds the inode's lock calls it before an update, since the caller of a `create`
  // may wait for that lock. Fails with timeout at `deadline`.
  bool is_awaiting_callers() const;
  Task<Status> wait_for_callers(MonotonicTime deadline);

  // cached_inode_mappings.cc

  // A lagging client also invalidates the versions that the PageWriter has made. They make no page
  // stale, and a drop would let munmap return before its commits. The second returns false and does
  // nothing for any other `version`. The first must precede it.
  Task<> wait_for_own_version(client::FileVersion version, MonotonicTime deadline);
  bool record_own_version(const client::FileVersion& version);

  // Like record_invalidation, but returns false and does nothing unless pages of a writable mapping
  // may be kept. finish_invalidation must follow either, and `is_partial` is that result.
  bool start_partial_invalidation(const client::FileVersion& version);
  Task<> finish_invalidation(Txid txid, bool is_partial);

  // Requests the lease if pages of a writable mapping are cached without it.
  void restore_mapping_lease();

  // True if a mapping may have stores that are not committed. The second returns once those so far
  // have committed or failed.
  bool may_have_stores() const;
  Task<> commit_stores();

  // Returns once the stores so far in `range` have reached the PageWriter.
  Task<> write_back_pages(ByteRange range);

  // The directory in which the file was last seen, or zero.
  InodeId get_directory() const { return directory_; }
  void set_directory(InodeId directory) { directory_ = directory; }

  ReplacementLog& get_replacements() { return replacements_; }

  // A change may return before the update in progress has dropped the pages.
  void record_overdue_update() { is_update_overdue_ = is_updating_; }
  bool is_update_overdue() const { return is_update_overdue_; }
  // Also true if a write-back with an unknown outcome may have made pages stale.
  bool has_overdue_pages() const {
    return is_update_overdue_ || write_back_status_.has_error(ErrorCode::timeout);
  }

  // cached_inode_reads.cc

  // The masters can return a `version` before its invalidation or its own result has arrived. No
  // later call may get older contents from the kernel's pages.
  bool may_show_older_pages(const client::FileVersion& version) const;
  Task<Status> drop_older_pages(client::FileVersion version);

  // Answers a READ into the page cache.
  Task<Result<BufferChain>> read_pages(client::FileHandle& file, ByteRange range, pid_t thread_id,
                                       bool checks_space);

 private:
  // An unanswered READ, which holds the locks of its pages.
  struct PageRead : AutoUnlinkHook {
    ByteRange range;
  };

  // Nullopt if the read must be repeated.
  using ReadAttempt = Result<std::optional<client::FileData>>;

  void adopt_version(const client::FileVersion& version);
  uint64_t get_target_size() const;
  uint64_t get_round_size() const;
  bool needs_update() const;
  bool is_raising() const { return pending_raise_count_ > 0; }
  bool is_drop_blocked() const { return is_truncating_ && is_dropping_ && is_mappable(); }
  Task<> finish_round();
  Task<> run_updates(std::shared_ptr<CachedInode> self);
  Task<> lower_fence_after_update(std::shared_ptr<CachedInode> self);
  Task<> drop_pages(ByteRange range);
  ByteRange find_unlocked_range(ByteRange range) const;

  // cached_inode_sizes.cc
  void widen_bounds(uint64_t size);
  void raise_max_size(uint64_t size);
  bool may_set_size(uint64_t size) const;
  Task<Status> run_refresh(pid_t thread_id);
  Task<> run_reduction(std::shared_ptr<CachedInode> self, pid_t thread_id);

  // cached_inode_replies.cc
  bool has_reply(LateReply::Kind kind) const;
  bool has_hold() const;
  bool is_held_against(const client::FileVersion& version) const;
  bool is_conflicting(const LateReply& reply) const;
  Task<> wait_until_awaiting_callers();
  void retire_replies(absl::FunctionRef<bool(LateReply&)> has_finished);
  bool needs_proof() const;
  bool check_caller(LateReply& reply);
  void end_hold(LateReply& reply);
  void record_complete_drop();
  void check_conflicting_replies();
  void start_seek(pid_t thread_id);
  Task<> watch_replies(std::shared_ptr<CachedInode> self);
  Task<> fence_late_writes(std::shared_ptr<CachedInode> self);

  // cached_inode_mappings.cc
  Task<> compare_served_pages();
  Task<ByteRange> find_changed_pages(bool is_shown);
  Task<Status> fetch_replacements();
  bool request_mapping_lease();
  Task<> wait_for_mapping_lease();
  Task<> acquire_mapping_lease(std::shared_ptr<CachedInode> self);

  // cached_inode_reads.cc
  bool is_awaited_readahead(pid_t thread_id);
  Task<Status> wait_briefly_for_callers(MonotonicTime start_time);
  Task<ReadAttempt> read_current_version(client::FileHandle& file, ByteRange range,
                                         bool reads_newest);
  Task<std::optional<client::FileData>> read_shown_version(client::FileHandle& file,
                                                           ByteRange range);
  Task<ReadAttempt> read_held_version(client::FileHandle& file, ByteRange range);

  CacheContext& context_;
  const uint64_t node_id_;
  uint32_t handle_count_ = 0;
  uint32_t reader_count_ = 0;
  uint32_t writer_count_ = 0;
  uint32_t executor_count_ = 0;
  uint32_t mapper_count_ = 0;  // Of the handles that allow a writable shared mapping.

  client::FileVersion version_;           // The newest that no reply holds back.
  client::FileVersion shown_version_;     // The one for which the last round ran.
  client::FileVersion replaced_version_;  // By the last round.
  std::unique_ptr<client::FileVersion> deferred_version_;
  uint64_t requested_size_ = 0;

  // The bounds of the kernel's size, whichever replies it applies, except `late_replies_`.
  uint64_t min_size_ = 0;
  uint64_t max_size_ = 0;
  // Unlike `min_size_`, no update raises it, since a write may have taken its offset before.
  uint64_t min_append_offset_ = 0;
  ReductionCounts reduction_counts_;
  // Of the sizes that were sent since a refresh began.
  uint64_t min_size_in_refresh_ = 0;
  uint64_t max_size_in_refresh_ = 0;
  // Of the sizes that the kernel may have had since a write failed.
  std::optional<uint64_t> min_rollback_size_;
  uint64_t max_rollback_size_ = 0;
  LateReplies late_replies_;
  bool has_anonymous_callers_ = false;
  PageOrigin page_origin_;
  uint64_t release_count_ = 0;                  // Rises whenever no caller is awaited any more.
  std::optional<MonotonicTime> read_deadline_;  // Of the READs that wait for a caller.
  std::optional<pid_t> appender_thread_id_;
  // The context's `ended_lapse_count` at the first growth since the last round began.
  std::optional<uint64_t> growth_lapse_count_;

  ByteRange stale_range_;
  AutoUnlinkList<PageRead> page_reads_;
  ReplacementLog replacements_;
  std::unique_ptr<PageWriter> page_writer_;
  Status write_back_status_;  // Of the last failure.
  uint64_t write_back_failure_number_ = 0;
  ByteRange preallocated_range_;
  InodeId directory_{};
  std::unique_ptr<Caller> page_reader_;  // Of the last READ that ServedPages has recorded.
  std::optional<MonotonicTime> lease_wait_deadline_;  // While a lagging mount requests the lease.
  MonotonicTime lease_retry_time_;
  bool has_unrecorded_pages_ = false;  // The kernel may have pages that ServedPages lacks.
  bool may_have_unleased_pages_ = true;
  bool has_uncompared_pages_ = false;  // They may be older than `shown_version_`.
  bool is_update_overdue_ = false;
  bool has_pages_ = false;
  bool has_had_page_reads_ = false;
  bool has_unapplied_extension_ = false;  // `min_size_` counts an own write ahead of the kernel.
  bool was_inflated_ = false;             // A write may have begun at the inflated size.
  bool is_lease_lost_ = false;

  // An update is a series of rounds, each of which drops pages and then raises the size.
  bool is_updating_ = false;
  bool is_dropping_ = false;
  bool is_truncating_ = false;
  bool is_refreshing_ = false;
  bool is_reducing_ = false;
  bool is_seeking_ = false;
  bool is_refreshing_under_lock_ = false;
  bool is_watching_replies_ = false;
  bool is_fencing_writes_ = false;
  uint32_t pending_raise_count_ = 0;  // A round counts from its start, as `min_size_` may too.
  uint32_t sent_raise_count_ = 0;     // Of those, the ones that the kernel may apply at any time.
  uint64_t truncation_count_ = 0;     // Of the replies to own truncations.
  uint64_t started_round_count_ = 0;
  uint64_t finished_round_count_ = 0;
  Semaphore round_mutex_{1};
  Notifier state_changed_;
  Notifier conflicts_changed_;
};

}  // namespace quorumfs::mount
