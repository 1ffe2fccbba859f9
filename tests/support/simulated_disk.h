#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <set>

#include "io/disk.h"
#include "support/sparse_bytes.h"

namespace quorumfs {

class SimulatedMachine;

struct LatencyRange {
  Duration minimum;
  Duration maximum;

  Duration draw_latency(Random& random) const { return random.draw_duration(minimum, maximum); }
};

// A disk with a volatile cache. Operations complete in random order.
class SimulatedDisk : public Disk {
 public:
  // The contents of every file, by path.
  using Image = std::map<std::string, SparseBytes>;

  struct Statistics {
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
  };

  explicit SimulatedDisk(SimulatedMachine& machine) : machine_(machine) {}

  Future<Result<std::shared_ptr<File>>> open_file(std::string path, OpenOptions options) override;
  Future<Status> remove_file(std::string path) override;
  Future<Status> rename_file(std::string source, std::string destination) override;
  Future<Result<std::vector<std::string>>> list_directory(std::string directory) override;
  Future<Result<DiskSpace>> get_space() override;

  void set_latency(LatencyRange latency) { latency_ = latency; }

  // Reads and writes of file data, recognized by their size, then run one at a time at this rate.
  void set_transfer_rate(uint64_t bytes_per_second) { transfer_rate_ = bytes_per_second; }

  // No operation completes while the disk is stalled.
  void set_stalled(bool is_stalled);
  bool is_stalled() const { return is_stalled_; }

  // A write that would allocate beyond `capacity` fails with no_space.
  void set_capacity(uint64_t capacity) { capacity_ = capacity; }

  // Each read, write and sync fails with io_error with this probability. A failed sync drops the
  // writes that it covers from stable storage, as Linux does.
  void set_error_probability(double probability) { error_probability_ = probability; }

  // Whether buffered reads still return the writes that a failed sync dropped, until a power loss.
  // They do on ext4 and XFS. Direct reads never do.
  void set_keeps_pages_after_failed_sync(bool keeps_pages) { keeps_pages_ = keeps_pages; }

  // The block that holds `offset` fails each read, and each write of only a part of it, with
  // io_error, until it is overwritten whole or released.
  void fail_sector(const std::string& path, uint64_t offset);

  // Returns the durable contents: a crash-consistent copy of the disk.
  Image save_image() const;

  // Returns what a program that copies the files would read.
  Image save_cached_image() const;

  // Replaces all files while no process runs. An empty image wipes the disk.
  void restore_image(const Image& image);

  // Like restore_image for the paths that satisfy `is_selected`, so it removes those that `image`
  // lacks. A running process keeps the files that it has open, as after unlink(2).
  void restore_files(const Image& image, absl::FunctionRef<bool(const std::string&)> is_selected);
  void unlink_file(const std::string& path) { files_.erase(path); }

  // Inverts one bit of the byte at `offset`, in the cache and on stable storage.
  void flip_bit(const std::string& path, uint64_t offset);

  std::vector<std::string> list_paths() const;
  const SparseBytes& get_contents(const std::string& path) const { return files_.at(path)->cached; }
  uint64_t get_allocated_size() const;
  const Statistics& get_statistics() const { return statistics_; }

 private:
  friend class SimulatedMachine;
  class OpenFile;

  struct Modification {
    enum class Kind : uint8_t { write, punch_hole, truncate };

    void apply_to(SparseBytes& contents) const;

    Kind kind = Kind::write;
    uint64_t offset = 0;
    uint64_t size = 0;
    Buffer data;
    bool is_durable = false;
  };

  struct FileState {
    void add_modification(Modification modification);
    SparseBytes get_flushable_contents() const;
    Status check_sectors(uint64_t offset, uint64_t size) const;
    Status replace_failed_sectors(const Modification& modification);

    SparseBytes cached;
    SparseBytes synced;
    std::deque<Modification> modifications;  // Those in `cached` and not in `synced`, in order.
    uint64_t synced_count = 0;
    bool has_dropped_pages = false;  // `cached` holds writes that will never reach `synced`.
    std::set<uint64_t> failed_block_offsets;
  };

  struct PendingWrite {
    std::shared_ptr<FileState> file;
    Modification modification;
  };

  // Runs `operation` after the disk's latency and any stall, unless the process crashes first.
  template <typename Operation>
  auto submit_operation(Operation operation, size_t size = 0) -> Future<decltype(operation())>;
  void schedule_completion(absl::AnyInvocable<void()> completion, size_t size = 0);

  Future<Status> submit_modification(std::shared_ptr<FileState> file, Modification modification,
                                     absl::AnyInvocable<void()> on_completion = {});
  Status draw_io_error();
  void abandon_operations();
  void discard_unsynced_writes();

  SimulatedMachine& machine_;
  LatencyRange latency_{50us, 500us};
  uint64_t transfer_rate_ = 0;
  MonotonicTime idle_time_;
  uint64_t capacity_ = 1024 * kGiB;
  double error_probability_ = 0;
  bool keeps_pages_ = false;
  bool is_stalled_ = false;
  Statistics statistics_;
  std::map<std::string, std::shared_ptr<FileState>> files_;
  // Files whose removal a power loss may undo. A durable change of any name ends that.
  std::map<std::string, std::shared_ptr<FileState>> removed_files_;
  std::map<uint64_t, PendingWrite> pending_writes_;
  std::vector<absl::AnyInvocable<void()>> stalled_completions_;
};

}  // namespace quorumfs
