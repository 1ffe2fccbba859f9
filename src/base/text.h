// Conversions between values and the text that people type and read.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace quorumfs {

// Returns arbitrary bytes, such as a file name, as UTF-8 that is safe in JSON, logs and terminals.
// Control characters and invalid UTF-8 become \xNN and a backslash is doubled, so different inputs
// give different results.
std::string escape_bytes(std::string_view bytes);

// Accepts "4096", "10GiB", "1.5 tib" and the decimal units "kB" to "PB".
Result<uint64_t> parse_size(std::string_view text);

// Accepts a number and one of the units ms, s, min, h and d, as in "500ms" or "1.5 H".
Result<Duration> parse_duration(std::string_view text);

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Accepts "host:port" and "[IPv6 address]:port".
Result<HostAndPort> parse_address(std::string_view text);

// Both round for display, as in "1.5 GiB" and "2.5 min".
std::string format_size(uint64_t size);
std::string format_duration(Duration duration);

// Returns the time in the form "2027-01-08T04:00:00Z".
std::string format_time(WallTime time);

}  // namespace quorumfs
