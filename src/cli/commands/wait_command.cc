#include <sys/xattr.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "base/text.h"
#include "cli/commands/command.h"
#include "cli/commands/command_groups.h"
#include "protocol/mount_xattrs.h"

namespace quorumfs::cli {
namespace {

struct WaitOptions {
  std::string path;
};

// A mount that lags may not show `path` yet, and any of its directories serves as well.
Status wait_for_mount(const WaitOptions& options) {
  std::error_code ignored;
  std::filesystem::path path = std::filesystem::weakly_canonical(options.path, ignored);
  if (!path.is_absolute()) path = std::filesystem::absolute(options.path, ignored);
  std::array<char, 32> txid;
  while (getxattr(path.c_str(), kNewestTxidXattrName, txid.data(), txid.size()) < 0) {
    const int error = errno;
    if (error == EINTR) continue;
    if ((error == ENOENT || error == ENOTDIR || error == EACCES || error == ESTALE) &&
        path.has_relative_path()) {
      path = path.parent_path();
    } else if (error == ENOTSUP || error == ENODATA) {
      return make_error(ErrorCode::invalid_argument,
                        "{} is not in a QuorumFS mount that follows the masters",
                        escape_bytes(options.path));
    } else {
      return make_error(ErrorCode::io_error,
                        "the mount of {} cannot catch up; `quorumfs status` shows whether the "
                        "masters have a quorum: {}",
                        escape_bytes(options.path), std::strerror(error));
    }
  }
  return {};
}

}  // namespace

void add_wait_command(CLI::App& program) {
  auto [parser, options] = add_command(
      program, "wait", "Wait until a mount shows every change that was acknowledged before",
      wait_for_mount);
  parser.add_option("PATH", options.path, "A local path in the mount; it need not exist yet")
      ->required();
}

}  // namespace quorumfs::cli
