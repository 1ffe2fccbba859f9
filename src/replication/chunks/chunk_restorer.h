#pragma once

#include "replication/chunks/background_pacer.h"
#include "replication/chunks/chunk_fetcher.h"
#include "replication/chunks/chunk_inventory.h"

namespace quorumfs::replication {

// Makes chunks durable in the local store: verifies the copy that is on the disk, or else fetches
// one. Backfill, repair and scrub all use it, and it records each result in the inventory.
class ChunkRestorer {
 public:
  using RecordSpan = std::span<const fs::ChunkRecord>;

  // The BackgroundPacer limits background work.
  enum class Priority : uint8_t { foreground, background };

  struct Outcome {
    uint64_t fetched_count = 0;
    std::vector<fs::ChunkRecord> unavailable;  // No source returned a good copy.
  };

  using WriteChunks = std::function<Task<Status>(std::vector<chunk::EncodedChunk>)>;

  // Called for each chunk as soon as the inventory has its result.
  using OnExamined = std::function<void(const fs::ChunkRecord&)>;

  ChunkRestorer(Runtime& runtime, chunk::ChunkStore& store, ChunkInventory& inventory,
                ChunkFetcher& fetcher, BackgroundPacer& pacer, WriteChunks write_chunks)
      : runtime_(runtime),
        store_(store),
        inventory_(inventory),
        fetcher_(fetcher),
        pacer_(pacer),
        write_chunks_(std::move(write_chunks)) {}

  // `records` are sorted by ID.
  Task<Outcome> restore_chunks(RecordSpan records, Priority priority);

  // The same for unexamined chunks. It reads none that the inventory has recorded as held since,
  // and none that no earlier process can have written.
  Task<Outcome> backfill_chunks(RecordSpan records, Priority priority, OnExamined on_examined);

  // Reads the chunks but fetches none, so it needs no disk space. Returns those without a good
  // local copy. It leaves the unexamined chunks to backfill.
  Task<std::vector<fs::ChunkRecord>> verify_chunks(RecordSpan records);

  uint64_t get_fetched_count() const { return fetched_count_; }

  // An upper bound of the disk space that the writes in progress need.
  uint64_t get_pending_write_size() const { return pending_write_size_; }

 private:
  using Records = std::vector<fs::ChunkRecord>;

  struct Job {
    RecordSpan remaining;
    Priority priority = Priority::foreground;
    OnExamined on_examined = [](const fs::ChunkRecord&) {};
    bool is_read_only = false;
    bool trusts_inventory = false;
    absl::flat_hash_set<SegmentId> empty_segments;  // Apart from the chunks that are held.
    Outcome outcome;
    Semaphore fetch_order{1};  // Keeps the progress in the order of the records.
  };

  Task<Outcome> run_job(Job& job);
  Task<> restore_batches(Job& job);
  Task<> restore_batch(RecordSpan records, Job& job);
  void record_held(const fs::ChunkRecord& record, const Job& job, uint64_t reset_count);
  Task<Records> find_missing_chunks(RecordSpan records, Job& job);
  Task<> fetch_in_order(const Records& records, Job& job);
  Task<> fetch_and_write(Records records, Semaphore::Permit space, Job& job);
  Task<Result<Records>> write_copies(const Records& records, std::vector<Buffer> copies, Job& job);

  Runtime& runtime_;
  chunk::ChunkStore& store_;
  ChunkInventory& inventory_;
  ChunkFetcher& fetcher_;
  BackgroundPacer& pacer_;
  const WriteChunks write_chunks_;
  uint64_t fetched_count_ = 0;
  uint64_t pending_write_size_ = 0;
};

}  // namespace quorumfs::replication
