#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <span>

#include "base/sharded_map.h"
#include "mount/coherence/node_table.h"
#include "mount/metadata/saved_grants.h"

namespace quorumfs::mount {

// The parent and name under which the kernel caches each live directory. It holds only the
// directories that the kernel references.
//
// When a lookup finds a cached directory under another parent, the kernel tries to move its entry.
// That fails with ESTALE while any thread, the caller included, renames across directories or has
// locked the old parent. An alias is a new kernel inode, which needs no move.
class DirectoryTable {
 public:
  // A change of parent that the kernel may not have applied.
  struct Move {
    uint32_t alias_number = 0;  // Unique to this move, or zero if there is none.
    pid_t thread_id = 0;        // The thread that last received the directory's own node ID.
    bool was_alias_last = false;
    InodeId old_parent{};
  };

  // Takes over the directories in `saved`, and keeps as many there as fit.
  explicit DirectoryTable(SavedSlots<SavedDirectory>& saved);

  // Count the kernel's references to the directory's own node ID.
  void add_reference(InodeId directory, const Node& parent, std::string_view name);
  void remove_references(InodeId directory, uint64_t reference_count);

  bool has_directory(InodeId directory) { return directories_.find(directory) != nullptr; }
  bool has_move(InodeId directory);

  // Records the Attributes::move_count of the reply that add_reference has counted.
  void record_move_count(InodeId directory, uint32_t move_count);

  // The second returns the flag of the last `directory` that the first was given.
  void record_case_folding(const Attributes& directory);
  bool is_case_insensitive(InodeId directory) const;

  // True if the kernel may have `directory` under an earlier parent than these attributes had.
  bool may_have_old_parent(const Attributes& directory);

  // Returns the last directory of each of the kernel's `paths` from the root. It reads the whole
  // table.
  std::vector<InodeId> resolve_paths(InodeId root, std::span<const std::vector<std::string>> paths);

  // Records that a lookup found `directory` in `parent`. Returns its unconfirmed move or null. The
  // pointer is valid until the next change of a reference count.
  Move* record_lookup(InodeId directory, const Node& parent);

  // Records a rename through this mount, which the kernel applies by itself.
  void record_rename(InodeId directory, const Node& parent, std::string_view name);

  // True if a lookup that returns `directory` as `name` in `parent` may move its entry. A move
  // between two spellings of a name does not count, since both stay valid.
  bool may_move_entry(InodeId directory, const Node& parent, std::string_view name);

  // Returns the directories that may have the entry of `directory`, and zero for each that is
  // unused.
  std::array<InodeId, 2> list_parents(InodeId directory);

  // A request about `node` from the thread that attempted its move proves that the move succeeded.
  void confirm_move(const Node& node, pid_t thread_id);

  // True if the next daemon would know `directory` and its grants.
  bool is_saved(InodeId directory);

  // Both record that a reply about a referenced `directory` has a timeout.
  void record_attribute_grant(InodeId directory);
  void record_entry_grant(InodeId directory, MonotonicTime time);

  // True if a walk may ever have passed `directory` without a GETATTR.
  bool has_had_attribute_grant(InodeId directory);

  // True if a call may have found `directory` without a LOOKUP, under the name that it has now.
  bool has_had_entry_grant(InodeId directory);

  // The directory that a call may have found without a LOOKUP, and the time of its last grant.
  struct GrantedEntry {
    InodeId directory{};
    MonotonicTime time;
  };
  std::optional<GrantedEntry> find_granted_entry(InodeId parent, std::string_view name) const;

  // Never returns zero.
  uint32_t allocate_alias_number();

  // Returns true if record_lookup would start a move.
  bool has_other_parent(InodeId directory, const Node& parent);
  uint64_t get_rename_count() const { return rename_count_; }

 private:
  using ParentKey = std::pair<InodeId, uint32_t>;
  using EntryKey = std::pair<InodeId, uint64_t>;  // The parent and the hash of the name.

  struct Directory {
    ParentKey parent;
    uint64_t name_hash = 0;
    uint64_t key_hash = 0;  // Of the name's NameKey, or zero unless the parent is case-insensitive.
    uint64_t reference_count = 0;
    uint32_t move_count = 0;
    Move move;
    SavedDirectory* saved = nullptr;
    EntryKey granted_key;  // Zeros unless its entry was granted, and has not moved since.
    bool has_had_attribute_grant = false;
  };

  static ParentKey make_key(const Node& parent) { return {parent.inode, parent.alias_number}; }
  uint64_t compute_key_hash(const Node& parent, std::string_view name) const;
  void save_directory(InodeId directory, Directory& entry);
  void set_entry(InodeId directory, Directory& entry, const Node& parent, std::string_view name);
  void forget_entry_grant(InodeId directory, Directory& entry);

  SlotPool<SavedDirectory> slots_;
  ShardedMap<absl::flat_hash_map<InodeId, Directory>> directories_;
  absl::flat_hash_map<EntryKey, GrantedEntry> granted_entries_;
  absl::flat_hash_set<InodeId> case_insensitive_directories_;  // The mount's root may be one.
  uint64_t rename_count_ = 0;
  uint32_t last_alias_number_ = 0;
};

}  // namespace quorumfs::mount
