#include "io/local_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <deque>
#include <map>

#include "base/log.h"
#include "io/blocking_io.h"
#include "io/io_ring.h"
#include "io/root_directory.h"
#include "io/transfer_thread.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxThreadsPerPool = 32;
constexpr Duration kNameCheckInterval = 500ms;

// The start times of the operations that have not finished.
class PendingOperations {
 public:
  explicit PendingOperations(EventLoop& loop) : loop_(loop) {}

  template <typename T>
  Future<T> track_operation(Future<T> future) {
    if (operations_.size() >= max_count_) remove_finished_operations();
    operations_.push_back({loop_.get_time(), [future] { return future.is_ready(); }});
    return future;
  }

  Duration get_delay() {
    const MonotonicTime previous_check_time = std::exchange(check_time_, loop_.get_time());
    for (; !operations_.empty() && operations_.front().is_finished(); operations_.pop_front()) {
      progress_time_ = previous_check_time;
    }
    return operations_.empty() ? Duration() : check_time_ - operations_.front().start_time;
  }

  // Like get_delay, without the time for which the oldest operation was queued behind older ones.
  Duration get_stall_duration() {
    const Duration delay = get_delay();
    return std::min(delay, check_time_ - progress_time_);
  }

 private:
  struct Operation {
    MonotonicTime start_time;
    absl::AnyInvocable<bool() const> is_finished;
  };

  void remove_finished_operations() {
    get_delay();
    std::erase_if(operations_, [](const Operation& operation) { return operation.is_finished(); });
    max_count_ = 2 * operations_.size();
  }

  EventLoop& loop_;
  std::deque<Operation> operations_;
  size_t max_count_ = 0;
  MonotonicTime check_time_;
  MonotonicTime progress_time_;  // The oldest operation last finished after this.
};

// Where the operations of one file run. See journal/disk-backend.md.
struct FileExecutors {
  EventLoop& loop;
  WorkerPool& write_pool;
  WorkerPool& read_pool;
  IoRing* ring;  // Null if io_uring is blocked.
  TransferThread& block_reader;
  TransferThread& block_writer;
  PendingOperations& reads;
  PendingOperations& writes;
};

class LocalFile final : public File, public std::enable_shared_from_this<LocalFile> {
 public:
  LocalFile(FileExecutors executors, OpenedFile file)
      : executors_(executors), file_(std::make_shared<OpenedFile>(std::move(file))) {}

  // Closing an unlinked file frees its blocks, so the last reference must belong to a worker.
  ~LocalFile() override {
    executors_.write_pool.submit_job([file = std::move(file_)] {});
  }

  Future<Result<Buffer>> read(uint64_t offset, size_t size) override {
    Future<Result<Buffer>> future;
    if (can_use_ring()) {
      read_through_ring(future, offset, size);
    } else {
      read_on_thread(future, offset, size);
    }
    return executors_.reads.track_operation(future);
  }

  Future<Status> write(uint64_t offset, BufferChain data) override {
    return write_with_flags(offset, std::move(data), 0);
  }

  Future<Status> write_durably(uint64_t offset, BufferChain data) override {
    if (can_use_ring() && data.size() == 1) return write_through_ring(offset, std::move(data[0]));
    return write_with_flags(offset, std::move(data), RWF_DSYNC);
  }

  Future<Status> read_block(uint64_t offset, size_t size, BlockFunction consume) override {
    return transfer_block(offset, size, /*is_write=*/false, std::move(consume));
  }

  Future<Status> write_block(uint64_t offset, size_t size, BlockFunction produce) override {
    return transfer_block(offset, size, /*is_write=*/true, std::move(produce));
  }

  Future<Status> sync() override {
    return run_system_call("fdatasync", [](int descriptor) { return fdatasync(descriptor); });
  }

  Future<Status> punch_hole(uint64_t offset, uint64_t size) override {
    return run_system_call("fallocate", [=](int descriptor) {
      constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
      // Punching an existing hole would still lock the file and start a journal transaction.
      const off_t data_offset = lseek(descriptor, offset, SEEK_DATA);
      const bool is_hole =
          data_offset < 0 ? errno == ENXIO : std::cmp_greater_equal(data_offset, offset + size);
      return size == 0 || is_hole ? 0 : fallocate(descriptor, kMode, offset, size);
    });
  }

