#pragma once

#include <span>
#include <string>
#include <vector>

#include "mount/kernel/kernel.h"
#include "protocol/replacement.h"

namespace quorumfs::mount {

// The version of the file from which a page was served. The default precedes no change.
struct PageVersion {
  // Neither field decides alone: a transaction can change a file several times, and the cluster's
  // time can go back.
  bool precedes_change(const Replacement& change) const {
    return txid <= change.txid && change_time < change.change_time;
  }

  Txid txid = UINT64_MAX;
  WallTime change_time;
};

// A page that the kernel has written back, up to its size of the file.
struct DirtyPage {
  // What others have changed in the file since the page was served.
  struct Conflicts {
    bool has_stored_byte = false;
    // A byte that counts as not stored. A store of its served value would look the same.
    bool has_other_byte = false;
  };

  uint64_t get_end() const { return offset + data.size(); }

  // Returns the file offsets of the stored bytes.
  std::vector<ByteRange> list_runs() const;

  // Adds the stores of an earlier write-back of the same page.
  void add_earlier_stores(const DirtyPage& earlier);

  // Removes the stores that a later change has replaced or cut off. The file has `bytes` from
  // `offset` on.
  Conflicts remove_replaced_stores(std::string_view bytes);

  // Removes the stores that `change` has replaced, whatever it wrote. Returns true if there were
  // any.
  bool apply_replacement(const Replacement& change);

  // Applies the stores to `bytes`, which the file has at `bytes_offset`, unless they were replaced.
  void apply_stores(uint64_t bytes_offset, std::span<char> bytes) const;

  uint64_t offset = 0;
  std::string data;
  std::string served_data;  // Of the same size, or empty if it is unknown.
  std::vector<bool> is_stored;
  PageVersion version;
};

}  // namespace quorumfs::mount
