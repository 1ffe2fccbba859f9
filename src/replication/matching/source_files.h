// Which files a write may be compared with. Call the reads through btree::run_read.
#pragma once

#include "btree/record_source.h"
#include "fs/schema/data_destination.h"
#include "replication/matching/match_list.h"

namespace quorumfs::replication {

struct WriteOrigin {
  fs::DataDestination destination;
  uint64_t owner = 0;  // See fs::compute_owner.

  // Of the anchors. Each directory to which a credential is confined has its own.
  uint64_t get_salt() const {
    const std::optional<Confinement>& confinement = destination.caller.confinement;
    return confinement ? compute_checksum(confinement->path) : 1;
  }
};

// Returns the extents in chunks that overlap [begin, end) of `file`, whole and without their bytes.
// It may omit the later ones. Fails if the file is not one that the writer could find and read: a
// match shows in the time of the write and in its extents, and so reveals the source's bytes.
Result<std::vector<SourceExtent>> list_source_extents(btree::RecordSource& source,
                                                      const WriteOrigin& origin, InodeId file,
                                                      uint64_t begin, uint64_t end);

}  // namespace quorumfs::replication
