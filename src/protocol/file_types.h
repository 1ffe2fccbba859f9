// The values and limits that operations and queries share.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/confinement.h"
#include "base/ids.h"
#include "base/units.h"

namespace quorumfs {

constexpr size_t kMaxNameSize = 255;
constexpr size_t kMaxPathSize = 4095;
constexpr size_t kMaxXattrValueSize = 64 * kKiB;
constexpr size_t kMaxGroupCount = 1024;
constexpr size_t kMaxIdRangeCount = 64;
constexpr size_t kMaxChunkSize = kMiB;  // Uncompressed. One mutation carries at most one chunk.
constexpr uint64_t kMaxFileSize = INT64_MAX;
constexpr uint32_t kNobodyId = 65534;

// Reserved in every directory. Clients present the snapshots under it.
constexpr std::string_view kSnapshotDirectoryName = ".snapshots";
// The subdirectory of .snapshots that names snapshots by creation time. No snapshot has this name.
constexpr std::string_view kSnapshotsByTimeName = ".by-time";

// A mount answers these xattrs so that `cp` can recognize its own files.
// The second is absent up to release 0.2.0, and the first changes with ca.pem.
constexpr const char* kClusterIdXattrName = "quorumfs.cluster_id";
constexpr const char* kVolumeIdXattrName = "quorumfs.volume_id";

// The capabilities that affect files, with their numbers in Linux.
enum class Capability : uint8_t {
  chown = 0,
  dac_override = 1,
  dac_read_search = 2,
  fowner = 3,
  fsetid = 4,
  sys_admin = 21,
  mknod = 27,
  setfcap = 31,
};

constexpr uint32_t to_capability_bit(Capability capability) {
  return 1U << static_cast<uint8_t>(capability);
}

struct IdRange {
  uint32_t first_id = 0;
  uint32_t count = 0;
};

struct Capabilities {
  uint32_t mask = 0;  // Of to_capability_bit.
  // Each has from 1 to kMaxIdRangeCount ranges for a caller in a user namespace.
  std::vector<IdRange> mapped_uids;
  std::vector<IdRange> mapped_gids;

  bool is_in_user_namespace() const { return !mapped_uids.empty(); }
};

// The POSIX identity on whose behalf a request runs. See protocol/permissions.h.
struct Caller {
  static constexpr size_t kMinFieldCount = 3;

  uint32_t uid = 0;
  uint32_t gid = 0;
  absl::InlinedVector<uint32_t, 4> groups;
  bool is_squashed = false;                  // Set by servers if the credential forbids root.
  std::optional<Capabilities> capabilities;  // By default uid 0 has all, and others have none.
  // The caller's kernel has permitted the request, but does not reveal its groups and capabilities.
  // It counts as having all of those that its credential may assert.
  bool is_checked_by_host = false;
  std::optional<Confinement> confinement;  // Set by servers to that of the credential.
  // Set by servers for a peer of 0.3.0 or earlier. It gets no field that it cannot decode, and no
  // access to a case-insensitive directory, which its caches would misread.
  bool is_old_release = false;

  // True if the credential may not read every file.
  bool is_restricted() const { return is_squashed || confinement.has_value(); }
};

// What decides the access to a file.
struct Permissions {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  bool has_acl = false;  // If set, the group's bits of `mode` are the mask of an access ACL.
  bool is_case_insensitive = false;

  bool operator==(const Permissions&) const = default;
};

// A directory keeps this flag in its `device`. A client of 0.3.0 could not decode a further field,
// and so could not even list the parent.
constexpr uint64_t kCaseInsensitiveFlag = 1;

constexpr bool has_case_insensitive_flag(uint32_t mode, uint64_t device) {
  return S_ISDIR(mode) && (device & kCaseInsensitiveFlag) != 0;
}

// Names a file by a slash-separated `path` below `base`; an empty path names `base` itself.
// Resolution checks search permission and does not follow symbolic links. It fails with
// stale_inode if `base` no longer exists.
struct Location {
  InodeId base = kRootInode;
  std::string path;
};

struct Attributes {
  static constexpr size_t kMinFieldCount = 12;

