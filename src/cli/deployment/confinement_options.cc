#include "cli/deployment/confinement_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/text.h"
#include "cli/cluster_path.h"

namespace quorumfs::cli {
namespace {

Result<std::string> normalize_path(const std::string& operand) {
  const auto make_path_error = [&](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, R"(--path "{}" {})", escape_bytes(operand),
                      cause);
  };
  const std::string path = remove_cluster_prefix(operand);
  if (!path.starts_with('/')) return make_path_error("must start with /, the root of the volume");
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == "." || name == ".." || name == kSnapshotDirectoryName) {
      return make_path_error(fmt::format(R"(must not contain "{}")", name));
    }
    if (name.size() > kMaxNameSize) {
      return make_path_error(fmt::format("has a name of more than {} bytes", kMaxNameSize));
    }
  }
  if (names.size() > kMaxConfinementDepth || path.size() > kMaxConfinementPathSize) {
    return make_path_error(
        fmt::format("exceeds {} names or {} bytes", kMaxConfinementDepth, kMaxConfinementPathSize));
  }
  return "/" + absl::StrJoin(names, "/");
}

Status parse_uid_range(const std::string& text, Confinement& confinement) {
  const std::vector<std::string> bounds = absl::StrSplit(text, '-');
  if (bounds.size() == 2 && absl::SimpleAtoi(bounds[0], &confinement.first_uid) &&
      absl::SimpleAtoi(bounds[1], &confinement.last_uid) &&
      confinement.first_uid <= confinement.last_uid && confinement.last_uid != 0) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument,
      R"(--uid-range must be FIRST-LAST in ascending order, with a uid other than 0, such as 2000-2999, not "{}")",
      escape_bytes(text));
}

}  // namespace

Result<Confinement> parse_confinement(const PeerIdentity& identity,
                                      const std::optional<std::string>& path,
                                      const std::optional<std::string>& uid_range) {
  if (identity.role == CredentialRole::admin) {
    return make_error(ErrorCode::invalid_argument,
                      "an admin manages the whole volume, so --path and --uid-range need the role "
                      "read-write or read-only");
  }
  if (uid_range && identity.allows_root) {
    return make_error(ErrorCode::invalid_argument,
                      "root can become any user, so --uid-range excludes --allow-root");
  }
  Confinement confinement;
  if (path) confinement.path = QFS_TRY(normalize_path(*path));
  if (uid_range) QFS_TRY(parse_uid_range(*uid_range, confinement));
  return confinement;
}

}  // namespace quorumfs::cli
