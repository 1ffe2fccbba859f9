#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/data/file_reader.h"
#include "client/fetch/prefetch_plan.h"

namespace quorumfs::client {

// Fetches directories and the data of files ahead of the callers. A listing, or a second miss in
// one directory, starts that, and the use of what was fetched continues it.
//
// It spends a credit of bytes that only use can earn, so it moves at most three times the bytes
// that the same calls would have needed without it, apart from a small initial credit. Walks that
// the callers have listed earn faster. See journal/fetching-ahead.md.
class Prefetcher final : private PlanContext {
 public:
  class Source {
   public:
    virtual ~Source() = default;

    // See PlanContext.
    virtual bool is_tracked(InodeId inode) = 0;
    virtual bool may_fetch(InodeId directory) = 0;
    virtual uint64_t get_listing_offset(InodeId directory) = 0;

    // Sends `query`, and caches the answer.
    virtual Task<Result<std::vector<FetchedInode>>> fetch_inodes(query::FetchInodes query) = 0;
  };

  Prefetcher(Runtime& runtime, InodeCache& cache, FileReader& reader, Source& source);

  // `child` is zero if the name is absent.
  void record_lookup_hit(InodeId directory, InodeId child);

  // Returns how much of the file's data the query for this name should request.
  uint32_t record_lookup_miss(InodeId directory, std::string_view name);
  void record_lookup_answer(std::span<const FetchedInode> inodes);

  void record_listing(InodeId directory, size_t entry_count, bool is_miss);

  // A lease now covers `directory`, whose earlier misses were not recorded.
  void record_coverage(InodeId directory, bool is_walked);

  // For a read at the start of `file`.
  void record_read(const Attributes& file);

  // True if the entries or data of `inode` are in flight, and worth waiting for.
  bool is_arriving(InodeId inode);

  // Returns once they have arrived, or after a short timeout.
  Task<> wait_for_arrival(InodeId inode);

 private:
  // The walks that only need names and attributes, and those that read files, advance separately.
  struct Stream {
    const bool includes_data;
    DirectoryCursor position{};
    int64_t countdown = 0;       // The hits until the next plan.
    size_t follow_up_count = 0;  // The plans that finished batches have caused since a caller did.
    size_t skipped_plan_count = 0;  // The plans to omit, because the last one found nothing.
  };

  bool is_tracked(InodeId inode) override { return source_.is_tracked(inode); }
  bool may_fetch(InodeId directory) override { return source_.may_fetch(directory); }
  uint64_t get_listing_offset(InodeId directory) override {
    return source_.get_listing_offset(directory);
  }
  bool is_in_flight(InodeId inode) const override { return pending_inodes_.contains(inode); }
  bool needs_data(const Attributes& file) override { return reader_.needs_data(file); }

  void record_hit(uint64_t credit, size_t inode_count);
  void record_miss(uint64_t credit);
  void add_credit(uint64_t size);
  void enter_directory(InodeId directory);
  void record_step(const CachedInode& directory, uint64_t& last_offset, uint64_t offset);
  bool count_miss(CachedInode& directory);
  void count_hits(Stream& stream, DirectoryCursor position, size_t hit_count);
  void start_batch(Stream& stream);
  Task<> run_batch(Stream& stream, query::FetchInodes query, int64_t reserved_credit);
  uint64_t mark_unused(const query::FetchInodes& query, std::span<const FetchedInode> inodes);

  Runtime& runtime_;
  InodeCache& cache_;
  FileReader& reader_;
  Source& source_;
  const PlanLimits limits_;

  int64_t credit_;           // In bytes.
  size_t wasted_count_ = 0;  // The fetched inodes that no hits have made up for.
  MonotonicTime last_use_time_;
  WalkOrder order_;
  Stream metadata_stream_{.includes_data = false};
  Stream data_stream_{.includes_data = true};
  size_t recent_read_count_ = 0;    // Of the first reads of files since the last pause.
  size_t unread_lookup_count_ = 0;  // The files that missed since the last of those.
  absl::flat_hash_set<InodeId> pending_inodes_;
  size_t batch_count_ = 0;  // In flight.
  Notifier batch_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
