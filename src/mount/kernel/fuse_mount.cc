#include "mount/kernel/fuse_mount.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <fstream>

#include "base/log.h"
#include "mount/kernel/libfuse.h"

namespace quorumfs::mount {
namespace {

constexpr std::pair<unsigned long, const char*> kSuperblockFlags[] = {{MS_RDONLY, "ro"},
                                                                      {MS_SYNCHRONOUS, "sync"},
                                                                      {MS_DIRSYNC, "dirsync"},
                                                                      {MS_LAZYTIME, "lazytime"}};

constexpr std::pair<unsigned long, unsigned> kMountAttributes[] = {
    {MS_RDONLY, MOUNT_ATTR_RDONLY},
    {MS_NOSUID, MOUNT_ATTR_NOSUID},
    {MS_NODEV, MOUNT_ATTR_NODEV},
    {MS_NOEXEC, MOUNT_ATTR_NOEXEC},
    {MS_NOSYMFOLLOW, MOUNT_ATTR_NOSYMFOLLOW},
    {MS_NOATIME, MOUNT_ATTR_NOATIME},
    {MS_NODIRATIME, MOUNT_ATTR_NODIRATIME},
    {MS_STRICTATIME, MOUNT_ATTR_STRICTATIME}};

// Of the flags that it lacks, only nosymfollow has an effect on this filesystem.
constexpr std::pair<unsigned long, const char*> kFusermountFlags[] = {{MS_RDONLY, "ro"},
                                                                      {MS_NOEXEC, "noexec"},
                                                                      {MS_SYNCHRONOUS, "sync"},
                                                                      {MS_DIRSYNC, "dirsync"},
                                                                      {MS_NOATIME, "noatime"}};

// Sends no request to a FUSE filesystem.
Result<dev_t> get_device_number(int directory, const std::string& path) {
  struct statx status{};
  if (statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_system_error(errno, "statx failed: path=" + path);
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Sends no request to a FUSE filesystem. Returns zero after a failure.
uint64_t get_mount_id(int directory, const std::string& path) {
  struct statx status{};
  statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
  return status.stx_mnt_id;
}

// Returns an empty path if there is no such mount.
std::string find_mount_point(uint64_t mount_id) {
  constexpr size_t kPathIndex = 4;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kPathIndex || fields[0] != std::to_string(mount_id)) continue;
    return absl::StrReplaceAll(fields[kPathIndex],
                               {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}});
  }
  return {};
}

// `parameter` is NAME, NAME=VALUE or NAME="VALUE".
Status set_parameter(const FileDescriptor& context, const std::string& parameter) {
  auto [name, value] =
      std::pair<std::string, std::string>(absl::StrSplit(parameter, absl::MaxSplits('=', 1)));
  if (value.starts_with('"')) std::erase(value, '"');
  if (fsconfig(context.get(), value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING, name.c_str(),
               value.empty() ? nullptr : value.c_str(), 0) != 0) {
    return make_system_error(errno, "the kernel refused the mount option " + parameter);
  }
  return {};
}

Result<FuseMount> create_detached_mount(const FileDescriptor& context,
                                        const std::string& source_name, const MountFlags& flags) {
  constexpr size_t kMaxValueSize = 255;
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_open()) return make_system_error(errno, "cannot open /dev/fuse");
  std::vector<std::string> parameters = flags.parameters;
  parameters.insert(parameters.end(),
                    {"source=" + source_name.substr(0, kMaxValueSize), "subtype=quorumfs",
                     fmt::format("fd={}", device.get()), fmt::format("rootmode={:o}", S_IFDIR),
                     fmt::format("user_id={}", getuid()), fmt::format("group_id={}", getgid())});
  for (const auto& [bit, name] : kSuperblockFlags) {
    if ((flags.bits & bit) != 0) parameters.emplace_back(name);
  }
  for (const std::string& parameter : parameters) QFS_TRY(set_parameter(context, parameter));
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error(errno, "cannot create a FUSE filesystem");
  }
  unsigned attributes = 0;
  for (const auto& [bit, attribute] : kMountAttributes) {
    if ((flags.bits & bit) != 0) attributes |= attribute;
  }
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, attributes));
  if (!root.is_open()) {
    return make_system_error(errno, fmt::format("fsmount failed: attributes={:#x}", attributes));
  }
  const dev_t device_number = QFS_TRY(get_device_number(root.get(), ""));
  return FuseMount{std::move(device), std::move(root), device_number};
}

