#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>

#include "base/result.h"
#include "base/units.h"

namespace quorumfs::cli {

// The `quorumfs serve` process of one node of a local cluster. The process holds an fcntl lock on a
// file in the node's directory, and the kernel reports that lock's owner, so no pid is ever stored
// and a reused one is never signalled. All functions block.
class NodeProcess {
 public:
  explicit NodeProcess(std::filesystem::path config_path) : config_path_(std::move(config_path)) {}

  // Starts the process in its own session. Fails if it is already running.
  Status start() const;

  std::optional<pid_t> find_pid() const;

  // Returns false if the process is still running after `timeout`.
  bool wait_for_exit(Duration timeout) const;

  // Does nothing if the process is not running.
  void send_signal(int signal_number) const;

  std::filesystem::path get_log_path() const { return config_path_.parent_path() / "node.log"; }
  std::string read_last_log_line() const;

 private:
  std::filesystem::path get_lock_path() const { return config_path_.parent_path() / "node.lock"; }

  std::filesystem::path config_path_;
};

// Sends SIGTERM, then SIGKILL to any process that does not exit, and waits for all of them.
Status stop_processes(std::span<const NodeProcess> processes);

}  // namespace quorumfs::cli
