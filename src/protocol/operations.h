// The mutations of the filesystem. They are stored in the log, so fields and alternatives are
// append-only. Each behaves like the system call of the same name unless its comment differs.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/exclusive_lease.h"
#include "protocol/file_types.h"

namespace quorumfs::operation {

// Creates a file of any type, given by `mode`. The request's data is a regular file's contents.
struct Create {
  static constexpr size_t kMinFieldCount = 8;

  Location location;
  uint32_t mode = 0;
  // If false and a regular file has the name, checks `access_mask` on it and returns it instead.
  bool is_exclusive = true;
  bool truncates = false;    // Replaces the contents of such an existing file.
  uint32_t access_mask = 0;  // R_OK and W_OK.
  std::string symlink_target;
  uint64_t device = 0;
  LeaseScope lease_scope = LeaseScope::none;  // Requested on the resulting file.
  // Creates the file without a name, for a later Link with `replaces` to `location`. Until then it
  // lasts as long as the session. Not for a directory.
  bool is_unnamed = false;
  uint64_t expected_size = 0;  // Unnamed: fails now if that Link would exceed a quota at this size.
  uint32_t umask = 0;          // Applies to `mode` unless the directory has a default ACL.
  uint8_t protected_regular = 0;  // The sysctl fs.protected_regular of the caller's host.
  // Asks for MutationResult::first_reserved_inode, which a failed Create does not have.
  bool reserves_inodes = false;
  // The number of a new regular file, if the session has reserved and not used it. Otherwise the
  // file gets another.
  InodeId reserved_inode{};
  bool is_case_insensitive = false;  // Only for a directory, which otherwise inherits that.
};

struct Link {
  static constexpr size_t kMinFieldCount = 2;

  Location source;
  Location destination;
  // Replaces an existing destination, like Rename. The source may be an unnamed file of the
  // session.
  bool replaces = false;
  bool is_protected = false;  // The sysctl fs.protected_hardlinks of the caller's host.
};

struct Unlink {
  Location location;
};

struct RemoveDirectory {
  Location location;
};

enum class RenameMode : uint8_t { replace, no_replace, exchange };

// Between two spellings of one name in a case-insensitive directory, it stores the second.
struct Rename {
  Location source;
  Location destination;
  RenameMode mode = RenameMode::replace;
};

// Selects the transaction's timestamp, like UTIME_NOW.
struct CurrentTime {};
using TimeUpdate = std::variant<CurrentTime, WallTime>;

struct SetAttributes {
  static constexpr size_t kMinFieldCount = 8;

  Location location;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<TimeUpdate> access_time;
  std::optional<TimeUpdate> modify_time;
  // Here and below: the caller's access was checked when it opened the file, so the server checks
  // only that the credential could have opened it. See fs::check_open_access.
  bool is_open = false;
  // Only the owner may change it, and only in an empty directory other than the root.
  std::optional<bool> is_case_insensitive;
};

// Writes the request's data.
struct Write {
  static constexpr size_t kMinFieldCount = 4;

