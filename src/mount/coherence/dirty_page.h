#pragma once

#include <span>
#include <string>
#include <vector>

#include "mount/kernel/kernel.h"

namespace quorumfs::mount {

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

  // Applies the stores to `bytes`, which the file has at `bytes_offset`, unless they were replaced.
  void apply_stores(uint64_t bytes_offset, std::span<char> bytes) const;

  uint64_t offset = 0;
  std::string data;
  std::string served_data;  // Of the same size, or empty if it is unknown.
  std::vector<bool> is_stored;
};

}  // namespace quorumfs::mount
