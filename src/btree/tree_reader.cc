#include "btree/tree_reader.h"

#include "btree/tree_path.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

// Leaves of the scanned range that are read together with one that missed.
constexpr size_t kReadAheadCount = 3;
// Bounds the memory of a reader that scans a whole tree in many attempts.
constexpr size_t kMaxHeldFrameCount = 8192;

struct RangeScan {
  // Each returns false once the scan is finished.
  bool scan_page(const PagePointer& pointer, std::string_view begin) {
    Frame* const frame = loader.find_frame(pointer);
    if (frame == nullptr) {
      has_missed = true;
      return false;
    }
    const Page page = frame->get_page();
    return page.is_leaf() ? scan_leaf(page, begin) : scan_children(page, begin);
  }

  bool scan_leaf(const Page& page, std::string_view begin) const {
    KeyBuffer key_buffer;
    for (size_t index = page.search_key(begin).index; index < page.get_entry_count(); ++index) {
      const RecordView record = page.read_record(index, key_buffer);
      if (!is_before_end(record.key, end) || !visitor(record)) return false;
    }
    return true;
  }

  bool scan_children(const Page& page, std::string_view begin) {
    size_t index = begin.empty() ? 0 : page.find_child_index(begin);
    while (scan_page(page.get_child(index), std::exchange(begin, {}))) {
      if (!is_child_in_range(page, ++index)) return index == page.get_entry_count();
    }
    if (has_missed && page.get_level() == 1) {
      for (size_t count = 0; count < kReadAheadCount && is_child_in_range(page, ++index); ++count) {
        loader.find_frame(page.get_child(index));
      }
    }
    return false;
  }

  bool is_child_in_range(const Page& page, size_t index) const {
    KeyBuffer key_buffer;
    return index < page.get_entry_count() && is_before_end(page.read_key(index, key_buffer), end);
  }

  PageLoader& loader;
  std::string_view end;
  RecordSource::Visitor visitor;
  bool has_missed = false;
};

}  // namespace

TreeReader::TreeReader(Tree& tree, PinnedRoot root, PageAccess access)
    : state_(tree.get_state()), root_(std::move(root)), loader_(state_.cache, access) {}

Txid TreeReader::get_txid() const { return get_root().txid; }

std::optional<RecordView> TreeReader::find_record(std::string_view key) {
  TreePath path;
  if (!is_root_valid() || !path.descend_to_key(loader_, get_root().pointer, key)) {
    return std::nullopt;
  }
  const Page leaf = path.get_last_page();
  const auto [index, is_match] = leaf.search_key(key);
  if (!is_match) return std::nullopt;
  return decode_record({key, leaf.get_payload(index)});
}

void TreeReader::scan_records(std::string_view begin, std::string_view end, Visitor visitor) {
  if (is_root_valid()) RangeScan{loader_, end, visitor}.scan_page(get_root().pointer, begin);
}

bool TreeReader::has_misses() const { return loader_.has_misses() || !is_root_valid(); }

Task<Status> TreeReader::load_misses() {
  if (root_) QFS_CO_TRY(state_.check_pin(root_));
  loader_.release_oldest_frames(kMaxHeldFrameCount);
  co_return co_await loader_.load_misses();
}

const Root& TreeReader::get_root() const { return root_ ? *root_ : state_.get_visible_root(); }

bool TreeReader::is_root_valid() const { return !root_ || state_.check_pin(root_); }

}  // namespace quorumfs::btree
