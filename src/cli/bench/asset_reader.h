#pragma once

#include <optional>

#include "cli/bench/studio_dataset.h"

namespace quorumfs::cli::bench {

constexpr uint32_t kExecutablePermissions = 0755;

struct ExpectedFile {
  Location location;
  FileContent content;
  uint32_t permissions = kFilePermissions;
};

// An actor that reads popular assets, and now and then checks its own latest changes. A subclass
// makes those changes.
class AssetReader : public Actor {
 public:
  Task<Outcome> run_operation() final;

 protected:
  AssetReader(const ActorContext& context, const StudioDataset& dataset,
              const BenchOptions& options);

  virtual Task<Outcome> run_mutation() = 0;
  // Returns nothing if the actor has no complete file.
  virtual std::optional<ExpectedFile> draw_own_file() = 0;

  FileContent draw_content() { return make_studio_content(random_(), size_divisor_); }
  // These two remember the removed name, so that a later lookup checks its absence.
  Task<Outcome> rename_entry(OperationType type, Location source, Location destination);
  Task<Outcome> remove_entry(OperationType type, Location location);

  FileAccess& get_files() { return files_; }
  Random& get_random() { return random_; }

 private:
  ExpectedFile draw_readable_file();
  Task<Outcome> stat_file();
  Task<Outcome> stat_absent_file();
  Task<Outcome> list_directory();
  Task<Outcome> read_file();
  Task<Outcome> edit_file();

  FileAccess& files_;
  const StudioDataset& dataset_;
  const uint64_t size_divisor_;
  const double mutation_fraction_;
  const double edit_fraction_;
  Random random_;
  Location removed_location_;
};

// Returns a workload of `Reader`, a subclass of AssetReader.
template <typename Reader>
Workload make_asset_workload(const BenchOptions& options) {
  const auto dataset = std::make_shared<StudioDataset>(options);
  const auto create_actor = [dataset, options](const ActorContext& context) {
    return std::make_unique<Reader>(context, *dataset, options);
  };
  return {dataset, options.mutation_percent > 0, create_actor};
}

}  // namespace quorumfs::cli::bench