  Location location;
  uint64_t offset = 0;
  bool appends = false;  // Ignores `offset` and writes at the end of the file.
  bool is_open = false;
  // Unless zero, fails with would_block if the file has changed in a later transaction.
  Txid unchanged_since_txid = 0;
};

// fallocate. No space is reserved, because every write allocates anew.
struct Allocate {
  Location location;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool keeps_size = false;
  bool punches_hole = false;
  bool is_open = false;
};

// Makes a range of `destination` share the chunks of `source`. Like copy_file_range, it may clone
// fewer than `size` bytes, and clones none at the end of the source.
struct CloneRange {
  Location source;
  Txid source_snapshot = 0;  // Zero selects the live tree.
  uint64_t source_offset = 0;
  Location destination;
  uint64_t destination_offset = 0;
  uint64_t size = 0;
  bool is_open = false;
};

enum class XattrMode : uint8_t { create_or_replace, create, replace };

struct SetXattr {
  Location location;
  std::string name;
  std::string value;
  XattrMode mode = XattrMode::create_or_replace;
};

struct RemoveXattr {
  Location location;
  std::string name;
};

// Fails with would_block on a conflict.
// With a wait_id, a conflict also queues the request until it is repeated with success, or
// cancelled by the type `unlocked`.
struct SetLock {
  InodeId inode{};
  FileLock lock;
};

// Limits the recursive totals of a directory. Zero means no limit. Admin only.
struct SetQuota {
  Location location;
  uint64_t max_bytes = 0;
  uint64_t max_file_count = 0;
};

// Retains the tree as it is at the end of this transaction. Admin only, as is DeleteSnapshot.
struct CreateSnapshot {
  std::string name;
  // Makes the snapshot temporary: it is hidden from users and deleted after this time.
  std::optional<Duration> lifetime;
  std::string origin;  // Identifies a received backup. The cluster only stores it.
};

struct DeleteSnapshot {
  std::string name;
};

// Creates a snapshot at each multiple of `interval` since 1970, and deletes all but the newest
// `keep_count` of those that a schedule of this name created. Admin only, as is the deletion.
struct SetSnapshotSchedule {
  std::string name;
  Duration interval{};
  uint32_t keep_count = 0;
};

// Keeps the schedule's snapshots.
struct DeleteSnapshotSchedule {
  std::string name;
};

// Sent without a session. A duplicate opens another session, which expires unused.
struct OpenSession {
  std::string client_name;
};

// The heartbeat. It extends the session and all its leases of the current lease epoch.
struct RenewSession {
  std::vector<InodeId> opened_inodes;
  std::vector<InodeId> closed_inodes;
  // Every open that is in flight or not yet reported sees a tree at or after this txid.
  Txid open_watermark = 0;
};

struct CloseSession {};

// Leases the inode at `location` and returns its attributes. The result's lease_scope is lower
// than `scope` if the file has another type or a conflicting mutation is waiting.
struct AcquireLease {
  Location location;
  LeaseScope scope = LeaseScope::binding;
  uint32_t access_mask = 0;  // Checked first.
};

struct ReleaseLeases {
  std::vector<InodeId> inodes;
};

// Answers the recall of a contents lease, and keeps the lease: the holder's caches show `txid`.
struct ConfirmContents {
  InodeId file{};
  Txid txid = 0;
};

// Fails with `retry` until each other holder of a contents lease on `file` has confirmed `txid`.
struct CheckConfirmations {
  InodeId file{};
  Txid txid = 0;
};

// Keeps the tree at one txid readable on every master and slave, as a hidden snapshot that other
// holders may share. The result has pinned_txid. If that is zero, too many snapshots were created
// recently: send it again within a second, with the result's txid as `minimum_txid`.
struct PinTree {
  uint64_t holder = 0;             // Chosen at random. Each credential has its own holders.
  Duration lifetime{};             // All pins of the holder end this long after its last operation.
  Txid minimum_txid = UINT64_MAX;  // The default requires the tree of this transaction.
  // A new holder takes over the pins up to `resumed_txid` from the holder with the same `label`
  // that pins this txid, if there is exactly one.
  uint64_t label = 0;
  Txid resumed_txid = 0;
};

// Extends the newest `keep_count` of the holder's pins at or before `last_txid`, and releases its
// others. Fails with not_found if it has none.
struct RenewPins {
  uint64_t holder = 0;
  Duration lifetime{};
  uint32_t keep_count = 0;
  Txid last_txid = UINT64_MAX;
};

// Makes every node refuse these certificates, permanently. Admin only.
struct RevokeCredentials {
  std::vector<uint64_t> serial_numbers;
};

// Acquires the contents lease of each of `files` that exists and may be read, for a session that
// has lost them. The result's lease_scope is `none` if any was refused. It needs semantics
// version 2. It also accepts the IDs of protocol/position_lease.h.
struct RestoreLeases {
  std::vector<InodeId> files;  // At most kMaxRestoredLeaseCount.
};

// Creates a file other than a directory with its contents, owner, mode and times, or changes
// nothing. The contents are the request's data or those of `clone_source`. The file inherits no
// ACL. If the caller may not assign the owner, the file stays its own and gets no set-ID bit. Fails
// with not_supported under semantics version 1.
struct InstallFile {
  Location location;
  uint32_t mode = 0;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  WallTime access_time;
  WallTime modify_time;
  bool replaces = false;  // Unlinks an existing file other than a directory.
  std::string symlink_target;
  uint64_t device = 0;
  // Fails with file_too_large if one CloneRange does not clone `clone_size` bytes.
  uint64_t clone_size = 0;
  InodeId clone_source{};
  Txid clone_snapshot = 0;
};

// One step of `rm -r root`, for the file at `location`. In a directory it visits the next
// kMaxRemovalStepSize entries, and unlinks those that the caller may delete, except directories. It
// then removes the file itself if that has no entries. Needs semantics version 2.
//
// The result has the file's attributes, the number of unlinked entries as `size`, and the next
// `after_offset` as `offset`, which is zero at the end. A step that finds no entries and may not
// remove the file fails with that cause.
struct RemoveTree {
  // Fails with stale_inode unless `root` names `root_inode`, and `location` is at or below it.
  Location root;
  InodeId root_inode{};
  Location location;
  uint64_t after_offset = 0;
};

// Acquires the exclusive lease on `directory`, which the caller must be able to change. Fails with
// would_block if the directory is the root, is under such a lease, or was contended recently, and
// with not_supported unless the volume has exactly `semantics_version`. The result has
// subtree_state and binding_entry.
struct AcquireSubtree {
  InodeId directory{};
  uint32_t semantics_version = 0;
  bool reserves_inodes = false;
};

using StepOperation = std::variant<Create, Link, Unlink, RemoveDirectory, Rename, SetAttributes,
                                   Write, Allocate, SetXattr, RemoveXattr>;

// A change whose result the client has already computed and reported.
struct BatchStep {
  static constexpr size_t kMaxSequenceSize = 512;

