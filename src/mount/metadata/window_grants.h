#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "client/client.h"
#include "client/view/view.h"
#include "client/view/window_cache.h"
#include "mount/metadata/applied_attributes.h"
#include "mount/metadata/attribute_copies.h"
#include "mount/metadata/directory_follower.h"
#include "mount/metadata/directory_table.h"
#include "mount/metadata/entry_gates.h"

namespace quorumfs::mount {

// Lets the kernel of a strict or writable mount cache attributes, the entries of directories and
// absent names, while a window proves that nobody can change them. So each grant is right for
// changes too. Even an own change first needs a claim, which ends the grant. See
// journal/window-grants.md.
//
// Only the reply to a GETATTR grants attributes, because an invalidation discards it however late
// it is applied. Those attributes gate the entries: see EntryGates.
//
// A chdir into a granted directory sends no request. So grants are made in periods, each of which
// ends with a scan of the processes. No move of such a directory is acknowledged before that scan.
class WindowGrants final : private client::WindowCache {
 public:
  // Ends the grants in `saved`, which are those of dead daemons. `client` must have a StableView.
  WindowGrants(client::Client& client, MetadataKernel& kernel, GrantTimer& timer,
               SavedGrants& saved, DirectoryTable& directories, DirectoryFollower& follower,
               InodeId root = kRootInode);
  WindowGrants(WindowGrants&&) = delete;
  ~WindowGrants() override;

  // Call it for each request that its thread waits for, and cannot make while it applies a reply.
  void record_request(pid_t thread_id) { callers_.record_request(thread_id); }

  // Call one of the first two for each reply with the attributes of a live inode, before any grant.
  void add_reference(const Attributes& attributes);
  void record_attributes(const Attributes& attributes);
  void remove_references(InodeId inode, uint64_t reference_count);

  // Must precede the answer to a GETATTR of `directory`.
  Task<> pass_gate(InodeId directory);

  // Must precede the answer to an own `rename` that has run.
  Task<> prepare_rename(const operation::Rename& rename);

  // Each returns true if the reply may have kWindowGrantTimeout. It must follow without a
  // suspension. That to a GETATTR must take its timeout from GrantTimer::get_timeout.
  bool grant_attributes(Upcall& upcall, const Attributes& file);
  bool grant_entry(Upcall& upcall, InodeId parent, std::string_view name, InodeId directory);
  bool grant_absence(Upcall& upcall, InodeId parent, std::string_view name);

  const uint32_t* get_attribute_timeout() const { return timer_.get_timeout(); }

  // True if the view's answer for `name` is certain to be current. Only while grants are made.
  bool is_name_current(InodeId parent, std::string_view name);

  // True if a call may check the permissions of `inode` without a GETATTR.
  bool has_attribute_grant(InodeId inode) const;

  // True if that is so, and the kernel's inode has had no other attributes.
  bool has_only_granted_version(const Attributes& file) const {
    return has_attribute_grant(file.inode) && copies_.is_only_version(file);
  }

  // Makes the next such check send one.
  void end_attribute_grant(InodeId inode);

  // Returns true if any attribute grant has ended since the last call.
  bool take_invalidation() { return std::exchange(has_invalidated_, false); }

  // Like MetadataGrants::prepare_move.
  bool prepare_move(std::span<const InodeId> parents);

 private:
  enum class Phase : uint8_t {
    idle,
    granting,
    ending,  // No attributes are granted. The scan is running, or entries have yet to expire.
  };

  struct Record {
    Attributes attributes;  // Of the last reply.
    AppliedAttributes applied;
    SavedInode* saved = nullptr;  // Not null while its attributes are granted.
    InodeId entry_parent{};       // Zero unless its entry was granted.
    uint32_t miss_count = 0;      // Of the lookups of absent names in it.
    // It and all its ancestors have records. A process may have entered it unnoticed.
    bool is_path_held = false;
  };

  Record* find_record(InodeId inode);
  Record& add_record(const Attributes& attributes);
  bool grant_directory_attributes(Upcall& upcall, const Attributes& directory);
  bool grant_file_attributes(const Attributes& file);
  void save_grant(Record& record);
  bool may_grant();
  bool hold_path(InodeId directory);
  Task<> watch_directory(InodeId directory);
  bool may_grant_entries(InodeId parent);
  void record_applied_reply(const CallerTable::Reply& reply);

  // window_grants_revocation.cc
  void revoke_inode(InodeId inode, ClaimScope scope) override;
  Task<> wait_until_revoked() override;
  void set_window_end(MonotonicTime time) override;
  void revoke_entries(InodeId directory, ReplyKind kind);
  void invalidate_attributes(Record& record);
  void check_expiry();
  void revoke_all();
  void try_start_period();
  void stop_granting();
  Task<> run_period();
  Task<> scan_processes();

  client::Client& client_;
  Runtime& runtime_;
  client::View& view_;
  MetadataKernel& kernel_;
  GrantTimer& timer_;
  SavedGrants& saved_;
  DirectoryTable& directories_;
  DirectoryFollower& follower_;
  const InodeId root_;  // Of the mount.
  SlotPool<SavedInode> inode_slots_;
  AttributeCopies copies_;
  CallerTable callers_;
  EntryGates gates_;

  Phase phase_ = Phase::idle;
  absl::node_hash_map<InodeId, Record> records_;  // Of this period.
  std::deque<InodeId> files_;                     // Those that are no directories, oldest first.
  absl::flat_hash_set<InodeId> fetched_ancestors_;
  MonotonicTime window_end_;
  MonotonicTime expiry_time_;  // Of the timer, or zero once all is revoked.
  MonotonicTime earliest_start_time_;
  // The GETATTRs of directories since `count_start_time_`, while idle.
  size_t request_count_ = 0;
  MonotonicTime count_start_time_;
  std::optional<Future<Status>> scan_;  // From the first granted attributes until it has ended.
  MonotonicTime scan_wait_end_time_;    // Until then, acknowledgements wait for it.
  bool has_invalidated_ = false;
  bool has_granted_root_ = false;  // The DirectoryTable has no entry for it.
  Notifier phase_changed_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
