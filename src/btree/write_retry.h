#pragma once

#include <functional>

#include "base/result.h"
#include "io/runtime.h"

namespace quorumfs::btree {

// Repeats `write` while the disk is full. Any other error aborts the process.
Task<> write_or_abort(Runtime& runtime, std::function<Future<Status>()> write);

}  // namespace quorumfs::btree
