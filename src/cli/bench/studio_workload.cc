// Each actor reads popular assets and produces builds. For a build it fills a staging directory,
// publishes it by renaming the directory, and deletes the previous build.
#include "cli/bench/asset_reader.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

using client::join_location;

constexpr size_t kFilesPerBuild = 12;
constexpr size_t kWritesPerBuild = 4;
constexpr size_t kSetattrsPerBuild = 3;
constexpr size_t kRenamesPerBuild = 3;
constexpr size_t kMaxBuildDepth = 6;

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

class StudioActor final : public AssetReader {
 public:
  StudioActor(const ActorContext& context, const StudioDataset& dataset,
              const BenchOptions& options)
      : AssetReader(context, dataset, options), directory_(context.directory) {}

 private:
  using Step = Task<Outcome> (StudioActor::*)();

  Task<Outcome> run_mutation() override {
    if (steps_.empty()) plan_build();
    const Step step = steps_.back();
    steps_.pop_back();
    return (this->*step)();
  }

  std::optional<ExpectedFile> draw_own_file() override {
    if (build_.files.empty()) return std::nullopt;
    const BuildFile& file = draw_build_file();
    return ExpectedFile{join_location(build_.root, file.path), file.content, file.permissions};
  }

  void plan_build() {
    const Location staging = join_location(directory_, fmt::format("staging-{}", ++build_count_));
    previous_build_ = std::exchange(build_, {.root = staging});
    const std::pair<Step, size_t> phases[] = {
        {&StudioActor::create_level, 1 + get_random().draw_index(kMaxBuildDepth)},
        {&StudioActor::create_file, kFilesPerBuild},
        {&StudioActor::overwrite_file, kWritesPerBuild},
        {&StudioActor::set_permissions, kSetattrsPerBuild},
        {&StudioActor::rename_file, kRenamesPerBuild},
        {&StudioActor::publish_build, 1},
        {&StudioActor::unlink_old_file, previous_build_.files.size()},
        {&StudioActor::remove_old_level, previous_build_.depth}};
    for (const auto& [step, count] : phases) steps_.insert(steps_.begin(), count, step);
  }

  BuildFile& draw_build_file() {
    return build_.files[get_random().draw_index(build_.files.size())];
  }

  Task<Outcome> create_directory(Location location) {
    const auto result = co_await get_files().create_directory(location);
    co_return make_outcome(OperationType::mkdir, location, result ? Status() : result.error());
  }

  Task<Outcome> create_own_directory() { return create_directory(directory_); }

  Task<Outcome> create_level() {
    return create_directory(get_level_location(build_, build_.depth++));
  }

  Task<Outcome> create_file() {
    const std::string prefix = get_level_prefix(get_random().draw_index(build_.depth));
    build_.files.push_back(
        {fmt::format("{}object-{}", prefix, build_.files.size()), draw_content()});
    return write_file(OperationType::create, OpenMode::create, build_.files.back());
  }

  Task<Outcome> overwrite_file() {
    BuildFile& file = draw_build_file();
    file.content.seed = get_random()();
    return write_file(OperationType::write, OpenMode::write, file);
  }

  Task<Outcome> write_file(OperationType type, OpenMode mode, const BuildFile& file) {
    const Location location = join_location(build_.root, file.path);
    co_return make_outcome(type, location,
                           co_await get_files().write_file(location, mode, file.content),
                           file.content.size);
  }

  Task<Outcome> set_permissions() {
    BuildFile& file = draw_build_file();
    file.permissions = kExecutablePermissions;
    const Location location = join_location(build_.root, file.path);
    co_return make_outcome(OperationType::setattr, location,
                           co_await get_files().set_permissions(location, file.permissions));
  }

  Task<Outcome> rename_file() {
    BuildFile& file = draw_build_file();
    Location source = join_location(build_.root, file.path);
    file.path += ".final";
    return rename_entry(OperationType::rename, std::move(source),
                        join_location(build_.root, file.path));
  }

  Task<Outcome> publish_build() {
    Location staging = std::exchange(
        build_.root, join_location(directory_, fmt::format("build-{}", build_count_)));
    return rename_entry(OperationType::publish, std::move(staging), build_.root);
  }

  Task<Outcome> unlink_old_file() {
    Location location = join_location(previous_build_.root, previous_build_.files.back().path);
    previous_build_.files.pop_back();
    return remove_entry(OperationType::unlink, std::move(location));
  }

  Task<Outcome> remove_old_level() {
    return remove_entry(OperationType::rmdir,
                        get_level_location(previous_build_, --previous_build_.depth));
  }

  const Location directory_;
  std::vector<Step> steps_{&StudioActor::create_own_directory};  // The next one is last.
  uint64_t build_count_ = 0;
  Build build_;
  Build previous_build_;
};

}  // namespace

Workload make_studio_workload(const BenchOptions& options) {
  return make_asset_workload<StudioActor>(options);
}

}  // namespace quorumfs::cli::bench
