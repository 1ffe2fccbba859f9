#include "mount/open_file_validator.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kValidationInterval = 1s;

}  // namespace

void OpenFileValidator::start_validation() {
  if (client_.is_lagging() && !std::exchange(is_validating_, true))
    tasks_.spawn(validate_periodically());
}

Task<> OpenFileValidator::validate_periodically() {
  do {
    co_await client_.get_runtime().sleep_for(kValidationInterval);
    std::vector<Task<Status>> validations;
    for (const auto& [node, inode] : inodes_.get_inodes()) {
      if (inode->reader_count > 0) validations.push_back(validate_file(node));
    }
    // After a failure the file stays invalid for a later round.
    std::ignore = co_await run_concurrently(std::move(validations));
  } while (!inodes_.get_inodes().empty());
  is_validating_ = false;
}

Task<Status> OpenFileValidator::validate_file(Node node) {
  const Attributes file =
      QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{{node.inode}}));
  const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
  if (!inode || inode->attributes.change_time == file.change_time) co_return {};
  QFS_CO_TRY(co_await updater_.update_file(node.inode));
  inode->attributes.change_time = file.change_time;
  co_return {};
}

}  // namespace quorumfs::mount
