// The record values that several groups of operations share. Fields are append-only.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/codec.h"
#include "consensus/log_entry.h"
#include "protocol/case_folding.h"
#include "protocol/exclusive_lease.h"
#include "protocol/file_types.h"

namespace quorumfs::fs {

// What an inode or xattr counts against the capacity, apart from its data.
constexpr uint64_t kRecordOverhead = 256;

// See totals.h.
struct JournalState {
  uint64_t next_record_number = 0;
  uint64_t fresh_delta_count = 0;
  uint64_t next_shard = 0;
  Txid round_txid = 0;    // Becomes settled_txid at the end of this round.
  Txid settled_txid = 0;  // The journal holds only later transactions.
};

// The counters of the whole filesystem. Each transaction writes this record once.
struct Volume {
  static constexpr size_t kMinFieldCount = 18;

  uint32_t semantics_version = 1;
  consensus::LogPosition position;
  uint64_t membership_epoch = 0;
  WallTime time;  // Of the last command.

  uint64_t next_inode = to_underlying(kRootInode);
  uint64_t next_session = 1;
  ChunkId next_embedded_chunk{SegmentId{1}, 0};

  uint64_t capacity_bytes = 0;
  uint64_t inode_count = 0;
  uint64_t live_chunk_bytes = 0;
  uint64_t dead_chunk_bytes = 0;
  uint64_t inline_bytes = 0;  // Of inline extents and xattrs.
  uint64_t orphan_bytes = 0;  // The allocated sizes of the inodes without links.

  uint64_t session_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t quota_count = 0;
  JournalState journal;
  Txid unattributed_change_txid = 0;  // The last change that counts for every directory.
  bool is_reserve_in_use = false;     // See SetCapacity.
  uint64_t subtree_lease_count = 0;   // Void ones included.
  uint64_t max_embedded_bytes = 0;    // See SetCapacity.
  uint64_t next_punched_inode = 0;    // The punch_extents jobs take turns, from this subject on.
  uint64_t window_node_count = 0;     // Unless it is zero, changes need claims.
  uint64_t claim_count = 0;
  uint64_t next_released_inode = 0;    // ReleaseClaims continues here.
  uint64_t exclusive_lease_count = 0;  // Void ones included.

  // Returns the first of `count` unused inode numbers.
  uint64_t reserve_inodes(uint64_t count);

  uint64_t get_used_bytes() const {
    return live_chunk_bytes + dead_chunk_bytes + inline_bytes + inode_count * kRecordOverhead;
  }

  Status check_space(uint64_t size) const {
    if (capacity_bytes != 0 && get_used_bytes() + size > capacity_bytes) return ErrorCode::no_space;
    return {};
  }

  // Returns the size of all chunks that were ever embedded. Unlike the usage, it does not fall with
  // a deletion, whose space the disks release only later.
  uint64_t get_embedded_bytes() const;
  Status check_embedded_space(uint64_t size) const;

  // For a change that the usage does not count, but that can make the tree take more pages.
  Status check_reserve() const {
    return is_reserve_in_use ? Status(ErrorCode::no_space) : Status();
  }
};

// A back-reference to a directory entry.
struct Link {
  InodeId directory{};
  uint64_t entry_offset = 0;

  auto operator<=>(const Link&) const = default;
};

// What lies below a directory, or a change of it. The counts wrap around.
struct Totals {
  static constexpr size_t kMinFieldCount = 4;

  int64_t byte_count = 0;
  int64_t file_count = 0;
  int64_t directory_count = 0;
  Txid last_change_txid = 0;
  int64_t byte_count_carry = 0;  // Counts multiples of 2^64, which sparse files can exceed.
  int64_t xattr_byte_count = 0;  // The sum of Inode::charged_xattr_bytes.

  __int128_t get_byte_count() const { return (__int128_t{byte_count_carry} << 64) + byte_count; }
  Totals& operator+=(const Totals& other);
  Totals operator-() const;
};

struct DirectoryState {
  uint64_t entry_count = 0;
  uint64_t next_inode = 0;  // Starts the unused numbers that are reserved for new files.
  uint32_t reserved_inode_count = 0;
  bool has_quota = false;

  // Only semantics version 1 maintains these. See LeaseSummary.
  uint32_t binding_lease_count = 0;
  uint32_t entries_lease_count = 0;
  uint64_t entries_holder_sum = 0;  // Of the session IDs.
  WallTime binding_recall_time;
  WallTime entries_recall_time;

  Totals inline_totals;  // The settled deltas that the totals record lacks. See totals.h.
};

struct LeaseHolders {
  uint32_t count = 0;
  uint64_t session_sum = 0;  // Identifies a sole holder.
};

// The leases on one directory, void ones included, so that most mutations need not read their
// records. Leases on its binding are not counted, since few mutations conflict with those.
struct LeaseSummary {
  LeaseHolders renamed_files;
  LeaseHolders directory;
  LeaseHolders files;
  LeaseHolders subtree;

