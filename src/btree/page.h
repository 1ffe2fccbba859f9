// The slotted page of docs/formats/tree.md. A page has the same bytes in memory and on disk.
#pragma once

#include <array>
#include <cstring>
#include <span>

#include "base/result.h"
#include "base/units.h"
#include "btree/pinned_root.h"
#include "btree/record.h"

namespace quorumfs::btree {

// Has room for a slot's zero-padded head after the longest prefix.
using KeyBuffer = std::array<char, kMaxKeySize + sizeof(uint64_t)>;
// Has room for a varint txid before the longest value.
using PayloadBuffer = std::array<char, kMaxValueSize + 10>;

// In a leaf, the payload is a txid and a value. In an interior page it is a PagePointer, and the
// key is the lower bound of that child's range.
struct PageEntry {
  std::string_view key;
  std::string_view payload;
};

std::string_view encode_payload(const RecordView& record, PayloadBuffer& buffer);
std::string_view encode_payload(const PagePointer& pointer);
RecordView decode_record(const PageEntry& entry);

inline PagePointer decode_pointer(std::string_view payload) {
  PagePointer pointer;
  std::memcpy(&pointer, payload.data(), sizeof pointer);
  return pointer;
}

// Writes the page number only if it differs, so that a ConcurrentReader can descend while the loop
// updates stamps and digests.
void store_pointer(void* destination, const PagePointer& pointer);

Digest hash_record(const RecordView& record);

size_t get_common_prefix_size(std::string_view left, std::string_view right);

// A view of the bytes of one page.
class Page {
 public:
  struct SearchResult {
    size_t index = 0;  // Of the first entry whose key is not below the given key.
    bool is_match = false;
  };

  Page(char* data, size_t size) : data_(data), size_(size) {}

  // Returns the used size of a page that holds exactly `entries`.
  static size_t compute_used_size(std::span<const PageEntry> entries);

  Page copy_to(char* destination) const {
    return {static_cast<char*>(std::memcpy(destination, data_, size_)), size_};
  }

  size_t get_size() const { return size_; }
  size_t get_level() const { return get_header().level; }
  bool is_leaf() const { return get_level() == 0; }
  size_t get_entry_count() const { return get_header().entry_count; }
  size_t get_used_size() const { return size_ - get_gap_size() - get_header().garbage_size; }

  SearchResult search_key(std::string_view key) const;

  // Starts to load the header and the slots of a typical leaf into the CPU cache. Reads nothing.
  void prefetch_slots() const;

  // Searches the slots, and starts to load the other bytes that a change of `key` accesses.
  void prefetch_change(std::string_view key) const;

  // Returns the index of the child whose range holds `key`, which must be in this page's range.
  size_t find_child_index(std::string_view key) const {
    const SearchResult result = search_key(key);
    return result.is_match ? result.index : result.index - 1;
  }

  PageEntry read_entry(size_t index, std::span<char, sizeof(KeyBuffer)> buffer) const;
  std::string_view read_key(size_t index, KeyBuffer& buffer) const {
    return read_entry(index, buffer).key;
  }
  std::string copy_key(size_t index) const;
  std::string_view get_payload(size_t index) const;
  PagePointer get_child(size_t index) const { return decode_pointer(get_payload(index)); }

  // Reads only the bytes that store_pointer does not write while the page number stays the same.
  PageNumber get_child_number(size_t index) const;
  RecordView read_record(size_t index, KeyBuffer& buffer) const {
    return decode_record(read_entry(index, buffer));
  }

  // Formats the page. The entries must be sorted, fit, and lie outside this page.
  void assign_entries(size_t level, std::span<const PageEntry> entries);

  // Returns false if the free space is too small or the key lacks the page's prefix.
  [[nodiscard]] bool insert_entry(size_t index, const PageEntry& entry);

  // `payload` must not be longer than the current one.
  void overwrite_payload(size_t index, std::string_view payload);
  void set_child(size_t index, const PagePointer& pointer);
  void erase_entry(size_t index);

  // The checksum covers the page's number and birth generation, so it also detects a lost or
  // misdirected write. is_intact also checks that the entries are sorted and lie within the page.
  void store_checksum(PageNumber page_number, Generation birth_generation);
  bool is_intact(PageNumber page_number, Generation birth_generation) const;

 private:
  struct Header {
    Checksum checksum;
    PageNumber page_number;
    Generation birth_generation;
    uint16_t level;
    uint16_t entry_count;
    uint16_t prefix_size;   // The prefix of all keys is stored once, between header and slots.
    uint16_t heap_offset;   // Cells grow down from the end of the page.
    uint16_t garbage_size;  // Bytes of the heap that no slot refers to.
  };

  // A key is the page's prefix, then a head of up to 6 bytes, then a tail. A slot holds the head,
  // zero-padded and as a big-endian number, above the 16-bit offset of its cell. Slots thus sort as
  // integers, and most searches read only the cell that they find.
  using Slot = uint64_t;

  // The key's tail and the payload follow it.
  struct [[gnu::packed, gnu::may_alias]] Cell {
    char* get_tail_data() { return reinterpret_cast<char*>(this + 1); }
    std::string_view get_tail();
    std::string_view get_bytes();

    uint32_t payload_size : 12;
    uint32_t suffix_size : 12;  // Of the head and the tail.
  };
  static_assert(sizeof(Header) == 40 && sizeof(Cell) == 3 && sizeof(PagePointer) == 48);
  static_assert(sizeof(PayloadBuffer) < 1 << 12);

  static size_t get_cell_size(size_t suffix_size, size_t payload_size);
  static size_t get_slots_offset(size_t prefix_size) {
    return sizeof(Header) + align_up(prefix_size, sizeof(Slot));
  }

  Header& get_header() const { return *reinterpret_cast<Header*>(data_); }
  Slot* get_slots() const {
    return reinterpret_cast<Slot*>(data_ + get_slots_offset(get_header().prefix_size));
  }
  Cell& get_cell(Slot slot) const {
    return *reinterpret_cast<Cell*>(data_ + static_cast<uint16_t>(slot));
  }
  size_t get_slots_end() const {
    return get_slots_offset(get_header().prefix_size) + get_entry_count() * sizeof(Slot);
  }
  size_t get_gap_size() const { return get_header().heap_offset - get_slots_end(); }
  std::string_view get_prefix() const { return {data_ + sizeof(Header), get_header().prefix_size}; }
  void compact_cells();
  Checksum compute_page_checksum() const;
  bool has_valid_layout() const;
  bool has_valid_cell(size_t index) const;
  void write_entry(size_t index, std::string_view suffix, std::string_view payload);

  char* data_;
  size_t size_;
};

}  // namespace quorumfs::btree
