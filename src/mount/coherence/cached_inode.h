#pragma once

#include <absl/container/inlined_vector.h>

#include "base/semaphore.h"
#include "mount/coherence/cache_context.h"
#include "mount/coherence/page_writer.h"

namespace quorumfs::mount {

// A reply whose size the kernel applies however late, so that no notification can discard it.
struct BindingReply {
  enum class Kind : uint8_t {
    write,       // It can only raise the size. The caller holds the inode's lock.
    attributes,  // Of SETATTR or LINK. The caller holds the inode's lock.
    open,        // Of CREATE or a truncating OPEN.
  };

  Kind kind = Kind::attributes;
  uint64_t size = 0;
  SentReply progress;
  uint64_t handle = 0;  // That an `open` returns.
  MonotonicTime send_time;
};

// The size and the pages that the kernel caches for one open file. While it is open for reading,
// update_kernel establishes the invariant:
//
//   Every page is of the newest version, and the kernel's size is at least that version's.
//
// A size that is too large is harmless without pages, since each call then reaches the daemon. So
// the size is reduced before a READ of the last page or an lseek is answered, if not earlier. See
// journal/kernel-cache-owner.md.
class CachedInode : public std::enable_shared_from_this<CachedInode> {
 public:
  // `max_size` bounds the size that the kernel has from the replies so far.
  CachedInode(CacheContext& context, uint64_t node_id, const client::FileVersion& version,
              uint64_t max_size)
      : context_(context),
        node_id_(node_id),
        version_(version),
        shown_version_(version),
        max_size_(max_size) {}

  uint64_t get_node_id() const { return node_id_; }
  const client::FileVersion& get_version() const { return version_; }
  uint64_t get_max_size() const { return max_size_; }
  bool may_have_smaller_size(uint64_t size) const { return min_size_ < size || is_raising_; }
  bool is_open() const { return handle_count_ > 0; }
  bool is_readable() const { return reader_count_ > 0; }

  // `access_mask` has R_OK, W_OK or both, or else X_OK. Only R_OK brings invalidations.
  void add_handle(uint32_t access_mask);
  void remove_handle(uint32_t access_mask);

  // Gives the kernel the newest size, for an open while the file has no reader.
  void initialize_size();

  // Each of these needs an update_kernel afterwards. The first is for a change by another session.
  void record_invalidation(const client::FileVersion& version);
  void record_version(const client::FileVersion& version, ByteRange changed_range = {});
  void record_stale_pages(ByteRange range);
  void request_size(uint64_t size) { requested_size_ = std::max(requested_size_, size); }

  // Establishes the invariant for all that was recorded. It waits for no other host, and for no
  // unanswered request but a truncation, which holds back the write-back that a drop may need.
  // Cancelling it stops nothing.
  Task<> update_kernel();
  void start_update();

  // The same for a caller that a truncation may wait for. It raises the fence instead of waiting.
  Task<> update_or_fence();

  // Lets a change avoid a reliance on the fence, if the replies are applied soon.
  Task<> wait_briefly_for_replies();

  // The same, and then repairs the size, since a reply may have been applied without a proof.
  Task<> update_after_replies();

  // Call it before a change is acknowledged, which a conflicting reply may still undo.
  void record_acknowledgement();

  void set_truncating(bool is_truncating);

  // Records an own write, after whose reply the kernel raises its size to `end_offset`.
  void expect_size(uint64_t end_offset);

  // True if a kernel size of `size` would show the zeros that pad the last page.
  bool may_expose_padding(uint64_t size) const { return has_pages_ && size > get_target_size(); }

  // Records a reply that the kernel ignores if its size has changed since the request began.
  void record_size_reply(uint64_t size, pid_t thread_id);

  // Returns the size for the reply to a SETATTR or LINK.
  uint64_t get_reply_size() const;

  // While the kernel may apply a reply with another size than the newest, the fence is raised.
  // Without a fence, update_kernel waits instead, for up to 1 s after the reply.
  void record_binding_reply(BindingReply reply, bool truncates = false);
  bool has_conflicting_reply() const;
  bool has_conflicting_open() const;

  // After its reply, an lseek returns whichever size the kernel has when its caller next runs.
  void record_seek_reply(SentReply reply);
  bool has_seek_reply() const { return seek_reply_.has_value(); }

  // Forgets that reply if its caller has run, or is unobservable and has had 100 ms to do so.
  void check_seek_reply();

  // The size in an advance of several files that is in progress, or zero.
  uint64_t get_pending_size() const { return pending_size_; }
  void set_pending_size(uint64_t size) { pending_size_ = size; }

  // The last thread that opened the file with O_APPEND, or kAnonymousThreadId.
  pid_t get_appender() const { return appender_thread_id_; }
  void set_appender(pid_t thread_id) { appender_thread_id_ = thread_id; }

  // An append begins at the kernel's size, and leaves its descriptor's offset there. So this
  // reduces an inflated size in the background, between two appends. `thread_id` is the user.
  void restore_append_offset(pid_t thread_id);

  // Proofs that replies were applied: a request that holds the inode's lock, or that uses `handle`.
  void record_lock_holder();
  void record_handle_use(uint64_t handle);

  // Returns a flag for a reply that `thread_id` awaits before it finishes an open, or null.
  std::shared_ptr<WriteFlag> prolong_open(pid_t thread_id);

