#pragma once

#include "base/task_scope.h"
#include "io/disk.h"

namespace quorumfs {

// A Disk for a cache that verifies all that it reads. A write, a sync or the creation of a file
// that fails is reported as successful, so that it neither aborts the process nor waits for space.
// It must outlive its files, and `disk` must outlive it.
class LossyDisk final : public Disk {
 public:
  explicit LossyDisk(Disk& disk) : disk_(disk) {}

  Future<Result<std::shared_ptr<File>>> open_file(std::string path, OpenOptions options) override;
  Future<Status> remove_file(std::string path) override;
  Future<Status> rename_file(std::string source, std::string destination) override;
  Future<Result<std::vector<std::string>>> list_directory(std::string directory) override;
  Future<Result<DiskSpace>> get_space() override { return disk_.get_space(); }

 private:
  class LossyFile;

  Future<Status> ignore_failure(Future<Status> operation);
  Task<> report_success(Future<Status> operation, Future<Status> output);
  Task<> wrap_file(Future<Result<std::shared_ptr<File>>> opened_file, bool is_creating,
                   Future<Result<std::shared_ptr<File>>> output);
  void log_first_failure(const Error& error);

  Disk& disk_;
  bool has_failed_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs
