#pragma once

#include "btree/page.h"

namespace quorumfs::btree {

// Ascending keys, each without the prefix that it shares with its predecessor. The encoding is in
// docs/formats/tree.md.
struct KeyList {
  std::string bytes;
};

class KeyListWriter {
 public:
  explicit KeyListWriter(KeyList& list) : list_(list) {}

  // `key` must have at most kMaxKeySize bytes.
  void append_key(std::string_view key);

 private:
  KeyList& list_;
  size_t previous_key_size_ = 0;
  KeyBuffer previous_key_;
};

// A cursor that starts at the first key. It ends early at a key that is malformed, longer than
// kMaxKeySize or not above its predecessor.
class KeyListReader {
 public:
  explicit KeyListReader(const KeyList& list) : remainder_(list.bytes) { advance_key(); }

  bool has_key() const { return key_size_ > 0; }
  std::string_view get_key() const { return {key_.data(), key_size_}; }
  void advance_key();

  // Skips the keys below `key`, and returns whether the list holds `key`.
  bool seek_key(std::string_view key);

  bool is_malformed() const { return !has_key() && !remainder_.empty(); }

 private:
  // A short suffix is copied as a block of this size, which needs no call of memcpy.
  static constexpr size_t kBlockSize = 16;

  std::string_view remainder_;
  size_t key_size_ = 0;
  std::array<char, kMaxKeySize + kBlockSize> key_;
};

}  // namespace quorumfs::btree
