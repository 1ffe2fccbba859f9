// The threads of a build machine write their outputs into the same few directories, and all
// machines write some into one common directory. Each output is created under a temporary name,
// written, flushed, closed, made executable now and then, renamed, and deleted later.
#include <deque>

#include "cli/bench/asset_reader.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

constexpr size_t kRetainedFileCount = 12;
constexpr double kExecutableFraction = 0.25;

class FarmActor final : public AssetReader {
 public:
  FarmActor(const ActorContext& context, const StudioDataset& dataset, const BenchOptions& options)
      : AssetReader(context, dataset, options),
        number_(context.number),
        common_directory_(context.run_directories.front()),
        client_directories_(context.run_directories.subspan(
            1 + context.client_index * options.directory_count, options.directory_count)),
        common_fraction_(options.common_percent / 100) {}

 private:
  using Step = Task<Outcome> (FarmActor::*)();

  Task<Outcome> run_mutation() override { return (this->*next_step_)(); }

  std::optional<ExpectedFile> draw_own_file() override {
    if (finished_files_.empty()) return std::nullopt;
    return finished_files_[get_random().draw_index(finished_files_.size())];
  }

  const Location& draw_directory() {
    if (get_random().draw_bool(common_fraction_)) return common_directory_;
    return client_directories_[get_random().draw_index(client_directories_.size())];
  }

  Task<Outcome> create_file() {
    next_step_ = &FarmActor::write_file;
    const std::string name = fmt::format("output-{}-{}", number_, ++file_count_);
    file_ = {client::join_location(draw_directory(), name), draw_content()};
    temporary_location_ = file_.location;
    temporary_location_.path += ".tmp";
    auto handle = co_await get_files().open_file(temporary_location_, OpenMode::create);
    if (handle) handle_ = std::move(*handle);
    co_return make_outcome(OperationType::create, temporary_location_,
                           handle ? Status() : handle.error());
  }

  Task<Outcome> write_file() {
    next_step_ = get_random().draw_bool(kExecutableFraction) ? &FarmActor::set_permissions
                                                             : &FarmActor::rename_file;
    Status status = co_await handle_->write_content(file_.content);
    if (status) status = co_await handle_->sync_data();
    handle_.reset();
    co_return make_outcome(OperationType::write, temporary_location_, std::move(status),
                           file_.content.size);
  }

  Task<Outcome> set_permissions() {
    next_step_ = &FarmActor::rename_file;
    file_.permissions = kExecutablePermissions;
    co_return make_outcome(
        OperationType::setattr, temporary_location_,
        co_await get_files().set_permissions(temporary_location_, file_.permissions));
  }

  Task<Outcome> rename_file() {
    finished_files_.push_back(file_);
    next_step_ = finished_files_.size() > kRetainedFileCount ? &FarmActor::unlink_oldest_file
                                                             : &FarmActor::create_file;
    return rename_entry(OperationType::rename, temporary_location_, file_.location);
  }

  Task<Outcome> unlink_oldest_file() {
    next_step_ = &FarmActor::create_file;
    Location location = std::move(finished_files_.front().location);
    finished_files_.pop_front();
    return remove_entry(OperationType::unlink, std::move(location));
  }

  const uint64_t number_;
  const Location& common_directory_;
  const std::span<const Location> client_directories_;
  const double common_fraction_;
  Step next_step_ = &FarmActor::create_file;
  uint64_t file_count_ = 0;
  ExpectedFile file_;  // The output in progress, under its final name.
  Location temporary_location_;
  std::unique_ptr<OpenFile> handle_;
  std::deque<ExpectedFile> finished_files_;
};

}  // namespace

Workload make_farm_workload(const BenchOptions& options) {
  Workload workload = make_asset_workload<FarmActor>(options);
  workload.run_directory_count = 1 + options.client_count * options.directory_count;
  return workload;
}

}  // namespace quorumfs::cli::bench
