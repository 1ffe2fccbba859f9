#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace quorumfs::cli::bench {

// The command line. bench_command.cc describes each field, and replaces a zero count or
// size with the default of the workload.
struct BenchOptions {
  std::string workload = "studio";

  std::string config_path;
  std::vector<std::string> node_names;
  std::vector<std::string> mount_points;
  size_t client_count = 0;
  size_t thread_count = 0;
  bool syncs_writes = false;
  bool caches_names = false;

  double rate = 0;
  size_t concurrency = 0;
  double client_skew = 1;
  Duration duration = 10s;
  Duration warmup{};
  uint64_t seed = 0;

  std::string directory = "bench";
  uint64_t file_count = 0;
  uint64_t size_divisor = 1;
  double mutation_percent = 30;
  double edit_percent = 0;
  size_t directory_count = 8;
  double common_percent = 2;
  uint64_t file_size = 0;
  uint64_t block_size = kMiB;
  bool only_populates = false;
  bool keeps_files = false;

  bool prints_json = false;
};

}  // namespace quorumfs::cli::bench
