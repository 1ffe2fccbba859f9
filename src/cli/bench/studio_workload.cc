// Each actor reads popular assets and produces builds. For a build it fills a staging directory,
// publishes it by renaming the directory, and deletes the previous build.
#include <sys/stat.h>

#include "cli/bench/studio_dataset.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

using client::join_location;

// The shares of the reads. The rest, 25 of 70, reads whole files.
constexpr uint64_t kReadWeight = 70;
constexpr uint64_t kStatWeight = 30;
constexpr uint64_t kFailedLookupWeight = 10;
constexpr uint64_t kListWeight = 5;
// This fraction of reads checks the actor's latest changes instead of an asset.
constexpr double kOwnFileFraction = 0.1;

constexpr size_t kFilesPerBuild = 12;
constexpr size_t kWritesPerBuild = 4;
constexpr size_t kSetattrsPerBuild = 3;
constexpr size_t kRenamesPerBuild = 3;
constexpr size_t kMaxBuildDepth = 6;
constexpr uint32_t kExecutablePermissions = 0755;

struct BuildFile {
  std::string path;  // Relative to the build, as are its directories.
  FileContent content;
  uint32_t permissions = kFilePermissions;
};

struct Build {
  Location root;
  size_t depth = 0;  // The number of nested directories that exist, the root included.
  std::vector<BuildFile> files;
};

struct ExpectedFile {
  Location location;
  FileContent content;
  uint32_t permissions = kFilePermissions;
};

// Returns the path of the directory at `level` of a build, with a trailing slash unless it is
// empty.
std::string get_level_prefix(size_t level) {
  std::string prefix;
  for (size_t index = 0; index < level; ++index) prefix += "output/";
  return prefix;
}

Location get_level_location(const Build& build, size_t level) {
  return client::make_location(build.root.path + "/" + get_level_prefix(level));
}

Status verify_attributes(const Result<Attributes>& actual, const ExpectedFile& expected) {
  if (!actual) return actual.error();
  const uint32_t expected_mode = S_IFREG | expected.permissions;
  if (actual->size == expected.content.size && actual->mode == expected_mode) return {};
  return make_error(
      ErrorCode::corruption,
      "wrong attributes: expected_size={} actual_size={} expected_mode={:o} actual_mode={:o}",
      expected.content.size, actual->size, expected_mode, actual->mode);
}

class StudioActor final : public Actor {
 public:
  StudioActor(ActorContext context, const StudioDataset& dataset, const BenchOptions& options)
      : files_(context.files),
        directory_(std::move(context.directory)),
        dataset_(dataset),
        size_divisor_(options.size_divisor),
        mutation_fraction_(options.mutation_percent / 100),
        random_(context.seed) {}

  Task<Outcome> run_operation() override {
    if (random_.draw_bool(mutation_fraction_)) {
      if (steps_.empty()) plan_build();
      const Step step = steps_.back();
      steps_.pop_back();
      return (this->*step)();
    }
    const uint64_t choice = random_.draw_index(kReadWeight);
    if (choice < kStatWeight) return stat_file();
    if (choice < kStatWeight + kFailedLookupWeight) return stat_absent_file();
    if (choice < kStatWeight + kFailedLookupWeight + kListWeight) return list_directory();
    return read_file();
  }

 private:
  using Step = Task<Outcome> (StudioActor::*)();

  void plan_build() {
    const Location staging = join_location(directory_, fmt::format("staging-{}", ++build_count_));
    previous_build_ = std::exchange(build_, {.root = staging});
    const std::pair<Step, size_t> phases[] = {
        {&StudioActor::create_level, 1 + random_.draw_index(kMaxBuildDepth)},
        {&StudioActor::create_file, kFilesPerBuild},
        {&StudioActor::overwrite_file, kWritesPerBuild},
        {&StudioActor::set_permissions, kSetattrsPerBuild},
        {&StudioActor::rename_file, kRenamesPerBuild},
        {&StudioActor::publish_build, 1},
        {&StudioActor::unlink_old_file, previous_build_.files.size()},
        {&StudioActor::remove_old_level, previous_build_.depth}};
    for (const auto& [step, count] : phases) steps_.insert(steps_.begin(), count, step);
  }

  BuildFile& draw_own_file() { return build_.files[random_.draw_index(build_.files.size())]; }

  ExpectedFile draw_readable_file() {
    if (!build_.files.empty() && random_.draw_bool(kOwnFileFraction)) {
      const BuildFile& file = draw_own_file();
      return {join_location(build_.root, file.path), file.content, file.permissions};
    }
    const uint64_t file = dataset_.draw_file(random_);
    return {dataset_.get_file_location(file), dataset_.get_file_content(file)};
  }

