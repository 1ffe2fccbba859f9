#pragma once

#include <array>
#include <functional>
#include <span>

#include "cli/bench/bench_options.h"
#include "cli/bench/file_access.h"

namespace quorumfs::cli::bench {

// The mutations come last.
enum class OperationType : uint8_t {
  stat,
  failed_lookup,
  list,
  read,
  create,
  write,
  setattr,
  rename,
  unlink,
  mkdir,
  rmdir,
  publish,
  edit
};

constexpr std::array<std::string_view, 13> kOperationNames{
    "stat",   "failed_lookup", "list",  "read",  "create",  "write", "setattr",
    "rename", "unlink",        "mkdir", "rmdir", "publish", "edit"};

constexpr bool is_mutation(OperationType type) { return type >= OperationType::create; }

struct Outcome {
  OperationType type{};
  uint64_t size = 0;  // Of the file data that was transferred.
  Status status;      // Also an error if the answer was wrong.
};

// Returns an Outcome whose error, if any, names `location`.
Outcome make_outcome(OperationType type, const Location& location, Status status,
                     uint64_t size = 0);

// A sequential program on one client. It changes only its own files, so the right answer to
// each of its operations is known exactly.
class Actor {
 public:
  virtual ~Actor() = default;
  virtual Task<Outcome> run_operation() = 0;
  virtual bool is_finished() const { return false; }
};

struct ActorContext {
  FileAccess& files;
  uint64_t number = 0;
  size_t client_index = 0;
  std::span<const Location> run_directories;
  Location directory;  // The actor's own name in one of `run_directories`. It does not exist yet.
  uint64_t seed = 0;
};

// The immutable files that a workload reads. They depend on the options alone, so runs and
// processes can share them.
class Dataset {
 public:
  virtual ~Dataset() = default;

  virtual Location get_root() const = 0;

  // A part is a directory with files. Writing a part is idempotent.
  virtual uint64_t get_part_count() const = 0;
  virtual Location get_part_directory(uint64_t part) const = 0;
  virtual std::vector<std::pair<std::string, FileContent>> list_part_files(uint64_t part) const = 0;
};

struct Workload {
  std::shared_ptr<const Dataset> dataset;  // May be null.
  bool has_mutations = true;
  std::function<std::unique_ptr<Actor>(ActorContext)> create_actor;  // Thread-safe.
  size_t run_directory_count = 0;  // Zero for as many as keep the actors from waiting.
};

Workload make_studio_workload(const BenchOptions& options);
Workload make_farm_workload(const BenchOptions& options);
Workload make_builds_workload(const BenchOptions& options);
Workload make_build_cache_workload(const BenchOptions& options);
Workload make_create_workload(const BenchOptions& options);
Workload make_stream_write_workload(const BenchOptions& options);
Workload make_stream_read_workload(const BenchOptions& options);

}  // namespace quorumfs::cli::bench
