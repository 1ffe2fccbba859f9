#pragma once

#include <absl/functional/function_ref.h>

#include "client/client.h"
#include "mount/coherence/open_inode_table.h"
#include "mount/coherence/write_buffers.h"

namespace quorumfs::mount {

// Keeps the kernel's size and pages of open files current, for the calls that cause no upcall:
// splice, sendfile, and a copy_file_range or an asynchronous read at the cached size. See
// journal/open-file-leases.md.
class KernelCacheUpdater final : public client::ExternalCache {
 public:
  KernelCacheUpdater(client::Client& client, InodeRefresher& refresher, OpenInodeTable& inodes,
                     WriteBuffers& write_buffers);
  KernelCacheUpdater(KernelCacheUpdater&&) = delete;
  ~KernelCacheUpdater() override;

  Task<Status> invalidate_files(std::span<const client::FileVersion> files) override;
  void record_view(Txid) override {}
  void set_lease_deadline(MonotonicTime) override {}

  // While the view waits for a probe, the probe must not wait for the view.
  std::optional<Attributes> find_probe_answer(Node node);

  Task<Status> update_for_caller(InodeId file, std::optional<Node> excluded_node = std::nullopt);

  // Shows an own change of `node` in the file's other kernel inodes.
  Task<Status> update_aliases(Node node) { return update_for_caller(node.inode, node); }

 private:
  Task<Status> update_node(Node node, std::optional<uint64_t> size = std::nullopt);
  Task<Status> drop_clean_pages(Node node, std::shared_ptr<OpenInode> inode);
  Task<Status> update_size(Node node, OpenInode& inode, uint64_t size);
  Task<Status> wait_for_probe(Task<Status> probe, absl::FunctionRef<bool()> ends_wait);
  Task<> repeat_update(Node node, std::shared_ptr<OpenInode> inode);

  Runtime& runtime_;
  client::Client& client_;
  InodeRefresher& refresher_;
  OpenInodeTable& inodes_;
  WriteBuffers& write_buffers_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
