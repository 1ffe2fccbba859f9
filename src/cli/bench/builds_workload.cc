// Each actor publishes a build, then fetches and deletes the oldest one that any actor published.
#include <deque>
#include <mutex>

#include "cli/bench/studio_dataset.h"
#include "cli/bench/tree_setup.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

constexpr size_t kFilesPerBuild = 16;

struct Build {
  Location directory;
  uint64_t seed = 0;
};

// The published builds that no actor has taken. Thread-safe.
class BuildQueue {
 public:
  explicit BuildQueue(size_t capacity) : capacity_(capacity) {}

  // Adds `build`, and returns the oldest one if the queue is full.
  std::optional<Build> exchange_build(Build build) {
    const std::lock_guard lock(mutex_);
    builds_.push_back(std::move(build));
    if (builds_.size() <= capacity_) return std::nullopt;
    Build oldest = std::move(builds_.front());
    builds_.pop_front();
    return oldest;
  }

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::deque<Build> builds_;
};

class BuildActor final : public Actor {
 public:
  BuildActor(ActorContext context, BuildQueue& queue, uint64_t size_divisor)
      : context_(std::move(context)), queue_(queue), size_divisor_(size_divisor) {}

  Task<Outcome> run_operation() override { return (this->*next_step_)(); }

 private:
  using Step = Task<Outcome> (BuildActor::*)();

  // Returns the build's next file. After its last one, the actor continues with `following_step`.
  std::pair<Location, FileContent> take_file(Step following_step) {
    const size_t index = std::exchange(file_index_, (file_index_ + 1) % kFilesPerBuild);
    if (file_index_ == 0) next_step_ = following_step;
    return {client::join_location(build_.directory, fmt::format("file-{}", index)),
            make_studio_content(derive_seed(build_.seed, index), size_divisor_)};
  }

  Task<Outcome> create_directory() {
    next_step_ = &BuildActor::write_file;
    build_ = {context_.directory, derive_seed(context_.seed, ++build_count_)};
    const auto result = co_await context_.files.create_directory(build_.directory);
    co_return make_outcome(OperationType::mkdir, build_.directory,
                           result ? Status() : result.error());
  }

  Task<Outcome> write_file() {
    const auto [file, content] = take_file(&BuildActor::publish_build);
    Status status = co_await context_.files.write_file(file, OpenMode::create, content);
    co_return make_outcome(OperationType::create, file, std::move(status), content.size);
  }

  Task<Outcome> publish_build() {
    build_.directory.path += fmt::format("-build-{}", build_count_);
    Status status = co_await context_.files.rename_file(context_.directory, build_.directory);
    std::optional<Build> oldest = status ? queue_.exchange_build(build_) : std::nullopt;
    next_step_ = oldest ? &BuildActor::list_build : &BuildActor::create_directory;
    if (oldest) build_ = std::move(*oldest);
    co_return make_outcome(OperationType::publish, context_.directory, std::move(status));
  }

  Task<Status> verify_listing() {
    QFS_CO_TRY(co_await poll_for_file(context_.files, build_.directory));
    const auto entries = QFS_CO_TRY(co_await context_.files.list_directory(build_.directory));
    if (entries.size() == kFilesPerBuild) co_return {};
    co_return make_error(ErrorCode::corruption, "wrong listing: entry_count={}", entries.size());
  }

  Task<Outcome> list_build() {
    next_step_ = &BuildActor::read_file;
    co_return make_outcome(OperationType::list, build_.directory, co_await verify_listing());
  }

  Task<Outcome> read_file() {
    const auto [file, content] = take_file(&BuildActor::unlink_file);
    Status status = co_await context_.files.verify_file(file, content);
    co_return make_outcome(OperationType::read, file, std::move(status), content.size);
  }

  Task<Outcome> unlink_file() {
    const Location file = take_file(&BuildActor::remove_directory).first;
    co_return make_outcome(OperationType::unlink, file, co_await context_.files.unlink_file(file));
  }

  Task<Outcome> remove_directory() {
    next_step_ = &BuildActor::create_directory;
    Status status = co_await context_.files.remove_directory(build_.directory);
    co_return make_outcome(OperationType::rmdir, build_.directory, std::move(status));
  }

  const ActorContext context_;
  BuildQueue& queue_;
  const uint64_t size_divisor_;
  Step next_step_ = &BuildActor::create_directory;
  Build build_;  // The one that is being written, fetched or deleted.
  uint64_t build_count_ = 0;
  size_t file_index_ = 0;
};

}  // namespace

Workload make_builds_workload(const BenchOptions& options) {
  const auto queue = std::make_shared<BuildQueue>(options.client_count);
  return {.create_actor = [queue, size_divisor = options.size_divisor](ActorContext context) {
    return std::make_unique<BuildActor>(std::move(context), *queue, size_divisor);
  }};
}

}  // namespace quorumfs::cli::bench