  // Makes the next update raise the size, even if the kernel should have it.
  void distrust_size() { min_size_ = 0; }

  // True if a call of that `kind`, which the daemon learned of at `arrival_time`, must be denied
  // because it may have been shortened to an outdated size. The lease must be valid.
  bool must_deny_call(ReadCall kind, MonotonicTime arrival_time) const;

  // Makes the kernel fetch the file's size, unless it has at most `size`. The file may have grown
  // by then. Fails like Kernel::refresh_size, for which `thread_id` is the user.
  Task<Status> reduce_size(uint64_t size, pid_t thread_id = kAnonymousThreadId);

  // Tries that in the background for the newest version, and waits briefly.
  void start_reduction();
  Task<> wait_for_reduction();

  // Each write that completes makes the kernel discard a refresh, so new ones wait here.
  Task<> wait_for_refresh();

  // Answers a READ into the page cache.
  Task<Result<BufferChain>> read_pages(client::FileHandle& file, ByteRange range, pid_t thread_id);

  // Null until set_page_writer.
  PageWriter* get_page_writer() const { return page_writer_.get(); }
  void set_page_writer(std::unique_ptr<PageWriter> writer);

 private:
  // An unanswered READ, which holds the locks of its pages.
  struct PageRead : AutoUnlinkHook {
    ByteRange range;
    MonotonicTime start_time;
  };

  // A reply that may lower the size, after which its caller zeroes the rest of the last page.
  struct Shrink {
    uint64_t size = 0;
    SentReply progress;
    MonotonicTime send_time;
  };

  uint64_t get_target_size() const;
  bool needs_update() const;
  void widen_bounds(uint64_t size);
  void raise_max_size(uint64_t size);
  void discard_replies();
  void record_shrink(uint64_t size, pid_t thread_id);
  void retire_shrinks(pid_t thread_id = kAnonymousThreadId);
  void distrust_zeros(uint64_t offset);
  Task<> run_updates(std::shared_ptr<CachedInode> self);
  Task<> lower_fence_after_update(std::shared_ptr<CachedInode> self);
  void set_dropping(bool is_dropping);
  Task<> drop_pages(ByteRange range);
  ByteRange find_unlocked_range(ByteRange range) const;
  void start_seek(pid_t thread_id);
  Task<> run_reduction(std::shared_ptr<CachedInode> self);

  // cached_inode_replies.cc
  bool is_conflicting(const BindingReply& reply) const;
  void retire_replies(absl::FunctionRef<bool(BindingReply&)> is_applied);
  void check_conflicting_replies();
  void start_watching_replies();
  bool is_awaiting_replies() const;
  Task<> wait_for_unfenced_replies();
  Task<> watch_replies(std::shared_ptr<CachedInode> self);

  // cached_inode_reads.cc
  Task<Result<std::optional<client::FileData>>> read_newest_version(client::FileHandle& file,
                                                                    ByteRange range);
  Task<std::optional<client::FileData>> read_shown_version(client::FileHandle& file,
                                                           ByteRange range);
  Status prepare_short_read(ByteRange range, uint64_t file_size);

  CacheContext& context_;
  const uint64_t node_id_;
  uint32_t handle_count_ = 0;
  uint32_t reader_count_ = 0;
  uint32_t executor_count_ = 0;
  uint32_t mapper_count_ = 0;  // Of the handles that allow a writable shared mapping.

  client::FileVersion version_;        // The newest.
  client::FileVersion shown_version_;  // The one for which the last round ran.
  uint64_t requested_size_ = 0;

  // The bounds of the kernel's size, whichever replies it applies, except `binding_replies_`.
  uint64_t min_size_ = 0;
  uint64_t max_size_ = 0;
  uint64_t max_size_in_refresh_ = 0;  // Of the sizes that were sent since a refresh began.
  absl::InlinedVector<BindingReply, 1> binding_replies_;
  MonotonicTime reply_deadline_;
  std::optional<SentReply> seek_reply_;
  MonotonicTime seek_reply_time_;
  uint64_t pending_size_ = 0;
  pid_t appender_thread_id_ = kAnonymousThreadId;
  // When the kernel's size may have been below an acknowledged one: in the lapse with this number,
  // and because of a reply until this time.
  std::optional<uint64_t> grown_lapse_number_;
  MonotonicTime undersized_time_;
  std::vector<Shrink> shrinks_;

  ByteRange stale_range_;
  AutoUnlinkList<PageRead> page_reads_;
  std::unique_ptr<PageWriter> page_writer_;
  bool has_pages_ = false;
  bool has_unapplied_extension_ = false;  // `min_size_` counts an own write ahead of the kernel.
  bool may_discard_read_ = false;  // The next short READ may fail to reduce the kernel's size.

  // An update is a series of rounds, each of which drops pages and then raises the size.
  bool is_updating_ = false;
  bool is_dropping_ = false;
  bool is_raising_ = false;
  bool is_truncating_ = false;
  bool is_refreshing_ = false;
  bool is_reducing_ = false;
  bool is_seeking_ = false;
  bool is_watching_replies_ = false;
  uint64_t started_round_count_ = 0;
  uint64_t finished_round_count_ = 0;
  Semaphore round_mutex_{1};
  Notifier state_changed_;
};

}  // namespace quorumfs::mount
