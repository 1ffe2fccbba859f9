// The workloads that repeat one operation. The others have files of their own.
#include "cli/bench/workload.h"

#include "base/text.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

using client::join_location;

// Creates its directory, and then files in it.
class CreateActor final : public Actor {
 public:
  CreateActor(ActorContext context, uint64_t file_size)
      : context_(std::move(context)), file_size_(file_size) {}

  Task<Outcome> run_operation() override {
    if (!directory_) {
      directory_ = co_await context_.files.create_directory(context_.directory);
      co_return make_outcome(OperationType::mkdir, context_.directory,
                             directory_ ? Status() : directory_.error());
    }
    const Location file = join_location(*directory_, fmt::format("file-{}", ++file_count_));
    const FileContent content{derive_seed(context_.seed, file_count_), file_size_};
    Status status = co_await context_.files.write_file(file, OpenMode::create, content);
    co_return make_outcome(OperationType::create, file, std::move(status), file_size_);
  }

 private:
  const ActorContext context_;
  const uint64_t file_size_;
  Result<Location> directory_ = ErrorCode::not_found;
  uint64_t file_count_ = 0;
};

// Writes or reads one file from start to end, a block per operation.
class StreamActor final : public Actor {
 public:
  StreamActor(FileAccess& files, Location location, OpenMode mode, FileContent content,
              uint64_t block_size)
      : files_(files),
        location_(std::move(location)),
        mode_(mode),
        content_(content),
        block_size_(block_size) {}

  Task<Outcome> run_operation() override {
    const uint64_t size = std::min(block_size_, content_.size - offset_);
    Status status = co_await transfer_block(size);
    offset_ += size;
    co_return make_outcome(mode_ == OpenMode::read ? OperationType::read : OperationType::write,
                           location_, std::move(status), size);
  }

  bool is_finished() const override { return offset_ == content_.size; }

 private:
  Task<Status> transfer_block(uint64_t size) {
    if (!file_) file_ = QFS_CO_TRY(co_await files_.open_file(location_, mode_));
    if (mode_ != OpenMode::read) {
      co_return co_await file_->write_at(offset_, generate_bytes(content_, offset_, size));
    }
    const BufferChain bytes = QFS_CO_TRY(co_await file_->read_at(offset_, size));
    co_return verify_bytes(bytes, content_, offset_, size);
  }

  FileAccess& files_;
  const Location location_;
  const OpenMode mode_;
  const FileContent content_;
  const uint64_t block_size_;
  std::unique_ptr<OpenFile> file_;
  uint64_t offset_ = 0;
};

class StreamDataset final : public Dataset {
 public:
  explicit StreamDataset(const BenchOptions& options)
      : file_count_(options.file_count),
        file_size_(options.file_size),
        root_(client::make_location(
            fmt::format("{}/stream-{}-{}", options.directory, file_count_, file_size_))) {}

  Location get_root() const override { return root_; }
  uint64_t get_part_count() const override { return file_count_; }
  Location get_part_directory(uint64_t) const override { return root_; }

  std::vector<std::pair<std::string, FileContent>> list_part_files(uint64_t part) const override {
    return {{fmt::format("file-{}", part), {derive_seed(file_size_, part), file_size_}}};
  }

 private:
  const uint64_t file_count_;
  const uint64_t file_size_;
  const Location root_;
};

}  // namespace

Outcome make_outcome(OperationType type, const Location& location, Status status, uint64_t size) {
  if (!status) {
    status.error().message = fmt::format("{} {}: {}", kOperationNames[to_underlying(type)],
                                         escape_bytes(location.path), status.error());
  }
  return {type, size, std::move(status)};
}

Workload make_create_workload(const BenchOptions& options) {
  return {.create_actor = [file_size = options.file_size](ActorContext context) {
    return std::make_unique<CreateActor>(std::move(context), file_size);
  }};
}

Workload make_stream_write_workload(const BenchOptions& options) {
  return {.create_actor = [options](ActorContext context) {
    return std::make_unique<StreamActor>(context.files, context.directory, OpenMode::create,
                                         FileContent{context.seed, options.file_size},
                                         options.block_size);
  }};
}

Workload make_stream_read_workload(const BenchOptions& options) {
  const auto dataset = std::make_shared<StreamDataset>(options);
  const auto create_actor = [dataset, block_size = options.block_size](ActorContext context) {
    const auto [name, content] =
        dataset->list_part_files(context.number % dataset->get_part_count())[0];
    return std::make_unique<StreamActor>(context.files, join_location(dataset->get_root(), name),
                                         OpenMode::read, content, block_size);
  };
  return {.dataset = dataset, .has_mutations = false, .create_actor = create_actor};
}

}  // namespace quorumfs::cli::bench
