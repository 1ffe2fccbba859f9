#pragma once

#include "client/client.h"
#include "mount/open_inode_table.h"

namespace quorumfs::mount {

// Keeps sendfile and splice current on the kernels that serve them from the page cache despite
// direct I/O. Spliced pages stay cached only under a lease on their file. OpenFileValidator
// covers the calls that cause no upcall. See journal/mount-splice.md.
class SpliceGuard {
 public:
  SpliceGuard(client::Client& client, InodeRefresher& refresher, OpenInodeTable& inodes)
      : runtime_(client.get_runtime()), client_(client), refresher_(refresher), inodes_(inodes) {}

  // Must precede each READ into the page cache of a file that is spliced. If no lease is granted,
  // as on a lagging mount, only OpenFileValidator covers the pages.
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

  Runtime& runtime_;
  client::Client& client_;
  InodeRefresher& refresher_;
  OpenInodeTable& inodes_;
  std::map<Node, Lease> leases_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
