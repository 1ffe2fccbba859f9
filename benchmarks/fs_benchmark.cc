// The CPU cost of applying commands and of answering queries, with all pages in memory.
#include <benchmark/benchmark.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "btree/tree_reader.h"
#include "chunk/chunk_codec.h"
#include "fs/apply/applier.h"
#include "fs/queries/query.h"
#include "support/simulation.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kFileCount = 256 * 1024;
constexpr size_t kFileSize = 64;
constexpr size_t kDirectoryCount = 2048;
constexpr size_t kSessionCount = 256;

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Has files at depths 4 to 10. A few directories and sessions are far busier than the rest.
class BenchmarkVolume {
 public:
  explicit BenchmarkVolume(size_t batch_size) : batch_size_(batch_size) {
    for (size_t index = 0; index < kSessionCount; ++index) {
      add_command(ClientMutation{.operation = operation::OpenSession{"benchmark"}});
    }
    while (directories_.size() < kDirectoryCount) add_directory_chain();
    apply_entry();
    reset_costs();
  }

  Location get_file_location(size_t index) const {
    Random random(index);
    const std::string& directory = directories_[draw_skewed_index(random, directories_.size())];
    return {kRootInode, fmt::format("{}/asset-{:07}.bin", directory, index)};
  }

  void add_mutation(Operation operation, Buffer data = {}) {
    add_session_mutation(draw_skewed_index(random_, kSessionCount), std::move(operation),
                         std::move(data));
  }

  void add_session_mutation(size_t index, Operation operation, Buffer data) {
    const RequestId id{SessionId{index + 1}, ++sequences_[index], floors_[index]};
    add_command(ClientMutation{id, {1000, 1000}, 0, std::move(operation), std::move(data)});
  }

  void add_command(CommandBody body) {
    commands_.push_back(encode_to_buffer(Command{random_(), std::move(body)}));
    if (commands_.size() == batch_size_) apply_entry();
  }

  void apply_entry() {
    const consensus::LogEntry entry{.position = {1, tree_->get_txid() + 1, random_()},
                                    .timestamp = timestamp_ += 200us,
                                    .commands = std::exchange(commands_, {})};
    simulation_.run_task(measure_entry(entry));
    floors_ = sequences_;
  }

  void create_files(size_t file_size) {
    std::string data(file_size, '\0');
    for (size_t index = 0; index < kFileCount; ++index) {
      std::ranges::generate(data, std::ref(random_));
      add_mutation(operation::Create{get_file_location(index), S_IFREG | 0644},
                   chunk::encode_chunk(data));
    }
    apply_entry();
  }

  QueryAnswer answer_query(const Query& query) {
    btree::TreeReader reader(*tree_);
    return run_query(reader, {1000, 1000}, query, &applier_.get_path_cache()).value();
  }

  Txid get_txid() const { return tree_->get_txid(); }
  uint64_t get_tree_size() const { return tree_->get_statistics().used_bytes; }
  void reset_costs() {
    applier_time_ = tree_time_ = {};
    change_count_ = 0;
  }

  // Reports the changed records and the CPU time per file, and resets them.
  void report_costs(benchmark::State& state, const std::string& phase) {
    state.counters[phase + "_records"] = static_cast<double>(change_count_) / kFileCount;
    state.counters[phase + "_fs_ns"] = static_cast<double>(applier_time_.count()) / kFileCount;
    state.counters[phase + "_tree_ns"] = static_cast<double>(tree_time_.count()) / kFileCount;
    reset_costs();
  }

 private:
  static size_t draw_skewed_index(Random& random, size_t count) {
    return static_cast<size_t>(std::pow(count + 1, random.draw_fraction())) - 1;
  }

  void add_directory_chain() {
    std::string path;
    for (size_t depth = 1; depth < 10; ++depth) {
      path += fmt::format("/directory-{}", random_.draw_index(8));
      add_mutation(operation::Create{{kRootInode, path}, S_IFDIR | 0755});
      if (depth >= 3) directories_.push_back(path);
    }
  }

