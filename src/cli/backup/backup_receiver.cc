#include "cli/backup/backup_receiver.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "base/text.h"
#include "cli/backup/record_applier.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

// The groups of one batch run concurrently.
constexpr size_t kMaxBatchRecordCount = 2048;
constexpr uint64_t kMaxBatchSize = 64 * kMiB;

// The progress of a stream is stored as two snapshots: one from before the first change, and one
// from after the phase of removals. Their names are that of the staging directory and a suffix.
constexpr std::string_view kStagingPrefix = ".receive-";
constexpr const char* kStartedSuffix = "-started";
constexpr const char* kStagedSuffix = "-staged";

constexpr const char* kTrialOrigin = "trial";

// Records that depend on each other, and on no other record of their phase.
struct RecordGroup {
  std::vector<backup::Record> records;
  RecordApplier::Selection selection;
};

struct RecordBatch {
  std::vector<backup::DeclareBaseDirectory> base_directories;  // Any later record may need them.
  std::vector<RecordGroup> groups;  // The first one continues the last one of the previous batch.
  bool ends_phase = false;
};

template <typename... Alternatives>
bool holds_any(const backup::Record& record) {
  return (std::holds_alternative<Alternatives>(record) || ...);
}

Result<RecordBatch> read_batch(BackupStream& stream) {
  RecordBatch batch{.groups = std::vector<RecordGroup>(1)};
  const uint64_t end_offset = stream.get_offset() + kMaxBatchSize;
  for (size_t count = 0; count < kMaxBatchRecordCount && stream.get_offset() < end_offset;
       ++count) {
    backup::Record record = QFS_TRY(stream.read_record());
    batch.ends_phase = holds_any<backup::Barrier>(record);
    if (batch.ends_phase) break;
    if (auto* declaration = std::get_if<backup::DeclareBaseDirectory>(&record)) {
      batch.base_directories.push_back(std::move(*declaration));
      continue;
    }
    if (holds_any<backup::DeclareDirectory, backup::RemoveLink, backup::DetachLink,
                  backup::SelectFile>(record)) {
      batch.groups.emplace_back();
    }
    batch.groups.back().records.push_back(std::move(record));
  }
  return batch;
}

Status skip_records(BackupStream& stream) {
  while (true) {
    if (holds_any<backup::Trailer>(QFS_TRY(stream.read_record()))) return {};
  }
}

// Consecutive writes and holes do not overlap, so they run concurrently.
Task<Status> apply_group(RecordApplier& applier, RecordGroup& group) {
  std::vector<Task<Status>> writes;
  for (const backup::Record& record : group.records) {
    if (holds_any<backup::WriteData, backup::PunchHole>(record)) {
      writes.push_back(applier.apply_record(record, group.selection));
      continue;
    }
    QFS_CO_TRY(co_await run_concurrently(std::exchange(writes, {})));
    QFS_CO_TRY(co_await applier.apply_record(record, group.selection));
  }
  co_return co_await run_concurrently(std::move(writes));
}

Task<Status> apply_phase(Runtime& runtime, RecordApplier& applier, BackupStream& stream) {
  ProgressLine progress;
  RecordApplier::Selection selection;
  while (true) {
    RecordBatch batch = QFS_CO_TRY(co_await runtime.offload([&] { return read_batch(stream); }));
    for (const auto& declaration : batch.base_directories) {
      QFS_CO_TRY(co_await applier.declare_base_directory(declaration));
    }
    batch.groups.front().selection = selection;
    std::vector<Task<Status>> tasks;
    tasks.reserve(batch.groups.size());
    for (RecordGroup& group : batch.groups) tasks.push_back(apply_group(applier, group));
    QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
    if (batch.ends_phase) co_return {};
    selection = batch.groups.back().selection;
    progress.show_text("Receiving: " + format_size(stream.get_offset()));
  }
}

