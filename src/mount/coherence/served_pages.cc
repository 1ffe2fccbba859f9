#include "mount/coherence/served_pages.h"

namespace quorumfs::mount {
namespace {

std::string_view trim_zeros(std::string_view bytes) {
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

}  // namespace

uint64_t ServedPages::count_zero_size(std::string_view bytes) const {
  uint64_t size = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += page_size_) {
    if (trim_zeros(bytes.substr(offset, page_size_)).empty()) size += page_size_;
  }
  return size;
}

bool ServedPages::has_pages(uint64_t node_id) const {
  const auto page = pages_.lower_bound({node_id, 0});
  return page != pages_.end() && page->first.first == node_id;
}

void ServedPages::record_read(uint64_t node_id, ByteRange range, std::string_view bytes,
                              PageVersion version) {
  for (uint64_t offset = range.begin; offset < range.end; offset += page_size_) {
    store_page({node_id, offset}, bytes.substr(0, page_size_), version);
    bytes.remove_prefix(std::min(bytes.size(), page_size_));
  }
}

std::vector<DirtyPage> ServedPages::record_write(uint64_t node_id, uint64_t offset,
                                                 std::string_view bytes) {
  std::vector<DirtyPage> dirty_pages;
  for (size_t page_index = 0; page_index * page_size_ < bytes.size(); ++page_index) {
    const PageId id{node_id, offset + page_index * page_size_};
    const std::string_view written = bytes.substr(page_index * page_size_, page_size_);
    dirty_pages.push_back({id.second, std::string(written), {}, std::vector(written.size(), true)});
    const auto page = pages_.find(id);
    if (page == pages_.end()) {
      continue;
    }
    std::string served = page->second.contents;
    served.resize(page_size_);
    DirtyPage& dirty_page = dirty_pages.back();
    dirty_page.version = page->second.version;
    dirty_page.served_data = served.substr(0, written.size());
    for (size_t index = 0; index < written.size(); ++index) {
      if (written[index] == served[index]) dirty_page.is_stored[index] = false;
    }
    store_page(id, served.replace(0, written.size(), written), dirty_page.version);
  }
  return dirty_pages;
}

std::vector<ByteRange> ServedPages::list_ranges(uint64_t node_id, uint64_t max_size) const {
  std::vector<ByteRange> ranges;
  for (auto page = pages_.lower_bound({node_id, 0});
       page != pages_.end() && page->first.first == node_id; ++page) {
    const uint64_t offset = page->first.second;
    if (ranges.empty() || offset + page_size_ > ranges.back().begin + max_size)
      ranges.push_back({offset});
    ranges.back().end = offset + page_size_;
  }
  return ranges;
}

ByteRange ServedPages::find_changed_range(uint64_t node_id, ByteRange range,
                                          std::string_view bytes) const {
  ByteRange changed_range;
  for (auto page = pages_.lower_bound({node_id, range.begin});
       page != pages_.end() && page->first < PageId{node_id, range.end}; ++page) {
    const uint64_t offset = page->first.second;
    const size_t index = std::min(offset - range.begin, bytes.size());
    if (trim_zeros(bytes.substr(index, page_size_)) != page->second.contents) {
      changed_range = changed_range.join_range({offset, offset + page_size_});
    }
  }
  return changed_range;
}

ByteRange ServedPages::find_replaced_range(uint64_t node_id, const Replacement& change) const {
  ByteRange replaced_range;
  for (auto page = pages_.lower_bound({node_id, change.begin - change.begin % page_size_});
       page != pages_.end() && page->first < PageId{node_id, change.end}; ++page) {
    const uint64_t offset = page->first.second;
    if (page->second.version.precedes_change(change)) {
      replaced_range = replaced_range.join_range({offset, offset + page_size_});
    }
  }
  return replaced_range;
}

std::vector<ServedPages::Span> ServedPages::list_oldest_spans(size_t memory_size) const {
  std::vector<PageId> ids;
  size_t total_size = 0;
  for (const Page& page : pages_by_age_) {
    if (total_size >= memory_size) break;
    total_size += page.get_memory_size();
    ids.push_back(*page.id);
  }
  std::ranges::sort(ids);
  std::vector<Span> spans;
  for (const auto& [node_id, offset] : ids) {
    if (spans.empty() || spans.back().node_id != node_id || spans.back().range.end != offset) {
      spans.push_back({node_id, {offset, offset}, next_sequence_});
    }
    spans.back().range.end += page_size_;
  }
  return spans;
}

void ServedPages::remove_span(const Span& span) {
  auto page = pages_.lower_bound({span.node_id, span.range.begin});
  while (page != pages_.end() && page->first < PageId{span.node_id, span.range.end}) {
    if (page->second.sequence >= span.sequence) {
      ++page;
      continue;
    }
    subtract_page(page->second);
    page = pages_.erase(page);
  }
}

void ServedPages::subtract_page(const Page& page) {
  memory_size_ -= page.get_memory_size();
  if (page.contents.empty()) --zero_page_count_;
}

void ServedPages::store_page(PageId id, std::string_view contents, PageVersion version) {
  const auto [entry, is_new] = pages_.try_emplace(id);
  Page& page = entry->second;
  if (!is_new) subtract_page(page);
  page.id = &entry->first;
  page.version = version;
  page.sequence = next_sequence_++;
  page.contents = std::string(trim_zeros(contents));
  page.contents.shrink_to_fit();
  memory_size_ += page.get_memory_size();
  if (page.contents.empty()) ++zero_page_count_;
  page.unlink();
  pages_by_age_.push_back(page);
}

}  // namespace quorumfs::mount
