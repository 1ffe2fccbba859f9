#pragma once

#include <absl/container/btree_set.h>

#include <bitset>
#include <deque>

#include "btree/record_source.h"

namespace quorumfs::fs {

// The uncommitted writes of one transaction on top of a RecordSource. Views of written records stay
// valid for the overlay's lifetime, also if the record is written again.
class Overlay final : public btree::RecordSource {
 public:
  explicit Overlay(btree::RecordSource& base) : base_(base), txid_(base.get_txid() + 1) {}

  Txid get_txid() const override { return txid_; }
  std::optional<btree::RecordView> find_record(std::string_view key) override;
  void scan_records(std::string_view begin, std::string_view end, Visitor visitor) override;
  bool has_misses() const override { return base_.has_misses(); }
  Task<Status> load_misses() override { return base_.load_misses(); }

  // A `value` of nullopt deletes the record.
  void write_record(std::string_view key, std::optional<std::string_view> value);

  // These four concern the writes since the last savepoint.
  size_t get_write_count() const { return undo_log_.size(); }
  bool has_oversized_record() const;
  void set_savepoint() { undo_log_.clear(); }
  void roll_back();

  // The records read or written so far: a measure of the CPU time used.
  size_t get_access_count() const { return access_count_; }

  btree::OwnedChangeSet take_changes();

 private:
  static constexpr int kFilterIndexBits = 13;

  // Nearly all keys differ within their first 16 bytes, which compare as one integer.
  struct [[gnu::packed]] IndexEntry {
    using absl_btree_prefer_linear_node_search = std::true_type;  // Read by Abseil.

    explicit IndexEntry(btree::RecordChange& indexed_change);

    size_t get_filter_index() const;

    bool operator<(const IndexEntry& other) const {
      return prefix != other.prefix ? prefix < other.prefix : change->key < other.change->key;
    }

    unsigned __int128 prefix;
    btree::RecordChange* change;
  };

  struct UndoEntry {
    btree::RecordChange* change = nullptr;
    std::optional<std::string_view> previous_value;
    bool was_inserted = false;
  };

  std::string_view copy_to_arena(std::string_view bytes);

  btree::RecordSource& base_;
  Txid txid_;
  std::deque<btree::RecordChange> changes_;  // In the order of their first write.
  absl::btree_set<IndexEntry> index_;
  std::bitset<1 << kFilterIndexBits> key_filter_;  // A Bloom filter of `index_`, with one hash.
  std::vector<UndoEntry> undo_log_;
  size_t access_count_ = 0;
  BufferChain arena_;
  size_t arena_offset_ = 0;  // In the last block.
  // Creating a name first checks it and then inserts it. This saves the second search of `base_`.
  std::string last_absent_key_;
};

}  // namespace quorumfs::fs
