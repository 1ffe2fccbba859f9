#include "mount/coherence/dirty_page.h"

namespace quorumfs::mount {

std::vector<ByteRange> DirtyPage::list_runs() const {
  std::vector<ByteRange> runs;
  for (uint64_t position = offset; position < get_end(); ++position) {
    if (!is_stored[position - offset]) continue;
    if (runs.empty() || runs.back().end != position) runs.push_back({position, position});
    ++runs.back().end;
  }
  return runs;
}

void DirtyPage::add_earlier_stores(const DirtyPage& earlier) {
  for (size_t index = 0; index < std::min(served_data.size(), earlier.data.size()); ++index) {
    if (!earlier.is_stored[index] || served_data[index] != earlier.data[index]) continue;
    is_stored[index] = true;
    if (!earlier.served_data.empty()) served_data[index] = earlier.served_data[index];
  }
  if (earlier.served_data.empty()) served_data.clear();
}

DirtyPage::Conflicts DirtyPage::remove_replaced_stores(std::string_view bytes) {
  Conflicts conflicts;
  if (bytes.substr(0, data.size()) == served_data && !served_data.empty()) return conflicts;
  for (size_t index = 0; index < data.size(); ++index) {
    if (index < bytes.size()) {
      if (served_data.empty() || bytes[index] == served_data[index]) continue;
      if (bytes[index] != data[index]) {
        (is_stored[index] ? conflicts.has_stored_byte : conflicts.has_other_byte) = true;
      }
    }
    is_stored[index] = false;
  }
  return conflicts;
}

bool DirtyPage::apply_replacement(const Replacement& change) {
  if (!version.precedes_change(change)) return false;
  bool has_store = false;
  const uint64_t end = std::min(get_end(), change.end);
  for (uint64_t position = std::max(offset, change.begin); position < end; ++position) {
    has_store |= is_stored[position - offset];
    is_stored[position - offset] = false;
  }
  return has_store;
}

void DirtyPage::apply_stores(uint64_t bytes_offset, std::span<char> bytes) const {
  const uint64_t end = std::min(get_end(), bytes_offset + bytes.size());
  for (uint64_t position = std::max(offset, bytes_offset); position < end; ++position) {
    const size_t index = position - offset;
    char& byte = bytes[position - bytes_offset];
    if (is_stored[index] && (served_data.empty() || byte == served_data[index])) byte = data[index];
  }
}

}  // namespace quorumfs::mount
