#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <sys/types.h>

#include <set>

#include "base/task_scope.h"
#include "client/client.h"
#include "mount/kernel/reply_writer.h"

namespace quorumfs::mount {

// The leased subdirectory entries that the kernel may use without an upcall. See
// journal/mount-kernel-caching.md.
//
// The kernel starts an entry's timeout when the calling thread applies the reply, which a pause can
// delay without limit. So the leases are held until the timeout has passed since a proof that the
// reply was applied. If they may have expired before that, the mount shows nothing new until the
// entries have. That keeps a lagging view whole, but cannot keep a strict one current.
class CachedEntries {
 public:
  using Name = std::pair<InodeId, std::string>;  // With the parent.

  struct TrackedReply {
    Duration timeout{};
    std::shared_ptr<WriteFlag> is_written;
  };

  // While it exists, the entries of `directory` get no new timeouts.
  class Suspension {
   public:
    Suspension(CachedEntries& entries, InodeId directory)
        : directories_(entries.suspended_directories_), position_(directories_.insert(directory)) {}
    Suspension(Suspension&&) = delete;
    ~Suspension() { directories_.erase(position_); }

   private:
    std::multiset<InodeId>& directories_;
    const std::multiset<InodeId>::iterator position_;
  };

  explicit CachedEntries(client::Client& client) : client_(client) {}

  // Chooses the timeout for the reply to a lookup that found `directory`. A tracked reply must be
  // sent without wait_until_leased. Any other has a timeout of zero.
  std::optional<TrackedReply> track_reply(pid_t thread_id, const Name& name, InodeId directory);

  // Records a proof that the thread has applied all replies to its earlier requests.
  void confirm_reply(pid_t thread_id);

  // Returns true if no other client can have changed a cached entry.
  bool are_all_leased() const;
  Task<> wait_until_leased();

  // Makes the next lookups of `name` clear its timeout. Returns false if it has none.
  bool revoke_entry(const Name& name);

  // Both need a Suspension of the parent. The second waits for all entries in `directory`.
  Task<> wait_until_expired(const Name& name);
  Task<> wait_until_expired(InodeId directory);

 private:
  struct Entry : AutoUnlinkHook {
    explicit Entry(client::LeaseHold lease_hold) : hold(std::move(lease_hold)) {}

    client::LeaseHold hold;
    const Name* name = nullptr;
    Duration expiry_time{};  // Of the confirmed replies, on CLOCK_MONOTONIC.
    size_t pending_reply_count = 0;
    bool is_revoked = false;
    bool is_cleared = false;  // It was revoked, and its timeout has ended.
  };

  struct PendingReply {
    Entry* entry = nullptr;
    TrackedReply reply;
    size_t check_count = 0;
    std::optional<uint64_t> initial_user_ticks;
  };

  Entry* add_entry(const Name& name, client::LeaseHold hold);
  void postpone_expiry(Entry& entry);
  Task<> expire_entries();
  static bool has_applied_reply(pid_t thread_id, PendingReply& pending);
  void remove_expired_entries();

  client::Client& client_;
  AutoUnlinkList<Entry> entries_by_age_;  // Ascending by `expiry_time`.
  absl::node_hash_map<Name, Entry> entries_;
  absl::flat_hash_map<pid_t, PendingReply> pending_replies_;
  std::multiset<InodeId> suspended_directories_;
  Notifier entry_expired_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
