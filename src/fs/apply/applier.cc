#include "fs/apply/applier.h"

#include "btree/block_pool.h"
#include "fs/apply/command_execution.h"
#include "fs/operations/inodes.h"
#include "fs/operations/totals.h"
#include "fs/queries/query.h"
#include "fs/schema/data_destination.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/term_starts.h"

namespace quorumfs::fs {
namespace {

// Larger caches are dropped between two entries.
constexpr size_t kMaxCachedDirectoryCount = 4096;
constexpr size_t kMaxCachedLeaseSummaryCount = 57'000;  // Fills a table of 2^16 slots.
constexpr size_t kMaxCachedSessionCount = 32'768;

// After a miss, this many further commands run speculatively, so that their misses load with it.
constexpr size_t kPrefetchCommandCount = 256;

// The directories of this many commands load into the CPU cache together.
constexpr size_t kPrefetchGroupSize = 16;

// Record accesses between two yields; about half a millisecond.
constexpr size_t kSliceAccessCount = 2048;

// The entry's checksum has been verified, so a command that does not decode is from a newer build.
Result<std::vector<Command>> decode_commands(const consensus::LogEntry& entry) {
  std::vector<Command> commands;
  commands.reserve(entry.commands.size());
  for (const Buffer& encoded : entry.commands) {
    Decoder decoder(encoded);
    decoder.read(commands.emplace_back());
    if (const Status status = decoder.check_complete(); !status) {
      return make_error(ErrorCode::version_mismatch,
                        "a committed command needs a newer build: txid={}: {}", entry.position.txid,
                        status.error());
    }
    if (const auto* raise = std::get_if<RaiseSemanticsVersion>(&commands.back().body)) {
      QFS_TRY(check_semantics_version(raise->version));
    }
  }
  return commands;
}

Result<Volume> read_volume(btree::RecordSource& source) {
  Reader reader(source);
  const Volume volume = reader.read_volume();
  QFS_TRY(reader.get_status());
  return volume;
}

// Applies all of `entry` but its commands.
Status begin_entry(Transaction& transaction, const consensus::LogEntry& entry) {
  Volume& volume = transaction.get_volume();
  if (transaction.has_semantics(2) && entry.position.term != volume.position.term) {
    transaction.put_value(make_term_start_key(entry.position.txid), entry.position);
  }
  volume.position = entry.position;
  if (volume.inode_count == 0) {
    volume.time = entry.timestamp;
    QFS_TRY(create_root_directory(transaction));
  }
  if (entry.membership) {
    const Key key(KeySpace::membership);
    transaction.erase_blob(key, transaction.find_blob(key).value_or("").size());
    transaction.put_blob(key, encode_to_string(*entry.membership));
    volume.membership_epoch = entry.membership->epoch;
  }
  if (volume.journal.fresh_delta_count < kMaxFreshDeltaCount) return {};
  return settle_next_shard(transaction);
}

void prefetch_commands(Transaction& transaction, std::span<const Command> commands) {
  const size_t max_access_count = transaction.get_access_count() + kSliceAccessCount;
  for (const Command& command : commands.first(std::min(commands.size(), kPrefetchCommandCount))) {
    if (transaction.get_access_count() < max_access_count) {
      collect_misses(transaction, command.body);
    }
  }
}

void prefetch_directories(PathCache& path_cache, const DecodedRecords& records,
                          std::span<const Command> commands) {
  absl::InlinedVector<PathCursor, kPrefetchGroupSize> cursors;
  const auto add_cursor = [&](const auto& operation) {
    if constexpr (requires { operation.location; }) {
      cursors.push_back({operation.location.base, operation.location.path});
    } else if constexpr (requires { operation.source; }) {
      cursors.push_back({operation.source.base, operation.source.path});
    }
  };
  for (const Command& command : commands.first(std::min(commands.size(), kPrefetchGroupSize))) {
    const auto* mutation = std::get_if<ClientMutation>(&command.body);
    if (mutation != nullptr) std::visit(add_cursor, mutation->operation);
  }
  prefetch_paths(path_cache, cursors);
  for (const PathCursor& cursor : cursors) {
    records.directories.prefetch_value(cursor.directory);
    records.lease_summaries.prefetch_value(cursor.directory);
  }
  for (const PathCursor& cursor : cursors) {  // prefetch_value loads only the first cache line.
    const auto* bytes =
        reinterpret_cast<const char*>(records.directories.find_value(cursor.directory));
    if (bytes == nullptr) continue;
    for (ptrdiff_t offset = sizeof(Inode); offset > 0; offset -= btree::kCacheLineSize) {
      __builtin_prefetch(bytes + offset);
    }
  }
}

Task<Result<std::vector<CommandResult>>> run_commands(const Applier::Yield& yield,
                                                      Transaction& transaction,
                                                      PathCache& path_cache,
                                                      const DecodedRecords& records,
                                                      ResultTable& result_table, WallTime timestamp,
                                                      std::span<const Command> commands) {
  std::vector<CommandResult> results;
  results.reserve(commands.size());
  size_t slice_end = kSliceAccessCount;
  while (!commands.empty()) {
    if (results.size() % kPrefetchGroupSize == 0) {
      prefetch_directories(path_cache, records, commands);
    }
    OperationResult result = run_command(transaction, result_table, timestamp, commands[0].body);
    if (transaction.has_misses()) {
      prefetch_commands(transaction, commands.subspan(1));
      QFS_CO_TRY(co_await transaction.load_misses());
      continue;
    }
    results.push_back({commands[0].tag, std::move(result), transaction.take_awaited_claim()});
    commands = commands.subspan(1);
    if (transaction.get_access_count() >= slice_end) {
      slice_end = transaction.get_access_count() + kSliceAccessCount;
      co_await yield();
    }
  }
  co_return results;
}

std::vector<WrittenAnchors> list_written_anchors(std::span<const Command> commands,
                                                 std::span<const CommandResult> results) {
  std::vector<WrittenAnchors> anchors;
  for (size_t index = 0; index < commands.size(); ++index) {
    const auto* mutation = std::get_if<ClientMutation>(&commands[index].body);
    const OperationResult& result = results[index].result;
    if (mutation == nullptr || mutation->anchors.empty() || !result) continue;
    const DataDestination destination = get_data_destination(*mutation);
    const InodeId file = result->attributes ? result->attributes->inode : destination.file;
    anchors.push_back({file, destination.offset.value_or(result->offset), mutation->anchors});
  }
  return anchors;
}

}  // namespace

struct Applier::Caches {
  Txid txid = 0;  // The transaction whose outcome they show.
  DecodedRecords records;
  ResultTable results;
};

Applier::Applier(Yield yield, SourceOpener open_source)
    : yield_(std::move(yield)), open_source_(std::move(open_source)) {}

Applier::Applier(Runtime& runtime, SourceOpener open_source)
    : Applier([&runtime]() -> Task<> { co_await runtime.yield(); }, std::move(open_source)) {}

Applier::~Applier() = default;

void Applier::discard_caches() {
  caches_.reset();
  path_cache_.reset_txid(open_source_(kNewestRoot)->get_txid());
}

Task<Result<consensus::AppliedState>> Applier::load_applied_state() {
  discard_caches();
  const auto source = open_source_(kNewestRoot);
  volume_ = QFS_CO_TRY(co_await btree::run_read(*source, [&] { return read_volume(*source); }));
  co_return co_await btree::run_read(*source, [&] { return read_applied_state(*source); });
}

Task<Result<AppliedEntry>> Applier::apply_entry(const consensus::LogEntry& entry) {
  const auto source = open_source_(kNewestRoot);
  QFS_ASSERT(entry.position.txid == source->get_txid() + 1, "entry_txid={} tree_txid={}",
             entry.position.txid, source->get_txid());
  const std::vector<Command> commands = QFS_CO_TRY(decode_commands(entry));
  // The caches hold uncommitted writes until the end, so a failure must destroy them.
  std::unique_ptr<Caches> caches = std::move(caches_);
  if (!caches || caches->txid != source->get_txid()) caches = std::make_unique<Caches>();
  if (path_cache_.get_txid() != source->get_txid()) path_cache_.reset_txid(source->get_txid());

  const Volume volume =
      QFS_CO_TRY(co_await btree::run_read(*source, [&] { return read_volume(*source); }));
  Overlay overlay(*source);
  Transaction transaction(overlay, caches->records, path_cache_, volume, open_source_);
  QFS_CO_TRY(co_await btree::run_read(overlay, [&] {
    transaction.roll_back();
    return begin_entry(transaction, entry);
  }));
  transaction.set_savepoint();

  std::vector<CommandResult> results =
      QFS_CO_TRY(co_await run_commands(yield_, transaction, path_cache_, caches->records,
                                       caches->results, entry.timestamp, commands));
  QFS_CO_TRY(transaction.get_status());
  caches->results.flush_results(transaction);
  append_totals_journal(transaction);

  AppliedEntry applied = transaction.take_effects();
  volume_ = transaction.get_volume();
  applied.anchors = list_written_anchors(commands, results);
  applied.results = std::move(results);
  applied.follow_up_count = std::ranges::count_if(commands, [](const Command& command) {
    return std::holds_alternative<RunFollowUp>(command.body);
  });
  path_cache_.advance_txid();
  caches->txid = entry.position.txid;
  caches->records.directories.limit_size(kMaxCachedDirectoryCount);
  caches->records.lease_summaries.limit_size(kMaxCachedLeaseSummaryCount);
  if (caches->records.sessions.get_size() <= kMaxCachedSessionCount) caches_ = std::move(caches);
  co_return applied;
}

}  // namespace quorumfs::fs
