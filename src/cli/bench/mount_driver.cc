// The coroutines here block their thread in system calls and never suspend.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/task_scope.h"
#include "cli/bench/driver.h"
#include "cli/posix_file.h"

namespace quorumfs::cli::bench {
namespace {

class MountFile final : public OpenFile {
 public:
  MountFile(PosixFile file, bool syncs_writes)
      : file_(std::move(file)), syncs_writes_(syncs_writes) {}

  Task<Result<BufferChain>> read_at(uint64_t offset, uint64_t size) override {
    co_return BufferChain{QFS_CO_TRY(file_.read_at(offset, size))};
  }

  Task<Status> write_at(uint64_t offset, Buffer data) override {
    QFS_CO_TRY(file_.write_at(offset, std::move(data)));
    co_return syncs_writes_ ? file_.sync() : Status();
  }

  Task<Status> sync_data() override { co_return file_.sync(); }

 private:
  const PosixFile file_;
  const bool syncs_writes_;
};

class MountAccess final : public FileAccess {
 public:
  MountAccess(std::string mount_point, bool syncs_writes)
      : prefix_(std::move(mount_point) + "/"), syncs_writes_(syncs_writes) {}

  Task<> sleep_for(Duration duration) override { co_return std::this_thread::sleep_for(duration); }

  Task<Result<Attributes>> get_attributes(const Location& file) override {
    const std::string path = get_path(file);
    struct stat status{};
    QFS_CO_TRY(check_system_call(stat(path.c_str(), &status), "stat", path));
    co_return Attributes{.mode = status.st_mode, .size = static_cast<uint64_t>(status.st_size)};
  }

  Task<Result<std::vector<DirectoryEntry>>> list_directory(const Location& directory) override {
    co_return list_posix_directory(get_path(directory));
  }

  Task<Result<Location>> create_directory(const Location& directory) override {
    const std::string path = get_path(directory);
    QFS_CO_TRY(check_system_call(mkdir(path.c_str(), kDirectoryPermissions), "mkdir", path));
    co_return directory;
  }

  Task<Status> remove_directory(const Location& directory) override {
    const std::string path = get_path(directory);
    co_return check_system_call(rmdir(path.c_str()), "rmdir", path);
  }

  Task<Status> unlink_file(const Location& file) override {
    const std::string path = get_path(file);
    co_return check_system_call(unlink(path.c_str()), "unlink", path);
  }

  Task<Status> rename_file(const Location& source, const Location& destination) override {
    const std::string path = get_path(source);
    co_return check_system_call(rename(path.c_str(), get_path(destination).c_str()), "rename",
                                path);
  }

  Task<Status> set_permissions(const Location& file, uint32_t permissions) override {
    const std::string path = get_path(file);
    co_return check_system_call(chmod(path.c_str(), permissions), "chmod", path);
  }

  Task<Result<std::unique_ptr<OpenFile>>> open_file(const Location& file, OpenMode mode) override {
    constexpr int kFlagsByMode[] = {O_RDONLY, O_WRONLY, O_WRONLY | O_CREAT | O_EXCL,
                                    O_WRONLY | O_CREAT};
    PosixFile handle = QFS_CO_TRY(
        PosixFile::open(get_path(file), kFlagsByMode[to_underlying(mode)], kFilePermissions));
    co_return std::make_unique<MountFile>(std::move(handle), syncs_writes_);
  }

 private:
  std::string get_path(const Location& location) const { return prefix_ + location.path; }

  std::string prefix_;
  bool syncs_writes_;
};

Task<> store_status(Task<Status> task, Status& status) { status = co_await task; }

Status run_blocking_task(Task<Status> task) {
  prctl(PR_SET_TIMERSLACK, 1);  // The default would add 50 us to each open-loop latency.
  Status status;
  TaskScope scope;
  scope.spawn(store_status(std::move(task), status));
  resume_ready_coroutine();
  return status;
}

class MountDriver final : public Driver {
 public:
  explicit MountDriver(const BenchOptions& options) {
    for (const std::string& path : options.mount_points) {
      clients_.emplace_back(path, options.syncs_writes);
    }
  }

  size_t get_client_count() const override { return clients_.size(); }
  FileAccess& get_client(size_t client_index) override { return clients_[client_index]; }
  size_t get_group_count() const override { return 1; }
  bool has_event_loops() const override { return false; }

  std::future<Status> start_task(size_t, Task<Status> task) override {
    return std::async(std::launch::async, run_blocking_task, std::move(task));
  }

 private:
  std::vector<MountAccess> clients_;
};

}  // namespace

Result<std::unique_ptr<Driver>> start_mount_driver(const BenchOptions& options) {
  for (const std::string& path : options.mount_points) {
    QFS_TRY(PosixFile::open(path, O_RDONLY | O_DIRECTORY));
  }
  umask(0);  // Workloads verify the modes that they asked for.
  return std::make_unique<MountDriver>(options);
}

}  // namespace quorumfs::cli::bench
