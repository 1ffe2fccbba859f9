// What the kernel may cache of names and attributes, in memory that outlives the daemon. It starts
// as zeros. Each change survives the daemon's death at any instruction.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "protocol/file_types.h"

namespace quorumfs::mount {

// Of the inodes and absent names that one mount lets the kernel cache.
constexpr size_t kMaxGrantCount = 1 << 17;
constexpr size_t kCallerSlotCount = 4096;

// An inode whose attributes may have a timeout.
struct SavedInode {
  std::atomic<InodeId> key;
};

// A name that may have a timeout.
struct SavedEntry {
  InodeId get_parent() const { return key; }
  std::string_view get_name() const { return {name.data(), name_size}; }

  std::atomic<InodeId> key;
  InodeId inode;  // Zero if the name is absent, or the inode is unknown.
  uint8_t name_size;
  std::array<char, kMaxNameSize> name;
};

// A copy of an entry of the DirectoryTable.
struct SavedDirectory {
  std::atomic<InodeId> key;
  InodeId parent;
  uint64_t name_hash;  // Must be the same in every process, which absl::Hash is not.
  uint64_t reference_count;
  bool has_had_entry_grant;
  bool has_had_attribute_grant;
};

// A slot is free while its `key` is zero, so that is written last.
template <typename Slot>
struct SavedSlots {
  std::atomic<size_t> used_count;              // No later slot has been used.
  std::array<Slot, 2 * kMaxGrantCount> slots;  // The second half is for grants that are ending.
};

// The kernel's references to the inodes that share a hash, and the attributes that it was sent.
struct SavedCopies {
  uint32_t reference_count;
  uint32_t fingerprint;  // Zero once two replies have differed.
};

struct SavedGrants {
  SavedSlots<SavedInode> inodes;
  SavedSlots<SavedEntry> entries;
  SavedSlots<SavedDirectory> directories;
  std::array<SavedCopies, 1 << 20> copies;
  // The threads that may not have applied a reply with a timeout yet, or zeros.
  std::array<std::atomic<pid_t>, kCallerSlotCount> granted_threads;
  // The threads whose calls the kernel may be repeating after ESTALE, or zeros.
  std::array<std::atomic<pid_t>, kCallerSlotCount> restarted_threads;
  // Set while the kernel may have anything from a WindowGrants. `inodes` are then its own.
  std::atomic<bool> has_window_grants;
};

// Makes each walk wait for a GETATTR, and voids the grants in the replies that are not applied yet.
// Any process may call it, with a function like MetadataKernel::invalidate_attributes.
template <typename Function>
void end_window_grants(const SavedGrants& saved, Function invalidate_attributes) {
  if (!saved.has_window_grants) return;
  for (const SavedInode& slot : std::span(saved.inodes.slots).first(saved.inodes.used_count)) {
    if (const InodeId inode = slot.key; inode != InodeId{}) invalidate_attributes(inode);
  }
}

// Allocates the slots of a SavedSlots.
template <typename Slot>
class SlotPool {
 public:
  // Takes over the slots that are in use.
  explicit SlotPool(SavedSlots<Slot>& saved) : saved_(saved) {
    for (Slot& slot : get_used_range()) {
      if (slot.key == InodeId{}) free_slots_.push_back(&slot);
    }
  }

  size_t get_slot_count() const { return saved_.used_count - free_slots_.size(); }

  bool is_full() const { return get_slot_count() == saved_.slots.size(); }

  std::vector<Slot*> list_slots() const {
    std::vector<Slot*> slots;
    for (Slot& slot : get_used_range()) {
      if (slot.key != InodeId{}) slots.push_back(&slot);
    }
    return slots;
  }

  // The caller must set the slot's key.
  Slot& acquire_slot() {
    if (free_slots_.empty()) return saved_.slots.at(saved_.used_count++);
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }

  void release_slot(Slot& slot) {
    slot.key = InodeId{};
    free_slots_.push_back(&slot);
  }

 private:
  std::span<Slot> get_used_range() const {
    return std::span(saved_.slots).first(saved_.used_count);
  }

  SavedSlots<Slot>& saved_;
  std::vector<Slot*> free_slots_;
};

}  // namespace quorumfs::mount