Result<FuseMount> mount_with_fusermount(const std::string& source_name,
                                        const std::string& mount_point, const MountFlags& flags) {
  if ((flags.bits & MS_NOSYMFOLLOW) != 0) {
    return make_error(ErrorCode::not_permitted, "the mount option nosymfollow needs root");
  }
  std::vector<std::string> options = flags.parameters;
  options.emplace_back("subtype=quorumfs");
  options.push_back("fsname=" + absl::StrReplaceAll(source_name, {{"\\", "\\\\"}, {",", "\\,"}}));
  for (const auto& [bit, name] : kFusermountFlags) {
    if ((flags.bits & bit) != 0) options.emplace_back(name);
  }
  const std::string option_list = absl::StrJoin(options, ",");
  fuse_args arguments{};
  for (const char* argument : {"quorumfs", "-o", option_list.c_str()}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  const fuse_lowlevel_ops no_operations{};
  fuse_session* session = fuse_session_new(&arguments, &no_operations, sizeof(no_operations), {});
  const absl::Cleanup free_session = [&] {
    if (session != nullptr) fuse_session_destroy(session);  // This does not unmount.
    fuse_opt_free_args(&arguments);
  };
  // libfuse writes the cause to stderr.
  if (session == nullptr || fuse_session_mount(session, mount_point.c_str()) != 0) {
    return make_error(ErrorCode::io_error, "cannot mount: mount_point={} options={}", mount_point,
                      option_list);
  }
  return FuseMount{.device = FileDescriptor(fcntl(fuse_session_fd(session), F_DUPFD_CLOEXEC, 0)),
                   .detached_root = FileDescriptor(),
                   .device_number = QFS_TRY(get_device_number(AT_FDCWD, mount_point))};
}

}  // namespace

bool can_create_detached_mount() {
  return FileDescriptor(fsopen("fuse", FSOPEN_CLOEXEC)).is_open();
}

Result<FuseMount> create_mount(const std::string& source_name, const std::string& mount_point,
                               const MountFlags& flags) {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  FuseMount mount =
      QFS_TRY(context.is_open() ? create_detached_mount(context, source_name, flags)
                                : mount_with_fusermount(source_name, mount_point, flags));
  mount.mount_id = context.is_open() ? get_mount_id(mount.detached_root.get(), "")
                                     : get_mount_id(AT_FDCWD, mount_point);
  if (fcntl(mount.device.get(), F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "fcntl failed: path=/dev/fuse");
  }
  return mount;
}

Status attach_mount(const FileDescriptor& detached_root, const std::string& mount_point) {
  if (move_mount(detached_root.get(), "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH) !=
      0) {
    return make_system_error(errno, "cannot mount on " + mount_point);
  }
  return {};
}

Status remount_filesystem(const std::string& mount_point, const MountFlags& flags) {
  if (::mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | flags.bits, nullptr) != 0) {
    return make_system_error(errno, "cannot remount " + mount_point);
  }
  return {};
}

FileDescriptor open_mount_root(const std::string& mount_point, dev_t device_number) {
  FileDescriptor root(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const Result<dev_t> shown_number = get_device_number(root.get(), "");
  return shown_number && *shown_number == device_number ? std::move(root) : FileDescriptor();
}

void detach_mount(uint64_t mount_id, dev_t device_number) {
  const std::string mount_point = find_mount_point(mount_id);
  if (!open_mount_root(mount_point, device_number).is_open()) return;
  if (umount2(mount_point.c_str(), MNT_DETACH) == 0) return;
  const char* arguments[] = {"fusermount3", "-uzq", "--", mount_point.c_str(), nullptr};
  pid_t pid = 0;
  int status = 0;
  if (posix_spawnp(&pid, arguments[0], nullptr, nullptr, const_cast<char**>(arguments), environ) !=
          0 ||
      waitpid(pid, &status, 0) != pid || status != 0) {
    QFS_LOG(warning, "fusermount3 could not unmount: mount_point={}", mount_point);
  }
}

}  // namespace quorumfs::mount