  Task<> measure_entry(const consensus::LogEntry& entry) {
    const Duration start_time = get_cpu_time();
    const AppliedEntry applied = (co_await applier_.apply_entry(entry)).value();
    const Duration applied_time = get_cpu_time();
    const Status status = co_await tree_->apply(applied.changes.change_set);
    tree_time_ += get_cpu_time() - applied_time;
    applier_time_ += applied_time - start_time;
    change_count_ += applied.changes.change_set.changes.size();
    QFS_ASSERT(status);
    for (const auto& [tag, result, claim_txid] : applied.results) {
      QFS_ASSERT(result || result.has_error(ErrorCode::already_exists), "{}", result.error());
    }
  }

  size_t batch_size_;
  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine();
  std::unique_ptr<btree::Tree> tree_ =
      simulation_.run_task(btree::Tree::create(machine_, machine_.get_disk(), {})).value();
  Applier applier_{machine_, *tree_};
  Random random_{1};
  WallTime timestamp_{1'800'000'000s};
  std::vector<std::string> directories_;
  std::array<uint64_t, kSessionCount> sequences_{};
  std::array<uint64_t, kSessionCount> floors_{};
  std::vector<Buffer> commands_;
  size_t change_count_ = 0;
  Duration applier_time_{};
  Duration tree_time_{};
};

void measure_create(benchmark::State& state) {
  BenchmarkVolume volume(state.range(0));
  while (state.KeepRunning()) volume.create_files(state.range(1));
  volume.report_costs(state, "create");
  state.counters["bytes_per_file"] = static_cast<double>(volume.get_tree_size()) / kFileCount;
}
BENCHMARK(measure_create)
    ->ArgNames({"batch_size", "file_size"})
    ->ArgsProduct({{1, 8, 64, 256}, {0, kFileSize, 1100}})
    ->Iterations(1);

void measure_unlink(benchmark::State& state) {
  BenchmarkVolume volume(/*batch_size=*/64);
  volume.create_files(kFileSize);
  volume.reset_costs();
  while (state.KeepRunning()) {
    for (size_t index = 0; index < kFileCount; ++index) {
      volume.add_mutation(operation::Unlink{volume.get_file_location(index)});
    }
    volume.report_costs(state, "unlink");
    while (std::get<VolumeUsage>(volume.answer_query(query::GetVolumeUsage())).reclaimable_bytes !=
           0) {
      volume.add_command(RunFollowUp{UINT64_MAX});
      volume.apply_entry();
    }
    volume.report_costs(state, "reclaim");
  }
}
BENCHMARK(measure_unlink)->Iterations(1);

// A strict mount acquires a contents lease to read a file, and each write searches for such leases.
void measure_contents_leases(benchmark::State& state) {
  BenchmarkVolume volume(/*batch_size=*/32);
  volume.create_files(kFileSize);
  std::vector<InodeId> files(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    const query::GetAttributes query{volume.get_file_location(index)};
    files[index] = std::get<Attributes>(volume.answer_query(query)).inode;
  }
  volume.reset_costs();
  const auto run_phase = [&](const std::string& phase, auto make_operation, const Buffer& data) {
    for (size_t index = 0; index < kFileCount; ++index) {
      volume.add_session_mutation(index % kSessionCount, make_operation(files[index]), data);
    }
    volume.report_costs(state, phase);
  };
  const auto make_acquire = [](InodeId file) {
    return operation::AcquireLease{.location = {file}, .scope = LeaseScope::contents};
  };
  const auto make_write = [](InodeId file) { return operation::Write{{file}}; };
  const auto make_release = [](InodeId file) { return operation::ReleaseLeases{{file}}; };
  while (state.KeepRunning()) {
    run_phase("acquire", make_acquire, {});
    run_phase("write", make_write, chunk::encode_chunk(std::string(kFileSize, 'x')));
    run_phase("release", make_release, {});
  }
}
BENCHMARK(measure_contents_leases)->Iterations(1);

// Returns the mutations that publish one build below `root` and delete it again, last one first.
std::vector<Operation> plan_build(const std::string& root, Random& random) {
  std::vector<Operation> operations;
  const uint64_t number = random.draw_index(1'000'000);
  const auto locate_file = [&](std::string_view state, std::string_view path) {
    return Location{kRootInode, fmt::format("{}/{}-{}{}", root, state, number, path)};
  };
  std::vector<std::string> levels(1 + random.draw_index(6));
  for (size_t level = 0; level < levels.size(); ++level) {
    if (level > 0) levels[level] = levels[level - 1] + "/output";
    operations.emplace_back(
        operation::Create{locate_file("staging", levels[level]), S_IFDIR | 0755});
  }
  std::vector<std::string> files;
  while (files.size() < 12) {
    files.push_back(
        fmt::format("{}/object-{}", levels[random.draw_index(levels.size())], files.size()));
    operations.emplace_back(
        operation::Create{locate_file("staging", files.back()), S_IFREG | 0644});
  }
  operations.emplace_back(operation::Rename{locate_file("staging", ""), locate_file("build", "")});
  for (const std::string& file : files) {
    operations.emplace_back(operation::Unlink{locate_file("build", file)});
  }
  for (; !levels.empty(); levels.pop_back()) {
    operations.emplace_back(operation::RemoveDirectory{locate_file("build", levels.back())});
  }
  std::ranges::reverse(operations);
  return operations;
}

// Many builds are in progress at once, so consecutive mutations share few records.
void measure_builds(benchmark::State& state) {
  BenchmarkVolume volume(/*batch_size=*/32);
  std::vector<std::vector<Operation>> builds(state.range(0));
  const auto get_root = [](size_t index) { return fmt::format("machine-{}", index); };
  for (size_t index = 0; index < builds.size(); ++index) {
    volume.add_mutation(operation::Create{{kRootInode, get_root(index)}, S_IFDIR | 0755});
  }
  volume.reset_costs();
  const Buffer data = chunk::encode_chunk(std::string(kFileSize, 'x'));
  Random random(1);
  for (size_t count = 0; state.KeepRunning(); ++count) {
    const size_t index = random.draw_index(builds.size());
    if (builds[index].empty()) builds[index] = plan_build(get_root(index), random);
    const auto* create = std::get_if<operation::Create>(&builds[index].back());
    const bool has_data = create != nullptr && S_ISREG(create->mode);
    volume.add_mutation(std::move(builds[index].back()), has_data ? data : Buffer());
    builds[index].pop_back();
    if (count % 256 == 0) {
      volume.add_command(RunFollowUp{volume.get_txid() - std::min<Txid>(volume.get_txid(), 1000)});
    }
  }
  volume.report_costs(state, "mutation");
}
BENCHMARK(measure_builds)->ArgName("build_count")->Arg(512)->Arg(8192)->Iterations(kFileCount);

void measure_get_attributes(benchmark::State& state) {
  BenchmarkVolume volume(/*batch_size=*/512);
  volume.create_files(kFileSize);
  size_t index = 0;
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(
        volume.answer_query(query::GetAttributes{volume.get_file_location(index++)}));
  }
}
BENCHMARK(measure_get_attributes)->Iterations(kFileCount);

void measure_get_directory_totals(benchmark::State& state) {
  BenchmarkVolume volume(/*batch_size=*/64);
  volume.create_files(kFileSize);
  const query::GetDirectoryTotals query{{kRootInode, "directory-0"}};
  while (state.KeepRunning()) benchmark::DoNotOptimize(volume.answer_query(query));
}
BENCHMARK(measure_get_directory_totals)->Iterations(200);

}  // namespace
}  // namespace quorumfs::fs

BENCHMARK_MAIN();
