#pragma once

#include <functional>
#include <future>

#include "cli/bench/bench_options.h"
#include "cli/bench/file_access.h"

namespace quorumfs::cli::bench {

// Owns the clients of a run and the threads on which their tasks run.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual size_t get_client_count() const = 0;
  virtual FileAccess& get_client(size_t client_index) = 0;

  // A task may use all clients of one group, and no other.
  virtual size_t get_group_count() const = 0;
  size_t get_group(size_t client_index) const { return client_index % get_group_count(); }

  // True if the tasks of a group share an event loop, and false if each has a thread of its own.
  virtual bool has_event_loops() const = 0;

  virtual std::future<Status> start_task(size_t group, Task<Status> task) = 0;
};

// Opens `options.client_count` sessions, with an event loop thread for each group.
Result<std::unique_ptr<Driver>> start_library_driver(const BenchOptions& options);

// Has a client for each mount point, all in one group, and a blocking thread for each task.
Result<std::unique_ptr<Driver>> start_mount_driver(const BenchOptions& options);

// Waits for all `tasks` while it shows their progress, and returns the first error.
Status wait_for_tasks(std::vector<std::future<Status>> tasks,
                      const std::function<std::string()>& describe_progress);

}  // namespace quorumfs::cli::bench
