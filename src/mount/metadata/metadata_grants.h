#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "client/inode_holder.h"
#include "mount/metadata/applied_attributes.h"
#include "mount/metadata/attribute_copies.h"
#include "mount/metadata/caller_table.h"
#include "mount/metadata/directory_follower.h"
#include "mount/metadata/entry_barriers.h"

namespace quorumfs::mount {

// The timeout of all that is granted. Nothing depends on its end.
constexpr uint64_t kGrantSeconds = 24 * 3600;

// Decides which entries and attributes of the live tree the kernel of a read-only lagging mount
// caches, and ends each such grant before the view shows a change of it. The kernel must check
// permissions itself. The node ID of each inode is its number. See journal/metadata-grants.md.
//
// Each granted inode is held in the view, and so is the directory of each granted entry. A change
// waits only for callers to apply their replies, and never for a lock of the kernel.
class MetadataGrants {
 public:
  // What a reply may give the timeout kGrantSeconds.
  struct Grant {
    bool has_entry = false;
    bool has_attributes = false;
  };

  // Returns the number of grants that fit in a part of `memory_limit`.
  static size_t get_max_count(uint64_t memory_limit);

  // Ends the grants in `saved`, which are those of dead daemons.
  MetadataGrants(client::Client& client, MetadataKernel& kernel, SavedGrants& saved,
                 size_t max_count);
  MetadataGrants(MetadataGrants&&) = delete;
  ~MetadataGrants() { view_prepared_.set_value({}); }

  void set_follower(DirectoryFollower* follower) { follower_ = follower; }

  // Cancels the tasks that use the follower. No request may be answered afterwards.
  void remove_follower() {
    tasks_.cancel_all();
    follower_ = nullptr;
  }

  // No request may be answered earlier.
  bool is_ready() const { return is_ready_; }
  Task<> wait_until_ready();

  enum class RequestKind : uint8_t {
    ordinary,
    mutation,    // Of names or attributes. Its call sends no further GETATTR under a lock.
    background,  // Its thread may not wait for it, or may be applying another reply.
  };

  // Call it when any request arrives.
  void record_request(ActiveRequest& request, RequestKind kind);

  // Call one of the first two for each reply with the attributes of a live inode, before any grant.
  void add_reference(const Attributes& attributes);
  void record_attributes(const Attributes& attributes);
  void remove_references(InodeId inode, uint64_t reference_count);

  // Like Client::find_cached_entry, with a held version in place of the outdated attributes from a
  // binding lease.
  std::optional<Result<Attributes>> find_cached_entry(const Caller& caller, InodeId parent,
                                                      std::string_view name);

  // True if the follower will learn of a move of `directory` or of any of its ancestors, at least
  // until it has scanned the processes.
  bool is_path_held(InodeId directory);

  // Ends what rests on DirectoryFollower::hold_path. Returns false if it has to be called again.
  bool try_release_path(InodeId directory);

  // Each directory stays held after its grants, until a scan of the processes has begun and ended.
  size_t get_unscanned_count() const { return unscanned_directories_.size(); }
  void record_scan(MonotonicTime start_time);

  // True if the kernel's inode has had no other attributes, so that its size is right.
  bool is_only_version(const Attributes& file) const { return copies_.is_only_version(file); }

  // Each is for an answer that calls may show. The reply must follow without a suspension.
  bool grant_attributes(Upcall& upcall, const Attributes& file);
  Grant grant_entry(Upcall& upcall, InodeId parent, std::string_view name, const Attributes& file);
  bool grant_absence(const Caller& caller, InodeId parent, std::string_view name);

  // Like grant_entry, for a READDIRPLUS. If it grants the entry, it also calls add_reference.
  Grant grant_listed_entry(Upcall& upcall, InodeId parent, std::string_view name,
                           const Attributes& file);

  // Makes the next walk through `directory` send a GETATTR.
  void end_attribute_grant(InodeId directory);

  // The same for the `parents` of MoveBarriers::prepare_move. Returns its `had_timeout`.
  bool prepare_move(InodeId directory, std::span<const InodeId> parents);

  EntryBarriers& get_barriers() { return barriers_; }

 private:
  using EntryKey = std::pair<InodeId, std::string_view>;  // The name is in the SavedEntry.
  using EntryMap = absl::btree_map<EntryKey, SavedEntry*>;

