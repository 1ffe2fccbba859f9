#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <span>

#include "base/semaphore.h"
#include "base/task_scope.h"
#include "chunk/segment_map.h"
#include "chunk/segment_stamp.h"
#include "chunk/space_budget.h"
#include "io/runtime.h"

namespace quorumfs::chunk {

std::string get_segment_path(std::string_view directory, SegmentId id, SegmentLayout layout);
Task<Result<absl::btree_set<SegmentId>>> list_segment_ids(Disk& disk, std::string directory,
                                                          SegmentLayout layout);

enum class ReadPath : uint8_t {
  cached,
  // Opens the file by its name and bypasses the page cache, which may hold pages that a failed sync
  // dropped. Only such a read shows what a restart would find.
  uncached,
};

// The segment files in one directory, of which a bounded number stays open. A failure of a write or
// a sync aborts the process, unless the disk is full.
class SegmentFiles {
 public:
  // Files that are in use or have unsynced writes are not closed.
  static constexpr size_t kMaxIdleFileCount = 256;

  struct Segment {
    SegmentLayout layout = SegmentLayout::framed;
    bool is_stamp_loaded = false;
    bool is_map_lost = false;   // The last read of a compacted file's map found no valid copy.
    bool is_modified = false;   // It may have received chunks since directory version 2.
    bool is_new = false;        // This process has created it.
    Txid provisional_txid = 0;  // Of the stamp that load_stamp has disregarded.
    std::optional<SegmentStamp> stamp;
  };

  // `layout` is that of new files. With `bare`, no stamp is read or written.
  SegmentFiles(Runtime& runtime, Disk& disk, std::string directory, SegmentLayout layout)
      : runtime_(runtime), disk_(disk), directory_(std::move(directory)), layout_(layout) {}

  // Finds the existing files. Call it first. If their stamps take long to read, it returns without
  // some of them, but never without that of a bare file. Any use of a file loads its stamp first.
  Task<Status> load_segments();
  Task<> wait_for_stamps();
  const absl::btree_map<SegmentId, Segment>& get_segments() const { return segments_; }
  std::string get_path(SegmentId id) const;

  // A loss is the discovery that a file may no longer hold what was written to it: it was removed,
  // replaced, truncated or damaged. Its stamp is forgotten before the handler runs.
  void set_loss_handler(std::function<void()> handler) { on_loss_ = std::move(handler); }
  uint64_t get_loss_count() const { return loss_count_; }

  // Reads the stamps of the named files again, and records a loss for each that has regressed.
  Task<> check_stamps(std::span<const SegmentId> ids);

  // Replaces the stamp durably. The chunks that it covers must be durable. Fails with `retry` if
  // get_loss_count no longer returns `loss_count`, at which the caller knew that.
  Task<Status> write_stamp(SegmentId id, SegmentStamp stamp, uint64_t loss_count);

  // Fails with not_found if the file is missing or too short. The range need not be aligned.
  Task<Result<Buffer>> read_range(ChunkId begin, size_t size, ReadPath path);

  // Returns false if the range of a bare file is written in every block, or is unreadable. A copy
  // that read a part of the range before it was written has zeros there.
  Task<bool> may_be_unwritten(ChunkId begin, size_t size);

  // Creates the file if necessary. `begin` and `data` have the segment's alignment. Waits while the
  // disk is full. `may_use_reserve` is for a write that a checkpoint waits for.
  Task<> write_range(ChunkId begin, BufferChain data, bool may_use_reserve = false);

  // The same for a chunk that no transaction refers to yet, but fails with no_space and never
  // waits.
  Task<Status> write_new_range(ChunkId begin, BufferChain data);

  // Makes the completed writes durable, those of an earlier process too. Concurrent calls share one
  // fdatasync.
  Task<> sync_segment(SegmentId id);

  // Makes the completed writes of this process durable.
  Task<> sync_written_segments();

  Task<Status> punch_hole(ChunkId begin, uint64_t size);

  // True if the file's stamp says that the segment is sealed and whole.
  bool is_final(SegmentId id) const;
  Task<Result<uint64_t>> get_allocated_size(SegmentId id);

