#pragma once

#include <deque>
#include <memory>

#include "btree/record_source.h"

namespace quorumfs::fs {

// The ChangeSets of consecutive transactions that are executed, but not in the tree yet.
class PendingChanges {
 public:
  void push_changes(btree::OwnedChangeSet changes) { layers_.emplace_back(std::move(changes)); }

  // Removes the transactions up to `tree_txid`, which the tree holds.
  void pop_changes(Txid tree_txid);
  void clear() { layers_.clear(); }

  // Returns the records after the newest transaction. `tree` must read the live tree. Its
  // progress does not change what the source shows. No other function may be called during a read.
  std::unique_ptr<btree::RecordSource> open_source(std::unique_ptr<btree::RecordSource> tree);

 private:
  class Layer {
   public:
    explicit Layer(btree::OwnedChangeSet changes)
        : change_set_(std::move(changes.change_set)), storage_(std::move(changes.storage)) {}

    const btree::ChangeSet& get_change_set() const { return change_set_; }
    const btree::RecordChange* find_change(std::string_view key, size_t key_hash);

   private:
    void build_filter();

    btree::ChangeSet change_set_;
    BufferChain storage_;
    std::vector<uint64_t> filter_;  // A Bloom filter of the keys, built for the first search.
  };
  class Source;

  std::deque<Layer> layers_;  // Oldest first.
};

}  // namespace quorumfs::fs
