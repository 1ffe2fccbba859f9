#pragma once

#include <absl/functional/function_ref.h>

#include "btree/head_path.h"

namespace quorumfs::btree {

// Changes records of the head in ascending key order, with one descent and one update of the
// pointers per leaf. The path to each key must be in memory, and the editor must be destroyed
// before the next suspension.
class LeafEditor {
 public:
  explicit LeafEditor(TreeState& state) : state_(state), path_(state) {}
  LeafEditor(const LeafEditor&) = delete;
  LeafEditor& operator=(const LeafEditor&) = delete;
  ~LeafEditor();

  void put_record(const RecordView& record);
  void delete_record(std::string_view key, Txid txid);

  // Raises the stamps of the leaf that holds `key`.
  void raise_stamps(std::string_view key, Txid max_txid, Txid deletion_txid);

  // Removes the records of `range` for whose key `predicate` is true, from the leaf that holds
  // range.begin. Calls `predicate` in key order, and changes no stamp.
  void erase_records(const KeyRange& range, absl::FunctionRef<bool(std::string_view)> predicate);

 private:
  void open_leaf(std::string_view key);
  Page get_writable_leaf();
  Latch& get_leaf_latch() { return path_.get_step(path_.get_depth()).frame->leaf_latch; }
  void erase_entry(size_t index, std::string_view key);
  void update_pointers();
  void close_leaf();

  TreeState& state_;
  HeadPath path_;
  bool is_open_ = false;
  bool is_writable_ = false;
  bool has_shrunk_ = false;
  PagePointer change_;  // The stamps and the digest difference that the pointers still lack.
  std::string_view first_key_;  // The key that opened the leaf.
  std::string_view end_key_;
  KeyBuffer end_key_buffer_;
};

}  // namespace quorumfs::btree
