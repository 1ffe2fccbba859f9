#include "consensus/log_store.h"

#include "base/log.h"
#include "base/text.h"
#include "consensus/log_limits.h"

namespace quorumfs::consensus {
namespace {

constexpr uint64_t kMaxReadSize = 4 * kMiB;
constexpr uint64_t kMaxSequenceGap = uint64_t{1} << 32;
// Each new log starts at a random sequence, so only the copies of one log are this close.
constexpr uint64_t kMaxFirstSequence = uint64_t{1} << 63;
constexpr uint64_t kMaxCopyDistance = uint64_t{1} << 44;

// A counter that another log has left is no evidence for or against the log at `sequence`.
std::optional<uint64_t> load_own_counter(const RuntimeCounter& counter, uint64_t sequence) {
  const std::optional<uint64_t> value = counter.load();
  if (value && std::max(*value, sequence) - std::min(*value, sequence) > kMaxCopyDistance) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

Task<Result<RecoveredLog>> LogStore::recover_log(Disk& disk, uint64_t log_size, bool bootstraps,
                                                 LogPosition checkpoint) {
  if (log_size < kMinLogSize) {
    co_return make_error(ErrorCode::invalid_argument, "log is too small: log_size={} minimum={}",
                         log_size, kMinLogSize);
  }
  file_ = QFS_CO_TRY(co_await LogFile::open(runtime_, disk));
  RecoveredLog recovered;
  const bool has_superblock = QFS_CO_TRY(co_await read_superblock());
  if (!has_superblock) {
    const bool is_new_cluster = bootstraps && file_->get_allocated_size() == 0;
    superblock_ = {
        .write_sequence = runtime_.get_random().draw_index(kMaxFirstSequence),
        .ring_size = align_down(log_size, kDiskBlockSize),
        .salt = runtime_.get_random()(),
        .is_bootstrapped = is_new_cluster,
        .hard_state = {.disk_state = is_new_cluster ? DiskState::verified : DiskState::stale}};
  }
  file_->set_ring_size(superblock_.ring_size);
  write_sequence_ = superblock_.write_sequence;
  end_ = superblock_.start;
  recovered.hard_state = superblock_.hard_state;
  recovered.log_size = align_down(log_size, kDiskBlockSize);
  recovered.is_bootstrapped = superblock_.is_bootstrapped;
  if (has_superblock) {
    const bool is_intact = co_await replay_batches(recovered.log, checkpoint, /*may_repair=*/true);
    recovered.disk_version = {recovered.hard_state.incarnation, write_sequence_};
    const DiskState disk_state = co_await determine_disk_state(is_intact);
    recovered.hard_state.disk_state = std::max(recovered.hard_state.disk_state, disk_state);
  }
  recovered.log.merge_commit_history(superblock_.commit_history);
  co_await write_superblock(recovered.hard_state, recovered.log.get_commit_history(), 0);
  if (superblock_.ring_size != recovered.log_size) {
    QFS_CO_TRY(co_await resize_ring(disk, recovered.log_size, recovered.log, checkpoint.txid));
  }
  file_->start_preallocation();
  co_return recovered;
}

Task<Result<bool>> LogStore::has_all_entries(Disk& disk, Txid txid) {
  file_ = QFS_CO_TRY(co_await LogFile::open(runtime_, disk));
  const bool has_superblock = QFS_CO_TRY(co_await read_superblock());
  if (!has_superblock) co_return false;
  file_->set_ring_size(superblock_.ring_size);
  write_sequence_ = superblock_.write_sequence;
  end_ = superblock_.start;
  MemoryLog log;
  const bool is_intact = co_await replay_batches(log, /*checkpoint=*/{}, /*may_repair=*/false);
  co_return (is_intact && log.get_base().txid == 0 && log.get_last().txid >= txid);
}

// Replaces the file atomically. Both files end at the same write sequence, so the runtime counter
// matches whichever a crash leaves.
Task<Status> LogStore::resize_ring(Disk& disk, uint64_t ring_size, const MemoryLog& log,
                                   Txid checkpoint_txid) {
  const uint64_t old_size = std::exchange(superblock_.ring_size, ring_size);
  superblock_.start = end_ = {};
  start_points_.clear();
  BufferChain blocks(LogFile::kSlotCount);
  end_txid_ = std::clamp(checkpoint_txid, log.get_base().txid, log.get_commit_txid());
  while (end_.offset == 0 || end_txid_ < log.get_last().txid) {
    const EntryBatch batch = log.read_batch(end_txid_, LogLimits(ring_size).batch_size);
    blocks.push_back(
        encode_batch({write_sequence_, write_sequence_, end_}, batch, superblock_.salt));
    record_batch(*decode_batch_header(blocks.back().view(), superblock_.salt), batch);
    if (is_half_full() || blocks.back().size() > get_max_batch_size()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "log_size is {}, which is too small for the entries since the last "
                           "checkpoint: start and stop the master once with {}",
                           format_size(ring_size), format_size(old_size));
    }
  }
  superblock_.end_offset = end_.offset;
  superblock_.end_txid = end_txid_;
  std::fill_n(blocks.begin(), LogFile::kSlotCount, encode_superblock(superblock_));

  file_.reset();
  QFS_CO_TRY(co_await LogFile::replace_contents(disk, flatten_chain(blocks)));
  file_ = QFS_CO_TRY(co_await LogFile::open(runtime_, disk));
  file_->set_ring_size(ring_size);
  QFS_LOG(info, "resized the log: old_size={} log_size={}", old_size, ring_size);
  co_return {};
}

// Returns false if no slot is intact.
Task<Result<bool>> LogStore::read_superblock() {
  bool is_found = false;
  for (size_t index = 0; index < LogFile::kSlotCount; ++index) {
    const Buffer block = QFS_CO_TRY(co_await file_->read_slot(index));
    const Result<Superblock> superblock = decode_superblock(block.view());
    if (superblock.has_error(ErrorCode::version_mismatch)) co_return superblock.error();
    if (!superblock || superblock->write_sequence < superblock_.write_sequence) continue;
    superblock_ = *superblock;
    slot_index_ = index;
    is_found = true;
  }
  co_return is_found;
}

// Reads the chain of intact batches. Returns false if they or the superblock refer to a missing
// write.
Task<bool> LogStore::replay_batches(MemoryLog& log, LogPosition checkpoint, bool may_repair) {
  bool is_superblock_newest = true;
  Buffer blocks;
  while (has_space()) {
    if (blocks.size() <= get_max_batch_size()) {
      blocks = co_await file_->read_ring(end_.offset, get_read_size());
    }
    const auto header = decode_batch_header(blocks.view(), superblock_.salt);
    if (!header || header->cursor != end_ || !replay_batch(*header, blocks, log)) {
      if (may_repair && co_await repair_last_batch(std::exchange(blocks, {}))) {
        may_repair = false;
        continue;
      }
      if (!co_await skip_damaged_batches(log, checkpoint)) break;
      QFS_LOG(warning, "skipped damaged log entries that the checkpoint holds: end_offset={}",
              end_.offset);
      blocks = {};
      continue;
    }
    if (header->superblock_sequence > superblock_.write_sequence) is_superblock_newest = false;
    const size_t size = get_batch_size(header->payload_size);
    blocks = blocks.slice(size, blocks.size() - size);
  }
  log.mark_durable(log.get_last());
  co_return is_superblock_newest&& end_.offset >= superblock_.end_offset;
}

// `blocks` are those at end_. Rewrites them if they hold the newest write, with one block damaged.
// After a reboot, such a batch would be dropped as torn, although it may have been acknowledged.
Task<bool> LogStore::repair_last_batch(Buffer blocks) {
  const std::optional<Buffer> repaired = reconstruct_batch(
      blocks.view().substr(0, get_max_batch_size() + kDiskBlockSize), superblock_.salt);
  if (!repaired) co_return false;
  const BatchHeader header = *decode_batch_header(repaired->view(), superblock_.salt);
  // A write beyond the end of a truncated file would wait for the preallocation.
  const bool is_allocated = file_->get_allocated_size() >=
                            std::min(superblock_.ring_size, end_.offset + repaired->size());
  if (header.cursor != end_ || header.write_sequence != write_sequence_ + 1 || !is_allocated) {
    co_return false;
  }
  QFS_LOG(warning, "rewriting the damaged or torn last batch of the log: offset={}", end_.offset);
  co_await file_->write_ring(end_.offset, *repaired);
  co_return true;
}

// Moves end_ past the batch there if the state at `checkpoint` replaces all entries up to the new
// end. Returns false otherwise, as at the end of an intact log.
Task<bool> LogStore::skip_damaged_batches(MemoryLog& log, LogPosition checkpoint) {
  const Buffer blocks = co_await file_->read_ring(end_.offset, get_read_size());
  for (size_t offset = 0; offset < blocks.size(); offset += kDiskBlockSize) {
    const Buffer rest = blocks.slice(offset, blocks.size() - offset);
    const auto header = decode_batch_header(rest.view(), superblock_.salt);
    if (!header || header->cursor.offset != end_.offset + offset || header->cursor == end_)
      continue;
    // An earlier recovery has discarded such a batch.
    if (header->cursor.offset >= superblock_.end_offset &&
        header->write_sequence <= superblock_.write_sequence) {
      break;
    }
    const Result<EntryBatch> batch = decode_batch(*header, rest);
    if (!batch) continue;
    if (batch->previous.txid > checkpoint.txid) break;
    log.reset(batch->previous);
    end_ = header->cursor;
    co_return true;
  }
  if (end_.offset >= superblock_.end_offset || superblock_.end_txid == 0 ||
      superblock_.end_txid > checkpoint.txid) {
    co_return false;
  }
  log.reset(checkpoint);
  end_ = {superblock_.end_offset};
  end_txid_ = checkpoint.txid;
  co_return true;
}

Status LogStore::replay_batch(const BatchHeader& header, const Buffer& blocks, MemoryLog& log) {
  const EntryBatch batch = QFS_TRY(decode_batch(header, blocks));
  if (!log.contains(batch.previous)) log.reset(batch.previous);
  QFS_TRY(log.merge_batch(batch));
  record_batch(header, batch);
  return {};
}

Task<uint64_t> LogStore::find_highest_sequence() {
  uint64_t sequence = write_sequence_;
  const uint64_t size = std::min(file_->get_allocated_size(), superblock_.ring_size);
  for (uint64_t offset = 0; offset < size; offset += kMaxReadSize) {
    const Buffer blocks = co_await file_->read_ring(offset, std::min(kMaxReadSize, size - offset));
    for (std::string_view rest = blocks.view(); !rest.empty(); rest.remove_prefix(kDiskBlockSize)) {
      const auto header = decode_batch_header(rest, superblock_.salt);
      if (header) sequence = std::max(sequence, header->write_sequence);
    }
  }
  co_return sequence;
}

Task<DiskState> LogStore::determine_disk_state(bool is_intact) {
  const std::optional<uint64_t> counter = load_own_counter(counter_, write_sequence_);
  const uint64_t recovered_sequence = write_sequence_;
  // The process may have ended between a write and the update of the counter.
  if (is_intact && (counter == recovered_sequence || counter == recovered_sequence - 1)) {
    counter_.store(recovered_sequence);
    co_return DiskState::verified;
  }
  const uint64_t highest_sequence = co_await find_highest_sequence();
  // After a random gap, no other copy of this disk matches the counter.
  write_sequence_ = highest_sequence + runtime_.get_random().draw_index(kMaxSequenceGap);
  // One more write is a torn tail. A write after that one proves that it had completed.
  if (is_intact && !counter && highest_sequence <= recovered_sequence + 1) {
    co_return DiskState::unverified;
  }
  if (superblock_.hard_state.disk_state != DiskState::stale) {
    QFS_LOG(warning,
            "the log is damaged or an older copy: write_sequence={} highest_sequence={} "
            "runtime_counter={} end_offset={}",
            recovered_sequence, highest_sequence, counter.value_or(0), end_.offset);
  }
  co_return DiskState::stale;
}

Task<> LogStore::write_batch(const EntryBatch& batch) {
  const Buffer blocks = encode_batch({.write_sequence = write_sequence_ + 1,
                                      .superblock_sequence = superblock_.write_sequence,
                                      .cursor = end_},
                                     batch, superblock_.salt);
  QFS_ASSERT(has_space() && blocks.size() <= get_max_batch_size(), "size={} used_size={}",
             blocks.size(), get_used_size());
  const bool has_parity_space = get_used_size() + blocks.size() < superblock_.ring_size;
  const Buffer written_blocks = has_parity_space ? append_parity_block(blocks) : blocks;
  co_await file_->write_ring(end_.offset, written_blocks);
  record_batch(*decode_batch_header(blocks.view(), superblock_.salt), batch);
  advance_counter();
}

void LogStore::advance_counter() {
  if (superblock_.hard_state.disk_state != DiskState::stale) counter_.store(write_sequence_);
}

void LogStore::record_batch(const BatchHeader& header, const EntryBatch& batch) {
  while (!start_points_.empty() && start_points_.back().previous_txid >= batch.previous.txid) {
    start_points_.pop_back();
  }
  if (header.cursor != superblock_.start) {
    start_points_.push_back({header.cursor, batch.previous.txid});
  }
  record_commit(batch.commit_txid);
  write_sequence_ = std::max(write_sequence_, header.write_sequence);
  end_ = get_cursor_after(header);
  end_txid_ = batch.get_last_txid();
}

Task<> LogStore::write_superblock(HardState hard_state, CommitHistory commit_history,
                                  Txid checkpoint_txid) {
  const Semaphore::Permit permit = co_await slot_mutex_.acquire();
  while (can_release_space(checkpoint_txid)) {
    superblock_.start = start_points_.front().cursor;
    start_points_.pop_front();
  }
  QFS_ASSERT(hard_state.term >= superblock_.hard_state.term, "term={} stored_term={}",
             hard_state.term, superblock_.hard_state.term);
  const bool was_stale = superblock_.hard_state.disk_state == DiskState::stale;
  superblock_.hard_state = std::move(hard_state);
  if (was_stale) advance_counter();
  superblock_.write_sequence = ++write_sequence_;
  superblock_.commit_history = std::move(commit_history);
  superblock_.end_offset = end_.offset;
  superblock_.end_txid = end_txid_;
  slot_index_ = (slot_index_ + 1) % LogFile::kSlotCount;
  co_await file_->write_slot(slot_index_, encode_superblock(superblock_));
  advance_counter();
}

Task<uint64_t> LogStore::repair_superblocks() {
  const Semaphore::Permit permit = co_await slot_mutex_.acquire();
  uint64_t repaired_count = 0;
  for (size_t index = 0; index < LogFile::kSlotCount; ++index) {
    const Buffer block = (co_await file_->read_slot(index)).value_or(Buffer());
    const Result<Superblock> stored = decode_superblock(block.view());
    if (stored && (index != slot_index_ || stored->write_sequence == superblock_.write_sequence)) {
      continue;
    }
    QFS_LOG(warning, "rewriting a damaged superblock of the log: index={}", index);
    co_await file_->write_slot(index, encode_superblock(superblock_));
    ++repaired_count;
  }
  co_return repaired_count;
}

Task<bool> LogStore::find_damaged_batch() {
  const uint64_t end_offset = end_.offset;
  Buffer blocks;
  for (RingCursor cursor = reported_damage_end_; cursor.offset < end_offset;) {
    // Released space may have been overwritten, also during the read.
    if (cursor.offset <= superblock_.start.offset && cursor != superblock_.start) {
      cursor = superblock_.start;
      blocks = {};
    } else if (blocks.size() < get_max_batch_size()) {
      blocks = co_await file_->read_ring(cursor.offset, get_read_size());
    } else if (const auto header = decode_batch_header(blocks.view(), superblock_.salt);
               header && header->cursor == cursor && decode_batch(*header, blocks)) {
      const size_t size = get_batch_size(header->payload_size);
      blocks = blocks.slice(size, blocks.size() - size);
      cursor = get_cursor_after(*header);
    } else {
      QFS_LOG(warning, "the log has a damaged batch: offset={}", cursor.offset);
      reported_damage_end_ = end_;
      co_return true;
    }
  }
  co_return false;
}

bool LogStore::can_release_space(Txid checkpoint_txid) const {
  // The checkpoint may be ahead of the disk, whose last entries may then never have committed.
  return !start_points_.empty() &&
         start_points_.front().previous_txid <= std::min(checkpoint_txid, commit_txid_);
}

bool LogStore::has_space() const {
  return get_used_size() + get_max_batch_size() <= superblock_.ring_size;
}

uint64_t LogStore::get_read_size() const {
  return std::min(kMaxReadSize, align_down(superblock_.ring_size / 2, kDiskBlockSize));
}

uint64_t LogStore::get_max_batch_size() const {
  // The additional block covers the encoding around the commands of a full entry.
  return get_batch_size(LogLimits(superblock_.ring_size).batch_size + kDiskBlockSize);
}

}  // namespace quorumfs::consensus
