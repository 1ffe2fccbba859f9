#include "btree/page.h"

#include <algorithm>

#include "btree/key_order.h"

namespace quorumfs::btree {
namespace {

using PayloadSize = uint16_t;
constexpr size_t kHeadSize = sizeof(uint32_t);

uint32_t extract_head(std::string_view suffix) {
  uint32_t head = 0;
  if (suffix.size() >= kHeadSize) {
    std::memcpy(&head, suffix.data(), kHeadSize);
    return __builtin_bswap32(head);
  }
  for (size_t index = 0; index < suffix.size(); ++index) {
    head |= uint32_t{static_cast<uint8_t>(suffix[index])} << (24 - 8 * index);
  }
  return head;
}

size_t get_tail_size(size_t suffix_size) { return std::max(suffix_size, kHeadSize) - kHeadSize; }

std::string_view extract_tail(std::string_view suffix) {
  suffix.remove_prefix(std::min(suffix.size(), kHeadSize));
  return suffix;
}

size_t get_cell_size(size_t suffix_size, size_t payload_size) {
  return sizeof(PayloadSize) + get_tail_size(suffix_size) + payload_size;
}

char* append_bytes(char* output, std::string_view bytes) {
  return std::copy_n(bytes.data(), bytes.size(), output);
}

template <typename Integer>
char* append_integer(char* output, Integer value) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

}  // namespace

std::string_view encode_payload(const RecordView& record, PayloadBuffer& buffer) {
  char* output = buffer.data();
  Txid txid = record.txid;
  for (; txid >= 0x80; txid >>= 7) *output++ = static_cast<char>(txid | 0x80);
  *output++ = static_cast<char>(txid);
  return {buffer.data(), append_bytes(output, record.value)};
}

std::string_view encode_payload(const PagePointer& pointer) {
  return {reinterpret_cast<const char*>(&pointer), sizeof pointer};
}

RecordView decode_record(const PageEntry& entry) {
  RecordView record{.key = entry.key, .value = entry.payload};
  for (unsigned shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(record.value.front());
    record.value.remove_prefix(1);
    record.txid |= Txid{byte & 0x7fU} << shift;
    if (byte < 0x80) return record;
  }
}

Digest hash_record(const RecordView& record) {
  char bytes[sizeof(Txid) + sizeof(uint16_t) + kMaxKeySize + kMaxValueSize];
  char* end = append_integer(bytes, record.txid);
  end = append_integer(end, static_cast<uint16_t>(record.key.size()));
  end = append_bytes(append_bytes(end, record.key), record.value);
  return compute_digest({bytes, end});
}

size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

size_t Page::compute_used_size(std::span<const PageEntry> entries) {
  if (entries.empty()) return sizeof(Header);
  const size_t prefix_size = get_common_prefix_size(entries.front().key, entries.back().key);
  size_t size = sizeof(Header) + prefix_size + entries.size() * sizeof(Slot);
  for (const PageEntry& entry : entries) {
    size += get_cell_size(entry.key.size() - prefix_size, entry.payload.size());
  }
  return size;
}

Page::SearchResult Page::search_key(std::string_view key) const {
  const std::string_view prefix = get_prefix();
  if (const auto order = compare_keys(key.substr(0, prefix.size()), prefix); order != 0) {
    return {.index = order < 0 ? 0 : get_entry_count()};
  }
  key.remove_prefix(prefix.size());
  const uint32_t head = extract_head(key);
  const std::string_view tail = extract_tail(key);
  size_t begin = 0;
  size_t end = get_entry_count();
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    const Slot& slot = get_slots()[middle];
    std::strong_ordering order = slot.head <=> head;
    if (order == 0) order = compare_keys(get_tail(slot), tail);
    if (order == 0) order = size_t{slot.suffix_size} <=> key.size();
    if (order == 0) return {.index = middle, .is_match = true};
    if (order < 0) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return {.index = begin};
}

std::string_view Page::read_key(size_t index, KeyBuffer& buffer) const {
  const Slot& slot = get_slots()[index];
  char* const suffix = append_bytes(buffer.data(), get_prefix());
  append_bytes(append_integer(suffix, __builtin_bswap32(slot.head)), get_tail(slot));
  return {buffer.data(), suffix + slot.suffix_size};
}

std::string Page::copy_key(size_t index) const {
  KeyBuffer buffer;
  return std::string(read_key(index, buffer));
}

std::string_view Page::get_payload(size_t index) const {
  const Slot& slot = get_slots()[index];
  PayloadSize size = 0;
  std::memcpy(&size, data_ + slot.cell_offset, sizeof size);
  return {data_ + slot.cell_offset + get_cell_size(slot.suffix_size, 0), size};
}

void Page::assign_entries(size_t level, std::span<const PageEntry> entries) {
  std::string_view prefix;
  if (!entries.empty()) {
    prefix = entries.front().key;
    prefix = prefix.substr(0, get_common_prefix_size(prefix, entries.back().key));
  }
  // Unused bytes reach the disk, so they must not hold other data of the process.
  std::memset(data_, 0, size_);
  Header& header = get_header();
  header.level = level;
  header.prefix_size = prefix.size();
  header.heap_offset = size_ - prefix.size();
  append_bytes(data_ + header.heap_offset, prefix);
  for (size_t index = 0; index < entries.size(); ++index) {
    write_entry(index, entries[index].key.substr(prefix.size()), entries[index].payload);
  }
}

bool Page::insert_entry(size_t index, const PageEntry& entry) {
  const std::string_view prefix = get_prefix();
  if (compare_keys(entry.key.substr(0, prefix.size()), prefix) != 0) return false;
  const std::string_view suffix = entry.key.substr(prefix.size());
  if (sizeof(Slot) + get_cell_size(suffix.size(), entry.payload.size()) > get_gap_size()) {
    return false;
  }
  Slot* const slots_end = get_slots() + get_entry_count();
  std::copy_backward(get_slots() + index, slots_end, slots_end + 1);
  write_entry(index, suffix, entry.payload);
  return true;
}

void Page::overwrite_payload(size_t index, std::string_view payload) {
  const Slot& slot = get_slots()[index];
  get_header().garbage_size += get_payload(index).size() - payload.size();
  char* const tail = append_integer<PayloadSize>(data_ + slot.cell_offset, payload.size());
  append_bytes(tail + get_tail_size(slot.suffix_size), payload);
}

void Page::erase_entry(size_t index) {
  Slot* const slots = get_slots();
  get_header().garbage_size += get_cell_size(slots[index].suffix_size, get_payload(index).size());
  std::copy(slots + index + 1, slots + get_entry_count(), slots + index);
  --get_header().entry_count;
}

void Page::store_checksum(PageNumber page_number, Generation birth_generation) {
  Header& header = get_header();
  header.page_number = page_number;
  header.birth_generation = birth_generation;
  header.checksum = compute_page_checksum();
}

bool Page::is_intact(PageNumber page_number, Generation birth_generation) const {
  const Header& header = get_header();
  return header.page_number == page_number && header.birth_generation == birth_generation &&
         header.checksum == compute_page_checksum();
}

std::string_view Page::get_prefix() const {
  return {data_ + size_ - get_header().prefix_size, data_ + size_};
}

std::string_view Page::get_tail(const Slot& slot) const {
  return {data_ + slot.cell_offset + sizeof(PayloadSize), get_tail_size(slot.suffix_size)};
}

Checksum Page::compute_page_checksum() const {
  return compute_checksum({data_ + sizeof(Checksum), data_ + size_});
}

void Page::write_entry(size_t index, std::string_view suffix, std::string_view payload) {
  Header& header = get_header();
  ++header.entry_count;
  header.heap_offset -= get_cell_size(suffix.size(), payload.size());
  get_slots()[index] = {.head = extract_head(suffix),
                        .suffix_size = static_cast<uint16_t>(suffix.size()),
                        .cell_offset = header.heap_offset};
  char* const tail = append_integer<PayloadSize>(data_ + header.heap_offset, payload.size());
  append_bytes(append_bytes(tail, extract_tail(suffix)), payload);
}

}  // namespace quorumfs::btree
