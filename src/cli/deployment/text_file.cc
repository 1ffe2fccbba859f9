#include "cli/deployment/text_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "cli/posix_file.h"

namespace quorumfs::cli {
namespace {

Status sync_parent_directory(const std::filesystem::path& path) {
  return QFS_TRY(PosixFile::open(path.parent_path() / ".", O_RDONLY)).sync();
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const PosixFile file = QFS_TRY(PosixFile::open(path, O_RDONLY));
  const uint64_t size = QFS_TRY(file.seek_from(0, SEEK_END));
  return std::string(QFS_TRY(file.read_at(0, size)).view());
}

Result<std::string> read_optional_file(const std::filesystem::path& path) {
  Result<std::string> text = read_text_file(path);
  if (text.has_error(ErrorCode::not_found)) return std::string();
  return text;
}

Status write_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return make_system_error(error.value(), "mkdir " + path.parent_path().native());
  const std::string temporary_path = path.native() + ".new";
  const PosixFile file =
      QFS_TRY(PosixFile::open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  QFS_TRY(file.write_at(0, text));
  QFS_TRY(file.sync());
  QFS_TRY(check_system_call(rename(temporary_path.c_str(), path.c_str()), "rename", path.native()));
  return sync_parent_directory(path);
}

Status remove_file_durably(const std::filesystem::path& path) {
  QFS_TRY(check_system_call(unlink(path.c_str()), "unlink", path.native()));
  return sync_parent_directory(path);
}

bool has_file(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace quorumfs::cli
