#include "mount/open_inode_table.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::mount {

bool OpenInodeTable::add_handle(const Node& node, const Attributes& file, bool is_readable) {
  std::shared_ptr<OpenInode>& inode = inodes_[node];
  if (!inode) {
    inode =
        std::make_shared<OpenInode>(OpenInode{.size = file.size, .change_time = file.change_time});
  }
  if (is_readable) ++inode->reader_count;
  return ++inode->handle_count == 1;
}

void OpenInodeTable::remove_handle(const Node& node, bool is_readable) {
  const auto inode = inodes_.find(node);
  if (is_readable) --inode->second->reader_count;
  if (--inode->second->handle_count == 0) inodes_.erase(inode);
}

std::shared_ptr<OpenInode> OpenInodeTable::find_inode(const Node& node) const {
  const auto inode = inodes_.find(node);
  return inode == inodes_.end() ? nullptr : inode->second;
}

void OpenInodeTable::record_reply(const Node& node, uint64_t size) {
  const auto inode = inodes_.find(node);
  if (inode != inodes_.end() && inode->second->size != size) inode->second->size.reset();
}

void OpenInodeTable::record_write(const Node& node, uint64_t end_offset) {
  std::optional<uint64_t>& size = inodes_.at(node)->size;
  if (size) size = std::max(*size, end_offset);
}

bool OpenInodeTable::may_have_smaller_size(const Node& node, uint64_t size) const {
  const auto inode = inodes_.find(node);
  return inode != inodes_.end() &&
         (inode->second->size.value_or(0) < size || inode->second->refresh_count > 0);
}

Task<Status> OpenInodeTable::synchronize_size(Node node, uint64_t size, DiscardPolicy policy) {
  const std::shared_ptr<OpenInode> inode = find_inode(node);
  if (!inode || (inode->size == size && inode->refresh_count == 0)) co_return {};
  inode->size = size;
  ++inode->refresh_count;
  bool is_refreshed = false;
  const absl::Cleanup finish_refresh = [&] {
    --inode->refresh_count;
    if (!is_refreshed) inode->size.reset();
  };
  QFS_CO_TRY(co_await refresher_.refresh_size(node, policy));
  is_refreshed = true;
  co_return {};
}

}  // namespace quorumfs::mount