  struct Record : AutoUnlinkHook {
    Attributes attributes;  // At the view.
    client::InodeHolder::Hold hold;
    SavedInode* saved = nullptr;
    SavedEntry* entry = nullptr;     // Null unless its one name is granted.
    InodeId parent{};                // Of the last LOOKUP or READDIRPLUS that has returned it.
    bool is_parent_current = false;  // It has not moved since.

    bool has_granted_attributes = false;  // Since they last changed.

    AppliedAttributes applied;

    // The remaining fields are for directories.
    MonotonicTime use_time;
    MonotonicTime change_time = MonotonicTime::min();  // Of itself, or of a granted file in it.
    bool is_contended = false;  // A call in it was restarted, and it has kept changing since.
  };

  struct UnscannedDirectory {
    client::InodeHolder::Hold hold;
    uint64_t move_count = 0;
    MonotonicTime end_time;  // Of its grants.
  };

  // What a new version of an inode ends, besides the grant of its attributes.
  struct Change {
    Attributes attributes;
    bool ends_entry = false;
    bool ends_inner_entries = false;
    bool ends_record = false;
  };

  Record* find_record(InodeId inode);
  Record* hold_record(const Attributes& attributes);
  bool grant_held_attributes(Record& record);
  bool may_skip_checks(InodeId directory);
  bool may_grant_entry(InodeId parent, bool is_directory);
  bool may_grant_entry(InodeId parent, const Attributes& file);
  bool add_entry(InodeId parent, std::string_view name, Record& record);
  SavedEntry& save_entry(InodeId parent, std::string_view name, InodeId inode);
  void record_applied_reply(const CallerTable::Reply& reply);
  bool invalidate_attributes(Record& record);
  void record_other_version(Record& record, const Attributes& other, bool is_invalidated);
  static bool has_same_permissions(const Attributes& file, const Attributes& other);

  // metadata_grants_paths.cc
  InodeId find_held_top(InodeId directory);
  bool try_hold_path(InodeId directory);
  void set_parent(Record& record, InodeId parent);
  void clear_parent(Record& record);
  bool has_subdirectory(InodeId directory) const;
  bool try_end_tree_attributes(InodeId top);
  void hold_until_scan(Record& directory);
  bool record_move(const Attributes& version);

  // metadata_grants_revocation.cc. Each try_ function fails while a reply is pending.
  Task<> prepare_view(std::vector<Attributes> versions);
  std::vector<Change> plan_changes(std::span<const Attributes> versions);
  Task<> finish_changes(std::vector<Change> changes, std::vector<InodeId> moved_directories);
  Task<> follow_in_background(InodeId directory);
  bool try_apply_change(const Change& change);
  std::optional<bool> try_end_attributes(Record& record);  // The result of invalidate_attributes.
  bool try_revoke_entry(Record& record);
  bool try_revoke_inner_entries(InodeId directory);
  void revoke_absent_names(InodeId directory, const Attributes* new_version = nullptr);
  void remove_record(Record& record);
  size_t get_grant_count() const { return records_.size() + absent_names_.size(); }
  bool make_room();
  void record_expiry(const SavedEntry& entry);
  void record_restart(InodeId directory, bool is_first);
  bool try_close_directory(InodeId directory);
  void stop_entry_grants();
  Task<> end_old_grants(std::vector<SavedInode*> inodes, std::vector<SavedEntry*> entries);

  client::Client& client_;
  Runtime& runtime_;
  MetadataKernel& kernel_;
  const size_t max_count_;
  client::InodeHolder holder_;
  SlotPool<SavedInode> inode_slots_;
  SlotPool<SavedEntry> entry_slots_;
  AttributeCopies copies_;
  CallerTable callers_;
  EntryBarriers barriers_;
  DirectoryFollower* follower_ = nullptr;

  absl::node_hash_map<InodeId, Record> records_;
  AutoUnlinkList<Record> eviction_order_;
  EntryMap entries_;
  EntryMap absent_names_;
  absl::btree_set<std::pair<InodeId, InodeId>> subdirectories_;  // Held ones, by current parent.
  absl::btree_map<InodeId, UnscannedDirectory> unscanned_directories_;
  uint64_t refusal_count_ = 0;  // Of try_hold_path.
  // Those that a reply may still create with revoked attributes, until a barrier ends.
  absl::flat_hash_set<InodeId> late_inodes_;
  bool has_anonymous_writers_ = false;
  bool is_ready_ = false;
  Notifier became_ready_;
  Future<Status> view_prepared_;  // The view's task can outlive this object.
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
