#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/future.h"
#include "base/result.h"
#include "base/units.h"

namespace quorumfs {

// An open file. No call blocks, the destructor included. Operations start at once, run concurrently
// in no particular order, and finish even if the File or their Future is destroyed.
//
// Power loss may drop, reorder or tear (at 512-byte boundaries) any write that is not yet durable.
class File {
 public:
  // Runs on another thread, so it must own all that it uses. It is destroyed on the caller's
  // thread.
  using BlockFunction = absl::AnyInvocable<void(std::span<char> bytes)>;

  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file. Holes read as zeros.
  virtual Future<Result<Buffer>> read(uint64_t offset, size_t size) = 0;

  virtual Future<Status> write(uint64_t offset, BufferChain data) = 0;

  // Like write, but `data` is durable on completion (RWF_DSYNC). Other writes are not affected.
  virtual Future<Status> write_durably(uint64_t offset, BufferChain data) = 0;

  // A direct read and write that keep the work on their bytes off the event loop. `consume`
  // receives the bytes of a successful read, and `produce` fills the `size` bytes to write.
  virtual Future<Status> read_block(uint64_t offset, size_t size, BlockFunction consume) = 0;
  virtual Future<Status> write_block(uint64_t offset, size_t size, BlockFunction produce) = 0;

  // Makes the operations that completed before this call durable (fdatasync).
  virtual Future<Status> sync() = 0;

  // Zeroes a range and releases the whole blocks in it. Keeps the file size.
  virtual Future<Status> punch_hole(uint64_t offset, uint64_t size) = 0;

  virtual Future<Status> truncate(uint64_t size) = 0;
  virtual Future<Result<uint64_t>> get_size() = 0;
  virtual Future<Result<uint64_t>> get_allocated_size() = 0;
};

struct OpenOptions {
  // Creates the file and its parent directories if they are missing, and makes the names durable.
  bool create = false;
  // Bypasses the kernel's page cache. Offsets and sizes must be multiples of kDiskBlockSize, and so
  // must the address of each written Buffer (Buffer::allocate_aligned).
  bool direct = false;
  // For a file that stays open and is overwritten in place. Opening waits until the writes of a
  // dead process have ended and no other File holds it exclusively. While it is open, the process
  // aborts if another program removes or replaces it.
  bool is_exclusive = false;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  std::optional<uint64_t> available_inode_count;  // Absent if the filesystem has no fixed number.
};

// How long the oldest unfinished operation of each kind has been running.
struct DiskDelays {
  Duration read{};
  Duration write{};
};

// One directory tree that belongs to one node. Paths are relative to it.
class Disk {
 public:
  virtual ~Disk() = default;

  // Fails with not_found if the file is missing and options.create is false.
  virtual Future<Result<std::shared_ptr<File>>> open_file(std::string path,
                                                          OpenOptions options) = 0;

  // The removal may be undone by a power loss.
  virtual Future<Status> remove_file(std::string path) = 0;

  // Replaces `destination` atomically and durably.
  virtual Future<Status> rename_file(std::string source, std::string destination) = 0;

  // Returns the sorted names in `directory`, or none if it is missing.
  virtual Future<Result<std::vector<std::string>>> list_directory(std::string directory) = 0;

  virtual Future<Result<DiskSpace>> get_space() = 0;

  virtual DiskDelays get_delays() { return {}; }
};

// A counter outside the data directory that survives a process crash but not a reboot. A master
// compares it with its disk to detect an old copy of that disk. Neither call does I/O.
class RuntimeCounter {
 public:
  virtual ~RuntimeCounter() = default;

  // Returns nullopt if no value was stored since the machine booted.
  virtual std::optional<uint64_t> load() const = 0;
  virtual void store(uint64_t value) = 0;
};

}  // namespace quorumfs
