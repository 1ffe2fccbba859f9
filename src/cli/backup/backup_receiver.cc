#include "cli/backup/backup_receiver.h"

#include <sys/stat.h>

#include <span>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "cli/backup/record_applier.h"
#include "cli/progress_line.h"
#include "cli/snapshot_access.h"

namespace quorumfs::cli {
namespace {

// The groups of one batch run concurrently, and overlap those of the next batch. Another batch is
// read meanwhile.
constexpr size_t kMaxBatchRecordCount = 1024;
constexpr uint64_t kMaxBatchSize = 32 * kMiB;
constexpr size_t kMaxRunningBatchCount = 2;

// The progress of a stream is stored as three snapshots: from before the first change, from after
// the phase of removals, and from after that of links and files. Their names are that of the
// staging directory and a suffix.
constexpr std::string_view kStagingPrefix = ".receive-";
constexpr const char* kStartedSuffix = "-started";
constexpr const char* kStagedSuffix = "-staged";
constexpr const char* kLinkedSuffix = "-linked";

constexpr const char* kTrialOrigin = "trial";

// The records of one file or link.
struct RecordGroup {
  std::vector<backup::Record> records;  // They depend on no other group of their phase.
  // The clones, and the metadata that follows them. They depend on the `records` of earlier groups.
  std::vector<backup::Record> late_records;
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
    RecordGroup& group = batch.groups.back();
    const bool is_late = holds_any<backup::CloneData>(record) ||
                         (holds_any<backup::SetMetadata>(record) && !group.late_records.empty());
    (is_late ? group.late_records : group.records).push_back(std::move(record));
  }
  return batch;
}

Status skip_records(BackupStream& stream) {
  while (true) {
    if (holds_any<backup::Trailer>(QFS_TRY(stream.read_record()))) return {};
  }
}

// Consecutive writes, clones and holes do not overlap, so they run concurrently.
Task<Status> apply_records(RecordApplier& applier, const std::vector<backup::Record>& records,
                           RecordApplier::Selection& selection) {
  std::vector<Task<Status>> writes;
  for (size_t index = 0; index < records.size(); ++index) {
    const backup::Record& record = records[index];
    if (holds_any<backup::WriteData, backup::CloneData, backup::PunchHole>(record)) {
      writes.push_back(applier.apply_record(record, selection));
      continue;
    }
    QFS_CO_TRY(co_await run_concurrently(std::exchange(writes, {})));
    const auto* link = std::get_if<backup::AddLink>(&record);
    const auto* write =
        index + 1 < records.size() ? std::get_if<backup::WriteData>(&records[index + 1]) : nullptr;
    if (link != nullptr && write != nullptr && applier.can_create_with_data(selection, *write)) {
      QFS_CO_TRY(co_await applier.create_selected_file(*link, write->data, selection));
      ++index;
    } else {
      QFS_CO_TRY(co_await applier.apply_record(record, selection));
    }
  }
  co_return co_await run_concurrently(std::move(writes));
}

using BatchResult = Future<Result<RecordApplier::Selection>>;  // The selection at its end.

Task<Status> apply_groups(RecordApplier& applier, std::span<RecordGroup> groups,
                          std::vector<backup::Record> RecordGroup::* member) {
  std::vector<Task<Status>> tasks;
  for (RecordGroup& group : groups) {
    if ((group.*member).empty()) continue;
    tasks.push_back(apply_records(applier, group.*member, group.selection));
  }
  co_return co_await run_concurrently(std::move(tasks));
}

Task<Result<RecordApplier::Selection>> apply_batch(RecordApplier& applier, RecordBatch batch,
                                                   BatchResult previous) {
  const std::span groups(batch.groups);
  const auto continue_previous = [&]() -> Task<Status> {
    groups.front().selection = QFS_CO_TRY(co_await previous);
    co_return co_await apply_groups(applier, groups.first(1), &RecordGroup::records);
  };
  std::vector<Task<Status>> tasks;
  tasks.push_back(continue_previous());
  tasks.push_back(apply_groups(applier, groups.subspan(1), &RecordGroup::records));
  QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
  QFS_CO_TRY(co_await apply_groups(applier, groups, &RecordGroup::late_records));
  co_return groups.back().selection;
}

// A batch ends after the previous one, and fails if that has failed.
class PhaseApplier {
 public:
  PhaseApplier(Runtime& runtime, RecordApplier& applier) : runtime_(runtime), applier_(applier) {
    last_result_.set_value(RecordApplier::Selection());
  }

