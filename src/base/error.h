#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace quorumfs {

// X(name, errno). The index of a row is its value on the wire and on disk: append only.
#define QFS_ERROR_CODES(X)                                                                    \
  X(io_error, EIO)                                                                            \
  X(corruption, EIO)           /* A checksum or a format check failed. */                     \
  X(unreachable, EHOSTUNREACH) /* The request was never sent. */                              \
  X(disconnected, EIO)         /* The connection closed; the request may have run. */         \
  X(timeout, EIO)              /* No reply in time; the request may have run. */              \
  X(no_quorum, EROFS)          /* Refused before it was forwarded to the sequencer. */        \
  X(unavailable, EIO)          /* Refused: the node is catching up or behind. Try another. */ \
  X(overloaded, EAGAIN)        /* Refused by admission control. */                            \
  X(retry, EAGAIN)             /* This copy had no effect; send the request again. */         \
  X(session_expired, EIO)                                                                     \
  X(txid_not_covered, ESTALE) /* The node no longer holds that transaction or view. */        \
  X(unauthorized, EACCES)     /* The credential's role does not allow the request. */         \
  X(version_mismatch, EPROTO)                                                                 \
  X(invalid_argument, EINVAL)                                                                 \
  X(not_found, ENOENT)                                                                        \
  X(already_exists, EEXIST)                                                                   \
  X(not_directory, ENOTDIR)                                                                   \
  X(is_directory, EISDIR)                                                                     \
  X(not_empty, ENOTEMPTY)                                                                     \
  X(access_denied, EACCES)                                                                    \
  X(not_permitted, EPERM)                                                                     \
  X(name_too_long, ENAMETOOLONG)                                                              \
  X(no_space, ENOSPC)                                                                         \
  X(quota_exceeded, EDQUOT)                                                                   \
  X(read_only, EROFS)                                                                         \
  X(stale_inode, ESTALE)                                                                      \
  X(too_many_links, EMLINK)                                                                   \
  X(symlink_loop, ELOOP)                                                                      \
  X(file_too_large, EFBIG)                                                                    \
  X(value_too_large, E2BIG)                                                                   \
  X(out_of_range, ERANGE)                                                                     \
  X(no_attribute, ENODATA)                                                                    \
  X(no_such_offset, ENXIO)                                                                    \
  X(not_supported, EOPNOTSUPP)                                                                \
  X(would_block, EAGAIN)                                                                      \
  X(interrupted, EINTR)                                                                       \
  X(bad_descriptor, EBADF)                                                                    \
  X(cross_device, EXDEV)                                                                      \
  X(busy, EBUSY)                                                                              \
  X(no_locks, ENOLCK)                                                                         \
  X(volume_mismatch, EIO) /* The peer or the directory belongs to another volume. */          \
  X(superseded, EIO)      /* Another process has taken this master's identity. */             \
  X(no_memory, ENOMEM)

enum class ErrorCode : uint8_t {
#define QFS_DEFINE_ENUMERATOR(name, error_number) name,
  QFS_ERROR_CODES(QFS_DEFINE_ENUMERATOR)
#undef QFS_DEFINE_ENUMERATOR
};

struct Error {
  ErrorCode code = ErrorCode::io_error;
  // Names the parameters and their values. Empty for ordinary POSIX results such as not_found.
  std::string message;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns the error for a failed system call. `context` names the call and its arguments.
Error make_system_error(int error_number, std::string_view context);

int to_errno(ErrorCode code);
std::string_view to_string(ErrorCode code);

// Returns the message, or the description of the code's errno if the message is empty.
std::string to_string(const Error& error);

}  // namespace quorumfs

template <>
struct fmt::formatter<quorumfs::Error> : formatter<std::string> {
  auto format(const quorumfs::Error& error, format_context& context) const {
    return formatter<std::string>::format(quorumfs::to_string(error), context);
  }
};
