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

// Records that depend on each other, and on no other record of their phase.
struct RecordGroup {
  std::vector<backup::Record> records;
  RecordApplier::Selection selection;
};

struct RecordBatch {
  std::vector<RecordGroup> groups;  // The first one continues the last one of the previous batch.
  bool ends_phase = false;
};

template <typename... Alternatives>
bool holds_any(const backup::Record& record) {
  return (std::holds_alternative<Alternatives>(record) || ...);
}

Result<RecordBatch> read_batch(BackupStream& stream) {
  RecordBatch batch{std::vector<RecordGroup>(1)};
  const uint64_t end_offset = stream.get_offset() + kMaxBatchSize;
  for (size_t count = 0; count < kMaxBatchRecordCount && stream.get_offset() < end_offset;
       ++count) {
    backup::Record record = QFS_TRY(stream.read_record());
    batch.ends_phase = holds_any<backup::Barrier>(record);
    if (batch.ends_phase) break;
    if (holds_any<backup::DeclareDirectory, backup::RemoveLink, backup::DetachLink,
                  backup::SelectFile>(record)) {
      batch.groups.emplace_back();
    }
    batch.groups.back().records.push_back(std::move(record));
  }
  return batch;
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
  if (expected == nullptr)
    co_return Error{ErrorCode::corruption, "the backup stream has no trailer"};
  const auto totals = QFS_CO_TRY(co_await client.query({}, query::GetDirectoryTotals{{root}}));
  if (backup::make_trailer(totals) == *expected) co_return {};
  co_return make_error(ErrorCode::corruption,
                       "the totals differ from the sender's: byte_count={} (expected {}) "
                       "file_count={} (expected {}) directory_count={} (expected {})",
                       totals.byte_count, expected->byte_count, totals.file_count,
                       expected->file_count, totals.directory_count, expected->directory_count);
}

Task<Status> apply_stream(client::Client& client, BackupStream& stream, InodeId root,
                          Txid base_txid) {
  Runtime& runtime = client.get_runtime();
  RecordApplier applier(client, root, base_txid);
  QFS_CO_TRY(co_await applier.create_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // Removals.
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // Links and files.
  QFS_CO_TRY(co_await applier.remove_staging_directory());
  QFS_CO_TRY(co_await apply_phase(runtime, applier, stream));  // The metadata of directories.
  co_return co_await verify_totals(client, stream, root);
}

// The creation time, in nanoseconds, tells apart equal txids of different clusters.
std::string format_origin(const backup::SnapshotIdentity& snapshot, InodeId root) {
  return fmt::format("txid={} create_time={} root={}", snapshot.txid,
                     snapshot.create_time.time_since_epoch().count(), root);
}

// Returns the txid of the snapshot in which `root` is the stream's base, or zero for a full stream.
Task<Result<Txid>> check_base(client::Client& client, const backup::Header& header, InodeId root) {
  const auto totals = QFS_CO_TRY(co_await client.query({}, query::GetDirectoryTotals{{root}}));
  if (!header.base) {
    const auto page = QFS_CO_TRY(co_await client.query({}, query::ListDirectory{{root}}));
    if (page.entries.empty()) co_return 0;
    co_return Error{ErrorCode::not_empty, "a full stream needs an empty directory"};
  }
  const auto snapshots = QFS_CO_TRY(co_await list_all_snapshots(client));
  const auto base =
      std::ranges::find(snapshots, format_origin(*header.base, root), &SnapshotInfo::origin);
  if (base == snapshots.end()) {
    co_return make_error(ErrorCode::not_found,
                         R"(wrong base: the stream needs the received snapshot "{}" (created {}))",
                         escape_bytes(header.base->name), format_time(header.base->create_time));
  }
  if (totals.last_change_txid <= base->txid) co_return base->txid;
  co_return make_error(ErrorCode::invalid_argument,
                       R"(wrong base: the directory has changed since snapshot "{}")",
                       escape_bytes(base->name));
}

}  // namespace

Task<Status> receive_backup(client::Client& client, const backup::Header& header,
                            BackupStream& stream, Location destination, std::string snapshot_name) {
  // A trial finds a wrong credential, and a name that is invalid or in use, before any change.
  operation::CreateSnapshot create{.name = snapshot_name, .lifetime = 1min};
  if (const auto trial = co_await client.mutate({}, create); !trial) {
    co_return make_error(trial.error().code, R"(cannot create snapshot "{}": {})",
                         escape_bytes(snapshot_name), trial.error());
  }
  co_await release_temporary_snapshot(client, snapshot_name);

  auto directory = co_await client.query({}, query::GetAttributes{destination});
  if (!header.base && directory.has_error(ErrorCode::not_found)) {
    directory = client::get_result_attributes(
        co_await client.mutate({}, operation::Create{destination, S_IFDIR | S_IRWXU}));
  }
  const InodeId root = QFS_CO_TRY(directory).inode;
  const Txid base_txid = QFS_CO_TRY(co_await check_base(client, header, root));
  if (const Status status = co_await apply_stream(client, stream, root, base_txid); !status) {
    co_return make_error(status.error().code, "{}; the directory is partly restored",
                         status.error());
  }
  create = {.name = snapshot_name, .origin = format_origin(header.snapshot, root)};
  QFS_CO_TRY(co_await client.mutate({}, create));
  co_return {};
}

}  // namespace quorumfs::cli
