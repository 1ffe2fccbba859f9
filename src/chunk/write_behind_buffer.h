#pragma once

#include <deque>

#include "base/task_scope.h"
#include "chunk/segment_files.h"

namespace quorumfs::chunk {

// Collects adjacent chunks of packed segments and writes them in the background.
class WriteBehindBuffer {
 public:
  static constexpr size_t kMaxSize = 64 * kMiB;

  WriteBehindBuffer(Runtime& runtime, SegmentFiles& files);

  // Copies `encoded`, even if the buffer is full.
  void append_chunk(ChunkId id, std::string_view encoded);

  // Returns the bytes of `chunk` if they have not reached their file yet.
  std::optional<Buffer> find_chunk(const ChunkReference& chunk) const;

  bool has_segment(SegmentId id) const;
  size_t get_size() const { return size_; }
  bool is_full() const { return size_ >= kMaxSize; }
  Task<> wait_for_space();

  // Returns once the chunks that were appended before this call have reached their files.
  Task<> wait_until_written();

 private:
  struct Run {
    ChunkId begin;
    Buffer storage;
    size_t size = 0;
    bool is_being_written = false;
  };

  bool can_extend_last_run(ChunkId id, size_t size) const;
  Task<> write_runs();

  Runtime& runtime_;
  SegmentFiles& files_;
  std::deque<Run> runs_;
  size_t size_ = 0;
  uint64_t written_run_count_ = 0;
  Notifier run_added_;
  Notifier run_written_;
  TaskScope tasks_;
};

}  // namespace quorumfs::chunk
