#include "mount/open_file_validator.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kValidationInterval = 1s;

}  // namespace

void OpenFileValidator::start_validation() {
  if (!std::exchange(is_validating_, true)) tasks_.spawn(validate_periodically());
}

Task<> OpenFileValidator::validate_periodically() {
  do {
    co_await client_.get_runtime().sleep_for(kValidationInterval);
    std::vector<Task<Status>> validations;
    for (const Node& node : select_files_to_validate()) validations.push_back(validate_file(node));
    // After a failure the file stays invalid for a later round.
    std::ignore = co_await run_concurrently(std::move(validations));
  } while (!inodes_.get_inodes().empty());
  is_validating_ = false;
}

// Selects all spliced files. Few others ever will be, so they share one query per round.
std::vector<Node> OpenFileValidator::select_files_to_validate() {
  std::vector<Node> nodes;
  std::optional<Node> oldest_node;
  uint64_t oldest_round = ++validation_round_;
  for (const auto& [node, inode] : inodes_.get_inodes()) {
    if (inode->validation_round == 0) inode->validation_round = validation_round_;
    if (inode->is_spliced) {
      nodes.push_back(node);
    } else if (inode->reader_count > 0 && !inode->has_written_pages &&
               inode->validation_round < oldest_round) {
      oldest_node = node;
      oldest_round = inode->validation_round;
    }
  }
  if (oldest_node) {
    inodes_.find_inode(*oldest_node)->validation_round = validation_round_;
    nodes.push_back(*oldest_node);
  }
  return nodes;
}

Task<Status> OpenFileValidator::validate_file(Node node) {
  const Attributes file =
      QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{{node.inode}}));
  const std::shared_ptr<OpenInode> inode = inodes_.find_inode(node);
  if (!inode) co_return {};
  const bool has_changed = inode->change_time != file.change_time;
  // The kernel's first size comes from a lookup, which may be older than the open.
  if (has_changed || !inode->is_validated) {
    QFS_CO_TRY(co_await refresher_.refresh_size(node, DiscardPolicy::fail));
  }
  if ((has_changed && inode->has_pages) || !uses_page_cache_.has_value()) {
    uses_page_cache_ = QFS_CO_TRY(co_await refresher_.drop_pages(node));
  }
  inode->is_validated = true;
  inode->change_time = file.change_time;
  co_return {};
}

}  // namespace quorumfs::mount
