#include "mount/coherence/open_inode_table.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::mount {

OpenInode& OpenInodeTable::add_handle(const Node& node, uint64_t node_id, const Attributes& file,
                                      bool is_readable) {
  std::shared_ptr<OpenInode>& inode = inodes_[node];
  if (!inode) {
    inode = std::make_shared<OpenInode>(node_id, file);
    if (const ClosedInode& closed = get_closed_inode(node); closed.node == node) {
      inode->size = closed.size;
    }
  }
  if (is_readable) ++inode->reader_count;
  ++inode->handle_count;
  return *inode;
}

void OpenInodeTable::remove_handle(const Node& node, bool is_readable) {
  const auto inode = inodes_.find(node);
  if (is_readable) --inode->second->reader_count;
  if (--inode->second->handle_count > 0) return;
  get_closed_inode(node) = {node,
                            inode->second->refresh_count == 0 ? inode->second->size : std::nullopt};
  inodes_.erase(inode);
}

std::shared_ptr<OpenInode> OpenInodeTable::find_inode(const Node& node) const {
  const auto inode = inodes_.find(node);
  return inode == inodes_.end() ? nullptr : inode->second;
}

absl::InlinedVector<Node, 1> OpenInodeTable::list_readable_nodes(InodeId file) const {
  absl::InlinedVector<Node, 1> nodes;
  for (auto inode = inodes_.lower_bound({file});
       inode != inodes_.end() && inode->first.inode == file; ++inode) {
    if (inode->second->reader_count > 0) nodes.push_back(inode->first);
  }
  return nodes;
}

std::shared_ptr<OpenInode> OpenInodeTable::record_resize(const Node& node, pid_t thread_id) {
  resized_nodes_[thread_id % resized_nodes_.size()] = node;
  return find_inode(node);
}

void OpenInodeTable::record_request(const Node& node, pid_t thread_id, bool blocks_caller,
                                    MonotonicTime now) {
  if (thread_id == kAnonymousThreadId) return;
  const auto inode =
      find_inode(blocks_caller ? resized_nodes_[thread_id % resized_nodes_.size()] : node);
  if (inode) inode->resizes.confirm_reply(thread_id, now);
}

void OpenInodeTable::record_reply(const Node& node, uint64_t size) {
  const auto inode = inodes_.find(node);
  if (inode == inodes_.end()) {
    ClosedInode& closed = get_closed_inode(node);
    closed = {node,
              closed.node != node || closed.size == size ? std::optional(size) : std::nullopt};
    return;
  }
  if (inode->second->size != size) inode->second->size.reset();
  inode->second->attributes.size = size & ~kSizeInflation;
  if (!inode->second->has_size_limit()) inode->second->size_limit.allow_size(size);
}

void OpenInodeTable::record_write(const Node& node, uint64_t end_offset) {
  expect_write(node, end_offset);  // Again, because an update may have set another size.
  inodes_.at(node)->size_limit.allow_size(end_offset);
}

void OpenInodeTable::expect_write(const Node& node, uint64_t end_offset) {
  OpenInode& inode = *inodes_.at(node);
  if (inode.size && *inode.size < end_offset) {
    inode.size = end_offset;
    inode.is_size_from_write = true;
  }
  inode.attributes.size = std::max(inode.attributes.size, end_offset);
}

void OpenInodeTable::discard_replies(const OpenInode& inode) const {
  fuse_lowlevel_notify_inval_inode(session_, inode.node_id, -1, 0);
}

InodeRefresher::AttributeSource OpenInodeTable::make_discarded_answer(
    std::shared_ptr<OpenInode> inode) const {
  return [this, file = std::move(inode)] {
    discard_replies(*file);
    return file->attributes;
  };
}

bool OpenInodeTable::may_have_smaller_size(const Node& node, uint64_t size) const {
  const auto inode = inodes_.find(node);
  return inode != inodes_.end() &&
         (inode->second->size.value_or(0) < size || inode->second->refresh_count > 0);
}

Task<Status> OpenInodeTable::synchronize_size(Node node, uint64_t size, DiscardPolicy policy,
                                              bool holds_pages) {
  const std::shared_ptr<OpenInode> inode = find_inode(node);
  if (!inode) co_return {};
  if (!holds_pages) {
    if (inode->exceeds_size_limit(size)) {
      // If the mount point cannot be reached, the refresh reports that.
      std::ignore = co_await refresher_.drop_pages(node, make_discarded_answer(inode));
    }
    inode->size_limit.allow_size(size);
  }
  if (inode->size == size && inode->refresh_count == 0 && !inode->may_be_inflated()) co_return {};
  const uint64_t inflation_count = inode->inflation_count;
  const uint64_t reduction_count = inode->size_limit.get_reduction_count();
  inode->size = size;
  ++inode->refresh_count;
  bool is_refreshed = false;
  const absl::Cleanup finish_refresh = [&] {
    --inode->refresh_count;
    if (!is_refreshed) inode->size.reset();
  };
  QFS_CO_TRY(co_await refresher_.refresh_size(node, policy, make_discarded_answer(inode)));
  is_refreshed = true;
  inode->size_limit.apply_reductions(reduction_count);
  inode->ended_inflation_count = std::max(inode->ended_inflation_count, inflation_count);
  co_return {};
}

}  // namespace quorumfs::mount
