#include "base/error.h"

#include <cerrno>
#include <system_error>

namespace quorumfs {
namespace {

struct ErrorDefinition {
  ErrorCode code;
  std::string_view name;
  int error_number;
};

constexpr ErrorDefinition kDefinitions[] = {
#define QFS_DEFINE_ROW(name, error_number) {ErrorCode::name, #name, error_number},
    QFS_ERROR_CODES(QFS_DEFINE_ROW)
#undef QFS_DEFINE_ROW
};

// A code from a newer peer is treated as io_error.
const ErrorDefinition& get_definition(ErrorCode code) {
  const auto index = static_cast<size_t>(code);
  return kDefinitions[index < std::size(kDefinitions) ? index : 0];
}

}  // namespace

Error make_system_error(int error_number, std::string_view context) {
  // The last match wins, because the POSIX codes follow the protocol codes that share an errno.
  ErrorCode code = ErrorCode::io_error;
  for (const ErrorDefinition& definition : kDefinitions) {
    if (definition.error_number == error_number && error_number != EIO) code = definition.code;
  }
  return make_error(code, "{}: {}", context, std::generic_category().message(error_number));
}

int to_errno(ErrorCode code) { return get_definition(code).error_number; }

std::string_view to_string(ErrorCode code) { return get_definition(code).name; }

std::string to_string(const Error& error) {
  return error.message.empty() ? std::generic_category().message(to_errno(error.code))
                               : error.message;
}

}  // namespace quorumfs
