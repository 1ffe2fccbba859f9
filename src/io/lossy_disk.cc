#include "io/lossy_disk.h"

#include "base/log.h"

namespace quorumfs {
namespace {

template <typename T>
Future<T> make_ready_future(T value) {
  Future<T> future;
  future.set_value(std::move(value));
  return future;
}

}  // namespace

// A null `file` could not be opened: it is empty, and discards all changes.
class LossyDisk::LossyFile final : public File {
 public:
  LossyFile(LossyDisk& disk, std::shared_ptr<File> file) : disk_(disk), file_(std::move(file)) {}

  Future<Result<Buffer>> read(uint64_t offset, size_t size) override {
    return file_ ? file_->read(offset, size) : make_ready_future<Result<Buffer>>(Buffer());
  }
  Future<Status> read_block(uint64_t offset, size_t size, BlockFunction consume) override {
    return file_ ? file_->read_block(offset, size, std::move(consume))
                 : make_ready_future<Status>(ErrorCode::io_error);
  }
  Future<Result<uint64_t>> get_size() override {
    return file_ ? file_->get_size() : make_ready_future<Result<uint64_t>>(0);
  }
  Future<Result<uint64_t>> get_allocated_size() override {
    return file_ ? file_->get_allocated_size() : make_ready_future<Result<uint64_t>>(0);
  }

  Future<Status> write(uint64_t offset, BufferChain data) override {
    return run_change(&File::write, offset, std::move(data));
  }
  Future<Status> write_durably(uint64_t offset, BufferChain data) override {
    return run_change(&File::write_durably, offset, std::move(data));
  }
  Future<Status> write_block(uint64_t offset, size_t size, BlockFunction produce) override {
    return run_change(&File::write_block, offset, size, std::move(produce));
  }
  Future<Status> sync() override { return run_change(&File::sync); }
  Future<Status> punch_hole(uint64_t offset, uint64_t size) override {
    return run_change(&File::punch_hole, offset, size);
  }
  Future<Status> truncate(uint64_t size) override { return run_change(&File::truncate, size); }

 private:
  template <typename... Parameters>
  Future<Status> run_change(Future<Status> (File::*change)(Parameters...),
                            std::type_identity_t<Parameters>... arguments) {
    if (!file_) return make_ready_future(Status());
    return disk_.ignore_failure(std::invoke(change, *file_, std::move(arguments)...));
  }

  LossyDisk& disk_;
  const std::shared_ptr<File> file_;
};

Future<Result<std::shared_ptr<File>>> LossyDisk::open_file(std::string path, OpenOptions options) {
  Future<Result<std::shared_ptr<File>>> output;
  tasks_.spawn(wrap_file(disk_.open_file(std::move(path), options), options.create, output));
  return output;
}

Future<Status> LossyDisk::remove_file(std::string path) {
  return disk_.remove_file(std::move(path));
}

Future<Status> LossyDisk::rename_file(std::string source, std::string destination) {
  return ignore_failure(disk_.rename_file(std::move(source), std::move(destination)));
}

Future<Result<std::vector<std::string>>> LossyDisk::list_directory(std::string directory) {
  return disk_.list_directory(std::move(directory));
}

Future<Status> LossyDisk::ignore_failure(Future<Status> operation) {
  Future<Status> output;
  tasks_.spawn(report_success(std::move(operation), output));
  return output;
}

Task<> LossyDisk::report_success(Future<Status> operation, Future<Status> output) {
  if (const Status status = co_await operation; !status) log_first_failure(status.error());
  output.set_value({});
}

// The sync of a written file opens it again, so any failure to open must be ignored too.
Task<> LossyDisk::wrap_file(Future<Result<std::shared_ptr<File>>> opened_file, bool is_creating,
                            Future<Result<std::shared_ptr<File>>> output) {
  const Result<std::shared_ptr<File>> file = co_await opened_file;
  if (!file && (is_creating || !file.has_error(ErrorCode::not_found)))
    log_first_failure(file.error());
  output.set_value(
      std::shared_ptr<File>(std::make_shared<LossyFile>(*this, file.value_or(nullptr))));
}

void LossyDisk::log_first_failure(const Error& error) {
  if (!std::exchange(has_failed_, true)) QFS_LOG(warning, "the cache's disk has failed: {}", error);
}

}  // namespace quorumfs
