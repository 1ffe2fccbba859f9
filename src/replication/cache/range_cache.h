#pragma once

#include <absl/container/btree_map.h>

#include <atomic>

#include "base/notifier.h"
#include "btree/key_order.h"
#include "replication/cache/record_range.h"

namespace quorumfs::replication {

// The records of a cache node: disjoint key ranges in memory that advance together, one whole
// transaction at a time. It evicts the least recently used ranges. A range is one of:
//
//   readable   valid at get_txid();
//   pending    valid from a later txid, and readable once the cache reaches that;
//   stale      valid at an earlier txid, and unusable until upstream has revalidated it.
class RangeCache {
 public:
  enum class State : uint8_t { absent, readable, pending, stale };

  struct Lookup {
    State state = State::absent;
    const RecordRange* range = nullptr;  // Its `txid` is maintained only if it is stale.
  };

  // Protects the ranges that are used after add_pin from eviction, until it is destroyed.
  struct Pin : AutoUnlinkHook {
    uint64_t first_use_number = 0;
  };

  // Numbers the uses of ranges, in one cache or several.
  struct UseNumbers {
    uint64_t next = 0;
    uint64_t first_retained = 0;  // No range with this number or a later one has been evicted.
  };

  explicit RangeCache(uint64_t capacity,
                      std::shared_ptr<UseNumbers> use_numbers = std::make_shared<UseNumbers>())
      : capacity_(capacity), use_numbers_(std::move(use_numbers)) {}

  const UseNumbers& get_use_numbers() const { return *use_numbers_; }
  Txid get_txid() const { return txid_; }
  uint64_t get_size() const { return size_; }
  // Whether a new range is likely to evict another.
  bool is_full() const { return size_ > capacity_ - capacity_ / 16; }
  size_t get_range_count() const { return entries_.size(); }

  // Rises whenever the cached records change.
  uint64_t get_version() const { return version_; }

  // Finds the range that contains `key` and marks it as recently used.
  Lookup find_range(std::string_view key);

  // Like find_range, for several threads while no other function runs. The range moves in the
  // eviction order only when it is about to be evicted.
  Lookup find_shared_range(std::string_view key) const;

  // Returns the first key of the first range that begins at or after `key`.
  std::optional<std::string_view> find_next_range(std::string_view key) const;

  // Returns a copy of the range that contains `key`, which must exist.
  RecordRange copy_range(std::string_view key) const;

  // Removes and returns the range that contains `key`, which must exist.
  RecordRange take_range(std::string_view key);

  // Adds the part of `range` that lies in the same gap between ranges as `key`. Requires that
  // `range` contains `key`, that no cached range does, and that range.txid >= get_txid().
  void insert_range(RecordRange range, std::string_view key);

  // Adds `range` as stale, unless it begins before the end of a cached range.
  void append_stale_range(RecordRange range);

  // Applies the transaction that follows get_txid().
  void apply_changes(const btree::ChangeSet& change_set);

  // Moves to `txid` without the transactions in between, which makes every range stale.
  void skip_to_txid(Txid txid);

  void add_pin(Pin& pin);

 private:
  struct Entry : AutoUnlinkHook {
    RecordRange range;
    bool is_stale = false;
    std::atomic<bool> has_shared_use = false;
    uint64_t size = 0;
    uint64_t use_number = 0;
  };

  struct KeyOrder {
    using is_transparent = void;
    bool operator()(std::string_view left, std::string_view right) const {
      return btree::compare_keys(left, right) < 0;
    }
  };

  Entry* find_entry(std::string_view key) const;
  Lookup make_lookup(const Entry& entry) const;
  Txid get_last_valid_txid(const Entry& entry) const;
  Entry& add_entry(RecordRange range);
  void mark_used(Entry& entry);
  void split_entry(Entry& entry);
  void evict_entries();

  const uint64_t capacity_;
  Txid txid_ = 0;
  uint64_t size_ = 0;
  uint64_t version_ = 0;
  const std::shared_ptr<UseNumbers> use_numbers_;
  AutoUnlinkList<Entry> eviction_order_;
  AutoUnlinkList<Pin> pins_;
  absl::btree_map<std::string, std::unique_ptr<Entry>, KeyOrder> entries_;  // By first key.
};

}  // namespace quorumfs::replication
