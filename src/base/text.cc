#include "base/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <optional>
#include <span>

namespace quorumfs {
namespace {

struct Unit {
  const char* suffix;
  double factor;
};

constexpr Unit kBinarySizeUnits[] = {{"B", 1},        {"KiB", 0x1p10}, {"MiB", 0x1p20},
                                     {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"PiB", 0x1p50}};
constexpr Unit kDecimalSizeUnits[] = {{"", 1},     {"kB", 1e3},  {"MB", 1e6},
                                      {"GB", 1e9}, {"TB", 1e12}, {"PB", 1e15}};
constexpr Unit kDurationUnits[] = {
    {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}};

// Leaves room to add a parsed duration to the current time.
constexpr double kMaxQuantity = 0x1p62;

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  const absl::string_view digits = stripped.substr(0, stripped.find_first_not_of("0123456789."));
  const absl::string_view suffix = absl::StripAsciiWhitespace(stripped.substr(digits.size()));
  double number = 0;
  if (!absl::SimpleAtod(digits, &number)) return std::nullopt;
  for (const Unit& unit : units) {
    if (absl::EqualsIgnoreCase(suffix, unit.suffix) && number * unit.factor < kMaxQuantity) {
      return std::llround(number * unit.factor);
    }
  }
  return std::nullopt;
}

std::string format_quantity(double quantity, std::span<const Unit> units) {
  Unit largest_unit = units.front();
  for (const Unit& unit : units) {
    if (quantity >= unit.factor) largest_unit = unit;
  }
  return fmt::format("{:g} {}", std::round(quantity / largest_unit.factor * 10) / 10,
                     largest_unit.suffix);
}

bool is_printable(boost::locale::utf::code_point code_point) {
  return boost::locale::utf::is_valid_codepoint(code_point) && code_point >= 0x20 &&
         (code_point < 0x7f || code_point > 0x9f);
}

}  // namespace

std::string escape_bytes(std::string_view bytes) {
  std::string text;
  for (const char* position = bytes.begin(); position != bytes.end();) {
    const char* next = position;
    if (is_printable(boost::locale::utf::utf_traits<char>::decode(next, bytes.end()))) {
      if (*position == '\\') text += '\\';
      text.append(position, next);
      position = next;
    } else {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(*position++));
    }
  }
  return text;
}

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto size = parse_quantity(text, kBinarySizeUnits)) return *size;
  if (const auto size = parse_quantity(text, kDecimalSizeUnits)) return *size;
  return make_error(ErrorCode::invalid_argument,
                    R"(invalid size "{}": expected a value such as "512 MiB" or "2 TB", below {})",
                    escape_bytes(text), format_quantity(kMaxQuantity, kBinarySizeUnits));
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::invalid_argument,
                    R"(invalid duration "{}": expected a number and ms, s, min, h or d, below {})",
                    escape_bytes(text), format_quantity(kMaxQuantity, kDurationUnits));
}

Result<HostAndPort> parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string host(text.substr(0, colon_index));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon_index == std::string::npos || host.empty() ||
      std::ranges::any_of(text, absl::ascii_isspace) ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    return make_error(ErrorCode::invalid_argument, R"(invalid address "{}": expected "host:port")",
                      escape_bytes(text));
  }
  return HostAndPort{host, static_cast<uint16_t>(port)};
}

std::string format_size(uint64_t size) { return format_quantity(size, kBinarySizeUnits); }

std::string format_duration(Duration duration) {
  return format_quantity(duration.count(), kDurationUnits);
}

std::string format_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace quorumfs
