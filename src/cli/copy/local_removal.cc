// local::remove_tree. It works relative to descriptors, so no symbolic link can redirect it.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/copy/local_files.h"
#include "io/blocking_io.h"

namespace quorumfs::cli::local {
namespace {

class LocalRemover {
 public:
  // Returns whether the entry `name` of the descriptor `parent` is gone.
  bool remove_and_report(int parent, const char* name, const std::string& path) {
    const Result<bool> is_removed = remove_entry(parent, name, path);
    if (is_removed || is_removed.has_error(ErrorCode::not_found)) return is_removed.value_or(true);
    ++totals_.failure_count;
    report_removal_failure(path, is_removed.error());
    return false;
  }

  const client::RemovalTotals& get_totals() const { return totals_; }

 private:
  Result<bool> remove_entry(int parent, const char* name, const std::string& path) {
    struct statx status{};
    QFS_TRY(check_system_call(statx(parent, name, AT_SYMLINK_NOFOLLOW, STATX_MODE, &status),
                              "statx", path));
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      return make_error(ErrorCode::busy, "it is a mount point");
    }
    const bool is_directory = S_ISDIR(status.stx_mode);
    if (is_directory && (~status.stx_mode & S_IRWXU) != 0) {
      // If the directory is another user's, the removal of its entries names the cause.
      std::ignore = fchmodat(parent, name, status.stx_mode | S_IRWXU, AT_SYMLINK_NOFOLLOW);
    }
    if (is_directory && !QFS_TRY(remove_entries(parent, name, path))) return false;
    QFS_TRY(
        check_system_call(unlinkat(parent, name, is_directory ? AT_REMOVEDIR : 0), "unlink", path));
    ++(is_directory ? totals_.directory_count : totals_.file_count);
    return true;
  }

  Result<bool> remove_entries(int parent, const char* name, const std::string& path) {
    const int opened = open_at(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    QFS_TRY(check_system_call(opened, "open", path));
    FileDescriptor descriptor(opened);
    DIR* stream = fdopendir(descriptor.get());
    QFS_TRY(check_system_call(stream == nullptr ? -1 : 0, "opendir", path));
    const int directory = descriptor.release();
    const absl::Cleanup close_stream = [&] { closedir(stream); };
    bool are_removed = true;
    for (errno = 0; const dirent* entry = readdir(stream); errno = 0) {
      const std::string_view entry_name = entry->d_name;
      if (entry_name == "." || entry_name == "..") continue;
      are_removed &= remove_and_report(directory, entry->d_name, join_path(path, entry_name));
    }
    QFS_TRY(check_system_call(-errno, "readdir", path));
    return are_removed;
  }

  client::RemovalTotals totals_;
};

}  // namespace

Result<client::RemovalTotals> remove_tree(const TreeFile& directory, const std::string& name) {
  const FileDescriptor parent = QFS_TRY(open_directory(directory));
  LocalRemover remover;
  remover.remove_and_report(parent.get(), name.c_str(), join_path(directory.path, name));
  return remover.get_totals();
}

}  // namespace quorumfs::cli::local
