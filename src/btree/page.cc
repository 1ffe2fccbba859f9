#include "btree/page.h"

#include <algorithm>

#include "btree/block_pool.h"
#include "btree/key_order.h"
#include "btree/tree_options.h"

namespace quorumfs::btree {
namespace {

constexpr size_t kHeadSize = 6;
constexpr uint64_t kCellOffsetMask = 0xffff;

// Compaction must leave this fraction of the page free, or it would soon be needed again.
constexpr size_t kCompactionSlackDivisor = 32;

// The header and the slots of a typical leaf occupy this fraction of the page.
constexpr size_t kSlotAreaDivisor = 10;

void prefetch_bytes(const char* begin, const char* end) {
  for (; begin < end; begin += kCacheLineSize) __builtin_prefetch(begin);
}

// Returns the slot of `suffix` with a cell offset of zero.
uint64_t extract_head(std::string_view suffix) { return load_leading_bytes<kHeadSize>(suffix); }

// Returns the number of the sorted `slots` below `bound`. An 8-ary search: unlike those of a binary
// search, the loads of one round miss the CPU cache in parallel, and no branch depends on them.
size_t count_slots_below(std::span<const uint64_t> slots, uint64_t bound) {
  constexpr size_t kArity = 8;
  const uint64_t* first = slots.data();
  size_t size = slots.size();
  while (size >= kArity) {
    const size_t step = size / kArity;
    size_t step_count = 0;
    for (size_t pivot = 1; pivot < kArity; ++pivot) {
      step_count += first[pivot * step - 1] < bound ? 1 : 0;
    }
    first += step_count * step;
    size -= (kArity - 1) * step;
  }
  return first - slots.data() +
         std::count_if(first, first + size, [&](uint64_t slot) { return slot < bound; });
}

size_t get_tail_size(size_t suffix_size) { return std::max(suffix_size, kHeadSize) - kHeadSize; }

std::string_view extract_tail(std::string_view suffix) {
  suffix.remove_prefix(std::min(suffix.size(), kHeadSize));
  return suffix;
}

// Copies between kSize and 2 * kSize bytes as two overlapping blocks.
template <size_t kSize>
void copy_short_bytes(char* output, std::string_view bytes) {
  std::memcpy(output, bytes.data(), kSize);
  std::memcpy(output + bytes.size() - kSize, bytes.data() + bytes.size() - kSize, kSize);
}

// Most parts of keys are so short that the call of memcpy would cost more than the copy.
[[gnu::always_inline]] inline char* append_bytes(char* output, std::string_view bytes) {
  if (bytes.size() > 16) {
    std::memcpy(output, bytes.data(), bytes.size());
  } else if (bytes.size() >= 8) {
    copy_short_bytes<8>(output, bytes);
  } else if (bytes.size() >= 4) {
    copy_short_bytes<4>(output, bytes);
  } else if (bytes.size() >= 2) {
    copy_short_bytes<2>(output, bytes);
  } else if (bytes.size() == 1) {
    *output = bytes.front();
  }
  return output + bytes.size();
}

template <typename Integer>
char* append_integer(char* output, Integer value) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

bool is_valid_record_payload(std::string_view payload) {
  size_t txid_size = 0;
  while (txid_size < std::min(payload.size(), sizeof(PayloadBuffer) - kMaxValueSize)) {
    if ((payload[txid_size++] & 0x80) == 0) return payload.size() - txid_size <= kMaxValueSize;
  }
  return false;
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

void store_pointer(void* destination, const PagePointer& pointer) {
  constexpr size_t kOffset = sizeof(PageNumber);
  static_assert(offsetof(PagePointer, page_number) == 0);
  if (std::memcmp(destination, &pointer, kOffset) != 0) std::memcpy(destination, &pointer, kOffset);
  std::memcpy(static_cast<char*>(destination) + kOffset, encode_payload(pointer).data() + kOffset,
              sizeof pointer - kOffset);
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

std::string_view Page::Cell::get_tail() { return {get_tail_data(), get_tail_size(suffix_size)}; }

std::string_view Page::Cell::get_bytes() {
  return {reinterpret_cast<char*>(this), get_cell_size(suffix_size, payload_size)};
}

size_t Page::get_cell_size(size_t suffix_size, size_t payload_size) {
  return sizeof(Cell) + get_tail_size(suffix_size) + payload_size;
}

size_t Page::compute_used_size(std::span<const PageEntry> entries) {
  if (entries.empty()) return sizeof(Header);
  const size_t prefix_size = get_common_prefix_size(entries.front().key, entries.back().key);
  size_t size = get_slots_offset(prefix_size) + entries.size() * sizeof(Slot);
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
  const uint64_t head = extract_head(key);
  const std::string_view tail = extract_tail(key);
  const std::span<const Slot> slots(get_slots(), get_entry_count());
  const auto has_equal_head = [&](size_t index) {
    return index < slots.size() && (slots[index] & ~kCellOffsetMask) == head;
  };

  size_t begin = count_slots_below(slots, head);
  if (!has_equal_head(begin)) return {.index = begin};
  size_t end =
      has_equal_head(begin + 1) ? count_slots_below(slots, head | kCellOffsetMask) : begin + 1;
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    Cell& cell = get_cell(slots[middle]);
    std::strong_ordering order = compare_keys(cell.get_tail(), tail);
    if (order == 0) order = size_t{cell.suffix_size} <=> key.size();
    if (order == 0) return {.index = middle, .is_match = true};
    if (order < 0) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return {.index = begin};
}

void Page::prefetch_slots() const { prefetch_bytes(data_, data_ + size_ / kSlotAreaDivisor); }

void Page::prefetch_change(std::string_view key) const {
  prefetch_bytes(data_ + size_ / kSlotAreaDivisor, data_ + get_slots_end());
  const char* const heap = data_ + get_header().heap_offset;
  prefetch_bytes(heap - std::min(get_gap_size(), kCacheLineSize + 1), heap);

  key.remove_prefix(std::min(key.size(), get_prefix().size()));
  const size_t index = count_slots_below({get_slots(), get_entry_count()}, extract_head(key));
  if (index == get_entry_count()) return;
  const size_t offset = get_slots()[index] & kCellOffsetMask;
  prefetch_bytes(data_ + offset, data_ + std::min(offset + 2 * kCacheLineSize, size_));
}

PageEntry Page::read_entry(size_t index, std::span<char, sizeof(KeyBuffer)> buffer) const {
  const Slot slot = get_slots()[index];
  Cell& cell = get_cell(slot);
  const size_t suffix_size = cell.suffix_size;
  const std::string_view tail = cell.get_tail();
  const std::string_view payload(tail.data() + tail.size(), cell.payload_size);
  char* const suffix = append_bytes(buffer.data(), get_prefix());
  append_integer(suffix, __builtin_bswap64(slot));
  append_bytes(suffix + kHeadSize, tail);
  return {{buffer.data(), suffix + suffix_size}, payload};
}

std::string Page::copy_key(size_t index) const {
  KeyBuffer buffer;
  return std::string(read_key(index, buffer));
}

std::string_view Page::get_payload(size_t index) const {
  Cell& cell = get_cell(get_slots()[index]);
  return {cell.get_tail_data() + get_tail_size(cell.suffix_size), cell.payload_size};
}

PageNumber Page::get_child_number(size_t index) const {
  PageNumber page_number = 0;
  std::memcpy(&page_number, get_payload(index).data(), sizeof page_number);
  return page_number;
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
  header.heap_offset = size_;
  append_bytes(data_ + sizeof(Header), prefix);
  for (size_t index = 0; index < entries.size(); ++index) {
    write_entry(index, entries[index].key.substr(prefix.size()), entries[index].payload);
  }
}

bool Page::insert_entry(size_t index, const PageEntry& entry) {
  const std::string_view prefix = get_prefix();
  if (compare_keys(entry.key.substr(0, prefix.size()), prefix) != 0) return false;
  const std::string_view suffix = entry.key.substr(prefix.size());
  const size_t entry_size = sizeof(Slot) + get_cell_size(suffix.size(), entry.payload.size());
  if (entry_size > get_gap_size()) {
    if (get_used_size() + entry_size > size_ - size_ / kCompactionSlackDivisor) return false;
    compact_cells();
  }

  Slot* const slots_end = get_slots() + get_entry_count();
  std::copy_backward(get_slots() + index, slots_end, slots_end + 1);
  write_entry(index, suffix, entry.payload);
  return true;
}

void Page::overwrite_payload(size_t index, std::string_view payload) {
  Cell& cell = get_cell(get_slots()[index]);
  get_header().garbage_size += cell.payload_size - payload.size();
  cell.payload_size = payload.size();
  append_bytes(cell.get_tail_data() + get_tail_size(cell.suffix_size), payload);
}

void Page::set_child(size_t index, const PagePointer& pointer) {
  Cell& cell = get_cell(get_slots()[index]);
  store_pointer(cell.get_tail_data() + get_tail_size(cell.suffix_size), pointer);
}

void Page::erase_entry(size_t index) {
  Slot* const slots = get_slots();
  get_header().garbage_size += get_cell(slots[index]).get_bytes().size();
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
         header.checksum == compute_page_checksum() && has_valid_layout();
}

void Page::compact_cells() {
  char heap[kMaxPageSize];
  size_t offset = size_;
  for (Slot& slot : std::span(get_slots(), get_entry_count())) {
    const std::string_view cell = get_cell(slot).get_bytes();
    offset -= cell.size();
    append_bytes(heap + offset, cell);
    slot = (slot & ~kCellOffsetMask) | offset;
  }
  append_bytes(data_ + offset, {heap + offset, heap + size_});
  get_header().heap_offset = offset;
  get_header().garbage_size = 0;
}

Checksum Page::compute_page_checksum() const {
  return compute_checksum({data_ + sizeof(Checksum), data_ + size_});
}

bool Page::has_valid_layout() const {
  const Header& header = get_header();
  if (header.prefix_size > kMaxKeySize || header.heap_offset < get_slots_end() ||
      header.heap_offset > size_ || (!is_leaf() && get_entry_count() == 0)) {
    return false;
  }
  const auto get_sort_key = [this](Slot slot) {
    Cell& cell = get_cell(slot);
    return std::tuple(slot & ~kCellOffsetMask, cell.get_tail(), size_t{cell.suffix_size});
  };
  size_t heap_end = header.heap_offset + header.garbage_size;
  for (size_t index = 0; index < get_entry_count(); ++index) {
    const Slot slot = get_slots()[index];
    if (!has_valid_cell(index)) return false;
    if (index > 0 && get_sort_key(get_slots()[index - 1]) >= get_sort_key(slot)) return false;
    heap_end += get_cell(slot).get_bytes().size();
  }
  return heap_end == size_;
}

bool Page::has_valid_cell(size_t index) const {
  const Header& header = get_header();
  const Slot slot = get_slots()[index];
  const size_t offset = slot & kCellOffsetMask;
  if (offset < header.heap_offset || offset + sizeof(Cell) > size_) return false;
  const Cell& cell = get_cell(slot);
  if (offset + get_cell_size(cell.suffix_size, cell.payload_size) > size_ ||
      cell.suffix_size > kMaxKeySize - header.prefix_size ||
      (cell.suffix_size < kHeadSize && ((slot - offset) << (8 * cell.suffix_size)) != 0)) {
    return false;
  }
  const std::string_view payload = get_payload(index);
  return is_leaf() ? is_valid_record_payload(payload) : payload.size() == sizeof(PagePointer);
}

void Page::write_entry(size_t index, std::string_view suffix, std::string_view payload) {
  Header& header = get_header();
  ++header.entry_count;
  header.heap_offset -= get_cell_size(suffix.size(), payload.size());
  Cell& cell = get_cell(get_slots()[index] = extract_head(suffix) | header.heap_offset);
  cell = {static_cast<uint32_t>(payload.size()), static_cast<uint32_t>(suffix.size())};
  append_bytes(append_bytes(cell.get_tail_data(), extract_tail(suffix)), payload);
}

}  // namespace quorumfs::btree
