#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/semaphore.h"
#include "chunk/segment.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs::chunk {

std::string get_segment_path(std::string_view directory, SegmentId id);
Task<Result<absl::btree_set<SegmentId>>> list_segment_ids(Disk& disk, std::string directory);

// The segment files in one directory, of which a bounded number stays open. A write waits while the
// disk is full. Any other failure of a write or a sync aborts the process.
class SegmentFiles {
 public:
  // Files that are in use or have unsynced writes are not closed.
  static constexpr size_t kMaxIdleFileCount = 256;

  SegmentFiles(Runtime& runtime, Disk& disk, std::string directory)
      : runtime_(runtime), disk_(disk), directory_(std::move(directory)) {}

  // Finds the existing files. Call it first.
  Task<Status> load_segment_ids();
  const absl::btree_set<SegmentId>& get_segment_ids() const { return segment_ids_; }
  std::string get_path(SegmentId id) const { return get_segment_path(directory_, id); }

  // Fails with not_found if the file is missing or too short. The range need not be aligned.
  Task<Result<Buffer>> read_range(ChunkId begin, size_t size);

  // Creates the file if necessary. `begin` and `data` have the segment's alignment.
  Task<> write_range(ChunkId begin, BufferChain data);

  // Makes the completed writes durable, those of an earlier process too. Concurrent calls share one
  // fdatasync.
  Task<> sync_segment(SegmentId id);

  // Makes the completed writes of this process durable.
  Task<> sync_written_segments();

  Task<Status> punch_hole(ChunkId begin, uint64_t size);

  // Concurrent writes to the segment are discarded or create it again.
  Task<Status> remove_segment(SegmentId id);

 private:
  // Each includes the ones before it.
  enum class Access : uint8_t { none, read, sync, write };

  struct Segment {
    std::shared_ptr<File> file;
    Access access = Access::none;
    uint64_t last_use_number = 0;
    uint64_t write_number = 0;
    uint64_t synced_write_number = 0;
    Semaphore name_mutex{1};
    Semaphore sync_mutex{1};
  };

  std::shared_ptr<Segment> acquire_segment(SegmentId id);
  void close_idle_files();
  Task<Result<std::shared_ptr<File>>> open_file(SegmentId id, Access access);
  Task<Status> try_write(ChunkId begin, BufferChain data);
  Task<Status> check_free_space(uint64_t write_size);

  Runtime& runtime_;
  Disk& disk_;
  const std::string directory_;
  absl::btree_set<SegmentId> segment_ids_;
  absl::btree_map<SegmentId, std::shared_ptr<Segment>> open_segments_;
  uint64_t use_count_ = 0;
  uint64_t writable_size_ = 0;  // Until the free space is measured again.
};

}  // namespace quorumfs::chunk