Task<Status> verify_totals(client::Client& client, BackupStream& stream, InodeId root) {
  const backup::Record record =
      QFS_CO_TRY(co_await client.get_runtime().offload([&] { return stream.read_record(); }));
  const auto* expected = std::get_if<backup::Trailer>(&record);
  if (expected == nullptr) {
    co_return make_error(ErrorCode::corruption, "the backup stream has no trailer");
  }
  const auto totals = QFS_CO_TRY(co_await client.query({}, query::GetDirectoryTotals{{root}}));
  if (backup::make_trailer(totals) == *expected) co_return {};
  co_return make_error(ErrorCode::corruption,
                       "the totals differ from the sender's: byte_count={} (expected {}) "
                       "file_count={} (expected {}) directory_count={} (expected {})",
                       totals.byte_count, expected->byte_count, totals.file_count,
                       expected->file_count, totals.directory_count, expected->directory_count);
}

Task<Status> create_snapshot(client::Client& client, operation::CreateSnapshot create) {
  const auto result = co_await client.mutate({}, create);
  if (result) co_return {};
  co_return make_error(result.error().code, R"(cannot create snapshot "{}": {})",
                       escape_bytes(create.name), result.error());
}

Task<Status> delete_progress(client::Client& client, std::string staging_name) {
  for (const char* suffix : {kStartedSuffix, kStagedSuffix}) {
    const auto result =
        co_await client.mutate({}, operation::DeleteSnapshot{staging_name + suffix});
    if (!result && !result.has_error(ErrorCode::not_found)) co_return result.error();
  }
  co_return {};
}

Task<Status> apply_stream(client::Client& client, BackupStream& stream,
                          const RecordApplier::Options& attempt) {
  Runtime& runtime = client.get_runtime();
  RecordApplier applier(client, attempt);
  QFS_CO_TRY(co_await applier.create_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // Removals.
  if (attempt.staged_txid == 0) {
    QFS_CO_TRY(co_await create_snapshot(client, {attempt.staging_name + kStagedSuffix}));
  }
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // Links and files.
  QFS_CO_TRY(co_await applier.remove_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // The metadata of directories.
  co_return co_await verify_totals(client, stream, attempt.root);
}

// The creation time, in nanoseconds, tells apart equal txids of different clusters.
std::string format_origin(const backup::SnapshotIdentity& snapshot, InodeId root) {
  return fmt::format("txid={} create_time={} root={}", snapshot.txid,
                     snapshot.create_time.time_since_epoch().count(), root);
}

// Returns the txid of the snapshot in which `root` is the stream's base, or zero for a full stream.
Task<Result<Txid>> check_base(client::Client& client, const backup::Header& header, InodeId root,
                              bool is_resumed) {
  const auto totals = QFS_CO_TRY(co_await client.query({}, query::GetDirectoryTotals{{root}}));
  if (!header.base) {
    const auto page = QFS_CO_TRY(co_await client.query({}, query::ListDirectory{{root}}));
    if (is_resumed || page.entries.empty()) co_return 0;
    co_return make_error(ErrorCode::not_empty, "a full stream needs an empty directory");
  }
  const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  const auto base =
      std::ranges::find(snapshots, format_origin(*header.base, root), &SnapshotInfo::origin);
  if (base == snapshots.end()) {
    co_return make_error(ErrorCode::not_found,
                         R"(wrong base: the stream needs the received snapshot "{}" (created {}))",
                         escape_bytes(header.base->name), format_time(header.base->create_time));
  }
  if (is_resumed || totals.last_change_txid <= base->txid) co_return base->txid;
  co_return make_error(ErrorCode::invalid_argument,
                       "wrong base: the directory has changed since snapshot \"{}\"; if another "
                       "stream was interrupted, receive that one again",
                       escape_bytes(base->name));
}

// Equal for all streams between the same snapshots that are received into `root`.
std::string make_staging_name(const backup::Header& header, InodeId root) {
  const std::string identity =
      format_origin(header.snapshot, root) + (header.base ? format_origin(*header.base, root) : "");
  return fmt::format("{}{:016x}", kStagingPrefix, compute_checksum(identity));
}

// Reads the progress of an interrupted attempt, or checks the base and records the start.
Task<Result<RecordApplier::Options>> begin_attempt(client::Client& client,
                                                   const backup::Header& header, InodeId root) {
  RecordApplier::Options attempt{.root = root, .staging_name = make_staging_name(header, root)};
  const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  const auto find_newest_txid = [&](std::string SnapshotInfo::* field, const std::string& value) {
    Txid txid = 0;
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.*field == value) txid = std::max(txid, snapshot.txid);
    }
    return txid;
  };
  // An attempt can finish without deleting its progress.
  attempt.is_resumed =
      find_newest_txid(&SnapshotInfo::name, attempt.staging_name + kStartedSuffix) >
      find_newest_txid(&SnapshotInfo::origin, format_origin(header.snapshot, root));
  attempt.base_txid = QFS_CO_TRY(co_await check_base(client, header, root, attempt.is_resumed));
  if (attempt.is_resumed) {
    attempt.staged_txid =
        find_newest_txid(&SnapshotInfo::name, attempt.staging_name + kStagedSuffix);
  } else {
    QFS_CO_TRY(co_await delete_progress(client, attempt.staging_name));
    QFS_CO_TRY(co_await create_snapshot(client, {attempt.staging_name + kStartedSuffix}));
  }
  co_return attempt;
}

