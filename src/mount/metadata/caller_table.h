#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "mount/coherence/upcall.h"
#include "mount/kernel/metadata_kernel.h"
#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// How far the caller of a request has come with its reply. The order is that of time.
enum class ReplyProgress : uint8_t {
  pending,
  resumed,  // It has run since. Only a wait for memory or for a lock can still keep it.
  applied,
};

enum class ReplyKind : uint8_t {
  lookup,      // Its inode is the child, or for EntryGates the directory.
  absence,     // Of a LOOKUP. Its inode is the directory.
  listing,     // Its inode is the directory.
  attributes,  // Of a GETATTR.
};

// Reads /proc for a `reply` whose caller was observable.
ReplyProgress check_progress(MetadataKernel& kernel, SentReply& reply);

// Learns when the kernel has applied a reply, which happens whenever its caller next runs. The
// usual proof is that thread's next request, and otherwise its state in /proc. Each thread has at
// most one reply on record.
class CallerTable {
 public:
  struct Reply {
    InodeId inode{};
    ReplyKind kind = ReplyKind::lookup;
    // The request began after the event with this sequence number. See take_sequence_number.
    uint64_t earlier_sequence_number = 0;
  };

  // Takes over the threads in `saved`, as if each had got a lookup of inode zero.
  CallerTable(MetadataKernel& kernel, SavedGrants& saved,
              std::function<void(const Reply&)> on_applied);

  // Returns a number that orders an event with the arrivals of requests.
  uint64_t take_sequence_number() { return ++sequence_number_; }

  // Call it for each request that its thread waits for, and cannot make while it applies a reply.
  void record_request(pid_t thread_id);

  // True if add_reply may be called for the thread's current request.
  bool can_track_thread(pid_t thread_id);

  // Records the reply to `upcall`, and gives that a flag unless it has one. Calling it again
  // changes nothing.
  void add_reply(Upcall& upcall, InodeId inode, ReplyKind kind);

  // Returns the least progress among those replies. It reads /proc for each that is on record.
  ReplyProgress check_replies(InodeId inode, ReplyKind kind) {
    return check_replies(inode, kind, ReplyProgress::applied);
  }

  // The same for replies that cannot block before they take effect, so that each whose caller has
  // resumed counts as applied. Returns true if none is left.
  bool retire_resumed_replies(InodeId inode, ReplyKind kind) {
    return check_replies(inode, kind, ReplyProgress::resumed) != ReplyProgress::pending;
  }

 private:
  struct Caller {
    pid_t thread_id = kAnonymousThreadId;
    std::optional<bool> is_observable;
    uint64_t previous_arrival_number = 0;
    uint64_t arrival_number = 0;
    Reply reply;
    SentReply progress;  // Its flag is null unless `reply` is on record.
  };

  static size_t get_index(pid_t thread_id) { return thread_id % kCallerSlotCount; }
  bool has_thread(pid_t thread_id) const;
  // Both remove each reply that has made `final_progress`.
  ReplyProgress check_replies(InodeId inode, ReplyKind kind, ReplyProgress final_progress);
  ReplyProgress check_reply(size_t index, ReplyProgress final_progress = ReplyProgress::applied);
  void remove_reply(size_t index);

  MetadataKernel& kernel_;
  SavedGrants& saved_;
  const std::function<void(const Reply&)> on_applied_;
  std::vector<Caller> callers_;  // By thread ID. A collision evicts, once the reply is applied.
  absl::btree_set<std::tuple<InodeId, ReplyKind, size_t>> replies_;  // With the caller's index.
  uint64_t sequence_number_ = 0;
};

}  // namespace quorumfs::mount
