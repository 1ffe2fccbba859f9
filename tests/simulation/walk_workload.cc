// Writers change a small tree in one fixed sequence of steps: each file in turn is rewritten with
// its next generation, and then renamed after it. So each listing, name, size and content shows a
// range of step counts. Readers walk the tree, which makes them cache listings and fetch ahead. No
// reader may see a lower count than it has seen, and no strict one a lower count than a writer has.
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr int64_t kDirectoryCount = 3;
constexpr int64_t kFilesPerDirectory = 5;
constexpr int64_t kFileCount = kDirectoryCount * kFilesPerDirectory;
constexpr int64_t kStepsPerGeneration = 2 * kFileCount;
constexpr int64_t kFirstSize = 1000;  // Later generations no longer fit in their extent records.
constexpr int64_t kSizeIncrement = 10;

// The counts of completed steps at which an answer is right.
struct StepRange {
  void intersect_with(const StepRange& other) {
    first = std::max(first, other.first);
    last = std::min(last, other.last);
  }

  int64_t first = 0;
  int64_t last = INT64_MAX;
};

StepRange get_content_range(int64_t file, int64_t generation) {
  const int64_t last = generation * kStepsPerGeneration + 2 * file;
  return {last - kStepsPerGeneration + 1, last};
}

StepRange get_name_range(int64_t file, int64_t generation) {
  const StepRange range = get_content_range(file, generation);
  return {range.first + 1, range.last + 1};
}

int64_t get_generation(uint64_t size) {
  return (static_cast<int64_t>(size) - kFirstSize) / kSizeIncrement;
}

Buffer make_content(int64_t file, int64_t generation) {
  return generate_content(generation * kFileCount + file, kFirstSize + generation * kSizeIncrement);
}

class WalkWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    root_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "walk"}));
    for (int64_t file = 0; file < kFileCount; ++file) {
      if (file % kFilesPerDirectory == 0) {
        directories_.push_back(
            QFS_CO_TRY(co_await create_directory(actor, {root_, std::to_string(file)})));
      }
      const operation::Create create{get_location(file, 0), S_IFREG | 0644};
      files_.push_back(QFS_CO_TRY(co_await actor.client.mutate({}, create, make_content(file, 0)))
                           .attributes->inode);
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    if (actor.client.is_writable() && random.draw_bool(0.5)) {
      for (size_t count = 1 + random.draw_index(4); count > 0; --count) {
        QFS_CO_TRY(co_await change_tree(actor));
      }
    }
    co_return co_await walk_tree(actor, /*lists_directories=*/random.draw_bool(0.5));
  }

  Task<Status> verify_final_state(Actor& actor) override {
    seen_counts_[actor.index] = completed_count_;
    return walk_tree(actor, /*lists_directories=*/true);
  }

 private:
  Location get_location(int64_t file, int64_t generation) const {
    return {directories_[file / kFilesPerDirectory], fmt::format("{}.{}", file, generation)};
  }

  // Any number of writers may run one step, however late: its name exists only until the rename.
  Task<Status> change_tree(Actor& actor) {
    const int64_t step = completed_count_;
    const int64_t file = step / 2 % kFileCount;
    const int64_t generation = step / kStepsPerGeneration;
    const Location location = get_location(file, generation);
    started_count_ = std::max(started_count_, step + 1);
    auto change = step % 2 == 0
                      ? actor.client.mutate({}, operation::Write{location},
                                            make_content(file, generation + 1))
                      : actor.client.mutate(
                            {}, operation::Rename{location, get_location(file, generation + 1)});
    const Result<MutationResult> result = co_await change;
    if (!result && !result.has_error(ErrorCode::not_found)) co_return result.error();
    completed_count_ = std::max(completed_count_, step + 1);
    if (result) seen_counts_[actor.index] = std::max(seen_counts_[actor.index], step + 1);
    co_return {};
  }

  Task<Status> walk_tree(Actor& actor, bool lists_directories) {
    if (lists_directories) QFS_CO_TRY(co_await list_directory(actor, root_));
    for (int64_t file = 0; file < kFileCount; ++file) {
      if (file % kFilesPerDirectory == 0) {
        QFS_CO_TRY(co_await actor.client.lookup({}, root_, std::to_string(file)));
        if (lists_directories) QFS_CO_TRY(co_await check_listing(actor, file));
      }
      Random& random = actor.runtime.get_random();
      if (random.draw_bool(0.5)) QFS_CO_TRY(co_await check_name(actor, file));
      if (random.draw_bool(0.5)) QFS_CO_TRY(co_await check_content(actor, file));
    }
    co_return {};
  }

  static Task<Result<DirectoryPage>> list_directory(Actor& actor, InodeId directory) {
    client::ListingView view;
    co_return co_await actor.client.read_directory(
        {}, {.location = {directory}, .includes_attributes = true}, view);
  }

  Task<Status> check_listing(Actor& actor, int64_t first_file) {
    const int64_t minimum_count = get_minimum_count(actor);
    const DirectoryPage page =
        QFS_CO_TRY(co_await list_directory(actor, directories_[first_file / kFilesPerDirectory]));
    actor.violations.expect(page.entries.size() == kFilesPerDirectory && page.parent == root_,
                            "P4: wrong listing: client={} entry_count={} parent={}", actor.index,
                            page.entries.size(), page.parent);
    StepRange range;
    for (const DirectoryEntry& entry : page.entries) {
      const int64_t file = std::stoll(entry.name);
      range.intersect_with(
          get_name_range(file, std::stoll(entry.name.substr(entry.name.find('.') + 1))));
      if (entry.attributes) {
        range.intersect_with(get_content_range(file, get_generation(entry.attributes->size)));
      }
    }
    check_range(actor, minimum_count, range, "a listing");
    co_return {};
  }

  // Looks up the name that the file had when this reader last saw the tree, or the next one.
  Task<Status> check_name(Actor& actor, int64_t file) {
    const int64_t minimum_count = get_minimum_count(actor);
    int64_t generation = minimum_count / kStepsPerGeneration;
    if (get_name_range(file, generation).last < minimum_count) ++generation;
    const int64_t shift = static_cast<int64_t>(actor.runtime.get_random().draw_index(3)) - 1;
    const auto [directory, name] = get_location(file, generation + shift);
    StepRange range = get_name_range(file, generation + shift);
    const Result<Attributes> found = co_await actor.client.lookup({}, directory, name);
    if (found) {
      range.intersect_with(get_content_range(file, get_generation(found->size)));
    } else if (!found.has_error(ErrorCode::not_found)) {
      co_return found.error();
    } else {
      range = shift == 0 ? StepRange{.first = range.last + 1} : StepRange();
    }
    check_range(actor, minimum_count, range, "a lookup");
    co_return {};
  }

  Task<Status> check_content(Actor& actor, int64_t file) {
    // Without R_OK, the open does not involve the ExternalCache, which another workload checks.
    const auto handle = QFS_CO_TRY(co_await actor.client.open_file({}, {files_[file]}, F_OK));
    const int64_t minimum_count = get_minimum_count(actor);
    const Buffer bytes =
        flatten_chain(QFS_CO_TRY(co_await actor.client.read_file(*handle, 0, kMaxChunkSize)));
    const int64_t generation = get_generation(bytes.size());
    actor.violations.expect(bytes.view() == make_content(file, generation).view(),
                            "P4: wrong content: client={} file={} size={}", actor.index, file,
                            bytes.size());
    check_range(actor, minimum_count, get_content_range(file, generation), "a read");
    co_return {};
  }

  int64_t get_minimum_count(const Actor& actor) {
    return std::max(seen_counts_[actor.index], actor.client.is_lagging() ? 0 : completed_count_);
  }

  void check_range(Actor& actor, int64_t minimum_count, StepRange range, std::string_view source) {
    actor.violations.expect(
        std::max(range.first, minimum_count) <= std::min(range.last, started_count_),
        "P3, P4: {} is stale or mixed: client={} first_step={} last_step={} minimum_count={} "
        "started_count={}",
        source, actor.index, range.first, range.last, minimum_count, started_count_);
    seen_counts_[actor.index] = std::max(minimum_count, range.first);
  }

  InodeId root_{};
  std::vector<InodeId> directories_;
  std::vector<InodeId> files_;
  int64_t started_count_ = 0;
  int64_t completed_count_ = 0;
  std::map<size_t, int64_t> seen_counts_;  // By actor index.
};

}  // namespace

std::unique_ptr<Workload> create_walk_workload() { return std::make_unique<WalkWorkload>(); }

}  // namespace quorumfs
