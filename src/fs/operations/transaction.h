#pragma once

#include <map>

#include "fs/operations/applied_entry.h"
#include "fs/operations/overlay.h"
#include "fs/schema/claims.h"
#include "fs/schema/reader.h"
#include "fs/schema/record_cache.h"
#include "fs/schema/source_opener.h"

namespace quorumfs::fs {

// What successive transactions share. It changes their speed, never their outcome.
struct DecodedRecords {
  RecordCache<InodeId, Inode> directories;
  RecordCache<SessionId, Session> sessions;
  RecordCache<InodeId, LeaseSummary> lease_summaries;  // Also of directories that have no record.
};

// What a command has changed, as far as a lease can depend on it.
enum class NotedChangeKind : uint8_t {
  file,          // The attributes or data of a file with one link, in the given directory.
  renamed_file,  // What LeaseScope::renamed_files covers in the given directory, which may be gone.
  directory,     // Its attributes or names.
  binding,       // The parent, name or permissions of a directory.
  removal,       // Of a directory.
  contents,      // The size or data of a file.
  position,      // The parent or name of a directory.
  // Anything of the given directory, which may be gone, or of a file whose primary link is or was
  // in it. Noted only while the volume has an exclusive lease.
  member,
};

struct NotedChange {
  NotedChangeKind kind{};
  InodeId inode{};

  bool operator==(const NotedChange&) const = default;
};

using NotedChangeList = absl::InlinedVector<NotedChange, 8>;

// The claim that a command needs on one inode.
struct ChangedInode {
  InodeId inode{};
  ClaimScope scope = ClaimScope::none;
  bool is_directory = false;
  bool is_new = false;
  WallTime previous_change_time;
  std::vector<EntryDelta> entries;
};

using ChangedInodeList = absl::InlinedVector<ChangedInode, 4>;

// The directories at or above one directory that affect a change in it, the highest last.
struct Ancestry {
  using DirectoryList = absl::InlinedVector<InodeId, 4>;

  DirectoryList quotas;
  DirectoryList leased_subtrees;  // Only those whose lease reaches down to the directory.
};

// The state of the filesystem while the commands of one log entry run. Each command ends with
// set_savepoint or roll_back, so an operation may fail after it has begun to write.
class Transaction final : public Reader {
 public:
  Transaction(Overlay& overlay, DecodedRecords& decoded, PathCache& path_cache,
              const Volume& volume, const SourceOpener& open_source);

  Txid get_txid() const { return overlay_.get_txid(); }
  WallTime get_time() const { return volume_.time; }
  Volume& get_volume() { return volume_; }

  // Every change to the results or the records of a released version must depend on this.
  bool has_semantics(uint32_t version) const { return volume_.semantics_version >= version; }

  Result<Inode> get_inode(InodeId id) override;
  std::optional<Session> find_session(SessionId id) override;
  std::optional<uint64_t> find_session_owner(SessionId id);

  template <typename T>
  void put_value(const Key& key, const T& value) {
    encode_record(encoder_, value);
    overlay_.write_record(key, encoder_.take_pending_bytes());
  }
  void put_key(const Key& key) { overlay_.write_record(key, ""); }
  void erase_record(std::string_view key) { overlay_.write_record(key, std::nullopt); }

  void put_blob(const Key& key, std::string_view blob);
  void erase_blob(const Key& key, size_t blob_size);

  void put_inode(const Inode& inode);
  void erase_inode(const Inode& inode);
  void put_session(SessionId id, const Session& session);
  void erase_session(SessionId id);
  LeaseSummary read_lease_summary(InodeId directory);
  void put_lease_summary(InodeId directory, const LeaseSummary& summary);

  // These five concern the current command. See lease_check.h and ancestry.h.
  void add_change(NotedChange change);
  void add_member_change(const Inode& inode);
  const NotedChangeList& get_changes() const { return changes_; }
  void add_ancestry(InodeId directory, const Ancestry& ancestry);
  const Ancestry* find_ancestry(InodeId directory) const;

  // These five concern the current command too. See claim_check.h. The first two need the inode
  // with its previous change time.
  void add_changed_inode(const Inode& inode, ClaimScope scope, bool is_new = false);
  void add_changed_entry(const Inode& directory, const EntryDelta& entry);
  const ChangedInodeList& get_changed_inodes() const { return changed_inodes_; }
  void set_awaited_claim(Txid txid) { awaited_claim_txid_ = txid; }
  Txid take_awaited_claim() { return std::exchange(awaited_claim_txid_, 0); }

  // Returns the inode of a directory that this transaction has written, or nullptr. It may be
  // changed in place only after the last command.
  Inode* find_written_directory(InodeId id) { return decoded_.directories.find_dirty_value(id); }

  // At least the number of directories that find_written_directory finds.
  size_t count_decoded_directories() const { return decoded_.directories.get_size(); }

  // Must accompany each change of the link or the permissions of a directory.
  void invalidate_binding(const Link& link, InodeId directory) {
    path_cache_.invalidate_binding(link, directory);
    ancestries_.clear();
  }

  void add_totals_delta(InodeId directory, Totals change);
  std::vector<TotalsDelta>& get_totals_deltas() { return totals_deltas_; }

  void add_embedded_chunk(EmbeddedChunk chunk) { embedded_chunks_.push_back(std::move(chunk)); }
  void add_recalled_session(SessionId id) { recalled_sessions_.push_back(id); }

  // Misses in the returned source count as misses of this transaction.
  Result<btree::RecordSource*> open_snapshot(Txid txid);

  bool has_misses() const;
  Task<Status> load_misses();

  // Returns `code`, and marks the command's changes so far as part of that failure's effect.
  Error fail_with_changes(ErrorCode code);
  bool keeps_changes() const { return keeps_changes_; }

  size_t get_write_count() const { return overlay_.get_write_count(); }
  size_t get_access_count() const { return overlay_.get_access_count(); }
  bool has_oversized_record() const { return overlay_.has_oversized_record(); }
  void set_savepoint();
  void roll_back();

  // Ends the transaction. Returns all but the results of the commands.
  AppliedEntry take_effects();

 private:
  struct Savepoint {
    Volume volume;
    size_t totals_delta_count = 0;
    size_t embedded_chunk_count = 0;
    size_t recalled_session_count = 0;
  };

  Overlay& overlay_;
  DecodedRecords& decoded_;
  PathCache& path_cache_;
  const SourceOpener& open_source_;
  std::map<Txid, std::unique_ptr<btree::RecordSource>> snapshots_;
  Encoder encoder_;

  Volume volume_;
  std::vector<TotalsDelta> totals_deltas_;
  std::vector<EmbeddedChunk> embedded_chunks_;
  std::vector<SessionId> recalled_sessions_;
  NotedChangeList changes_;
  ChangedInodeList changed_inodes_;
  Txid awaited_claim_txid_ = 0;
  absl::InlinedVector<std::pair<InodeId, Ancestry>, 2> ancestries_;
  Savepoint savepoint_;
  bool keeps_changes_ = false;
};

}  // namespace quorumfs::fs