  Task<Outcome> stat_file() {
    const ExpectedFile file = draw_readable_file();
    const auto attributes = co_await files_.get_attributes(file.location);
    co_return make_outcome(OperationType::stat, file.location, verify_attributes(attributes, file));
  }

  Task<Outcome> stat_absent_file() {
    Location location = removed_location_;
    if (location.path.empty() || !random_.draw_bool(kOwnFileFraction)) {
      location = dataset_.get_file_location(dataset_.draw_file(random_));
      location.path += ".override";
    }
    const auto attributes = co_await files_.get_attributes(location);
    Status status;
    if (!attributes.has_error(ErrorCode::not_found)) {
      status = attributes ? Error{ErrorCode::corruption, "found a name that must not exist"}
                          : attributes.error();
    }
    co_return make_outcome(OperationType::failed_lookup, location, std::move(status));
  }

  Task<Outcome> list_directory() {
    const uint64_t part = StudioDataset::get_part(dataset_.draw_file(random_));
    const Location location = dataset_.get_part_directory(part);
    const auto entries = co_await files_.list_directory(location);
    co_return make_outcome(OperationType::list, location,
                           entries ? dataset_.verify_listing(part, *entries) : entries.error());
  }

  Task<Outcome> read_file() {
    const ExpectedFile file = draw_readable_file();
    co_return make_outcome(OperationType::read, file.location,
                           co_await files_.verify_file(file.location, file.content),
                           file.content.size);
  }

  Task<Outcome> create_directory(Location location) {
    const auto result = co_await files_.create_directory(location);
    co_return make_outcome(OperationType::mkdir, location, result ? Status() : result.error());
  }

  Task<Outcome> create_own_directory() { return create_directory(directory_); }

  Task<Outcome> create_level() {
    return create_directory(get_level_location(build_, build_.depth++));
  }

  Task<Outcome> create_file() {
    const std::string prefix = get_level_prefix(random_.draw_index(build_.depth));
    build_.files.push_back({fmt::format("{}object-{}", prefix, build_.files.size()),
                            make_studio_content(random_(), size_divisor_)});
    return write_file(OperationType::create, OpenMode::create, build_.files.back());
  }

  Task<Outcome> overwrite_file() {
    BuildFile& file = draw_own_file();
    file.content.seed = random_();
    return write_file(OperationType::write, OpenMode::write, file);
  }

  Task<Outcome> write_file(OperationType type, OpenMode mode, const BuildFile& file) {
    const Location location = join_location(build_.root, file.path);
    co_return make_outcome(type, location, co_await files_.write_file(location, mode, file.content),
                           file.content.size);
  }

  Task<Outcome> set_permissions() {
    BuildFile& file = draw_own_file();
    file.permissions = kExecutablePermissions;
    const Location location = join_location(build_.root, file.path);
    co_return make_outcome(OperationType::setattr, location,
                           co_await files_.set_permissions(location, file.permissions));
  }

  Task<Outcome> rename_file() {
    BuildFile& file = draw_own_file();
    removed_location_ = join_location(build_.root, file.path);
    file.path += ".final";
    const Location destination = join_location(build_.root, file.path);
    co_return make_outcome(OperationType::rename, removed_location_,
                           co_await files_.rename_file(removed_location_, destination));
  }

  Task<Outcome> publish_build() {
    removed_location_ = std::exchange(
        build_.root, join_location(directory_, fmt::format("build-{}", build_count_)));
    co_return make_outcome(OperationType::publish, removed_location_,
                           co_await files_.rename_file(removed_location_, build_.root));
  }

  Task<Outcome> unlink_old_file() {
    removed_location_ = join_location(previous_build_.root, previous_build_.files.back().path);
    previous_build_.files.pop_back();
    co_return make_outcome(OperationType::unlink, removed_location_,
                           co_await files_.unlink_file(removed_location_));
  }

  Task<Outcome> remove_old_level() {
    removed_location_ = get_level_location(previous_build_, --previous_build_.depth);
    co_return make_outcome(OperationType::rmdir, removed_location_,
                           co_await files_.remove_directory(removed_location_));
  }

  FileAccess& files_;
  const Location directory_;
  const StudioDataset& dataset_;
  const uint64_t size_divisor_;
  const double mutation_fraction_;
  Random random_;
  std::vector<Step> steps_{&StudioActor::create_own_directory};  // The next one is last.
  uint64_t build_count_ = 0;
  Build build_;
  Build previous_build_;
  Location removed_location_;  // The name that this actor removed last.
};

}  // namespace

Workload make_studio_workload(const BenchOptions& options) {
  const auto dataset = std::make_shared<StudioDataset>(options);
  const auto create_actor = [dataset, options](ActorContext context) {
    return std::make_unique<StudioActor>(std::move(context), *dataset, options);
  };
  return {dataset, options.mutation_percent > 0, create_actor};
}

}  // namespace quorumfs::cli::bench
