#include "mount/kernel/mount_flags.h"

#include <sys/mount.h>

#include <algorithm>

namespace quorumfs::mount {
namespace {

struct FlagOption {
  std::string_view set_name;
  std::string_view clear_name;
  unsigned long bit = 0;
};

constexpr unsigned long kAccessTimeModes = MS_NOATIME | MS_RELATIME | MS_STRICTATIME;

constexpr FlagOption kFlagOptions[] = {
    {"ro", "rw", MS_RDONLY},
    {"nosuid", "suid", MS_NOSUID},
    {"nodev", "dev", MS_NODEV},
    {"noexec", "exec", MS_NOEXEC},
    {"nosymfollow", "symfollow", MS_NOSYMFOLLOW},
    {"sync", "async", MS_SYNCHRONOUS},
    {"dirsync", "nodirsync", MS_DIRSYNC},
    {"lazytime", "nolazytime", MS_LAZYTIME},
    {"noatime", "atime", MS_NOATIME},
    {"nodiratime", "diratime", MS_NODIRATIME},
    {"relatime", "norelatime", MS_RELATIME},
    {"strictatime", "nostrictatime", MS_STRICTATIME},
};

constexpr std::string_view kParameterNames[] = {
    "allow_other", "default_permissions", "context", "fscontext", "defcontext", "rootcontext"};

}  // namespace

MountFlags::MountFlags() : bits(MS_NOSUID | MS_NODEV) {}

bool MountFlags::apply_option(std::string_view option) {
  for (const FlagOption& flag : kFlagOptions) {
    if (option == flag.set_name) {
      if ((flag.bit & kAccessTimeModes) != 0) bits &= ~kAccessTimeModes;
      bits |= flag.bit;
      return true;
    }
    if (option == flag.clear_name) {
      bits &= ~flag.bit;
      return true;
    }
  }
  if (std::ranges::count(kParameterNames, option.substr(0, option.find('='))) == 0) return false;
  if (!has_parameter(option)) parameters.emplace_back(option);
  return true;
}

bool MountFlags::has_parameter(std::string_view name) const {
  return std::ranges::count(parameters, name) > 0;
}

}  // namespace quorumfs::mount
