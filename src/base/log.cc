#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "base/ids.h"

namespace quorumfs {
namespace {

LogLevel current_minimum_level = LogLevel::off;
LogSink current_sink;

}  // namespace

void set_log_sink(LogLevel minimum_level, LogSink sink) {
  current_minimum_level = minimum_level;
  current_sink = std::move(sink);
}

void start_stderr_logging(LogLevel minimum_level) {
  static constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info,
                                                          spdlog::level::warn, spdlog::level::err};
  auto logger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("quorumfs");
  logger->set_level(spdlog::level::debug);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  set_log_sink(minimum_level, [logger](LogLevel level, std::string_view message) {
    logger->log(kLevels[to_underlying(level)], message);
  });
}

bool is_log_enabled(LogLevel level) { return level >= current_minimum_level; }

void write_log(LogLevel level, std::string_view message) { current_sink(level, message); }

}  // namespace quorumfs
