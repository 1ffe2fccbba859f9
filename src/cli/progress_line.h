#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "base/task.h"
#include "io/runtime.h"

namespace quorumfs::cli {

// Shows progress on stderr: one line that is rewritten on a terminal, and otherwise a new line
// every few seconds. The destructor clears the terminal's line.
class ProgressLine {
 public:
  ~ProgressLine();

  void show_text(std::string_view text);

 private:
  bool is_on_screen_ = false;
  std::chrono::steady_clock::time_point print_time_ = std::chrono::steady_clock::now();
};

// Shows the result of `describe_progress` several times a second, until the task is cancelled.
Task<> show_progress(Runtime& runtime, std::function<std::string()> describe_progress);

}  // namespace quorumfs::cli
