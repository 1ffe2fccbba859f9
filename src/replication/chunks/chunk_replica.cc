#include <algorithm>

#include "chunk/chunk_codec.h"
#include "fs/schema/key.h"
#include "replication/chunks/chunk_backfiller.h"
#include "replication/chunks/chunk_prover.h"
#include "replication/chunks/chunk_reader.h"
#include "replication/chunks/chunk_reclaimer.h"
#include "replication/chunks/chunk_repairer.h"
#include "replication/chunks/chunk_replicator.h"
#include "replication/chunks/chunk_service.h"
#include "replication/chunks/embedded_admission.h"
#include "replication/chunks/majority_proof.h"
#include "replication/chunks/remote_reclaimer.h"

namespace quorumfs::replication {
namespace {

static_assert(!fs::is_embedded_segment(SegmentId{chunk::kAlignedSegmentBit}) &&
              fs::is_embedded_segment(SegmentId{chunk::kAlignedSegmentBit - 1}));
static_assert(fs::kEmbeddedSegmentSize == chunk::kPackedSegmentSize);

constexpr Duration kMinHedgeDelay = 10ms;

Task<> notify_after(Task<> task, Notifier& finished) {
  co_await task;
  finished.notify_all();
}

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
                 .get_local_state = std::bind_front(&FullChunkReplica::get_local_state, this),
                 .merge_copies = std::bind_front(&FullChunkReplica::merge_copies, this),
                 .on_local_failure = [this](ChunkId id) { repairer_.request_repair(id); },
                 .on_served = [this](Duration latency) { record_client_latency(latency); }}),
        reclaimer_(environment, table_, store_, std::move(propose_seal)),
        remote_reclaimer_(
            environment, tree, store_, reclaimer_, [this] { return list_sources(); },
            options_.is_live),
        inventory_(environment, table_, store_),
        fetcher_(environment, table_, store_, inventory_, reader_.get_memory_cache(),
                 {.list_sources = [this] { return list_backfill_sources(); },
                  .on_local_failure = [this](ChunkId id) { repairer_.request_repair(id); }}),
        copy_counter_(environment, store_, inventory_, fetcher_),
        pacer_(environment, [this] { return list_sources(); }),
        restorer_(environment.runtime, store_, inventory_, fetcher_, pacer_,
                  std::bind_front(&ChunkReclaimer::write_chunks, &reclaimer_)),
        backfiller_(environment.runtime, {table_, store_, inventory_, restorer_, copy_counter_},
                    options_.is_live,
                    std::bind_front(&FullChunkReplica::record_found_segment, this)),
        repairer_(environment.runtime, table_, inventory_, restorer_,
                  std::bind_front(&FullChunkReplica::is_disk_full, this)) {}

  Task<Status> open_replica() {
    QFS_CO_TRY(co_await store_.open_store());
    co_await inventory_.open_inventory([this] { backfiller_.restart_backfill(); });
    co_await reclaimer_.start_reclaiming();
    backfiller_.start_backfill();
    repairer_.start_repairs();
    co_return {};
  }

  void start_replicator(MasterChunkCallbacks callbacks) {
    majority_proof_.emplace(environment_, inventory_, store_, options_.self,
                            callbacks.get_membership);
    prover_.emplace(environment_, options_.self,
                    ChunkProver::Parts{table_, store_, inventory_,
                                       [this](ChunkId id) { repairer_.request_repair(id); }},
                    callbacks);
    replicator_.emplace(environment_, options_.self, std::move(callbacks),
                        std::bind_front(&FullChunkReplica::write_pushed_chunk, this));
  }

  Task<Result<ChunkSlice>> read_slice(ChunkRange range) override {
    return reader_.read_slice(range);
  }

  Task<> report_read_progress(const PeerIdentity& client) override {
    return reader_.report_progress(client);
  }

  void append_metrics(std::vector<Metric>& metrics) const override {
    reader_.append_metrics(metrics);
    metrics.emplace_back("chunk_writes_total", write_count_);
    metrics.emplace_back("chunk_backfilled_bytes_total", fetcher_.get_fetched_bytes());
    const ChunkBackfiller::Backlog backlog = backfiller_.get_backlog();
    metrics.emplace_back("missing_chunks",
                         backlog.chunk_count + inventory_.get_unavailable_chunks().size());
    metrics.emplace_back("missing_bytes", backlog.size + inventory_.get_unavailable_bytes());
    metrics.emplace_back("backfill_remaining_seconds",
                         to_seconds(backfiller_.estimate_remaining_time().value_or(0s)));
    metrics.emplace_back("background_limit_bytes", pacer_.get_limit());
    // To a node that is behind, a chunk that the others have freed looks the same.
    metrics.emplace_back("lost_chunks", options_.is_live() ? inventory_.get_lost_count() : 0);
    metrics.emplace_back("unreleased_chunks", reclaimer_.get_backlog_count());
    metrics.emplace_back("segment_files", store_.get_files().get_segments().size());
    metrics.emplace_back("unproven_segments", inventory_.get_unproven_segments().size());
  }

  void record_client_latency(Duration latency) override { pacer_.record_client_latency(latency); }

  void record_transaction(const btree::ChangeSet& changes,
                          std::span<const fs::EmbeddedChunk> embedded_chunks) override {
    if (changes.txid == omitted_txid_) embedded_chunks = {};
    store_embedded_chunks(embedded_chunks);
    const Result<BirthCounts> birth_counts = record_chunk_changes(changes, embedded_chunks);
    if (!birth_counts || !record_segment_changes(changes, *birth_counts)) {
      // The scans read the malformed record from the tree and report it.
      record_resync();
    }
    backfiller_.record_transaction();
  }

  void record_resync() override {
    backfiller_.request_diff();
    reclaimer_.request_scan();
    if (replicator_) replicator_->get_allocator().close_segments();
  }

  Task<> wait_for_buffer_space() override {
    const Txid txid = table_.observe_txid() + 1;
    if (co_await admission_.admit_transaction(txid,
                                              majority_proof_ ? &*majority_proof_ : nullptr)) {
      co_await store_.get_buffer().wait_for_space();
    } else {
      omitted_txid_ = txid;
    }
  }

  Task<> sync_embedded_chunks() override { return store_.sync_buffered_chunks(); }
  void report_checkpoint(Txid txid) override { reclaimer_.report_checkpoint(txid); }
  void set_reserved_sizes(chunk::ReservedSizes sizes) override {
    reserved_size_ = sizes.for_missing_chunks;
    store_.get_files().set_reserved_sizes(sizes);
    admission_.set_reserved_sizes(sizes);
    remote_reclaimer_.set_disk_exhausted(sizes.is_exhausted);
  }
  uint64_t get_unwritten_size() const override {
    return backfiller_.get_queued_size() + store_.get_buffer().get_size();
  }
  void retain_chunks(Txid txid) override { reclaimer_.retain_chunks(txid); }

  Task<> wait_for_data(Txid txid) override {
    while (inventory_.get_complete_txid() < txid || !inventory_.get_unproven_segments().empty()) {
      co_await inventory_.get_progress_notifier().wait();
    }
    co_await store_.sync_buffered_chunks();
  }

  Task<> wait_for_acknowledged_data(Txid txid) override {
    if (inventory_.get_secured_txid() >= txid) co_return;
    Notifier finished;
    TaskScope tasks;
    tasks.spawn(notify_after(wait_until_secured(txid), finished));
    tasks.spawn(notify_after(majority_proof_->wait_for_proof(txid), finished));
    co_await finished.wait();
  }

  bool is_data_complete() const override {
    return backfiller_.is_up_to_date() && inventory_.get_unavailable_chunks().empty() &&
           inventory_.get_unproven_segments().empty();
  }

  Task<> scrub_chunks(ScrubProgress& progress) override {
    co_await repairer_.scrub_chunks(progress);
    reclaimer_.request_full_scan();
  }

  Task<Result<fs::StoredChunk>> store_chunk(std::shared_ptr<chunk::ArrivingChunk> data,
                                            Duration timeout) override {
    return replicator_->store_chunk(std::move(data), timeout);
  }

  Task<Result<uint64_t>> prove_chunk(ChunkReference chunk) override {
    return prover_->prove_chunk(chunk);
  }

  Task<> report_store_progress(const PeerIdentity& client) override {
    return environment_.server.report_queue_progress(
        client, [this] { return replicator_->get_stall_time(); });
  }

  std::shared_ptr<chunk::ArrivingChunk> receive_chunk(const PeerIdentity& client,
                                                      Buffer prefix) override {
    return replicator_->get_receiver().receive_chunk(client, {}, std::move(prefix));
  }

 private:
  using BirthCounts = absl::flat_hash_map<SegmentId, uint64_t>;

  Task<> wait_until_secured(Txid txid) {
    while (inventory_.get_secured_txid() < txid) co_await inventory_.get_progress_notifier().wait();
  }

  Task<bool> is_disk_full() {
    const uint64_t size = restorer_.get_pending_write_size() + store_.get_buffer().get_size();
    if (size == 0) co_return false;
    chunk::SpaceBudget budget(environment_.disk);
    const Status status = co_await budget.admit_write(size, reserved_size_);
    co_return status.has_error(ErrorCode::no_space);
  }

  Task<ChunkReader::LocalState> get_local_state(ChunkId id) {
    using enum ChunkReader::LocalState;
    const auto records = co_await table_.find_chunks({&id, 1});
    if (records && records->empty()) co_return freed;
    const bool is_held = records && inventory_.is_held(records->front());
    co_return is_held ? held : incomplete;
  }

  Task<Result<Buffer>> merge_copies(ChunkReference chunk) {
    const auto records = QFS_CO_TRY(co_await table_.find_chunks({&chunk.id, 1}));
    if (records.empty() || records.front().chunk != chunk) co_return ErrorCode::not_found;
    const std::vector<Buffer> copies = QFS_CO_TRY(co_await fetcher_.fetch_chunks(records));
    QFS_CO_TRY(chunk::verify_chunk(copies.front().view(), chunk));
    co_return copies.front();
  }

  std::optional<std::vector<NodeDescriptor>> list_backfill_sources() {
    if (options_.get_sources().empty()) return std::nullopt;
    std::vector<NodeDescriptor> sources = list_sources();
    std::ranges::copy(options_.fallback_sources, std::back_inserter(sources));
    return sources;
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

  Task<Status> write_pushed_chunk(ChunkReference chunk, chunk::ArrivingChunk& data) {
    ++write_count_;
    QFS_CO_TRY(co_await backfiller_.track_push(chunk, reclaimer_.write_new_chunk(chunk, data)));
    // The write bypassed the kernel's cache, and slaves are about to fetch the chunk.
    reader_.get_memory_cache().insert_chunk(chunk, data.get_prefix());
    co_return {};
  }

  void store_embedded_chunks(std::span<const fs::EmbeddedChunk> embedded_chunks) {
    write_count_ += embedded_chunks.size();
    std::optional<SegmentId> previous_segment;
    for (const auto& [chunk, encoded] : embedded_chunks) {
      store_.get_buffer().append_chunk(chunk.id, encoded.view());
      admission_.record_write(encoded.size());
      const SegmentId segment = chunk.id.segment;
      if (std::exchange(previous_segment, segment) != segment) reclaimer_.record_write(segment);
    }
  }

  Result<BirthCounts> record_chunk_changes(const btree::ChangeSet& changes,
                                           std::span<const fs::EmbeddedChunk> embedded_chunks) {
    BirthCounts birth_counts;
    const auto get_id = [](const fs::EmbeddedChunk& embedded) { return embedded.chunk.id; };
    for (const auto& [key, value] : fs::select_changes(changes, fs::KeySpace::chunk)) {
      const ChunkId id = QFS_TRY(fs::decode_chunk_key(key));
      if (!value) {
        reclaimer_.record_free(id);
        inventory_.forget_unavailable(id);
        continue;
      }
      if (!std::ranges::binary_search(embedded_chunks, id, {}, get_id)) {
        const fs::ChunkRecord record = QFS_TRY(fs::decode_chunk_record(key, *value));
        if (record.birth_txid != changes.txid) continue;
        backfiller_.record_birth(record);
      }
      ++birth_counts[id.segment];
    }
    return birth_counts;
  }

  Status record_segment_changes(const btree::ChangeSet& changes, const BirthCounts& birth_counts) {
    const std::vector<fs::SegmentState> states = QFS_TRY(fs::list_changed_segments(changes));
    for (const fs::SegmentState& state : states) {
      const fs::SegmentRecord& segment = state.record;
      inventory_.record_segment_change(segment.id, state.get_birth_bound());
      backfiller_.record_segment_change(segment);
      // A segment without older chunks gets its stamps while an earlier gap is still open.
      const auto births = birth_counts.find(segment.id);
      if (births != birth_counts.end() && births->second == segment.chunk_count) {
        inventory_.record_examined(segment.id, {0, changes.txid - 1}, inventory_.get_reset_count());
      }
      if (replicator_) replicator_->get_allocator().record_segment_change(segment);
      if (segment.is_sealed) {
        reclaimer_.record_sealed_segment(segment.id);
      } else if (segment.generation > 0 && births != birth_counts.end()) {
        // The pushes may have arrived while this node still saw the previous seal.
        reclaimer_.record_write(segment.id);
      }
    }
    return {};
  }

  void record_found_segment(const fs::SegmentRecord& segment) {
    if (replicator_) replicator_->get_allocator().update_candidate(segment);
  }

  const ChunkEnvironment environment_;
  const ChunkOptions options_;
  uint64_t write_count_ = 0;
  uint64_t reserved_size_ = 0;  // What a write of a missing chunk must leave available.
  ChunkTableReader table_;
  chunk::ChunkStore store_;
  ChunkReader reader_;
  ChunkReclaimer reclaimer_;
  RemoteReclaimer remote_reclaimer_;
  EmbeddedAdmission admission_{environment_, store_};
  Txid omitted_txid_ = 0;  // The embedded chunks of this transaction are not stored.
  ChunkInventory inventory_;
  ChunkFetcher fetcher_;
  ChunkCopyCounter copy_counter_;
  BackgroundPacer pacer_;
  ChunkRestorer restorer_;
  ChunkBackfiller backfiller_;
  ChunkRepairer repairer_;
  std::optional<MajorityProof> majority_proof_;
  std::optional<ChunkProver> prover_;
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
