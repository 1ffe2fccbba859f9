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

constexpr size_t kMaxFollowedLinkCount = 40;

// Returns zero once the mount of `path` has caught up, and else the error number.
int read_newest_txid(const std::filesystem::path& path, const char* name) {
  std::array<char, 32> txid;
  while (getxattr(path.c_str(), name, txid.data(), txid.size()) < 0) {
    if (errno != EINTR) return errno == ENODATA ? ENOTSUP : errno;
  }
  return 0;
}

// A mount that lags may not show `operand` yet, and any of its directories serves as well. Returns
// the same as read_newest_txid.
int wait_for_path(const std::filesystem::path& operand, size_t& link_count) {
  std::error_code ignored;
  std::filesystem::path path = std::filesystem::weakly_canonical(operand, ignored);
  if (!path.is_absolute()) path = std::filesystem::absolute(operand, ignored);
  for (;; path = path.parent_path()) {
    int error = read_newest_txid(path, kNewestTxidXattrName);
    if (error == EACCES) {
      const int system_error = read_newest_txid(path, kSystemNewestTxidXattrName);
      if (system_error != ENOTSUP) error = system_error;
    }
    const bool is_unreachable =
        error == ENOENT || error == ENOTDIR || error == EACCES || error == ESTALE;
    if (!is_unreachable || !path.has_relative_path()) return error;
    const std::filesystem::path target = std::filesystem::read_symlink(path, ignored);
    if (!target.empty() && ++link_count <= kMaxFollowedLinkCount) {
      error = wait_for_path(path.parent_path() / target, link_count);
      if (error != ENOTSUP) return error;
    }
  }
}

Status wait_for_mount(const WaitOptions& options) {
  size_t link_count = 0;
  const int error = wait_for_path(options.path, link_count);
  if (error == 0) return {};
  if (error == ENOTSUP) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not in a QuorumFS mount that follows the masters",
                      escape_bytes(options.path));
  }
  return make_error(ErrorCode::io_error,
                    "the mount of {} cannot catch up; `quorumfs status` shows whether the "
                    "masters have a quorum: {}",
                    escape_bytes(options.path), std::strerror(error));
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
