#include "client/path_access.h"

#include <sys/stat.h>
#include <unistd.h>

namespace quorumfs::client {

Caller get_process_caller() {
  Caller caller{.uid = geteuid(), .gid = getegid()};
  caller.groups.resize(std::max(getgroups(0, nullptr), 0));
  const int group_count = getgroups(static_cast<int>(caller.groups.size()), caller.groups.data());
  caller.groups.resize(std::min(
      {static_cast<size_t>(std::max(group_count, 0)), caller.groups.size(), kMaxGroupCount}));
  return caller;
}

uint32_t get_process_umask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

Location make_location(std::string_view path) {
  Location location;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    if (!name.empty()) location = join_location(std::move(location), name);
    path.remove_prefix(std::min(name.size() + 1, path.size()));
  }
  return location;
}

Location join_location(Location directory, std::string_view relative_path) {
  if (!directory.path.empty()) directory.path += '/';
  directory.path += relative_path;
  return directory;
}

}  // namespace quorumfs::client
