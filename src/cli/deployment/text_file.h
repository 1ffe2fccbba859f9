// Blocking access to the small files of a deployment.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace quorumfs::cli {

Result<std::string> read_text_file(const std::filesystem::path& path);

// Like read_text_file, but a missing file reads as empty.
Result<std::string> read_optional_file(const std::filesystem::path& path);

// Replaces the file atomically and durably, and creates its parent directories.
Status write_text_file(const std::filesystem::path& path, std::string_view text);

bool has_file(const std::filesystem::path& path);

}  // namespace quorumfs::cli
