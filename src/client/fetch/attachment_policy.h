#pragma once

#include <array>

#include "protocol/queries.h"

namespace quorumfs::client {

// Decides whether a lookup in a directory whose renamed files are leased asks for the file's data,
// which saves the query of its first read. See journal/renamed-files.md.
class AttachmentPolicy {
 public:
  // Asks for the data, unless the name still refers to the file that it did at its last lookup.
  void prepare_lookup(query::GetAttributes& lookup) {
    if (unread_count_ >= kMaxUnreadCount) return;
    lookup.max_data_size = kMaxDataSize;
    lookup.cached_file = get_last_file(lookup.location);
  }

  void record_answer(const Location& location, const Attributes& file) {
    if (std::exchange(get_last_file(location), file.inode) == file.inode) return;
    unread_count_ = std::min(unread_count_ + 1, kMaxUnreadCount);
  }

  // Call it for a read at the start of a covered renamed file.
  void record_read() { unread_count_ = std::max(unread_count_ - kReadWeight, 0); }

 private:
  static constexpr uint32_t kMaxDataSize = 128 * kKiB;
  // The data is requested while at least one in kReadWeight of the new files is read.
  static constexpr int kReadWeight = 4;
  static constexpr int kMaxUnreadCount = 16;

  InodeId& get_last_file(const Location& location) {
    return last_files_[compute_checksum(location.path, to_underlying(location.base)) %
                       last_files_.size()];
  }

  std::array<InodeId, 8192> last_files_{};  // By a hash of the name; a collision evicts.
  int unread_count_ = kMaxUnreadCount;
};

}  // namespace quorumfs::client