  Future<Status> truncate(uint64_t size) override {
    return run_system_call("ftruncate",
                           [=](int descriptor) { return ftruncate(descriptor, size); });
  }

  Future<Result<uint64_t>> get_size() override {
    return read_status([](const struct stat& status) { return status.st_size; });
  }

  Future<Result<uint64_t>> get_allocated_size() override {
    return read_status([](const struct stat& status) { return status.st_blocks * S_BLKSIZE; });
  }

 private:
  Future<Result<uint64_t>> read_status(off_t (*get_value)(const struct stat&)) {
    return executors_.loop.offload_to(
        executors_.read_pool, [file = file_, get_value]() -> Result<uint64_t> {
          struct stat status{};
          QFS_TRY(check_system_call(fstat(file->descriptor.get(), &status), "fstat",
                                    file->path.native()));
          return get_value(status);
        });
  }

  bool can_use_ring() const { return file_->is_direct && executors_.ring != nullptr; }

  Future<Status> transfer_block(uint64_t offset, size_t size, bool is_write,
                                BlockFunction process_block) {
    Future<Status> future;
    TransferThread& thread = is_write ? executors_.block_writer : executors_.block_reader;
    thread.start_transfer(
        {file_->descriptor, file_->path.native(), offset, size, is_write, std::move(process_block),
         [future, file = file_](Status status) { future.set_value(std::move(status)); }});
    return (is_write ? executors_.writes : executors_.reads).track_operation(future);
  }

  Future<Status> write_through_ring(uint64_t offset, Buffer data) {
    Future<Status> future;
    auto on_completion = [=, self = shared_from_this()](int result) {
      future.set_value(check_write_result(result, data.size(), self->file_->path.native()));
    };
    executors_.ring->start_request({.descriptor = file_->descriptor.get(),
                                    .offset = offset,
                                    .bytes = {data.mutable_data(), data.size()},
                                    .kind = IoRing::Kind::durable_write,
                                    .on_completion = std::move(on_completion)});
    return executors_.writes.track_operation(future);
  }

  void read_through_ring(Future<Result<Buffer>> future, uint64_t offset, size_t size) {
    Buffer buffer = Buffer::allocate_aligned(size);
    const std::span output(buffer.mutable_data(), size);
    auto on_completion = [=, self = shared_from_this()](int result) {
      if (std::cmp_equal(result, size)) {
        future.set_value(buffer);
      } else {
        self->read_on_thread(future, offset, size);  // Finds the end of the file or the error.
      }
    };
    executors_.ring->start_request({.descriptor = file_->descriptor.get(),
                                    .offset = offset,
                                    .bytes = output,
                                    .on_completion = std::move(on_completion)});
  }

  void read_on_thread(Future<Result<Buffer>> future, uint64_t offset, size_t size) {
    executors_.loop.submit_to(
        executors_.read_pool,
        [file = file_, offset, size] {
          Buffer buffer = file->is_direct ? Buffer::allocate_aligned(size) : Buffer::allocate(size);
          return read_fully(file->descriptor, file->path.native(), offset, std::move(buffer),
                            file->is_direct ? kDiskBlockSize : 1);
        },
        [future](Result<Buffer> result) { future.set_value(std::move(result)); });
  }

  Future<Status> write_with_flags(uint64_t offset, BufferChain data, int flags) {
    return executors_.writes.track_operation(executors_.loop.offload_to(
        executors_.write_pool, [file = file_, offset, data = std::move(data), flags] {
          return write_fully(file->descriptor, file->path.native(), offset, data, flags);
        }));
  }

  template <typename Function>
  Future<Status> run_system_call(std::string_view name, Function function) {
    return executors_.writes.track_operation(
        executors_.loop.offload_to(executors_.write_pool, [file = file_, name, function] {
          return check_system_call(function(file->descriptor.get()), name, file->path.native());
        }));
  }

  const FileExecutors executors_;
  std::shared_ptr<const OpenedFile> file_;
};

class LocalDisk final : public Disk {
 public:
  LocalDisk(EventLoop& loop, RootDirectory root, std::unique_ptr<IoRing> ring,
            DirectoryRemoval removal)
      : loop_(loop), root_(std::move(root)), ring_(std::move(ring)) {
    if (removal == DirectoryRemoval::aborts_process) tasks_.spawn(check_names());
  }

