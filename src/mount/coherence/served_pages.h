#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/notifier.h"
#include "mount/coherence/dirty_page.h"

namespace quorumfs::mount {

// The contents with which the kernel received the pages that a shared mapping may change. The
// kernel writes back whole pages, and only the bytes that differ from these were stored. See
// journal/mapped-pages.md.
class ServedPages {
 public:
  // Adjacent pages of one file, as they were before `sequence`.
  struct Span {
    uint64_t node_id = 0;
    ByteRange range;
    uint64_t sequence = UINT64_MAX;
  };

  explicit ServedPages(uint64_t page_size) : page_size_(page_size) {}

  // Includes the index. A page of zeros costs only its entry there.
  size_t get_memory_size() const { return memory_size_; }

  // Return the size of the served pages, or of the pages in `bytes`, that contain only zeros.
  uint64_t get_zero_size() const { return zero_page_count_ * page_size_; }
  uint64_t count_zero_size(std::string_view bytes) const;

  uint64_t get_next_sequence() const { return next_sequence_; }

  bool has_pages(uint64_t node_id) const;

  // Records the reply to a READ of whole pages. The kernel pads `bytes` with zeros.
  void record_read(uint64_t node_id, ByteRange range, std::string_view bytes,
                   PageVersion version = {});

  // Returns the pages in a write-back of `bytes` at the page boundary `offset`, and makes them the
  // served contents. An unknown page counts as wholly stored.
  std::vector<DirtyPage> record_write(uint64_t node_id, uint64_t offset, std::string_view bytes);

  // Returns ranges of at most `max_size` bytes that cover the pages of `node_id`.
  std::vector<ByteRange> list_ranges(uint64_t node_id, uint64_t max_size) const;

  // Returns the span of the pages in `range` that differ from `bytes`, the file's contents there.
  ByteRange find_changed_range(uint64_t node_id, ByteRange range, std::string_view bytes) const;

  // Returns the span of the pages that `change` has replaced since they were served.
  ByteRange find_replaced_range(uint64_t node_id, const Replacement& change) const;

  // Returns the least recently served pages that occupy `memory_size` bytes.
  std::vector<Span> list_oldest_spans(size_t memory_size) const;

  // Keeps the pages that were recorded since `span` was listed. The kernel must have no others.
  void remove_span(const Span& span);

 private:
  using PageId = std::pair<uint64_t, uint64_t>;  // The node ID and the page's offset.

  struct Page : AutoUnlinkHook {
    size_t get_memory_size() const { return kEntrySize + contents.size(); }

    static constexpr size_t kEntrySize = 128;

    const PageId* id = nullptr;  // Its key. A copy would make the entry exceed kEntrySize.
    uint64_t sequence = 0;
    PageVersion version;
    std::string contents;  // Without trailing zeros.
  };

  void subtract_page(const Page& page);
  void store_page(PageId id, std::string_view contents, PageVersion version);

  const uint64_t page_size_;
  AutoUnlinkList<Page> pages_by_age_;
  std::map<PageId, Page> pages_;
  uint64_t next_sequence_ = 0;
  size_t memory_size_ = 0;
  size_t zero_page_count_ = 0;
};

}  // namespace quorumfs::mount
