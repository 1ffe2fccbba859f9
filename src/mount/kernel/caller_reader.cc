#include "mount/kernel/caller_reader.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <filesystem>

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {
namespace {

constexpr uint32_t kFileCapabilities = [] {
  using enum Capability;
  uint32_t mask = 0;
  for (const Capability capability :
       {chown, dac_override, dac_read_search, fowner, fsetid, sys_admin, mknod, setfcap}) {
    mask |= to_capability_bit(capability);
  }
  return mask;
}();

// In the "Uid:" line of a status file.
constexpr size_t kRealIdIndex = 0;
constexpr size_t kFilesystemIdIndex = 3;

// Returns an empty string on a failure.
std::string read_namespace_name(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error).native();
}

// Far cheaper than a read of the status file. Returns empty sets on a failure.
__user_cap_data_struct read_capability_sets(pid_t thread_id) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread_id};
  __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3] = {};
  if (syscall(SYS_capget, &header, sets) != 0) return {};
  return {sets[0].effective & kFileCapabilities, sets[0].permitted & kFileCapabilities};
}

// Returns the IDs, as the daemon numbers them, that the thread's uid_map or gid_map lists.
std::vector<IdRange> read_id_map(pid_t thread_id, std::string_view name) {
  const std::string text(read_proc_file(open_proc_file(thread_id, name)).view());
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  std::vector<IdRange> ranges;
  for (const std::string& line : lines) {
    const std::vector<uint64_t> numbers = parse_numbers(line, 10);
    if (numbers.size() != 3 || ranges.size() == kMaxIdRangeCount) break;
    ranges.push_back({static_cast<uint32_t>(numbers[1]), static_cast<uint32_t>(numbers[2])});
  }
  return ranges;
}

}  // namespace

CallerReader::CallerReader()
    : has_own_proc_filesystem_(has_own_proc_filesystem()),
      user_namespace_(read_namespace_name("/proc/self/ns/user")) {}

Caller CallerReader::read_caller(pid_t thread_id, uid_t uid, gid_t gid) {
  Caller caller{.uid = uid, .gid = gid};
  if (thread_id == kAnonymousThreadId || !has_own_proc_filesystem_) {
    caller.is_checked_by_host = true;
    return caller;
  }
  const __user_cap_data_struct sets = read_capability_sets(thread_id);
  Capabilities capabilities = read_capability_scope(thread_id, sets.effective);
  // No group adds anything to all capabilities.
  if (uid == 0 && capabilities.mask == kFileCapabilities && !capabilities.is_in_user_namespace()) {
    return caller;
  }

  const Buffer status = status_files_.read_file(thread_id);
  const std::vector<uint64_t> uids = parse_status_field(status, "\nUid:", 10);
  if (uids.size() <= kFilesystemIdIndex) {
    capabilities = {};
  } else if (uid != uids[kFilesystemIdIndex]) {
    // The kernel has replaced the thread's credentials: for access(2) by its real ones, and for
    // overlayfs by those of the process that mounted it, which /proc does not show.
    caller.is_checked_by_host = uid != uids[kRealIdIndex];
    if (caller.is_checked_by_host) return caller;
    capabilities = read_capability_scope(thread_id, uid == 0 ? sets.permitted : 0);
  }
  const std::vector<uint64_t> groups = parse_status_field(status, "\nGroups:", 10);
  caller.groups.assign(groups.begin(), groups.begin() + std::min(groups.size(), kMaxGroupCount));
  if (uid == 0 || capabilities.mask != 0) caller.capabilities = std::move(capabilities);
  return caller;
}

Capabilities CallerReader::read_capability_scope(pid_t thread_id, uint32_t mask) {
  if (mask == 0) return {};
  if (user_namespace_links_.read_link(thread_id).view() == user_namespace_) return {mask};
  Capabilities capabilities{mask, read_id_map(thread_id, "uid_map"),
                            read_id_map(thread_id, "gid_map")};
  return capabilities.is_in_user_namespace() ? capabilities : Capabilities();
}

SystemSetting::SystemSetting(std::string_view name, uint8_t default_value)
    : file_(open(fmt::format("/proc/sys/{}", name).c_str(), O_RDONLY | O_CLOEXEC)),
      default_value_(default_value) {}

uint8_t SystemSetting::read_value() const {
  char digit = 0;
  return pread(file_.get(), &digit, 1, 0) == 1 ? digit - '0' : default_value_;
}

}  // namespace quorumfs::mount
