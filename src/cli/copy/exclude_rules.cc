#include "cli/copy/exclude_rules.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <algorithm>
#include <clocale>
#include <span>

namespace quorumfs::cli {
namespace {

constexpr const char* kAnyComponents = "**";

std::vector<std::string> split_components(std::string_view path) {
  return absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty());
}

// `?` and a bracket expression match one character of a name in UTF-8, and otherwise one byte.
bool matches_name(const std::string& pattern, const std::string& name, int flags) {
  static auto* const utf8_locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  auto* const previous_locale = uselocale(utf8_locale);
  const bool matches = fnmatch(pattern.c_str(), name.c_str(), flags) == 0;
  uselocale(previous_locale);
  return matches || fnmatch(pattern.c_str(), name.c_str(), flags) == 0;
}

// The time is at most the product of both sizes, because only the last wildcard is retried.
bool matches_path(std::span<const std::string> pattern, std::span<const std::string> path,
                  int flags) {
  size_t pattern_index = 0;
  size_t retry_pattern_index = 0;  // Follows the last kAnyComponents.
  size_t retry_path_index = 0;
  for (size_t path_index = 0; path_index < path.size();) {
    const bool has_component = pattern_index < pattern.size();
    if (has_component && pattern[pattern_index] == kAnyComponents) {
      retry_pattern_index = ++pattern_index;
      retry_path_index = path_index;
    } else if (has_component && matches_name(pattern[pattern_index], path[path_index], flags)) {
      ++pattern_index;
      ++path_index;
    } else if (retry_pattern_index != 0) {
      pattern_index = retry_pattern_index;
      path_index = ++retry_path_index;
    } else {
      return false;
    }
  }
  return pattern_index == pattern.size();
}

}  // namespace

ExcludeRules::ExcludeRules(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    Rule rule{split_components(pattern), pattern.ends_with('/')};
    if (rule.components.empty()) continue;
    if (rule.components.front() == ".") {
      rule.components.erase(rule.components.begin());
    } else if (!pattern.starts_with('/')) {
      rule.components.insert(rule.components.begin(), kAnyComponents);
    }
    rules_.push_back(std::move(rule));
  }
}

bool ExcludeRules::excludes_entry(std::string_view directory_path, std::string_view name,
                                  bool is_directory, bool ignores_case) const {
  if (rules_.empty()) return false;
  std::vector<std::string> path = split_components(directory_path);
  path.emplace_back(name);
  return std::ranges::any_of(rules_, [&](const Rule& rule) {
    return (is_directory || !rule.needs_directory) &&
           (matches_path(rule.components, path, 0) ||
            (ignores_case && matches_path(rule.components, path, FNM_CASEFOLD)));
  });
}

}  // namespace quorumfs::cli
