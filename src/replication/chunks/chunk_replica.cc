#include <algorithm>

#include "chunk/chunk_codec.h"
#include "fs/schema/key.h"
#include "replication/chunks/chunk_backfiller.h"
#include "replication/chunks/chunk_reader.h"
#include "replication/chunks/chunk_reclaimer.h"
#include "replication/chunks/chunk_replicator.h"
#include "replication/chunks/chunk_service.h"

namespace quorumfs::replication {
namespace {

static_assert(!fs::is_embedded_segment(SegmentId{chunk::kAlignedSegmentBit}) &&
              fs::is_embedded_segment(SegmentId{chunk::kAlignedSegmentBit - 1}));

constexpr Duration kMinHedgeDelay = 10ms;
constexpr size_t kScrubPageSize = 2048;
constexpr int kScrubRetryCount = 2;
constexpr Duration kScrubRetryInterval = 500ms;
constexpr size_t kMaxProblemCount = 100;

// A slave is the same without a replicator, and is exposed only as a ChunkReplica.
class FullChunkReplica final : public MasterChunkReplica {
 public:
  FullChunkReplica(ChunkEnvironment environment, ChunkOptions options, btree::Tree& tree,
                   ChunkReclaimer::ProposeSeal propose_seal)
      : environment_(environment),
        options_(std::move(options)),
        table_(environment.runtime, tree),
        store_(environment.runtime, environment.disk, "chunks"),
        reader_(environment, store_,
                {.get_sources = [this] { return list_sources(); },
                 .memory_cache_size = options_.memory_cache_size,
                 .minimum_hedge_delay = kMinHedgeDelay,
                 .on_local_failure = [this](ChunkId id) { backfiller_.request_repair(id); }}),
        reclaimer_(environment, table_, store_, std::move(propose_seal)),
        restorer_(
            environment, store_, reader_.get_memory_cache(),
            {.get_sources = [this] { return list_sources(); },
             .get_client_request_count = [this] { return reader_.get_read_count() + write_count_; },
             .write_chunks = std::bind_front(&ChunkReclaimer::write_chunks, &reclaimer_)}),
        backfiller_(environment, table_, store_, restorer_, [this] { return list_sources(); }) {}

  Task<Status> open_replica() {
    QFS_CO_TRY(co_await store_.open_store());
    co_await reclaimer_.start_reclaiming();
    co_await backfiller_.start_backfill();
    co_return {};
  }

  void start_replicator(MasterChunkCallbacks callbacks) {
    replicator_.emplace(environment_, options_.self, std::move(callbacks),
                        std::bind_front(&FullChunkReplica::write_pushed_chunk, this));
  }

  Task<Result<ChunkSlice>> read_slice(ChunkRange range) override {
    return reader_.read_slice(range);
  }

  void append_metrics(std::vector<Metric>& metrics) const override {
    reader_.append_metrics(metrics);
    metrics.emplace_back("chunk_writes_total", write_count_);
    metrics.emplace_back("chunk_backfilled_bytes_total", restorer_.get_fetched_bytes());
    metrics.emplace_back("missing_chunks", backfiller_.get_missing_count());
  }

  void record_transaction(const btree::ChangeSet& changes,
                          std::span<const fs::EmbeddedChunk> embedded_chunks) override {
    store_embedded_chunks(embedded_chunks);
    if (!record_chunk_changes(changes, embedded_chunks) || !record_segment_changes(changes)) {
      // The scans read the malformed record from the tree and report it.
      record_resync();
    }
    backfiller_.record_transaction();
  }

  void record_resync() override {
    backfiller_.request_diff();
    reclaimer_.request_scan();
    if (replicator_) replicator_->close_segment();
  }

  Task<> wait_for_buffer_space() override { return store_.get_buffer().wait_for_space(); }
  Task<> sync_embedded_chunks() override { return store_.sync_buffered_chunks(); }
  void report_checkpoint(Txid txid) override { reclaimer_.report_checkpoint(txid); }
  void retain_chunks(Txid txid) override { reclaimer_.retain_chunks(txid); }
  Task<> wait_for_data(Txid txid) override { return backfiller_.wait_for_data(txid); }
  bool is_data_complete() const override { return backfiller_.is_data_complete(); }

  Task<> scrub_chunks(ScrubProgress& progress) override {
    if (const Status status = co_await scrub_table(progress); !status) {
      add_problem(progress, fmt::format("cannot read the chunk table: {}", status.error()));
    }
    reclaimer_.request_full_scan();
  }

  Task<Result<fs::StoredChunk>> store_chunk(Buffer encoded, MonotonicTime deadline) override {
    return replicator_->store_chunk(std::move(encoded), deadline);
  }

 private:
  static void add_problem(ScrubProgress& progress, std::string problem) {
    if (progress.problems.size() < kMaxProblemCount) {
      progress.problems.push_back(std::move(problem));
    }
  }

  std::vector<NodeDescriptor> list_sources() {
    std::vector<NodeDescriptor> sources = options_.get_sources();
    std::erase_if(sources, [&](const NodeDescriptor& node) {
      return node.id == options_.self || node.role == NodeRole::cache;
    });
    const size_t first_index = environment_.runtime.get_random().draw_index(sources.size());
    std::rotate(sources.begin(), sources.begin() + first_index, sources.end());
    return sources;
  }

