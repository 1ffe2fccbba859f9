#include "cli/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/print.h"
#include "base/units.h"

namespace quorumfs::cli {
namespace {

constexpr std::string_view kClearLine = "\r\x1b[K";
constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kLogInterval = 5s;

}  // namespace

ProgressLine::~ProgressLine() {
  if (is_on_screen_) print_to(stderr, "{}", kClearLine);
}

void ProgressLine::show_text(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) {
    is_on_screen_ = true;
    print_to(stderr, "{}{}", kClearLine, text);
  } else if (const auto now = std::chrono::steady_clock::now(); now >= print_time_ + kLogInterval) {
    print_time_ = now;
    print_to(stderr, "{}\n", text);
  }
}

Task<> show_progress(Runtime& runtime, std::function<std::string()> describe_progress) {
  ProgressLine progress;
  while (true) {
    co_await runtime.sleep_for(kUpdateInterval);
    progress.show_text(describe_progress());
  }
}

}  // namespace quorumfs::cli