  bool is_empty() const {
    return renamed_files.count == 0 && directory.count == 0 && files.count == 0 &&
           subtree.count == 0;
  }
  LeaseHolders& get_holders(LeaseScope scope) {
    if (scope == LeaseScope::renamed_files) return renamed_files;
    if (scope == LeaseScope::directory) return directory;
    return scope == LeaseScope::files ? files : subtree;
  }
};

// What a walk along a path needs of an inode.
struct Binding {
  InodeId inode{};
  InodeId parent{};
  Permissions permissions;

  NameKey make_name_key(std::string_view name) const {
    return {name, permissions.is_case_insensitive};
  }
};

struct Inode {
  static constexpr size_t kMinFieldCount = 18;

  InodeId id{};
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t allocated_size = 0;  // Of all extent records, including those that a punch hides.
  uint64_t device = 0;
  WallTime access_time;
  WallTime modify_time;
  WallTime change_time;
  Link primary_link;  // Its directory's totals count this inode. An orphan keeps the last one.
  uint32_t xattr_bytes = 0;
  uint64_t punch_generation = 0;
  bool has_pending_punches = false;
  std::optional<DirectoryState> directory;
  uint64_t content_version = 0;  // Counts the changes of a regular file's bytes.
  // Never read. Records of tree format 2 have this field, and would not decode without it.
  std::optional<WallTime> reserved_time;
  bool has_access_acl = false;
  bool has_default_acl = false;
  // The last transactions that took the right to read or execute, and the right to write, from
  // the credentials that do not allow root. See check_open_access.
  Txid read_revocation_txid = 0;
  Txid write_revocation_txid = 0;
  uint32_t move_count = 0;  // See Attributes for both.
  bool was_renamed = false;
  // From semantics version 4 on. See fs/operations/quotas.h for the last two.
  uint32_t charged_xattr_bytes = 0;  // The part of `xattr_bytes` that quotas count.
  InodeId orphan_quota{};
  uint64_t charged_orphan_bytes = 0;

  bool is_directory() const { return directory.has_value(); }
  bool is_regular() const { return S_ISREG(mode); }
  bool is_orphan() const { return link_count == 0; }
  InodeId get_parent() const { return primary_link.directory; }  // Zero for the root.
  bool is_case_insensitive() const { return has_case_insensitive_flag(mode, device); }
  NameKey make_name_key(std::string_view name) const { return {name, is_case_insensitive()}; }
  Permissions get_permissions() const {
    return {mode, uid, gid, has_access_acl, is_case_insensitive()};
  }
  Binding get_binding() const { return {id, get_parent(), get_permissions()}; }
  Attributes get_attributes() const;
  Txid get_revocation_txid(uint32_t access_mask) const;
};

struct TotalsDelta {
  InodeId directory{};
  Totals change;
};

// Consecutive inode numbers that only one session may use.
struct InodeReservation {
  uint64_t first_inode = 0;
  uint64_t unused_mask = 0;  // Bit zero stands for `first_inode`.
};

struct Session {
  static constexpr size_t kMinFieldCount = 9;

  uint64_t owner = 0;
  std::string client_name;
  uint64_t renewal_number = 0;
  Txid open_watermark = 0;

  uint64_t lease_epoch = 1;  // Leases of earlier epochs are void.
  uint64_t lease_renewal_number = 0;
  uint32_t lease_count = 0;
  uint32_t recall_count = 0;
  uint32_t overdue_renewal_count = 0;  // Renewals during which no recalled lease was released.

  Txid start_txid = 0;  // Set only if its credential does not allow root.
  std::vector<InodeReservation> inode_reservations;  // The oldest first.
  WallTime claim_time;                               // Of the last command that lacked a claim.
  uint64_t claimed_block_count = 0;                  // The most that this command could claim.
  std::vector<InodeRange> batch_inodes;  // The unused numbers for its batches, ascending.

  // A client that renews but ignores its recalls is told the next epoch, so its renewals stop
  // extending its leases. They stay in force until ExpireLeases ends the current epoch.
  static constexpr uint32_t kMaxOverdueRenewalCount = 8;
  bool is_revoking_leases() const { return overdue_renewal_count >= kMaxOverdueRenewalCount; }
  // True if ExpireLeases follows unless the client acts.
  bool has_expiring_leases() const { return recall_count != 0 || is_revoking_leases(); }
  uint64_t get_reported_lease_epoch() const { return lease_epoch + (is_revoking_leases() ? 1 : 0); }
};

template <typename T>
void encode_record(Encoder& encoder, const T& value) {
  encoder.write(value);
}

template <typename T>
void decode_record(Decoder& decoder, T& value) {
  decoder.read(value);
}

// An inode is stored with a zero ID, and with two of its times as differences.
void encode_record(Encoder& encoder, const Inode& inode);
void decode_record(Decoder& decoder, Inode& inode);

}  // namespace quorumfs::fs
