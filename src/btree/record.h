#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"

namespace quorumfs::btree {

// Keys are non-empty and ordered as unsigned bytes.
constexpr size_t kMaxKeySize = 320;
constexpr size_t kMaxValueSize = 2200;

// [begin, end). An empty `end` is unbounded, so the default range holds every key.
struct KeyRange {
  std::string begin;
  std::string end;

  bool contains(std::string_view key) const { return key >= begin && (end.empty() || key < end); }
  bool operator==(const KeyRange&) const = default;
};

struct RecordView {
  std::string_view key;
  std::string_view value;
  Txid txid = 0;  // The transaction that last wrote the record.
};

struct RecordChange {
  std::string_view key;
  std::optional<std::string_view> value;  // nullopt deletes the record, if it exists.
};

// The whole effect of one transaction. Masters compute it; slaves and caches receive it.
struct ChangeSet {
  Txid txid = 0;
  std::vector<RecordChange> changes;  // Sorted by key, without duplicates.
  bool creates_snapshot = false;      // Retain the root that results from this transaction.
  std::vector<Txid> deleted_snapshots;
};

// A ChangeSet with the memory that its views refer to.
struct OwnedChangeSet {
  ChangeSet change_set;
  BufferChain storage;
};

}  // namespace quorumfs::btree
