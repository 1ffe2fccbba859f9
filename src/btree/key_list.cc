#include "btree/key_list.h"

#include "btree/key_order.h"

namespace quorumfs::btree {
namespace {

struct KeyHeader {
  uint16_t prefix_size = 0;
  uint16_t suffix_size = 0;
};

// Both sizes of most keys fit in one byte. No suffix is empty, so a zero announces a KeyHeader.
constexpr size_t kShortSizeLimit = 16;

KeyHeader take_header(std::string_view& bytes) {
  if (bytes.empty()) return {};
  const auto first_byte = static_cast<uint8_t>(bytes.front());
  bytes.remove_prefix(1);
  KeyHeader header(first_byte / kShortSizeLimit, first_byte % kShortSizeLimit);
  if (first_byte == 0) {
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&header), sizeof header));
  }
  return header;
}

}  // namespace

void KeyListWriter::append_key(std::string_view key) {
  const size_t prefix_size =
      get_common_prefix_size({previous_key_.data(), previous_key_size_}, key);
  const std::string_view suffix = key.substr(prefix_size);
  if (prefix_size < kShortSizeLimit && suffix.size() < kShortSizeLimit) {
    list_.bytes.push_back(static_cast<char>(prefix_size * kShortSizeLimit + suffix.size()));
  } else {
    const KeyHeader header(prefix_size, suffix.size());
    list_.bytes.append(1, '\0').append(reinterpret_cast<const char*>(&header), sizeof header);
  }
  list_.bytes.append(suffix);
  previous_key_size_ = prefix_size + suffix.copy(previous_key_.data() + prefix_size, suffix.size());
}

void KeyListReader::advance_key() {
  const std::string_view previous_key(key_.data(), std::exchange(key_size_, 0));
  std::string_view bytes = remainder_;
  const auto [prefix_size, suffix_size] = take_header(bytes);
  if (suffix_size == 0 || suffix_size > bytes.size() || prefix_size > previous_key.size() ||
      size_t{prefix_size} + suffix_size > kMaxKeySize) {
    return;
  }
  // The prefix is the longest common one, so the next byte decides the order.
  if (prefix_size < previous_key.size() &&
      static_cast<uint8_t>(bytes.front()) <= static_cast<uint8_t>(previous_key[prefix_size])) {
    return;
  }
  char* const suffix = key_.data() + prefix_size;
  if (suffix_size <= kBlockSize && bytes.size() >= kBlockSize) {
    std::memcpy(suffix, bytes.data(), kBlockSize);
  } else {
    bytes.copy(suffix, suffix_size);
  }
  key_size_ = prefix_size + suffix_size;
  remainder_ = bytes.substr(suffix_size);
}

bool KeyListReader::seek_key(std::string_view key) {
  for (; has_key(); advance_key()) {
    if (const auto order = compare_keys(get_key(), key); order >= 0) return order == 0;
  }
  return false;
}

}  // namespace quorumfs::btree
