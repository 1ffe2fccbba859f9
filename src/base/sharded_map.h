#pragma once

#include <array>
#include <utility>

#include "base/ids.h"

namespace quorumfs {

// A hash table by inode, divided so that no rehash occupies the event loop for long.
template <typename Map>
class ShardedMap {
 public:
  using Value = Map::mapped_type;

  size_t size() const { return size_; }

  // Returns null if `inode` is absent.
  Value* find(InodeId inode) { return const_cast<Value*>(std::as_const(*this).find(inode)); }
  const Value* find(InodeId inode) const {
    const Map& shard = shards_[get_index(inode)];
    const auto entry = shard.find(inode);
    return entry == shard.end() ? nullptr : &entry->second;
  }

  Value& at(InodeId inode) { return shards_[get_index(inode)].at(inode); }

  // Returns the value, and whether it is new.
  std::pair<Value&, bool> try_emplace(InodeId inode) {
    const auto [entry, is_new] = shards_[get_index(inode)].try_emplace(inode);
    size_ += is_new ? 1 : 0;
    return {entry->second, is_new};
  }

  bool erase(InodeId inode) {
    const size_t count = shards_[get_index(inode)].erase(inode);
    size_ -= count;
    return count > 0;
  }

  // Calls `function` with each inode and its value, in no fixed order.
  template <typename Function>
  void visit_entries(Function function) {
    for (Map& shard : shards_) {
      for (auto& [inode, value] : shard) function(inode, value);
    }
  }

 private:
  static constexpr size_t kShardCount = 61;

  static size_t get_index(InodeId inode) { return to_underlying(inode) % kShardCount; }

  std::array<Map, kShardCount> shards_;
  size_t size_ = 0;
};

}  // namespace quorumfs
