#pragma once

#include <fmt/format.h>

#include <string>

namespace quorumfs {

[[noreturn]] void report_assertion_failure(const char* file, int line, const char* condition,
                                           const std::string& details = {});

}  // namespace quorumfs

// Terminates the process if `condition` is false, in release builds too. The optional arguments are
// a format string and its values. For programming errors only: bad input returns an Error.
#define QFS_ASSERT(condition, ...)                   \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::quorumfs::report_assertion_failure(       \
             __FILE__, __LINE__, #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
