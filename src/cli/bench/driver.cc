#include "cli/bench/driver.h"

#include "cli/progress_line.h"

namespace quorumfs::cli::bench {

Status wait_for_tasks(std::vector<std::future<Status>> tasks,
                      const std::function<std::string()>& describe_progress) {
  constexpr Duration kProgressInterval = 500ms;
  ProgressLine progress;
  auto update_time = std::chrono::steady_clock::now() + kProgressInterval;
  Status first_error;
  for (std::future<Status>& task : tasks) {
    while (task.wait_until(update_time) != std::future_status::ready) {
      progress.show_text(describe_progress());
      update_time += kProgressInterval;
    }
    if (first_error) first_error = task.get();
  }
  return first_error;
}

}  // namespace quorumfs::cli::bench
