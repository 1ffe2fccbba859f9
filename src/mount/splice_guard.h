#pragma once

#include "client/client.h"
#include "mount/open_inode_table.h"

namespace quorumfs::mount {

// Keeps sendfile and splice current on the kernels that serve them from the page cache despite
// direct I/O. Spliced pages stay cached only under a lease on their file. A periodic validation
// bounds the staleness of the calls that cause no upcall. See journal/mount-splice.md.
class SpliceGuard {
 public:
  SpliceGuard(client::Client& client, InodeRefresher& refresher, OpenInodeTable& inodes)
      : runtime_(client.get_runtime()), client_(client), refresher_(refresher), inodes_(inodes) {}

  // Returns false once the kernel has shown that it does not splice from the page cache.
  bool is_needed() const { return uses_page_cache_.value_or(true); }

  // Validates open files periodically until none is left. Every kernel needs this, because
  // copy_file_range and asynchronous reads end at the cached size.
  void start_validation();

  // Must precede each READ into the page cache of a file that is spliced. If no lease is granted,
  // as on a lagging mount, only the validation covers the pages.
  Task<> prepare_page_read(Node node);

 private:
  struct Lease {
    std::shared_ptr<client::FileLease> grant;
    bool admits_reads = false;
    uint64_t read_count = 0;
    MonotonicTime last_read_time;
    Notifier state_changed;
  };

  Task<> hold_lease(Node node, Lease& lease);
  Task<> wait_until_idle_or_recalled(Lease& lease);
  Task<> drop_leased_pages(Node node, Lease& lease);
  Task<> admit_reads_after(Lease& lease, Duration delay);
  Task<> validate_periodically();
  std::vector<Node> select_files_to_validate();
  Task<Status> validate_file(Node node);

  Runtime& runtime_;
  client::Client& client_;
  InodeRefresher& refresher_;
  OpenInodeTable& inodes_;
  std::optional<bool> uses_page_cache_;
  std::map<Node, Lease> leases_;
  bool is_validating_ = false;
  uint64_t validation_round_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
