// The latest lookups of each calling thread. See journal/mount-rename-race.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <utility>

#include "mount/coherence/entry_table.h"

namespace quorumfs::mount {

class LookupHistory {
 public:
  struct Lookup {
    EntryTable::Entry entry;
    InodeId inode{};               // Zero if the lookup failed or was answered with an alias.
    uint64_t rename_count = 0;     // Of the whole history, at the time of the lookup.
    bool has_other_names = false;  // The inode is no directory, and has several links.
    MonotonicTime time;
  };

  // The result of the thread's last CREATE, until its second GETATTR after that.
  struct CreatedFile {
    InodeId inode{};
    bool has_requested_attributes = false;
  };

  // How a thread's opens of PathEffect::open resolve their paths on a writable lagging mount.
  enum class OpenWalk : uint8_t {
    none,
    in_view,   // The view has answered a lookup since the last OPENDIR.
    repeated,  // That OPENDIR was refused, so the masters answer.
  };

  // The last results for the last two distinct names.
  struct Lookups {
    Lookup previous;
    Lookup current;
    CreatedFile created_file;
    InodeId moved_parent{};  // The last directory whose entry a rename's path had to move.
    OpenWalk open_walk = OpenWalk::none;
  };

  // The reference is valid until the next call.
  Lookups& get_lookups(pid_t thread_id) {
    if (recent_.size() >= kMaxThreadCount) older_ = std::exchange(recent_, {});
    const auto [entry, is_new] = recent_.try_emplace(thread_id);
    if (is_new && older_.contains(thread_id)) entry->second = older_.at(thread_id);
    return entry->second;
  }

  // Call it while an own rename holds the lock of `directory`. No other rename that is still in
  // progress can have looked up a name there.
  void record_rename(InodeId directory) {
    if (last_renames_.size() >= kMaxDirectoryCount) last_renames_.clear();
    last_renames_[directory] = ++rename_count_;
  }

  // Returns the `walk_number` for record_walked_entry. Call it before the walk starts.
  uint64_t start_walk() { return ++rename_count_; }

  // Call it once a walk has reached `directory` as `entry`. A rename that had looked it up under
  // another name before that walk has ended, because its lock would have prevented the move.
  void record_walked_entry(InodeId directory, const EntryTable::Entry& entry,
                           uint64_t walk_number) {
    if (last_walks_.size() >= kMaxDirectoryCount) last_walks_.clear();
    last_walks_[directory] = {entry, walk_number};
  }

  // Returns the thread's last lookup of another name. Its inode is zero if record_rename or
  // record_walked_entry has proved that it belongs to another call.
  const Lookup& record_lookup(pid_t thread_id, InodeId parent, std::string_view name, InodeId inode,
                              bool has_other_names, MonotonicTime time) {
    Lookups& lookups = get_lookups(thread_id);
    // The kernel repeats a lookup whose result differs from its cached entry.
    if (lookups.current.entry.parent != parent || lookups.current.entry.name != name) {
      std::swap(lookups.previous, lookups.current);
      lookups.current.entry.parent = parent;
      lookups.current.entry.name = name;
    }
    lookups.current.inode = inode;
    lookups.current.has_other_names = has_other_names;
    lookups.current.rename_count = rename_count_;
    lookups.current.time = time;
    const auto rename = last_renames_.find(lookups.previous.entry.parent);
    if (rename != last_renames_.end() && rename->second > lookups.previous.rename_count) {
      lookups.previous.inode = {};
    }
    const auto walk = last_walks_.find(lookups.previous.inode);
    if (walk != last_walks_.end() && walk->second.entry == lookups.current.entry &&
        walk->second.walk_number > lookups.previous.rename_count) {
      lookups.previous.inode = {};
    }
    return lookups.previous;
  }

 private:
  struct WalkedEntry {
    EntryTable::Entry entry;
    uint64_t walk_number = 0;
  };

  // A thread is forgotten only after this many other threads have made lookups.
  static constexpr size_t kMaxThreadCount = 16384;
  static constexpr size_t kMaxDirectoryCount = 65536;

  absl::flat_hash_map<pid_t, Lookups> recent_;
  absl::flat_hash_map<pid_t, Lookups> older_;
  absl::flat_hash_map<InodeId, uint64_t> last_renames_;  // Values of `rename_count_`, by directory.
  absl::flat_hash_map<InodeId, WalkedEntry> last_walks_;
  uint64_t rename_count_ = 0;  // Includes the walks.
};

}  // namespace quorumfs::mount
