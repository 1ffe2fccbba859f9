// A compiler's cache that all clients share. An entry's name and contents depend only on its key.
// Actors read entries, which may be absent, and store them under a temporary name and a rename.
#include <absl/container/flat_hash_set.h>

#include "cli/bench/studio_dataset.h"
#include "client/path_access.h"

namespace quorumfs::cli::bench {
namespace {

constexpr size_t kDirectoryCount = 64;

class BuildCacheActor final : public Actor {
 public:
  BuildCacheActor(ActorContext context, const BenchOptions& options)
      : context_(std::move(context)),
        entries_(options),
        store_fraction_(options.mutation_percent / 100),
        random_(context_.seed) {}

  Task<Outcome> run_operation() override {
    const uint64_t key = entries_.draw_file(random_);
    return random_.draw_bool(store_fraction_) ? store_entry(key) : read_entry(key);
  }

 private:
  Location get_location(uint64_t key) const {
    return client::join_location(context_.run_directories[derive_seed(0, key) % kDirectoryCount],
                                 fmt::format("entry-{}", key));
  }

  Task<Outcome> store_entry(uint64_t key) {
    const Location location = get_location(key);
    const FileContent content = entries_.get_file_content(key);
    Location temporary = location;
    temporary.path += fmt::format(".{}.tmp", context_.number);
    Status status = co_await context_.files.write_file(temporary, OpenMode::create, content);
    if (status) status = co_await context_.files.rename_file(temporary, location);
    known_keys_.insert(key);
    co_return make_outcome(OperationType::publish, location, std::move(status), content.size);
  }

  Task<Outcome> read_entry(uint64_t key) {
    const Location location = get_location(key);
    const FileContent content = entries_.get_file_content(key);
    Status status = co_await context_.files.verify_file(location, content);
    if (status.has_error(ErrorCode::not_found) && !known_keys_.contains(key)) {
      co_return Outcome{OperationType::failed_lookup};
    }
    known_keys_.insert(key);
    co_return make_outcome(OperationType::read, location, std::move(status), content.size);
  }

  const ActorContext context_;
  const StudioDataset entries_;  // Only gives the keys' popularity and contents.
  const double store_fraction_;
  Random random_;
  absl::flat_hash_set<uint64_t> known_keys_;  // Of the entries that this actor has seen.
};

}  // namespace

Workload make_build_cache_workload(const BenchOptions& options) {
  const auto create_actor = [options](ActorContext context) {
    return std::make_unique<BuildCacheActor>(std::move(context), options);
  };
  return {.create_actor = create_actor, .run_directory_count = kDirectoryCount};
}

}  // namespace quorumfs::cli::bench
