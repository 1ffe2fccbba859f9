// Stores the entries and the hard state, and judges at start whether the disk can be trusted.
//
// Writes run one at a time and carry consecutive sequence numbers, so only the newest can be torn.
// The runtime counter follows the sequence, which exposes an older copy of the disk and damage to
// the newest acknowledged write. A stale disk leaves the counter alone: it needs no evidence
// against itself, and may be an empty mount point in place of the disk that the counter describes.
#pragma once

#include "base/semaphore.h"
#include "consensus/log_file.h"
#include "consensus/log_format.h"
#include "consensus/recovered_log.h"

namespace quorumfs::consensus {

class LogStore {
 public:
  LogStore(Runtime& runtime, RuntimeCounter& counter) : runtime_(runtime), counter_(counter) {}

  // Reads or creates the log, and persists its disk state. `bootstraps` applies only to an empty
  // disk. An existing log is resized to `log_size`. Damage to the entries up to `checkpoint`, which
  // the state holds durably, is harmless. Call it once, before any other method.
  Task<Result<RecoveredLog>> recover_log(Disk& disk, uint64_t log_size, bool bootstraps,
                                         LogPosition checkpoint = {});

  // Returns whether the log on `disk` holds every entry from the first to `txid`. Writes nothing.
  // Call it instead of recover_log, and no other method afterward.
  Task<Result<bool>> has_all_entries(Disk& disk, Txid txid);

  // Replaces the entries after batch.previous, or all entries if the log lacks that position.
  // Requires has_space() and a batch within LogLimits::batch_size.
  Task<> write_batch(const EntryBatch& batch);

  // Writes its first two arguments, and releases the space of the entries up to `checkpoint_txid`.
  Task<> write_superblock(HardState hard_state, CommitHistory commit_history, Txid checkpoint_txid);

  // Both may run beside the writes. The first rewrites the damaged superblocks, and returns their
  // number. The second reads the live batches, and reports each damage once.
  Task<uint64_t> repair_superblocks();
  Task<bool> find_damaged_batch();

  // Reports that the stored entries up to `txid` have committed, which a full log cannot learn
  // from a further batch.
  void record_commit(Txid txid) { commit_txid_ = std::max(commit_txid_, txid); }

  bool has_space() const;
  bool is_half_full() const { return get_used_size() >= superblock_.ring_size / 2; }
  bool can_release_space(Txid checkpoint_txid) const;
  uint64_t get_write_sequence() const { return write_sequence_; }

 private:
  // A batch from which recovery can start.
  struct StartPoint {
    RingCursor cursor;
    Txid previous_txid = 0;
  };

  Task<Result<bool>> read_superblock();
  Task<bool> replay_batches(MemoryLog& log, LogPosition checkpoint, bool may_repair);
  Task<bool> repair_last_batch(Buffer blocks);
  Task<bool> skip_damaged_batches(MemoryLog& log, LogPosition checkpoint);
  Task<Status> resize_ring(Disk& disk, uint64_t ring_size, const MemoryLog& log,
                           Txid checkpoint_txid);
  Status replay_batch(const BatchHeader& header, const Buffer& blocks, MemoryLog& log);
  Task<uint64_t> find_highest_sequence();
  Task<DiskState> determine_disk_state(bool is_intact);
  void advance_counter();
  void record_batch(const BatchHeader& header, const EntryBatch& batch);
  uint64_t get_used_size() const { return end_.offset - superblock_.start.offset; }
  uint64_t get_read_size() const;
  uint64_t get_max_batch_size() const;

  Runtime& runtime_;
  RuntimeCounter& counter_;
  std::unique_ptr<LogFile> file_;
  Superblock superblock_;
  size_t slot_index_ = 0;  // Of superblock_.
  uint64_t write_sequence_ = 0;
  RingCursor end_;
  RingCursor reported_damage_end_;
  Semaphore slot_mutex_{1};
  std::deque<StartPoint> start_points_;  // After superblock_.start, ascending.
  Txid end_txid_ = 0;                    // Of the last entry before end_.
  Txid commit_txid_ = 0;                 // Of the stored entries.
};

}  // namespace quorumfs::consensus
