// The reads of the filesystem. Each is answered from one whole transaction.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/chunk_queries.h"
#include "protocol/exclusive_lease.h"
#include "protocol/file_types.h"
#include "protocol/path_changes.h"
#include "protocol/replacement.h"

namespace quorumfs {

struct DirectoryEntry {
  std::string name;
  // Resumes a listing after this entry. In [16, 2^63), stable and valid on every node.
  uint64_t offset = 0;
  InodeId inode{};
  uint32_t file_type = 0;  // The S_IFMT bits.
  std::optional<Attributes> attributes;
};

struct DirectoryPage {
  InodeId directory{};
  InodeId parent{};
  std::vector<DirectoryEntry> entries;  // Without "." and "..".
  bool is_last = false;
  WallTime change_time;  // Of the directory. Two pages with the same one show the same entries.
};

// Bytes of a file: `inline_data`, or `range` if that is empty.
struct FileExtent {
  uint64_t file_offset = 0;
  Buffer inline_data;
  ChunkRange range;
  std::optional<ChunkSlice> slice;  // Attached by the server to save a round trip.

  uint64_t get_size() const { return inline_data.empty() ? range.size : inline_data.size(); }
};

struct FileContents {
  Attributes attributes;
  std::vector<FileExtent> extents;  // Sorted and clipped to the request. Gaps are holes.
  // The extents describe the file up to here: the end of the request or of the file, or less if
  // there are too many extents for one response.
  uint64_t end_offset = 0;
};

constexpr uint64_t kEndOfDirectory = UINT64_MAX;

// All entries of a directory whose offsets lie in [begin_offset, end_offset), without attributes.
struct EntryRange {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;  // kEndOfDirectory if no entry follows.
  std::vector<DirectoryEntry> entries;
};

// One version of an inode, with those of its records that were requested and may be read.
struct FetchedInode {
  static constexpr size_t kMinFieldCount = 7;

  Attributes attributes;
  std::string access_acl;  // The value of its xattr, if it has one.
  std::string symlink_target;
  InodeId parent{};  // Set together with `entries`.
  std::optional<EntryRange> entries;
  // They describe the file up to `extents_end`. The node attaches slices if that is the end of a
  // file of at most kMaxAttachedFileSize bytes.
  std::vector<FileExtent> extents;
  uint64_t extents_end = 0;
  // All those named "user.*", if it has a few small xattrs. Samba reads one with each file.
  std::optional<std::vector<Xattr>> user_xattrs;
};

struct DirectoryCursor {
  InodeId directory{};
  uint64_t begin_offset = 0;
};

// The expiry time of a snapshot that PinTree created. It ends with the last of its pins.
constexpr WallTime kPinnedExpiryTime = WallTime::max();

struct SnapshotInfo {
  std::string name;
  Txid txid = 0;
  WallTime create_time;
  std::optional<WallTime> expiry_time;  // Set for a temporary snapshot.
  std::string schedule_name;            // Set if a schedule created it.
  std::string origin;                   // As given to CreateSnapshot.
};

struct SnapshotSchedule {
  std::string name;
  Duration interval{};
  uint32_t keep_count = 0;
  WallTime next_time;
};

struct VolumeUsage {
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t snapshot_bytes = 0;     // Held only by snapshots.
  uint64_t reclaimable_bytes = 0;  // Waiting to be freed.
  uint64_t inode_count = 0;
};

// Totals of everything below a directory.
struct DirectoryTotals {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  Txid last_change_txid = 0;
  uint64_t max_bytes = 0;
  uint64_t max_file_count = 0;
  uint64_t byte_count_high = 0;  // Counts multiples of 2^64, which sparse files can exceed.