  // Of a phase that `is_finished`, only the declarations are needed.
  Task<Status> apply_phase(BackupStream& stream, bool is_finished) {
    const Status status = co_await start_batches(stream, is_finished);
    QFS_CO_TRY(co_await last_result_);
    co_return status;
  }

 private:
  Task<Status> start_batches(BackupStream& stream, bool is_finished) {
    ProgressLine progress;
    for (bool ends_phase = false; !ends_phase;) {
      RecordBatch batch = QFS_CO_TRY(co_await runtime_.offload([&] { return read_batch(stream); }));
      ends_phase = batch.ends_phase;
      Semaphore::Permit permit = co_await running_batches_.acquire();
      if (has_failed_) break;
      for (const auto& declaration : batch.base_directories) {
        QFS_CO_TRY(co_await applier_.declare_base_directory(declaration));
      }
      for (RecordGroup& group : batch.groups) {
        if (!is_finished) break;
        std::erase_if(group.records, std::not_fn(holds_any<backup::DeclareDirectory>));
        group.late_records.clear();
      }
      const BatchResult previous = std::exchange(last_result_, {});
      tasks_.spawn(run_batch(apply_batch(applier_, std::move(batch), previous), last_result_,
                             std::move(permit)));
      progress.show_text("Receiving: " + format_size(stream.get_offset()));
    }
    co_return {};
  }

  Task<> run_batch(Task<Result<RecordApplier::Selection>> batch, BatchResult result,
                   Semaphore::Permit /*running*/) {
    Result<RecordApplier::Selection> selection = co_await batch;
    has_failed_ |= !selection;
    result.set_value(std::move(selection));
  }

  Runtime& runtime_;
  RecordApplier& applier_;
  Semaphore running_batches_{kMaxRunningBatchCount};
  BatchResult last_result_;
  bool has_failed_ = false;
  TaskScope tasks_;
};

Task<Status> apply_phase(Runtime& runtime, RecordApplier& applier, BackupStream& stream,
                         bool is_finished) {
  PhaseApplier phase(runtime, applier);
  co_return co_await phase.apply_phase(stream, is_finished);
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

Status check_snapshot_result(const Result<MutationResult>& result, std::string_view name) {
  if (result) return {};
  return make_error(result.error().code, R"(cannot create snapshot "{}": {})", escape_bytes(name),
                    result.error());
}

// Ends the origin of every snapshot that a receive into `root` creates.
std::string format_root_suffix(InodeId root) { return fmt::format(" root={}", root); }

std::string format_progress_origin(InodeId root) { return "progress" + format_root_suffix(root); }

// The creation time, in nanoseconds, tells apart equal txids of different clusters.
std::string format_sender_origin(const backup::SnapshotIdentity& snapshot, InodeId root) {
  return fmt::format("txid={} create_time={}{}", snapshot.txid,
                     snapshot.create_time.time_since_epoch().count(), format_root_suffix(root));
}

std::string format_origin(const backup::SnapshotIdentity& snapshot, InodeId root) {
  return snapshot.origin.empty() ? format_sender_origin(snapshot, root)
                                 : snapshot.origin + format_root_suffix(root);
}

Task<Status> create_snapshot(const ReceiveLock& lock, std::string name, std::string origin) {
  const operation::CreateSnapshot create{.name = name, .origin = std::move(origin)};
  co_return check_snapshot_result(co_await lock.run_mutation(create), name);
}

Task<Status> record_progress(const ReceiveLock& lock, const RecordApplier::Options& attempt,
                             const char* suffix) {
  return create_snapshot(lock, attempt.staging_name + suffix, format_progress_origin(attempt.root));
}

// Includes the progress of other streams into `root`. That of version 0.2.0 has no origin.
Task<Status> delete_progress(client::Client& client, const ReceiveLock& lock, InodeId root,
                             std::string staging_name) {
  auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  std::ranges::sort(snapshots, {}, &SnapshotInfo::txid);  // Without its start, progress is void.
  for (const SnapshotInfo& snapshot : snapshots) {
    if (snapshot.origin != format_progress_origin(root) &&
        !snapshot.name.starts_with(staging_name)) {
      continue;
    }
    const auto result = co_await lock.run_mutation(operation::DeleteSnapshot{snapshot.name});
    if (!result && !result.has_error(ErrorCode::not_found)) co_return result.error();
  }
  co_return {};
}

Task<Status> apply_stream(client::Client& client, const ReceiveLock& lock, BackupStream& stream,
                          const RecordApplier::Options& attempt) {
  Runtime& runtime = client.get_runtime();
  RecordApplier applier(client, lock, attempt);
  QFS_CO_TRY(co_await applier.create_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream, attempt.is_linked));  // Removals.
  if (attempt.staged_txid == 0) {
    QFS_CO_TRY(co_await applier.change_case_foldings());
    QFS_CO_TRY(co_await record_progress(lock, attempt, kStagedSuffix));
  }
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream, attempt.is_linked));  // Files.
  if (!attempt.is_linked) QFS_CO_TRY(co_await record_progress(lock, attempt, kLinkedSuffix));
  QFS_CO_TRY(co_await applier.remove_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream, false));  // Directories.
  co_return co_await verify_totals(client, stream, attempt.root);
}

