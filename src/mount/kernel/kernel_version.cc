#include "mount/kernel/kernel_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/utsname.h>

#include <string>
#include <utility>
#include <vector>

namespace quorumfs::mount {
namespace {

// Returns the major and minor version, or zeros.
std::pair<int, int> read_kernel_version() {
  utsname system{};
  uname(&system);
  const std::vector<std::string> parts = absl::StrSplit(system.release, absl::ByAnyChar(".-+"));
  std::pair<int, int> version;
  const bool is_valid = parts.size() >= 2 && absl::SimpleAtoi(parts[0], &version.first) &&
                        absl::SimpleAtoi(parts[1], &version.second);
  return is_valid ? version : std::pair(0, 0);
}

}  // namespace

// The oldest version on which it was observed. 6.1 and 6.12 drop the entry.
bool keeps_entry_after_error() {
  static const bool keeps_entry = read_kernel_version() >= std::pair(7, 3);
  return keeps_entry;
}

}  // namespace quorumfs::mount