  Future<Result<std::shared_ptr<File>>> open_file(std::string path, OpenOptions options) override {
    auto opened_file = loop_.offload_to(get_write_pool(path),
                                        [=, this] { return root_.open_file(path, options); });
    if (options.create) opened_file = writes_.track_operation(opened_file);
    Future<Result<std::shared_ptr<File>>> future;
    tasks_.spawn(wrap_file(std::move(opened_file), std::move(path), options, future));
    return future;
  }

  Future<Status> remove_file(std::string path) override {
    exclusive_files_.erase(path);
    return writes_.track_operation(
        loop_.offload_to(get_write_pool(path), [=, this] { return root_.remove_file(path); }));
  }

  Future<Status> rename_file(std::string source, std::string destination) override {
    exclusive_files_.erase(source);
    exclusive_files_.erase(destination);
    return writes_.track_operation(loop_.offload_to(
        get_write_pool(destination), [=, this] { return root_.rename_file(source, destination); }));
  }

  Future<Result<std::vector<std::string>>> list_directory(std::string directory) override {
    return loop_.offload_to(read_pool_, [=, this] { return root_.list_directory(directory); });
  }

  Future<Result<DiskSpace>> get_space() override {
    return loop_.offload_to(read_pool_, [this] { return root_.get_space(); });
  }

  DiskDelays get_delays() override { return {reads_.get_stall_duration(), writes_.get_delay()}; }

 private:
  struct ExclusiveFile {
    std::weak_ptr<File> file;
    FileIdentity identity;
  };

  WorkerPool& get_write_pool(const std::string& path) {
    const size_t separator_index = path.find('/');
    const std::string name = path.substr(0, separator_index == path.npos ? 0 : separator_index);
    return write_pools_.try_emplace(name, "disk-write", kMaxThreadsPerPool).first->second;
  }

  Task<> wrap_file(Future<Result<OpenedFile>> opened_file, std::string path, OpenOptions options,
                   Future<Result<std::shared_ptr<File>>> output) {
    Result<OpenedFile> opened = co_await opened_file;
    if (!opened) co_return output.set_value(opened.error());
    const FileExecutors executors{loop_,         get_write_pool(path), read_pool_, ring_.get(),
                                  block_reader_, block_writer_,        reads_,     writes_};
    const FileIdentity identity = opened->identity;
    auto file = std::make_shared<LocalFile>(executors, opened.take_value());
    if (options.is_exclusive) exclusive_files_[path] = {file, identity};
    output.set_value(std::move(file));
  }

  // What is written to a file without a name is lost at the next start.
  Task<> check_names() {
    while (true) {
      co_await loop_.sleep_for(kNameCheckInterval);
      Status status =
          co_await loop_.offload_to(read_pool_, [this] { return root_.check_own_name(); });
      if (!status) co_await loop_.abort_process(status.error());
      for (const auto& entry : std::map(exclusive_files_)) {
        status = co_await loop_.offload_to(
            read_pool_, [this, path = entry.first, identity = entry.second.identity] {
              return root_.check_name(path, identity);
            });
        const bool is_in_use =
            exclusive_files_.contains(entry.first) && !entry.second.file.expired();
        if (!status && is_in_use) co_await loop_.abort_process(status.error());
      }
    }
  }

  EventLoop& loop_;
  const RootDirectory root_;
  PendingOperations reads_{loop_};
  PendingOperations writes_{loop_};
  std::map<std::string, ExclusiveFile> exclusive_files_;
  std::map<std::string, WorkerPool> write_pools_;  // By subdirectory.
  WorkerPool read_pool_{"disk-read", kMaxThreadsPerPool};
  std::unique_ptr<IoRing> ring_;
  TransferThread block_reader_{loop_, "block-read"};
  TransferThread block_writer_{loop_, "block-write"};
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_local_disk(EventLoop& loop,
                                              const std::filesystem::path& directory,
                                              DirectoryRemoval removal) {
  RootDirectory root = QFS_TRY(RootDirectory::open_and_lock(directory));
  auto ring = IoRing::create(loop);
  if (!ring) QFS_LOG(info, "using threads for direct I/O: {}", ring.error());
  return std::make_unique<LocalDisk>(loop, std::move(root), ring ? ring.take_value() : nullptr,
                                     removal);
}

}  // namespace quorumfs
