#pragma once

#include "base/ids.h"

namespace quorumfs::client {

// How callers have used a cached inode. It guides what is fetched and kept, and never an answer.
struct InodeUsage {
  // The entry through which it was last fetched.
  InodeId parent{};
  uint64_t offset = 0;

  // Each is set from a prefetch until the first use. The contents are the data or the entries.
  bool has_unused_attributes = false;
  bool has_unused_contents = false;
  bool has_requested_data = false;  // Its lookup brought its data, which was not read yet.
  bool is_skipped = false;          // A prefetch did not bring its contents into the cache.
  uint8_t unused_change_count = 0;  // The changes that the view has applied since the last use.

  // The remaining fields are for a directory.
  bool was_listed = false;
  uint8_t miss_count = 0;              // Of lookups and reads. Both counts saturate.
  uint8_t entered_count = 0;           // Of subdirectories.
  uint64_t last_file_offset = 0;       // Of the file that was last read, or zero.
  uint64_t last_directory_offset = 0;  // Of the subdirectory that was last entered, or zero.
};

}  // namespace quorumfs::client
