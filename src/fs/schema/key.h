// The key schema, specified in docs/formats/records.md. A key is a tuple that sorts component by
// component. Each comment below gives the remaining components and the value.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <string_view>

#include "btree/record.h"

namespace quorumfs::fs {

enum class KeySpace : uint8_t {
  // Queries read these.
  volume = 1,           // -> Volume
  membership,           // part -> blob of consensus::Membership
  snapshot,             // txid -> SnapshotInfo
  snapshot_name,        // name -> txid
  totals_journal,       // section, record number -> TotalsDelta list
  snapshot_schedule,    // name -> SnapshotSchedule
  totals,               // directory -> Totals
  revocation,           // index -> serial number
  pending_attribution,  // inode -> a change of a file with many links
  window_node,          // instance -> WindowNodeRecord
  claim,                // first inode, whether it is a block -> Claim
  seal_key,             // -> the key of chunk/range_seal.h
  inode = 16,           // inode, InodePart, ...

  // Only full copies need these.
  session = 32,    // session -> Session
  session_part,    // session, SessionPart, ...
  lease,           // inode, scope, session, lease epoch -> confirmed txid of a contents lease
  lock,            // inode, session, family, owner, begin -> FileLock
  opener,          // inode, session
  orphan,          // txid, inode: the queue of files without links
  open_orphan,     // inode: it left that queue until it is closed
  job,             // JobKind, subject -> progress
  segment,         // segment -> SegmentRecord
  chunk,           // segment, offset -> ChunkRecord
  dead_chunk,      // death txid, segment, offset
  partial_extent,  // segment, offset, range offset, range size, inode, extent end
  sparse_chunk,    // txid from which a snapshot defers its compaction, segment, offset
  pin,             // PinPart, ...
  term_start,      // complement of the txid -> consensus::LogPosition
  empty_segment,   // segment: it is sealed, and has neither chunks nor a SegmentRecord
};

enum class InodePart : uint8_t {
  attributes,        // -> Inode
  quota,             // -> Quota
  link,              // directory, entry offset: each link but the primary one
  symlink,           // part -> blob of the target
  xattr,             // name, part -> blob of the value
  punches,           // -> PendingPunch list
  entry,             // name hash -> EntryBucket
  extent,            // end offset -> ExtentValue
  former_ancestors,  // -> the highest directories above an open orphan. See confined_tree.h.
};

enum class SessionPart : uint8_t {
  results,          // -> ResultWindow
  spilled_results,  // last sequence, first sequence -> StoredResult list
  lease,            // lease epoch, inode -> scope
  recall,           // lease epoch, inode -> scope
  locked_inode,     // inode
  open_inode,       // inode
  revoked_lease,    // renewal number, inode
};

// The records of an inode under KeySpace::lease that are no lease. They have the scope zero.
enum class LeaseStatePart : uint8_t {
  summary,               // -> LeaseSummary
  suspensions,           // -> Suspension list
  replacements,          // part -> blob of a Replacement list
  revoked_replacements,  // The same, while the file has a `revoked_holder`.
  revoked_holder,        // session, renewal number
};

enum class PinPart : uint8_t {
  totals,  // -> PinTotals
  root,    // txid -> holder count
  holder,  // owner, holder -> PinHolder
  expiry,  // time, owner, holder
};

// Work that RunFollowUp commands continue, and its subject.
enum class JobKind : uint8_t {
  clean_session,     // session
  punch_extents,     // inode
  delete_records,    // inode
  free_dead_chunks,  // txid of a deleted snapshot
  attribute_change,  // inode
};

// An integer below this is its own byte. Any other is kFirstSizeByte + size - 1, then `size` bytes,
// big-endian.
constexpr uint8_t kFirstSizeByte = 0xf0;

// Builds a key from unsigned integers, enumerations and strings without a zero byte.
class Key {
 public:
  template <typename... Components>
  explicit Key(KeySpace space, const Components&... components) {
    append_component(space);
    (append_component(components), ...);
  }