  InodeId inode{};
  uint32_t mode = 0;  // File type and permission bits, as in st_mode.
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t allocated_size = 0;  // Uncompressed bytes, without holes.
  uint64_t device = 0;
  WallTime access_time;
  WallTime modify_time;
  WallTime change_time;
  bool has_xattrs = false;
  bool has_access_acl = false;
  bool has_default_acl = false;
  uint32_t move_count = 0;   // The renames of a directory, from semantics version 2 on.
  bool was_renamed = false;  // Only of a regular file. See LeaseScope::renamed_files.

  bool is_case_insensitive() const { return has_case_insensitive_flag(mode, device); }
  Permissions get_permissions() const {
    return {mode, uid, gid, has_access_acl, is_case_insensitive()};
  }
  bool operator==(const Attributes&) const = default;
};

struct Xattr {
  std::string name;
  std::string value;
};

// The name of an immutable chunk, equal on every node and never reused.
struct ChunkId {
  SegmentId segment{};
  uint64_t offset = 0;

  auto operator<=>(const ChunkId&) const = default;

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, const ChunkId& id) {
    return Hasher::combine(std::move(hasher), id.segment, id.offset);
  }
};

// All that is needed to fetch and verify a chunk.
struct ChunkReference {
  ChunkId id;
  uint32_t stored_size = 0;   // Encoded bytes, header included.
  uint32_t logical_size = 0;  // Decoded bytes.
  Checksum checksum = 0;      // Of the header, which holds a checksum for each block.

  bool operator==(const ChunkReference&) const = default;
};

// Entitles a client to the decoded bytes of one chunk in [begin, end). See chunk/range_seal.h.
struct RangeSeal {
  uint32_t begin = 0;
  uint32_t end = 0;
  uint64_t token = 0;

  bool operator==(const RangeSeal&) const = default;
};

// A range of the decoded bytes of a chunk.
struct ChunkRange {
  static constexpr size_t kMinFieldCount = 3;

  ChunkReference chunk;
  uint32_t offset = 0;
  uint32_t size = 0;
  RangeSeal seal;  // Only in the answers to a restricted Caller, and never stored.

  bool is_sealed() const { return seal.end != 0; }
  ChunkRange with_bounds(uint32_t new_offset, uint32_t new_size) const {
    return {chunk, new_offset, new_size, seal};
  }
  bool operator==(const ChunkRange&) const = default;
};

// The part of an encoded chunk from which one ChunkRange can be verified and decoded.
struct ChunkSlice {
  Buffer header;
  Buffer blocks;  // The consecutive blocks that overlap the range.
};

enum class LockType : uint8_t { unlocked, shared, exclusive };

// Locks of different families never conflict.
enum class LockFamily : uint8_t { fcntl, flock };

struct FileLock {
  LockFamily family = LockFamily::fcntl;
  LockType type = LockType::unlocked;
  uint64_t owner = 0;  // Unique within a session.
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;  // Exclusive.
  uint32_t pid = 0;
  // Identifies a blocking request among those of its session, or is zero. See operation::SetLock.
  uint64_t wait_id = 0;
  // Orders the waiters of an inode. In an answer to TestLock: the number of earlier waiters.
  uint64_t queue_index = 0;
};

// What other sessions cannot change while a session holds a lease on an inode. Any number of
// sessions may hold one. A session's own mutations do not recall its leases.
enum class LeaseScope : uint8_t {
  none,
  binding,  // The directory's parent, name, mode, uid, gid and access ACL.
  entries,  // Only semantics version 1 grants it: `files`, without the directory's own attributes.
  // For a regular file. A change of its size or data runs at once, but its caller then waits until
  // the holder has confirmed that its caches show the change. See operation::ConfirmContents.
  contents,
  // These need semantics version 2. Each includes the binding and the one before it.
  // The size, data and permissions of its regular files that have been renamed, and have one link
  // or have lost their last one there. Such a file also gets no link and no other parent.
  renamed_files,
  directory,  // All its attributes, and which inode each name in it refers to.
  files,      // The attributes and data of its files that have one link and are no directories.
  subtree,    // All that of each directory down to kMaxSubtreeDepth below it. Not on the root.
};

// From the narrowest to the widest, which is also the order of their values.
constexpr LeaseScope kDirectoryLeaseScopes[] = {LeaseScope::binding, LeaseScope::renamed_files,
                                                LeaseScope::directory, LeaseScope::files,
                                                LeaseScope::subtree};

// Bounds the ancestors whose leases a mutation has to check.
constexpr size_t kMaxSubtreeDepth = 64;

}  // namespace quorumfs
