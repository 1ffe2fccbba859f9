#include "btree/damaged_files.h"

#include <algorithm>

namespace quorumfs::btree {
namespace {

constexpr char kSuffix[] = ".damaged";

}  // namespace

Task<Status> rename_damaged_files(Disk& disk, std::string directory) {
  const std::vector<std::string> names = QFS_CO_TRY(co_await disk.list_directory(directory));
  for (const std::string& name : names) {
    if (name.ends_with(kSuffix)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    if (std::ranges::binary_search(names, name + kSuffix)) {
      QFS_CO_TRY(co_await disk.remove_file(path));
    } else {
      QFS_CO_TRY(co_await disk.rename_file(path, path + kSuffix));
    }
  }
  co_return {};
}

Task<Status> remove_damaged_files(Disk& disk, std::string directory) {
  const std::vector<std::string> names = QFS_CO_TRY(co_await disk.list_directory(directory));
  for (const std::string& name : names) {
    if (!name.ends_with(kSuffix)) continue;
    QFS_CO_TRY(co_await disk.remove_file(fmt::format("{}/{}", directory, name)));
  }
  co_return {};
}

}  // namespace quorumfs::btree