// Returns the newest snapshot in which `root` is `base`. A stream of version 0.2.0 has left the
// sender's identity in it, even if the sender had itself received that snapshot.
Result<SnapshotInfo> find_base(const std::vector<SnapshotInfo>& snapshots,
                               const backup::SnapshotIdentity& base, InodeId root) {
  SnapshotInfo newest;
  for (const SnapshotInfo& snapshot : snapshots) {
    const bool is_base = snapshot.origin == format_origin(base, root) ||
                         snapshot.origin == format_sender_origin(base, root);
    if (is_base && snapshot.txid > newest.txid) newest = snapshot;
  }
  if (newest.txid != 0) return newest;
  return make_error(ErrorCode::not_found,
                    R"(wrong base: the stream needs the received snapshot "{}" (created {}))",
                    escape_bytes(base.name), format_time(base.create_time));
}

// Without a `base`, returns true if `root` is empty.
Task<Result<bool>> matches_base(client::Client& client, InodeId root,
                                const std::optional<SnapshotInfo>& base) {
  if (!base) {
    const auto page = QFS_CO_TRY(co_await client.query({}, query::ListDirectory{{root}}));
    const bool is_empty = page.entries.empty();
    co_return is_empty;
  }
  const auto totals = QFS_CO_TRY(co_await client.query({}, query::GetDirectoryTotals{{root}}));
  co_return totals.last_change_txid <= base->txid;
}

// Equal for all streams between the same snapshots that are received into `root`.
std::string make_staging_name(const backup::Header& header, InodeId root) {
  const std::string identity =
      format_origin(header.snapshot, root) + (header.base ? format_origin(*header.base, root) : "");
  return fmt::format("{}{:016x}", kStagingPrefix, compute_checksum(identity));
}

// Progress counts only if no other receive into the root has begun or finished since its start.
void read_progress(const std::vector<SnapshotInfo>& snapshots, RecordApplier::Options& attempt) {
  const auto find_txid = [&](const char* suffix) -> Txid {
    const auto snapshot =
        std::ranges::find(snapshots, attempt.staging_name + suffix, &SnapshotInfo::name);
    return snapshot == snapshots.end() ? 0 : snapshot->txid;
  };
  const Txid started_txid = find_txid(kStartedSuffix);
  const auto is_later_receive = [&](const SnapshotInfo& snapshot) {
    return snapshot.txid > started_txid && !snapshot.name.starts_with(attempt.staging_name) &&
           snapshot.origin.ends_with(format_root_suffix(attempt.root));
  };
  if (started_txid == 0 || std::ranges::any_of(snapshots, is_later_receive)) return;
  attempt.is_resumed = true;
  attempt.staged_txid = find_txid(kStagedSuffix);
  attempt.is_linked = find_txid(kLinkedSuffix) != 0;
}

