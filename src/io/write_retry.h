#pragma once

#include "base/log.h"
#include "base/result.h"
#include "base/task.h"
#include "io/runtime.h"

namespace quorumfs {

// Awaits the Status of `write()`, and again while the disk is full. Any other error aborts the
// process.
template <typename Function>
Task<> write_or_abort(Runtime& runtime, Function write, Duration retry_interval = 100ms) {
  for (bool is_retry = false;; is_retry = true) {
    const Status status = co_await write();
    if (status) co_return;
    if (!status.has_error(ErrorCode::no_space)) co_await runtime.abort_process(status.error());
    if (!is_retry) QFS_LOG(warning, "waiting for disk space: {}", status.error());
    co_await runtime.sleep_for(retry_interval);
  }
}

}  // namespace quorumfs
