#include "cli/deployment/text_file.h"

#include "base/units.h"
#include "io/blocking_io.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxTextFileSize = kMiB;

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  return read_small_file(path, kMaxTextFileSize);
}

Result<std::string> read_optional_file(const std::filesystem::path& path) {
  Result<std::string> text = read_text_file(path);
  if (text.has_error(ErrorCode::not_found)) return std::string();
  return text;
}

Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  QFS_TRY(create_durable_directory(path.parent_path()));
  return replace_file(path, text, 0644);
}

bool has_file(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace quorumfs::cli
