#pragma once

#include <span>

#include "base/task_scope.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs::consensus {

// The blocks of the log file: two superblock slots, then a ring. Writes are durable when they
// return. They wait while the disk is full, and any other failure ends the process.
class LogFile {
 public:
  static constexpr size_t kSlotCount = 2;

  static Task<Result<std::unique_ptr<LogFile>>> open(Runtime& runtime, Disk& disk);

  // Replaces the file, which must be closed, atomically and durably.
  static Task<Status> replace_contents(Disk& disk, Buffer blocks);

  LogFile(Runtime& runtime, std::shared_ptr<File> file, uint64_t file_size);

  // Call it before any use of the ring.
  void set_ring_size(uint64_t ring_size) { ring_size_ = ring_size; }

  // Fills the rest of the ring with zeros in the background. That reserves its space, and later
  // writes change no filesystem metadata.
  void start_preallocation() { tasks_.spawn(preallocate_ring()); }
  uint64_t get_allocated_size() const { return allocated_size_; }

  // Returns no bytes if the slot is unreadable, and fails if both are.
  Task<Result<Buffer>> read_slot(size_t index);

  // Ring offsets wrap around. Blocks that are missing or unreadable are returned as zeros.
  Task<Buffer> read_ring(uint64_t offset, size_t size);

  Task<> write_slot(size_t index, Buffer block);
  Task<> write_ring(uint64_t offset, Buffer blocks);

 private:
  Task<> read_blocks(uint64_t file_offset, std::span<char> output);
  Task<> write_blocks(uint64_t file_offset, Buffer blocks);
  Task<> preallocate_ring();

  Runtime& runtime_;
  const std::shared_ptr<File> file_;
  uint64_t ring_size_ = 0;
  uint64_t allocated_size_;  // Of the ring.
  Notifier allocation_grew_;
  TaskScope tasks_;
};

}  // namespace quorumfs::consensus