// A killed process holds the lock until its session expires, which also ends its pending mutations.
Task<Result<std::unique_ptr<client::FileHandle>>> lock_directory(client::Client& client,
                                                                 InodeId root) {
  auto directory = QFS_CO_TRY(co_await client.open_file({}, {root}, R_OK));
  const FileLock lock{.family = LockFamily::flock, .type = LockType::exclusive};
  Status status = co_await client.set_lock(*directory, lock, false);
  if (status.has_error(ErrorCode::would_block)) {
    fmt::print(stderr, "Waiting for another receive to finish, or for its session to expire\n");
    status = co_await client.set_lock(*directory, lock, true);
  }
  QFS_CO_TRY(status);
  co_return directory;
}

// A trial finds a wrong credential, and a name that is invalid or in use, before any change.
Task<Status> check_snapshot_name(client::Client& client, std::string name) {
  const auto existing = co_await find_snapshot(client, name);
  if (existing && existing->expiry_time && existing->origin == kTrialOrigin) {
    co_await release_temporary_snapshot(client, name);
  } else if (existing) {
    co_return make_error(ErrorCode::already_exists,
                         R"(snapshot "{}" already exists: choose another name with --name)",
                         escape_bytes(name));
  }
  QFS_CO_TRY(co_await create_snapshot(client, {name, 1min, kTrialOrigin}));
  co_await release_temporary_snapshot(client, name);
  co_return {};
}

Task<bool> is_received(client::Client& client, const backup::Header& header, InodeId root,
                       std::string snapshot_name) {
  const auto snapshot = co_await find_snapshot(client, std::move(snapshot_name));
  if (!snapshot || snapshot->origin != format_origin(header.snapshot, root)) co_return false;
  const auto totals = co_await client.query({}, query::GetDirectoryTotals{{root}});
  co_return totals && totals->last_change_txid <= snapshot->txid;
}

}  // namespace

Task<Status> receive_backup(client::Client& client, const backup::Header& header,
                            BackupStream& stream, Location destination, std::string snapshot_name) {
  auto directory = co_await client.query({}, query::GetAttributes{destination});
  if (directory && co_await is_received(client, header, directory->inode, snapshot_name)) {
    // The writer of a pipe would fail if the rest were not read.
    QFS_CO_TRY(co_await client.get_runtime().offload([&] { return skip_records(stream); }));
    co_return co_await delete_progress(client, make_staging_name(header, directory->inode));
  }
  QFS_CO_TRY(co_await check_snapshot_name(client, snapshot_name));
  if (!header.base && directory.has_error(ErrorCode::not_found)) {
    directory = client::get_result_attributes(
        co_await client.mutate({}, operation::Create{destination, S_IFDIR | S_IRWXU}));
  }
  const InodeId root = QFS_CO_TRY(directory).inode;
  const auto locked_directory = QFS_CO_TRY(co_await lock_directory(client, root));
  const RecordApplier::Options attempt = QFS_CO_TRY(co_await begin_attempt(client, header, root));
  if (const Status status = co_await apply_stream(client, stream, attempt); !status) {
    co_return make_error(status.error().code,
                         "{}; the directory is partly restored: receive the stream again to finish",
                         status.error());
  }
  QFS_CO_TRY(co_await create_snapshot(
      client, {.name = snapshot_name, .origin = format_origin(header.snapshot, root)}));
  co_return co_await delete_progress(client, attempt.staging_name);
}

}  // namespace quorumfs::cli
