#include "protocol/request_counts.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <map>

namespace quorumfs {
namespace {

std::string format_type_name(const std::type_info& type) {
  const std::string qualified_name = boost::core::demangle(type.name());
  std::string_view name = qualified_name;
  name.remove_prefix(name.rfind(':') + 1);
  for (const std::string_view suffix : {"Request", "Message"}) {
    if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  }
  std::string text;
  for (const char character : name) {
    if (absl::ascii_isupper(character) && !text.empty()) text += '_';
    text += absl::ascii_tolower(character);
  }
  return text;
}

}  // namespace

void RequestCounts::append_metrics(std::string_view prefix, std::vector<Metric>& metrics) const {
  std::map<std::string, uint64_t> counts_by_name;
  for (const auto& [type, count] : counts_) counts_by_name[format_type_name(*type)] += count;
  for (const auto& [name, count] : counts_by_name) {
    metrics.emplace_back(fmt::format("{}_{}_total", prefix, name), count);
  }
}

}  // namespace quorumfs
