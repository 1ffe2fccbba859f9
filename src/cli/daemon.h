#pragma once

#include <functional>

#include "base/result.h"

namespace quorumfs::cli {

// Runs `serve` in a detached child process, which exits when `serve` returns. Returns once the
// child calls `report_ready`, or with the error of a `serve` that returned before. The process must
// have only one thread.
Status run_as_daemon(const std::function<Status(const std::function<void()>& report_ready)>& serve);

}  // namespace quorumfs::cli