// Checks the base and records the start, or reads the progress of an interrupted attempt.
Task<Result<RecordApplier::Options>> begin_attempt(client::Client& client, const ReceiveLock& lock,
                                                   const backup::Header& header, InodeId root) {
  const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  std::optional<SnapshotInfo> base;
  if (header.base) base = QFS_CO_TRY(find_base(snapshots, *header.base, root));
  RecordApplier::Options attempt{.root = root,
                                 .base_txid = base ? base->txid : 0,
                                 .staging_name = make_staging_name(header, root)};
  if (QFS_CO_TRY(co_await matches_base(client, root, base))) {
    QFS_CO_TRY(co_await delete_progress(client, lock, root, attempt.staging_name));
    QFS_CO_TRY(co_await record_progress(lock, attempt, kStartedSuffix));
    co_return attempt;
  }
  read_progress(snapshots, attempt);
  if (attempt.is_linked) co_return attempt;
  if (attempt.is_resumed) {
    // Whoever removed the staging directory has abandoned the attempt.
    const query::GetAttributes lookup{{root, attempt.staging_name}};
    const auto staging_directory = co_await client.query({}, lookup);
    if (staging_directory) co_return attempt;
    if (!staging_directory.has_error(ErrorCode::not_found)) co_return staging_directory.error();
  }
  if (!base) co_return make_error(ErrorCode::not_empty, "a full stream needs an empty directory");
  co_return make_error(ErrorCode::invalid_argument,
                       "wrong base: the directory has changed since snapshot \"{}\"; if another "
                       "stream was interrupted, receive that one again",
                       escape_bytes(base->name));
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
  const operation::CreateSnapshot trial{name, 1min, kTrialOrigin};
  QFS_CO_TRY(check_snapshot_result(co_await client.mutate({}, trial), name));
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

backup::SnapshotIdentity make_snapshot_identity(const SnapshotInfo& snapshot) {
  backup::SnapshotIdentity identity{snapshot.name, snapshot.txid, snapshot.create_time};
  if (const std::string suffix = format_root_suffix(kRootInode);
      snapshot.origin.ends_with(suffix) && snapshot.origin != format_progress_origin(kRootInode)) {
    identity.origin = snapshot.origin.substr(0, snapshot.origin.size() - suffix.size());
  }
  return identity;
}

Task<Status> receive_backup(client::Client& client, const backup::Header& header,
                            BackupStream& stream, Location destination, std::string snapshot_name) {
  auto directory = co_await client.query({}, query::GetAttributes{destination});
  if (directory && co_await is_received(client, header, directory->inode, snapshot_name)) {
    // The writer of a pipe would fail if the rest were not read.
    QFS_CO_TRY(co_await client.get_runtime().offload([&] { return skip_records(stream); }));
    const InodeId root = directory->inode;
    const ReceiveLock lock = QFS_CO_TRY(co_await ReceiveLock::lock_directory(client, root));
    if (!co_await is_received(client, header, root, snapshot_name)) {
      co_return make_error(ErrorCode::busy,
                           R"(snapshot "{}" or its directory has changed during this receive)",
                           escape_bytes(snapshot_name));
    }
    co_return co_await delete_progress(client, lock, root, make_staging_name(header, root));
  }
  QFS_CO_TRY(co_await check_snapshot_name(client, snapshot_name));
  if (!header.base && directory.has_error(ErrorCode::not_found)) {
    directory = client::get_result_attributes(
        co_await client.mutate({}, operation::Create{destination, S_IFDIR | S_IRWXU}));
  }
  const InodeId root = QFS_CO_TRY(directory).inode;
  const ReceiveLock lock = QFS_CO_TRY(co_await ReceiveLock::lock_directory(client, root));
  const RecordApplier::Options attempt =
      QFS_CO_TRY(co_await begin_attempt(client, lock, header, root));
  if (const Status status = co_await apply_stream(client, lock, stream, attempt); !status) {
    co_return make_error(status.error().code,
                         "{}; the directory is partly restored: receive the stream again to finish",
                         status.error());
  }
  QFS_CO_TRY(co_await create_snapshot(lock, snapshot_name, format_origin(header.snapshot, root)));
  co_return co_await delete_progress(client, lock, root, attempt.staging_name);
}

}  // namespace quorumfs::cli