  template <typename... Components>
  Key(const Key& prefix, const Components&... components) : size_(prefix.size_) {
    std::memcpy(bytes_, prefix.bytes_, size_);
    (append_component(components), ...);
  }

  // Returns the exclusive upper bound of the keys that extend this one with an integer.
  Key get_prefix_end() const { return {*this, PrefixEnd()}; }

  operator std::string_view() const { return {bytes_, size_}; }

 private:
  struct PrefixEnd {};

  template <typename T>
  void append_component(const T& component) {
    if constexpr (std::same_as<T, PrefixEnd>) {
      bytes_[size_++] = '\xff';
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      append_string(component);
    } else {
      append_integer(static_cast<uint64_t>(component));
    }
  }

  void append_integer(uint64_t value) {
    if (value < kFirstSizeByte) {
      bytes_[size_++] = static_cast<char>(value);
      return;
    }
    const int size = (std::bit_width(value) + 7) / 8;
    const uint64_t big_endian = __builtin_bswap64(value << (64 - 8 * size));
    bytes_[size_] = static_cast<char>(kFirstSizeByte + size - 1);
    std::memcpy(bytes_ + size_ + 1, &big_endian, sizeof big_endian);
    size_ += size + 1;
  }

  void append_string(std::string_view text) {
    QFS_ASSERT(size_ + text.size() < btree::kMaxKeySize, "text_size={}", text.size());
    size_ += text.copy(bytes_ + size_, text.size());
    bytes_[size_++] = '\0';
  }

  size_t size_ = 0;
  char bytes_[btree::kMaxKeySize + 16];  // An integer may follow the longest string.
};

// Reads the components of a stored key in order. Past the end it returns zeros.
class KeyParser {
 public:
  explicit KeyParser(std::string_view key) : remainder_(key) {}

  template <typename T = uint64_t>
  T read_integer() {
    uint64_t value = read_byte();
    if (value >= kFirstSizeByte) {
      const uint64_t size = std::exchange(value, 0) - kFirstSizeByte + 1;
      for (uint64_t index = 0; index < size; ++index) value = value << 8 | read_byte();
    }
    return static_cast<T>(value);
  }

  std::string_view read_string() {
    const std::string_view text = remainder_.substr(0, remainder_.find('\0'));
    remainder_.remove_prefix(text.size());
    read_byte();
    return text;
  }

 private:
  uint8_t read_byte() {
    if (remainder_.empty()) return 0;
    const auto byte = static_cast<uint8_t>(remainder_.front());
    remainder_.remove_prefix(1);
    return byte;
  }

  std::string_view remainder_;
};

// Returns a parser for the components that follow the KeySpace of `key`.
inline KeyParser parse_key(std::string_view key) {
  KeyParser parser(key);
  parser.read_integer<KeySpace>();
  return parser;
}

template <typename... Components>
Key make_key(InodeId inode, InodePart part, const Components&... components) {
  return Key(KeySpace::inode, inode, part, components...);
}

template <typename... Components>
Key make_key(SessionId session, SessionPart part, const Components&... components) {
  return Key(KeySpace::session_part, session, part, components...);
}

inline Key make_key(InodeId inode, LeaseStatePart part) {
  return Key(KeySpace::lease, inode, 0U, part);
}

inline btree::KeyRange make_key_range(KeySpace first, KeySpace last) {
  return {std::string(Key(first)), std::string(Key(last).get_prefix_end())};
}

inline std::span<const btree::RecordChange> select_changes(const btree::ChangeSet& change_set,
                                                           KeySpace space) {
  const auto find_bound = [&](std::string_view key) {
    return std::ranges::lower_bound(change_set.changes, key, {}, &btree::RecordChange::key);
  };
  return {find_bound(Key(space)), find_bound(Key(space).get_prefix_end())};
}

}  // namespace quorumfs::fs