  Task<Status> write_pushed_chunk(ChunkReference chunk, Buffer encoded) {
    ++write_count_;
    QFS_CO_TRY(
        co_await backfiller_.track_push(chunk.id, reclaimer_.write_new_chunk(chunk, encoded)));
    // The write bypassed the kernel's cache, and slaves are about to fetch the chunk.
    reader_.get_memory_cache().insert_chunk(chunk, encoded);
    co_return {};
  }

  void store_embedded_chunks(std::span<const fs::EmbeddedChunk> embedded_chunks) {
    write_count_ += embedded_chunks.size();
    std::optional<SegmentId> previous_segment;
    for (const auto& [chunk, encoded] : embedded_chunks) {
      store_.get_buffer().append_chunk(chunk.id, encoded.view());
      const SegmentId segment = chunk.id.segment;
      if (std::exchange(previous_segment, segment) != segment) reclaimer_.record_write(segment);
    }
  }

  Status record_chunk_changes(const btree::ChangeSet& changes,
                              std::span<const fs::EmbeddedChunk> embedded_chunks) {
    const auto get_id = [](const fs::EmbeddedChunk& embedded) { return embedded.chunk.id; };
    for (const auto& [key, value] : fs::select_changes(changes, fs::KeySpace::chunk)) {
      const ChunkId id = QFS_TRY(fs::decode_chunk_key(key));
      if (!value) {
        reclaimer_.record_free(id);
      } else if (!std::ranges::binary_search(embedded_chunks, id, {}, get_id)) {
        const fs::ChunkRecord record = QFS_TRY(fs::decode_chunk_record(key, *value));
        if (record.birth_txid == changes.txid) backfiller_.record_birth(record);
      }
    }
    return {};
  }

  Status record_segment_changes(const btree::ChangeSet& changes) {
    for (const auto& [key, value] : fs::select_changes(changes, fs::KeySpace::segment)) {
      const fs::SegmentRecord segment = QFS_TRY(fs::decode_segment_record(value.value_or("")));
      if (!segment.is_sealed) continue;
      reclaimer_.record_sealed_segment(segment.id);
      if (replicator_ && replicator_->get_open_segment() == segment.id) {
        replicator_->close_segment();
      }
    }
    return {};
  }

  // A source that has just restarted or is briefly busy does not make a chunk lost.
  Task<ChunkRestorer::Outcome> restore_with_retries(std::span<const fs::ChunkRecord> records) {
    constexpr auto kPriority = ChunkRestorer::Priority::background;
    auto outcome = co_await restorer_.restore_chunks(records, kPriority);
    for (int count = 0; count < kScrubRetryCount && !outcome.unavailable.empty(); ++count) {
      co_await environment_.runtime.sleep_for(kScrubRetryInterval);
      auto retried = co_await restorer_.restore_chunks(outcome.unavailable, kPriority);
      retried.fetched_count += outcome.fetched_count;
      outcome = std::move(retried);
    }
    co_return outcome;
  }

  Task<Status> scrub_table(ScrubProgress& progress) {
    const Txid txid = table_.observe_txid();
    co_await backfiller_.wait_until_examined(txid);
    for (ChunkId first;;) {
      auto records = QFS_CO_TRY(co_await table_.list_chunks(first, kScrubPageSize));
      if (records.empty()) co_return {};
      first = chunk::get_next_id(records.back().chunk);
      std::erase_if(records, [&](const auto& record) { return record.birth_txid > txid; });
      const auto outcome = co_await restore_with_retries(records);
      progress.chunk_count += records.size();
      for (const fs::ChunkRecord& record : records) {
        progress.chunk_bytes += record.chunk.stored_size;
      }
      progress.repaired_count += outcome.fetched_count;
      for (const fs::ChunkRecord& record : outcome.unavailable) {
        const ChunkId id = record.chunk.id;
        const auto listed = QFS_CO_TRY(co_await table_.find_chunks({&id, 1}));
        if (listed.empty()) continue;  // It was freed meanwhile.
        add_problem(progress, "no good copy of chunk: " + chunk::format_chunk_id(id));
      }
    }
  }

  const ChunkEnvironment environment_;
  const ChunkOptions options_;
  uint64_t write_count_ = 0;
  ChunkTableReader table_;
  chunk::ChunkStore store_;
  ChunkReader reader_;
  ChunkReclaimer reclaimer_;
  ChunkRestorer restorer_;
  ChunkBackfiller backfiller_;
  std::optional<ChunkReplicator> replicator_;
};

}  // namespace

Task<Result<std::unique_ptr<MasterChunkReplica>>> open_master_chunks(
    ChunkEnvironment environment, ChunkOptions options, btree::Tree& tree,
    MasterChunkCallbacks callbacks) {
  auto replica = std::make_unique<FullChunkReplica>(
      environment, std::move(options), tree,
      [propose = callbacks.propose_command](SegmentId id) { propose(fs::SealSegment{id}); });
  QFS_CO_TRY(co_await replica->open_replica());
  replica->start_replicator(std::move(callbacks));
  co_return std::move(replica);
}

Task<Result<std::unique_ptr<ChunkReplica>>> open_slave_chunks(ChunkEnvironment environment,
                                                              ChunkOptions options,
                                                              btree::Tree& tree) {
  // Each segment of a slave is also on a majority of the masters, which seal it.
  auto replica =
      std::make_unique<FullChunkReplica>(environment, std::move(options), tree, [](SegmentId) {});
  QFS_CO_TRY(co_await replica->open_replica());
  co_return std::move(replica);
}

}  // namespace quorumfs::replication