  StepOperation operation;
  WallTime time;                 // Replaces that of the transaction.
  InodeId new_inode{};           // Of a Create. Above all that the session has used before.
  Checksum result_checksum = 0;  // From fs::compute_result_checksum.
  std::optional<Caller> caller;  // Replaces the request's caller, from this step on.
  Buffer encoded_chunk;          // The data of a Write.

  // At most one step of a batch may.
  bool uses_request_data() const {
    return std::holds_alternative<Write>(operation) && encoded_chunk.empty();
  }
};

// Runs the first steps in order, or changes nothing. The result's `size` is their number, and is
// below that of `steps` only if one has left follow-up work or the batch has written too much.
// Fails with no_locks unless the session holds the exclusive lease on each of `roots`, and with
// stale_inode if a step has another result than the client's. The result has subtree_state.
struct Batch {
  static constexpr size_t kMaxRootCount = 16;
  static constexpr size_t kMaxEncodedSize = 240 * kKiB;

  std::vector<InodeId> roots;
  std::vector<BatchStep> steps;
  bool reserves_inodes = false;
};

}  // namespace quorumfs::operation

namespace quorumfs {

// A holder may rely on its leases for this long after it sent a RenewSession that succeeded with an
// unchanged lease_epoch, or the OpenSession.
constexpr Duration kLeaseTerm = 1s;
constexpr size_t kMaxRestoredLeaseCount = 256;

constexpr Duration kMaxClientPinLifetime = 1min;  // A longer one needs an admin credential.
constexpr size_t kMaxRemovalStepSize = 256;
constexpr size_t kMaxRevocationCount = 16'384;

using Operation =
    std::variant<operation::Create, operation::Link, operation::Unlink, operation::RemoveDirectory,
                 operation::Rename, operation::SetAttributes, operation::Write, operation::Allocate,
                 operation::CloneRange, operation::SetXattr, operation::RemoveXattr,
                 operation::SetLock, operation::SetQuota, operation::CreateSnapshot,
                 operation::DeleteSnapshot, operation::OpenSession, operation::RenewSession,
                 operation::CloseSession, operation::AcquireLease, operation::ReleaseLeases,
                 operation::SetSnapshotSchedule, operation::DeleteSnapshotSchedule,
                 operation::ConfirmContents, operation::CheckConfirmations, operation::PinTree,
                 operation::RenewPins, operation::RevokeCredentials, operation::RestoreLeases,
                 operation::InstallFile, operation::RemoveTree, operation::AcquireSubtree,
                 operation::Batch>;

inline bool uses_exclusive_lease(const Operation& operation) {
  return std::holds_alternative<operation::AcquireSubtree>(operation) ||
         std::holds_alternative<operation::Batch>(operation);
}

// Returns true if `operation` has a field that 0.3.0 cannot decode.
inline bool sets_case_folding(const Operation& operation) {
  const auto* create = std::get_if<operation::Create>(&operation);
  const auto* update = std::get_if<operation::SetAttributes>(&operation);
  return (create != nullptr && create->is_case_insensitive) ||
         (update != nullptr && update->is_case_insensitive.has_value());
}

constexpr uint64_t kReservedInodeCount = 64;

struct SessionGrant {
  SessionId session{};
  Duration timeout{};  // The session expires if it is not renewed for this long.
};

// Each operation sets the fields that apply to it.
// An entry that was added to a directory, or removed from it.
struct EntryDelta {
  std::string name;
  uint64_t offset = 0;
  InodeId inode{};  // Zero for a removal.
  uint32_t file_type = 0;
};

// What a mutation did to an inode on which only its session has a claim.
struct OwnedChange {
  Attributes attributes;                         // Only the inode, if that was deleted.
  std::optional<WallTime> previous_change_time;  // Unset for a new inode.
  InodeId parent{};                              // Of a directory.
  std::vector<EntryDelta> entries;
};

struct MutationResult {
  static constexpr size_t kMinFieldCount = 13;