  __uint128_t get_byte_count() const { return __uint128_t{byte_count_high} << 64 | byte_count; }
};

// What the quotas at or above a file allow. Of several, the one with the least room counts.
struct QuotaRoom {
  uint64_t limit = 0;  // Zero if there is none.
  uint64_t remainder = 0;
};

struct SpaceUsage {
  VolumeUsage volume;
  QuotaRoom bytes;
  QuotaRoom files;
};

// Where a directory is in the tree. The root has no parent and no name.
struct DirectoryPosition {
  InodeId parent{};
  std::string name;
  Attributes attributes;
};

constexpr size_t kMaxListedInodeCount = 4096;
constexpr size_t kMaxPositionCount = 2048;
// These bound the size of an answer to FetchInodes, and the time for which it occupies a node.
constexpr uint32_t kMaxFetchedInodeCount = 1024;
constexpr uint32_t kMaxFetchedDataSize = kMiB;
constexpr uint32_t kMaxAttachedFileSize = 256 * kKiB;

namespace query {

// stat, lookup, access and the permission check of open.
struct GetAttributes {
  static constexpr size_t kMinFieldCount = 2;
  using Answer = Attributes;
  Location location;
  uint32_t access_mask = 0;    // R_OK, W_OK and X_OK.
  uint32_t max_data_size = 0;  // Of the file's data in QueryResponse::inodes.
  InodeId cached_file{};       // The client needs no data of this file.
};

// Returns `files` with their extents, then a page of each of `directories`, followed by the
// children that it names. It stops at the first limit that is reached. It omits an inode that no
// longer exists, and the entries, children or extents of one that may not be read.
struct FetchInodes {
  using Answer = std::vector<FetchedInode>;
  std::vector<DirectoryCursor> directories;
  std::vector<InodeId> files;
  uint32_t max_inode_count = kMaxFetchedInodeCount;
  uint32_t max_data_size = kMaxFetchedDataSize;
  bool is_recursive = false;   // Lists the subdirectories too, depth first.
  bool includes_data = false;  // The children come with their extents.
  // If false, the answer has all that any user of the credential may read, and the client must
  // check each of its callers.
  bool checks_caller = true;
};

// GetAttributes for each of `inodes`, with nullopt for one that no longer exists.
struct ListAttributes {
  using Answer = std::vector<std::optional<Attributes>>;
  std::vector<InodeId> inodes;  // At most kMaxListedInodeCount.
};

// Returns each of `directories` and of their ancestors once, up to kMaxPositionCount in all. It
// skips a directory that was removed, or that no user of the credential may search.
struct ListPositions {
  using Answer = std::vector<DirectoryPosition>;
  std::vector<InodeId> directories;  // At most kMaxListedInodeCount.
};

struct ListDirectory {
  using Answer = DirectoryPage;
  Location location;
  uint64_t after_offset = 0;
  uint32_t max_entry_count = 1024;   // The server caps it at 4,096.
  bool includes_attributes = false;  // Honored only with search permission.
  bool is_open = false;
};

struct ReadFile {
  using Answer = FileContents;
  Location location;
  uint64_t offset = 0;
  uint64_t size = 0;
  // The server attaches slices for the extents that lie within this many bytes after `offset`. It
  // caps the value at 256 KiB.
  uint32_t max_attached_size = 0;
  bool is_open = false;
};

struct ReadSymlink {
  using Answer = std::string;
  Location location;
};

// SEEK_DATA or SEEK_HOLE.
struct SeekExtent {
  using Answer = uint64_t;
  Location location;
  uint64_t offset = 0;
  bool seeks_hole = false;
};

struct GetXattr {
  using Answer = std::string;
  Location location;
  std::string name;
};

struct ListXattrs {
  using Answer = std::vector<std::string>;
  Location location;
};

// Returns the stored name that equals `name` apart from letter case, without a directory scan.
struct FindRealName {
  using Answer = std::string;
  Location directory;
  std::string name;
};

// Returns a lock that conflicts with `lock`, or one of type `unlocked`.
struct TestLock {
  using Answer = FileLock;
  InodeId inode{};
  SessionId session{};
  FileLock lock;
};

// Sorted by txid.
struct ListSnapshots {
  using Answer = std::vector<SnapshotInfo>;
  bool includes_temporary = false;
};

struct ListSnapshotSchedules {
  using Answer = std::vector<SnapshotSchedule>;
};

// Returns one page of the changes from `base_txid` to the snapshot that the request selects. Fails
// with txid_not_covered unless `base_txid` is recent or a snapshot's, or `path` is unchanged. It
// shows all names, so it needs uid 0 and an admin credential.
struct ListChanges {
  using Answer = ChangePage;
  Txid base_txid = 0;  // Zero makes every link an added one.
  // Absolute and normalized. Selects the changes at or below it, and the renames of its ancestors.
  std::string path = "/";
  ChangeCursor cursor;
  // Accepts any `base_txid`. Lists as added each link of each file that may have changed.
  bool is_approximate = false;
};

struct GetVolumeUsage {
  static constexpr size_t kMinFieldCount = 0;
  using Answer = VolumeUsage;
  // Examines the deleted files, so that `reclaimable_bytes` omits the data that other files or
  // snapshots share. Otherwise it is an upper bound. From kChunkQueryWireVersion on.
  bool measures_orphans = false;
};

// statfs. A file that no longer exists has no quota.
struct GetSpaceUsage {
  static constexpr uint32_t kMinWireVersion = 4;
  using Answer = SpaceUsage;
  Location location;
};

// Returns each directory itself, the parent of each other file, and zero for a missing one. It
// needs uid 0 and an admin credential.
struct ListParents {
  static constexpr uint32_t kMinWireVersion = 4;
  using Answer = std::vector<InodeId>;
  std::vector<InodeId> inodes;  // At most kMaxListedInodeCount.
};

struct GetDirectoryTotals {
  using Answer = DirectoryTotals;
  Location location;
};

// Returns the serial numbers of the revoked credentials in the order of their revocation.
struct ListRevocations {
  using Answer = std::vector<uint64_t>;
  uint64_t first_index = 0;
};

// Returns the changes of `file` that a holder of a contents lease has yet to confirm, and possibly
// earlier ones. Only for a master, from kReplacementWireVersion on.
struct ListReplacements {
  using Answer = std::vector<Replacement>;
  InodeId file{};
  bool is_revoked = false;  // Selects those that the holders of revoked leases may have missed.
};

// Returns the key of chunk/range_seal.h, which is empty below semantics version 4. A node sends it
// only to its own executor.
struct GetSealKey {
  using Answer = std::string;
};

}  // namespace query

using Query =
    std::variant<query::GetAttributes, query::ListDirectory, query::ReadFile, query::ReadSymlink,
                 query::SeekExtent, query::GetXattr, query::ListXattrs, query::FindRealName,
                 query::TestLock, query::ListSnapshots, query::GetVolumeUsage,
                 query::GetDirectoryTotals, query::ListSnapshotSchedules, query::ListChanges,
                 query::ListRevocations, query::ListAttributes, query::ListPositions,
                 query::FetchInodes, query::ListReplacements, query::CountChunkReferences,
                 query::ListSegmentUsers, query::DigestExtents, query::ReadSubtree,
                 query::GetSpaceUsage, query::ListParents, query::GetSealKey>;

using QueryAnswer =
    std::variant<Attributes, DirectoryPage, FileContents, std::string, uint64_t,
                 std::vector<std::string>, FileLock, std::vector<SnapshotInfo>, VolumeUsage,
                 DirectoryTotals, std::vector<SnapshotSchedule>, ChangePage, std::vector<uint64_t>,
                 std::vector<std::optional<Attributes>>, std::vector<DirectoryPosition>,
                 std::vector<FetchedInode>, std::vector<Replacement>, SegmentUserPage,
                 std::vector<std::optional<Digest>>, SubtreeRecords, SpaceUsage,
                 std::vector<InodeId>>;

// True if `query` shows all files regardless of permissions.
inline bool is_admin_query(const Query& query) {
  return std::holds_alternative<query::ListChanges>(query) ||
         std::holds_alternative<query::ListParents>(query) ||
         std::holds_alternative<query::CountChunkReferences>(query) ||
         std::holds_alternative<query::ListSegmentUsers>(query);
}

// True if a cache must forward `query`.
inline bool needs_full_copy(const Query& query) {
  const auto* usage = std::get_if<query::GetVolumeUsage>(&query);
  return is_admin_query(query) || (usage != nullptr && usage->measures_orphans) ||
         std::holds_alternative<query::ReadSubtree>(query);
}

// A node with an older wire version cannot decode `query`, and would close the connection.
inline uint32_t get_min_wire_version(const Query& query) {
  return std::visit(
      []<typename T>(const T&) -> uint32_t {
        if constexpr (requires { T::kMinWireVersion; }) return T::kMinWireVersion;
        return 0;
      },
      query);
}

}  // namespace quorumfs
