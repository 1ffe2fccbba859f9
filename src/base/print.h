// Replacements for fmt::print, which throws after a failed write.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <tuple>

namespace quorumfs {

// A failure remains in std::ferror(stream).
template <typename... Arguments>
void print_to(std::FILE* stream, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::ignore = std::fwrite(text.data(), 1, text.size(), stream);
}

}  // namespace quorumfs
