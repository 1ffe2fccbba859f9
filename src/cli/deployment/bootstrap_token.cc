#include "cli/deployment/bootstrap_token.h"

#include <unistd.h>

#include <set>

#include "cli/deployment/text_file.h"
#include "io/blocking_io.h"

namespace quorumfs::cli {
namespace {

std::string format_master_names(std::span<const NodeDescriptor> nodes) {
  std::set<std::string> names;
  for (const NodeDescriptor& node : nodes) {
    if (node.role == NodeRole::master) names.insert(node.name);
  }
  return fmt::format("{}\n", fmt::join(names, "\n"));
}

}  // namespace

Status BootstrapToken::create_file(std::span<const NodeDescriptor> nodes) const {
  return write_text_file(path_, format_master_names(nodes));
}

Result<bool> BootstrapToken::check_file(std::span<const NodeDescriptor> nodes) const {
  const std::string text = QFS_TRY(read_optional_file(path_));
  if (text.empty()) return false;
  if (text != format_master_names(nodes)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} lists other masters than the configuration: delete it to join a running "
                      "cluster, or run init with an empty output directory to create a new one",
                      path_.native());
  }
  if (access(path_.parent_path().c_str(), W_OK) != 0) {
    return make_system_error(errno, "the first start must be able to delete " + path_.native());
  }
  return true;
}

Status BootstrapToken::remove_file() const {
  QFS_TRY(check_system_call(unlink(path_.c_str()), "unlink", path_.native()));
  return sync_directory(path_.parent_path());
}

}  // namespace quorumfs::cli
