#pragma once

#include <deque>
#include <memory>

#include "btree/record_source.h"

namespace quorumfs::fs {

// The ChangeSets of consecutive transactions that are executed, but not in the tree yet.
class PendingChanges {
 public:
  // `change_set` must stay valid until it is removed.
  void push_changes(const btree::ChangeSet& change_set) { layers_.emplace_back(change_set); }

  // Removes the oldest. Call it once the tree holds that transaction.
  void pop_changes() { layers_.pop_front(); }
  void clear() { layers_.clear(); }

  // Returns the records after the newest transaction. `tree` must read the live tree. Neither its
  // progress nor pop_changes changes what the source shows.
  std::unique_ptr<btree::RecordSource> open_source(std::unique_ptr<btree::RecordSource> tree);

 private:
  class Layer {
   public:
    explicit Layer(const btree::ChangeSet& change_set) : change_set_(change_set) {}

    const btree::ChangeSet& get_change_set() const { return change_set_; }
    const btree::RecordChange* find_change(std::string_view key, size_t key_hash);

   private:
    void build_filter();

    const btree::ChangeSet& change_set_;
    std::vector<uint64_t> filter_;  // A Bloom filter of the keys, built for the first search.
  };
  class Source;

  std::deque<Layer> layers_;  // Oldest first.
};

}  // namespace quorumfs::fs