  Txid txid = 0;  // The transaction in which the operation ran.
  // The file that was created, changed, moved or removed, after the operation.
  std::optional<Attributes> attributes;
  bool was_created = false;                   // Create.
  uint64_t offset = 0;                        // Write: where the data went.
  uint64_t size = 0;                          // Write and CloneRange: the byte count.
  InodeId replaced_inode{};                   // Rename: the previous destination.
  LeaseScope lease_scope = LeaseScope::none;  // Create and AcquireLease: what was granted.
  // With a lease or a session. It rises when all leases of the session are revoked by expiry.
  uint64_t lease_epoch = 0;
  std::optional<SessionGrant> session;  // OpenSession.
  // Set by the master that replies. When it rises, the client fetches the topology.
  uint64_t membership_epoch = 0;
  bool needs_confirmations = false;  // The change is acknowledged after CheckConfirmations.
  bool is_congested = false;         // Set by the master that replies. See QueryResponse.
  std::optional<uint8_t> reserved;   // Never set. Stored results would not decode without it.
  Txid pinned_txid = 0;              // PinTree.
  // Set by the master that replies, if the sequencer can take more requests itself.
  NodeId sequencer{};
  // The directories that it has changed under a lease of its own session, after the operation.
  std::vector<Attributes> leased_directories;
  std::optional<Location> binding_entry;  // AcquireLease: the parent and name of the directory.
  InodeId first_reserved_inode{};  // Create: the first of kReservedInodeCount numbers, or zero.
  std::optional<SubtreeState> subtree_state;
  // Unset if there are many, if no node grants windows, and for a repeated request, since it is not
  // stored. From wire version 4 on.
  std::optional<std::vector<OwnedChange>> owned_changes;
};

}  // namespace quorumfs
