#include "cli/disk_cache_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "io/blocking_io.h"
#include "io/local_disk.h"

namespace quorumfs::cli {
namespace {

// `umount` returns before the daemon has saved its cache and exited.
constexpr Duration kLockTimeout = 5s;
constexpr Duration kLockRetryInterval = 20ms;

// The cache holds the files of all users of the mount.
Status create_private_directory(const std::filesystem::path& path) {
  QFS_TRY(create_durable_directory(path.parent_path()));
  // On a frozen filesystem, mkdir blocks even if `path` exists.
  if (access(path.c_str(), F_OK) != 0 && mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return check_system_call(-1, "mkdir", path.native());
  }
  struct stat status{};
  QFS_TRY(check_system_call(lstat(path.c_str(), &status), "lstat", path.native()));
  const bool is_private = status.st_uid == geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  if (S_ISDIR(status.st_mode) && is_private) return {};
  return make_error(ErrorCode::not_permitted,
                    "{} must be a directory that only uid {} can access: uid={} mode={:o}",
                    path.native(), geteuid(), status.st_uid, status.st_mode);
}

}  // namespace

Task<Result<std::unique_ptr<Disk>>> open_cache_directory(EventLoop& loop, std::string directory) {
  const auto path = std::filesystem::path(directory) / fmt::format("uid-{}", geteuid());
  QFS_CO_TRY(create_private_directory(path));
  const MonotonicTime deadline = loop.get_time() + kLockTimeout;
  while (true) {
    auto disk = open_local_disk(loop, path, DirectoryRemoval::is_ignored);
    if (!disk.has_error(ErrorCode::busy) || loop.get_time() >= deadline) co_return disk;
    co_await loop.sleep_for(kLockRetryInterval);
  }
}

}  // namespace quorumfs::cli
