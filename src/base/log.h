#pragma once

#include <fmt/format.h>

#include <functional>
#include <string_view>

namespace quorumfs {

enum class LogLevel : uint8_t { debug, info, warning, error, off };

using LogSink = std::function<void(LogLevel, std::string_view message)>;

// Logging is off until one of these is called, which must happen before other threads log.
void set_log_sink(LogLevel minimum_level, LogSink sink);

// Logs to stderr from a background thread. Callers never block: if stderr stalls, the oldest queued
// lines are dropped. Call it after any fork.
void start_stderr_logging(LogLevel minimum_level);

bool is_log_enabled(LogLevel level);
void write_log(LogLevel level, std::string_view message);

}  // namespace quorumfs

// QFS_LOG(info, "took over: term={}", term). Evaluates its arguments only if `level` is enabled.
#define QFS_LOG(level, ...)                                                             \
  (::quorumfs::is_log_enabled(::quorumfs::LogLevel::level)                              \
       ? ::quorumfs::write_log(::quorumfs::LogLevel::level, ::fmt::format(__VA_ARGS__)) \
       : void())
