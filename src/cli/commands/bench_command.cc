#include <map>
#include <random>
#include <thread>

#include "base/text.h"
#include "cli/bench/load_generator.h"
#include "cli/bench/report.h"
#include "cli/bench/tree_setup.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace bench {
namespace {

constexpr size_t kSetupClientCount = 10;
constexpr size_t kMaxMountThreadCount = 4096;

struct WorkloadDefinition {
  Workload (*make_workload)(const BenchOptions&);
  size_t client_count;
  size_t concurrency;  // Of a closed loop through the library.
  uint64_t file_size;
};

const std::map<std::string, WorkloadDefinition> kWorkloads = {
    {"studio", {make_studio_workload, 40, 512, 0}},
    {"farm", {make_farm_workload, 40, 512, 0}},
    {"builds", {make_builds_workload, 40, 512, 0}},
    {"build-cache", {make_build_cache_workload, 40, 512, 0}},
    {"create", {make_create_workload, 40, 2048, 0}},
    {"stream-write", {make_stream_write_workload, 5, 16, 64 * kMiB}},
    {"stream-read", {make_stream_read_workload, 4, 4, 256 * kMiB}}};

void apply_defaults(BenchOptions& options) {
  const auto set_default = [](uint64_t& value, uint64_t default_value) {
    if (value == 0) value = default_value;
  };
  const WorkloadDefinition& workload = kWorkloads.at(options.workload);
  const bool is_open_loop = options.rate > 0;
  if (options.mount_points.empty()) {
    set_default(options.client_count, workload.client_count);
    set_default(options.concurrency, is_open_loop
                                         ? 32 * workload.concurrency
                                         : std::max(workload.concurrency, options.client_count));
  } else {
    options.client_count = options.mount_points.size();
    set_default(options.concurrency,
                is_open_loop ? 512 : std::min<size_t>(workload.concurrency, 64));
  }
  set_default(options.thread_count, std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U));
  set_default(options.file_count,
              options.workload == "stream-read" ? workload.concurrency : 10'000);
  set_default(options.seed, std::random_device()());
  set_default(options.file_size, workload.file_size);
}

// Small files need many requests in flight, and large ones would only fill the memory.
size_t get_setup_task_count(const BenchOptions& options) {
  return options.config_path.empty() ? 64 : 128 * std::min<size_t>(options.size_divisor, 16);
}

Status check_measurements(const Measurements& measurements) {
  if (measurements.error_count > 0) {
    return make_error(ErrorCode::io_error, "{} operations failed, among them {}",
                      measurements.error_count, measurements.error_messages.front());
  }
  if (measurements.dropped_count == 0) return {};
  return make_error(ErrorCode::overloaded,
                    "{} operations never started, because --rate is too high",
                    measurements.dropped_count);
}

Status run_workload(const BenchOptions& options, Driver& driver, Driver& setup_driver) {
  const Workload workload = kWorkloads.at(options.workload).make_workload(options);
  const size_t setup_task_count = get_setup_task_count(options);
  if (workload.dataset) {
    QFS_TRY(populate_dataset(setup_driver, *workload.dataset, setup_task_count));
    QFS_TRY(wait_for_dataset(driver, *workload.dataset));
  }
  if (options.only_populates) return {};

  std::random_device entropy;
  const std::string run_prefix =
      fmt::format("{}/run-{:08x}{:08x}", options.directory, entropy(), entropy());
  // The kernel runs one mkdir at a time in a directory. With one parent for all actors, a short
  // pause would add actors whose mkdir calls occupy every thread, which would add more actors.
  size_t directory_count = driver.has_event_loops() ? 1 : 64;
  if (workload.run_directory_count > 0) directory_count = workload.run_directory_count;
  std::vector<Location> run_directories;
  for (size_t index = 0; index < directory_count; ++index) {
    run_directories.push_back(client::make_location(fmt::format("{}-{}", run_prefix, index)));
    if (workload.has_mutations) QFS_TRY(create_directories(setup_driver, run_directories.back()));
  }
  if (workload.has_mutations) QFS_TRY(wait_until_visible(driver, run_directories.back()));
  const Measurements measurements = generate_load(driver, workload, options, run_directories);
  print_report(options, measurements);
  QFS_TRY(check_measurements(measurements));  // The files of a failed run stay for inspection.
  if (!workload.has_mutations || options.keeps_files) return {};
  const size_t task_count = std::clamp<size_t>(options.concurrency, setup_task_count, 2048);
  for (const Location& directory : run_directories) {
    QFS_TRY(remove_tree(setup_driver, directory, task_count));
  }
  return {};
}

Status run_bench(const BenchOptions& parsed_options) {
  BenchOptions options = parsed_options;
  apply_defaults(options);
  const bool uses_mounts = !options.mount_points.empty();
  if (!uses_mounts && options.config_path.empty()) {
    return make_error(ErrorCode::invalid_argument, "either --config or --mounts is required");
  }
  if (options.block_size == 0 || options.block_size > kGiB) {
    return make_error(ErrorCode::invalid_argument, "--block-size must be from 1 byte to 1 GiB");
  }
  if (uses_mounts && options.concurrency > kMaxMountThreadCount) {
    return make_error(ErrorCode::invalid_argument, "--concurrency must be at most {} with --mounts",
                      kMaxMountThreadCount);
  }
  const auto driver =
      QFS_TRY(uses_mounts ? start_mount_driver(options) : start_library_driver(options));
  if (!uses_mounts || options.config_path.empty()) return run_workload(options, *driver, *driver);

  BenchOptions setup_options = options;
  setup_options.client_count = kSetupClientCount;
  const auto setup_driver = QFS_TRY(start_library_driver(setup_options));
  return run_workload(options, *driver, *setup_driver);
}

void add_client_options(CLI::App& parser, BenchOptions& options) {
  add_config_option(parser, options.config_path);
  parser.get_option("--config")->required(false);
  CLI::Option* mounts =
      parser
          .add_option("--mounts", options.mount_points,
                      "Run through these mount points; --config then only populates and cleans up")
          ->type_name("PATH,...")
          ->delimiter(',')
          ->allow_extra_args(false);
  parser
      .add_flag("--fsync", options.syncs_writes,
                "Call fsync after each write, for other filesystems")
      ->needs(mounts);
  parser
      .add_option("--nodes", options.node_names,
                  "The nodes that the sessions prefer, in turn [all masters]")
      ->type_name("NODE,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(mounts);
  parser
      .add_flag("--cache-names", options.caches_names,
                "Resolve each stat through the session's cache, as a mount does")
      ->excludes(mounts);
  parser.add_option("--clients", options.client_count, "The number of sessions")
      ->check(CLI::Range(1, 100'000))
      ->excludes(mounts);
  parser.add_option("--threads", options.thread_count, "Event loop threads for the sessions")
      ->check(CLI::Range(1, 256))
      ->excludes(mounts);
}

void add_load_options(CLI::App& parser, BenchOptions& options) {
  parser.add_option("--rate", options.rate, "Operations per second, open loop [closed loop]")
      ->check(CLI::Range(0.0, 1e8));
  parser
      .add_option("--concurrency", options.concurrency,
                  "Operations in flight, or their limit in an open loop; threads with --mounts")
      ->check(CLI::Range(1, 1'000'000));
  parser
      .add_option("--client-skew", options.client_skew,
                  "Zipf exponent of the clients' rates in an open loop")
      ->check(CLI::Range(0.0, 4.0))
      ->capture_default_str();
  add_duration_option(parser, "--duration", options.duration, "How long to measure");
  add_duration_option(parser, "--warmup", options.warmup, "How long to run before measuring");
  parser.add_option("--seed", options.seed, "Seed of the operations and their data [random]");
}

void add_file_options(CLI::App& parser, BenchOptions& options) {
  parser
      .add_option("--directory", options.directory,
                  "The directory below the root that holds all files")
      ->capture_default_str();
  parser
      .add_option("--files", options.file_count,
                  "studio, farm, stream-read: files in the tree that is read; build-cache: keys")
      ->check(CLI::Range(int64_t{1}, int64_t{10'000'000'000}));
  parser
      .add_option("--size-divisor", options.size_divisor,
                  "studio, farm, build*: divides the file sizes, of mean 280 kB")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  parser
      .add_option("--mutation-percent", options.mutation_percent,
                  "studio, farm, build-cache: the share of mutations")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  parser
      .add_option("--edit-percent", options.edit_percent,
                  "studio, farm: the share of all operations that overwrite a file of the tree")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  parser
      .add_option("--directories", options.directory_count,
                  "farm: output directories of each client")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  parser
      .add_option("--common-percent", options.common_percent,
                  "farm: the share of outputs in the directory of all clients")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  add_size_option(parser, "--file-size", options.file_size,
                  "create, stream-*: the size of each file");
  add_size_option(parser, "--block-size", options.block_size,
                  "stream-*: the size of each operation");
  parser.add_flag("--populate-only", options.only_populates,
                  "Write the tree that is read, and stop");
  parser.add_flag("--keep-files", options.keeps_files,
                  "Do not remove the files that the run wrote");
}

}  // namespace
}  // namespace bench

void add_bench_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "bench", "Measure throughput and latency, and verify every answer",
                  bench::run_bench);
  parser.add_option("WORKLOAD,--workload", options.workload, "The operations to run")
      ->check(CLI::IsMember(bench::kWorkloads))
      ->capture_default_str();
  bench::add_client_options(parser, options);
  bench::add_load_options(parser, options);
  bench::add_file_options(parser, options);
  parser.add_flag("--json", options.prints_json, "Print JSON, with a timeline");
}

}  // namespace quorumfs::cli
