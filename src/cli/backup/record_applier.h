#pragma once

#include <absl/container/flat_hash_map.h>

#include "cli/backup/backup_stream.h"
#include "client/client.h"

namespace quorumfs::cli {

// The exclusive flock on the directory that receives a stream.
class ReceiveLock {
 public:
  // A killed process holds the lock until its session expires.
  static Task<Result<ReceiveLock>> lock_directory(client::Client& client, InodeId root);

  // Changes nothing once the lock is lost.
  Task<Result<MutationResult>> run_mutation(Operation operation, Buffer data = {}) const;

 private:
  ReceiveLock(client::Client& client, InodeId root, std::unique_ptr<client::FileHandle> directory)
      : client_(&client), root_(root), directory_(std::move(directory)) {}

  client::Client* client_;
  InodeId root_;
  std::unique_ptr<client::FileHandle> directory_;
};

// Turns the records of a backup stream into mutations below one directory. Detached links and new
// directories wait in a staging directory, so that renames need no particular order.
class RecordApplier {
 public:
  // The state of the records that follow one SelectFile.
  struct Selection {
    backup::SelectFile file;
    InodeId inode{};            // The receiver's. Zero until a new file has its first link.
    bool has_contents = false;  // An earlier attempt has written the whole file.
  };

  struct Options {
    InodeId root{};
    Txid base_txid = 0;  // The receiver's snapshot of the base, or zero for a full stream.
    std::string staging_name;
    bool is_resumed = false;  // An earlier attempt may have applied any of the records.
    // The snapshot that an earlier attempt created after the phase of removals, or zero.
    Txid staged_txid = 0;
    bool is_linked = false;  // An earlier attempt has finished the phase of links and files.
  };

  RecordApplier(client::Client& client, const ReceiveLock& lock, Options options);

  Task<Status> create_staging_directory();
  Task<Status> remove_staging_directory();

  // Must end the phase of removals. Gives the declared directories the sender's case folding.
  Task<Status> change_case_foldings();

  // A record may be untrusted: it cannot affect a file outside the root.
  Task<Status> declare_base_directory(const backup::DeclareBaseDirectory& declaration);
  Task<Status> apply_record(const backup::Record& record, Selection& selection);

  // Whether create_selected_file can take the place of an AddLink and the `write` after it.
  bool can_create_with_data(const Selection& selection, const backup::WriteData& write) const;
  Task<Status> create_selected_file(const backup::AddLink& link, Buffer data, Selection& selection);

 private:
  Task<Status> run_record(const backup::DeclareDirectory& declaration);
  Task<Status> run_record(const backup::RemoveLink& removal);
  Task<Status> run_record(const backup::DetachLink& detachment);
  Task<Status> run_record(const backup::MoveLink& link);
  Task<Status> run_record(const backup::SelectFile& file, Selection& selection);
  Task<Status> run_record(const backup::AddLink& link, Selection& selection);
  Task<Status> run_record(const backup::WriteData& write, Selection& selection);
  Task<Status> run_record(const backup::CloneData& clone, Selection& selection);
  Task<Status> run_record(const backup::PunchHole& hole, Selection& selection);
  Task<Status> run_record(const backup::SetMetadata& metadata, Selection& selection);

  Result<InodeId> find_directory(InodeId sender_inode) const;
  Result<Location> locate_link(InodeId sender_directory, const std::string& name) const;
  Task<Result<Location>> locate_base_link(std::string_view base_path);
  Task<Result<Location>> locate_source(const backup::CloneSource& source);
  Task<Result<Attributes>> find_base_file(std::string_view base_path);
  Task<Result<InodeId>> find_base_inode(std::string_view base_path);
  Location locate_staged_link(std::string_view base_path) const;
  Location locate_staged_directory(InodeId sender_inode) const;
  Task<Result<Attributes>> create_file(operation::Create create, Buffer data = {});
  Task<Status> attach_link(Location staged_location, Location location);
  Task<Status> run_mutation(Operation operation, Buffer data = {});

  // `repeat_error` is how `operation` fails if an earlier attempt has applied it.
  Task<Status> run_mutation_once(Operation operation, ErrorCode repeat_error);

  client::Client& client_;
  const ReceiveLock& lock_;
  const Options options_;
  const Location staging_location_;
  InodeId staging_directory_{};
  std::vector<operation::SetAttributes> case_folding_changes_;
  absl::flat_hash_map<InodeId, InodeId> directories_;                      // By the sender's inode.
  absl::flat_hash_map<InodeId, InodeId> base_directories_ = directories_;  // Likewise.
};

}  // namespace quorumfs::cli
