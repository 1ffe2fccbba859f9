#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

namespace quorumfs::fs {

// Decoded records that outlive a transaction. Writes stay here until it ends, so a record that many
// of its commands change is encoded once.
template <typename Id, typename Value>
class RecordCache {
 public:
  // Returns nullptr if nothing is known about `id`, and a nullopt if its record was erased. The
  // pointer is valid until the next change of the cache.
  const std::optional<Value>* find_value(Id id) const {
    const auto slot = slots_.find(id);
    return slot == slots_.end() ? nullptr : &slot->second.value;
  }

  // Returns nullptr unless `id` has an unflushed value. roll_back does not undo changes of it.
  Value* find_dirty_value(Id id) {
    const auto slot = slots_.find(id);
    if (slot == slots_.end()) return nullptr;
    auto& [value, is_dirty] = slot->second;
    return is_dirty && value ? &*value : nullptr;
  }

  void prefetch_value(Id id) const { slots_.prefetch(id); }

  // `value` is what the tree holds.
  void add_clean_value(Id id, const Value& value) { slots_.try_emplace(id, Slot{value, false}); }

  // `value` is a Value, or nullopt to erase the record.
  void write_value(Id id, const auto& value) {
    const auto [iterator, was_inserted] = slots_.try_emplace(id);
    Slot& slot = iterator->second;
    if (!slot.is_dirty) dirty_ids_.push_back(id);
    undo_log_.emplace_back(id, was_inserted, slot.is_dirty, std::move(slot.value));
    slot.value = value;
    slot.is_dirty = true;
  }

  void set_savepoint() { undo_log_.clear(); }

  void roll_back() {
    for (; !undo_log_.empty(); undo_log_.pop_back()) {
      auto& [id, was_inserted, was_dirty, previous_value] = undo_log_.back();
      if (!was_dirty) dirty_ids_.pop_back();
      if (was_inserted) {
        slots_.erase(id);
      } else {
        slots_[id] = {std::move(previous_value), was_dirty};
      }
    }
  }

  // Calls `write(id, optional value)` for each record that was written since the last flush.
  template <typename Function>
  void flush_writes(Function write) {
    for (const Id id : dirty_ids_) {
      Slot& slot = slots_[id];
      slot.is_dirty = false;
      write(id, slot.value);
    }
    dirty_ids_.clear();
    undo_log_.clear();
  }

  // Drops all records if there are more than `max_size`. None may be dirty.
  void limit_size(size_t max_size) {
    // Unlike clear, erase keeps the table's memory.
    if (slots_.size() > max_size) slots_.erase(slots_.begin(), slots_.end());
  }

  size_t get_size() const { return slots_.size(); }

 private:
  struct Slot {
    std::optional<Value> value;
    bool is_dirty = false;
  };

  struct UndoEntry {
    Id id;
    bool was_inserted;
    bool was_dirty;
    std::optional<Value> previous_value;
  };

  absl::flat_hash_map<Id, Slot> slots_;
  std::vector<Id> dirty_ids_;
  std::vector<UndoEntry> undo_log_;
};

}  // namespace quorumfs::fs