  // Atomically replaces the final file of a packed segment by one with only the ranges of `map`.
  // Fails with `retry` if the segment is written or lost meanwhile. Calls must not overlap.
  Task<Status> compact_segment(SegmentId id, const SegmentMap& map);

  // Removes what a crash during compact_segment has left.
  Task<Status> remove_compaction_file();

  // Concurrent writes to the segment are discarded or create it again.
  Task<Status> remove_segment(SegmentId id);

  // Writes leave `sizes` of the disk free, so that checkpoints, and with
  // them the release of deleted data, still work on a full disk.
  void set_reserved_sizes(ReservedSizes sizes);

  // Makes later operations open the file by its name again.
  void close_file(SegmentId id);

 private:
  static constexpr size_t kConcurrentStampReadCount = 32;

  // Each includes the ones before it.
  enum class Access : uint8_t { none, read, sync, write };

  using CachedMap = std::shared_ptr<std::optional<SegmentMap>>;  // Filled at its first use.

  struct OpenFile {
    std::shared_ptr<File> file;
    SegmentLayout layout = SegmentLayout::framed;
    CachedMap map;  // Null unless the file is compacted.
  };

  struct ActiveSegment {
    OpenFile open_file;
    Access access = Access::none;
    CachedMap map;
    bool has_bad_blocks = false;
    uint64_t sized_generation = 0;  // `open_file` is long enough for it.
    uint64_t last_use_number = 0;
    uint64_t started_write_count = 0;
    uint64_t finished_write_count = 0;
    uint64_t write_number = 0;
    uint64_t synced_write_number = 0;
    Semaphore name_mutex{1};
    Semaphore sync_mutex{1};
    Semaphore stamp_mutex{1};
  };

  std::shared_ptr<ActiveSegment> acquire_segment(SegmentId id);
  std::string get_path(SegmentId id, SegmentLayout layout) const;
  void close_idle_files();
  Task<Status> load_stamps(std::vector<SegmentId> ids);
  Task<> load_remaining_stamps(std::vector<SegmentId> ids);
  Task<Status> load_stamp(SegmentId id);
  Task<Status> remove_files(SegmentId id);
  Task<Status> extend_file(SegmentId id, const OpenFile& opened, uint64_t generation);
  Task<Result<OpenFile>> open_file(SegmentId id, Access access);
  Task<Result<OpenFile>> open_uncached_file(SegmentId id);
  Task<Result<OpenFile>> open_existing_file(SegmentId id, bool is_direct);
  Task<Result<OpenFile>> create_file(SegmentId id);
  Task<> check_stamp(SegmentId id);
  void record_loss(SegmentId id, std::string_view cause);
  Task<Status> try_write(ChunkId begin, BufferChain data, uint64_t reserved_size);
  Task<Status> write_to_file(ChunkId begin, BufferChain data);
  Task<Status> write_compacted_file(SegmentId id, const SegmentMap& map);
  std::string get_compaction_path() const { return directory_ + "/compaction.tmp"; }
  Task<const SegmentMap*> load_map(SegmentId id, const OpenFile& opened);
  Task<Result<Buffer>> read_file(const OpenFile& opened, ChunkId begin, size_t size,
                                 uint64_t alignment);
  Task<bool> clear_unreadable_block(SegmentId id, File& file, uint64_t offset);
  Task<Status> probe_other_blocks(SegmentId id, uint64_t offset);

  Runtime& runtime_;
  Disk& disk_;
  const std::string directory_;
  const SegmentLayout layout_;
  absl::btree_map<SegmentId, Segment> segments_;
  absl::btree_map<SegmentId, std::shared_ptr<ActiveSegment>> active_segments_;
  absl::btree_set<std::string> replaced_paths_;  // Of files that could not be opened.
  std::function<void()> on_loss_;
  uint64_t loss_count_ = 0;
  uint64_t use_count_ = 0;
  ReservedSizes reserved_sizes_;
  SpaceBudget space_budget_{disk_};
  bool is_loading_stamps_ = false;
  bool is_start_waiting_ = false;
  Status load_status_;
  Notifier stamps_loaded_;
  TaskScope tasks_;
};

}  // namespace quorumfs::chunk
