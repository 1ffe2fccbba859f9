#include "btree/page_repair.h"

#include <algorithm>
#include <mutex>

#include "btree/entry_list.h"
#include "btree/key_range.h"
#include "btree/range_digest.h"
#include "btree/tree_reader.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {
namespace {

using DamagedPageMap = std::map<PageNumber, DamagedPage>;

// A record takes more than this many bytes of a page, and its value is not compressed.
constexpr size_t kMinRecordOverhead = 8;

std::vector<PinnedRoot> pin_all_roots(TreeState& state) {
  const PinnedRoot visible_root = state.pin_visible_root();
  return state.history.list_pinned_roots();
}

bool has_failed(PageCache& cache, const PagePointer& pointer) {
  const auto page = cache.get_failed_pages().find(pointer.page_number);
  return page != cache.get_failed_pages().end() &&
         page->second.birth_generation == pointer.birth_generation;
}

// Searches the interior pages for the parents of damaged leaves.
class LeafLocator {
 public:
  LeafLocator(TreeState& state, DamagedPageMap& pages)
      : state_(state), pages_(pages), remaining_count_(pages.size()) {
    for (const auto& [page_number, page] : pages) {
      min_generation_ = std::min(min_generation_, page.pointer.birth_generation);
    }
  }

  // Call it for the roots in the order of their generations.
  Task<> search_root(const Root& root) {
    stack_ = {{root.pointer, ""}};
    while (!stack_.empty() && remaining_count_ > 0 && root.generation >= state_.reset_generation) {
      const auto [pointer, end_key] = stack_.back();
      stack_.pop_back();
      if (pointer.birth_generation < min_generation_ || has_failed(state_.cache, pointer)) continue;
      PageLoader loader(state_.cache);
      Frame* frame = loader.find_frame(pointer);
      if (frame == nullptr && co_await loader.load_misses() &&
          root.generation >= state_.reset_generation) {
        frame = state_.cache.find_frame(pointer.page_number);
      }
      if (frame != nullptr) search_children(frame->get_page(), end_key, root.txid);
      co_await state_.runtime.yield();
    }
    min_generation_ = std::max(min_generation_, root.generation + 1);
  }

 private:
  void search_children(const Page& parent, const std::string& end_key, Txid txid) {
    for (size_t index = 0; !parent.is_leaf() && index < parent.get_entry_count(); ++index) {
      const PagePointer child = parent.get_child(index);
      if (parent.get_level() > 1) {
        stack_.emplace_back(child, get_child_range(parent, index, end_key).end);
        continue;
      }
      const auto page = pages_.find(child.page_number);
      if (page == pages_.end() || page->second.leaf ||
          page->second.pointer.birth_generation != child.birth_generation) {
        continue;
      }
      page->second.leaf = {get_child_range(parent, index, end_key), child.digest, txid};
      --remaining_count_;
    }
  }

  TreeState& state_;
  DamagedPageMap& pages_;
  size_t remaining_count_;
  Generation min_generation_ = UINT64_MAX;  // Older pages are searched, or precede all of `pages_`.
  std::vector<std::pair<PagePointer, std::string>> stack_;  // With the ends of their ranges.
};

Result<std::vector<DiffRecord>> read_page_of_records(TreeReader& reader, const KeyRange& range) {
  std::vector<DiffRecord> records;
  size_t size = 0;
  reader.scan_records(range.begin, range.end, [&](const RecordView& record) {
    records.push_back({std::string(record.key), std::string(record.value), record.txid});
    size += kMinRecordOverhead + record.value.size();
    return size <= kMaxPageSize;
  });
  if (size <= kMaxPageSize) return records;
  return make_error(ErrorCode::invalid_argument, "the range exceeds a page: size={}", size);
}

}  // namespace

size_t count_failed_pages(Tree& tree) { return tree.get_state().cache.get_failed_pages().size(); }

uint64_t count_page_failures(Tree& tree) { return tree.get_state().cache.get_failure_count(); }

Notifier& get_page_failure_notifier(Tree& tree) {
  return tree.get_state().cache.get_failure_notifier();
}

Task<TreeDamage> find_damaged_pages(Tree& tree) {
  TreeState& state = tree.get_state();
  PageCache& cache = state.cache;
  TreeDamage damage{.roots = pin_all_roots(state)};
  DamagedPageMap pages;
  for (const auto& [page_number, pointer] : std::map(cache.get_failed_pages())) {
    const auto stored = co_await cache.read_page(pointer);
    if (!has_failed(cache, pointer)) continue;
    if (stored) {
      cache.get_failed_pages().erase(page_number);
    } else {
      pages[page_number] = {pointer, stored.error()};
    }
  }
  LeafLocator locator(state, pages);
  for (const PinnedRoot& root : damage.roots) co_await locator.search_root(*root);
  for (auto& [page_number, page] : pages) {
    if (has_failed(cache, page.pointer)) damage.pages.push_back(std::move(page));
  }
  co_return damage;
}

Task<Result<std::vector<DiffRecord>>> read_range_version(Tree& tree, RangeVersion version) {
  std::vector<PinnedRoot> roots = pin_all_roots(tree.get_state());
  std::ranges::sort(roots, {},
                    [](const auto& root) { return std::pair(root->txid, root->generation); });
  // The txids that have a version are consecutive, so only the nearest root on each side matters.
  const size_t later_index =
      std::ranges::upper_bound(roots, version.txid, {}, &Root::txid) - roots.begin();
  Error error =
      make_error(tree.get_txid() < version.txid ? ErrorCode::unavailable : ErrorCode::not_found,
                 "no root has the records: txid={}", version.txid);
  for (size_t index = std::max<size_t>(later_index, 1) - 1;
       index < std::min(later_index + 1, roots.size()); ++index) {
    const Result<Digest> digest = co_await compute_range_digest(tree, roots[index], version.range);
    if (!digest) error = digest.error();
    if (!digest || *digest != version.digest) continue;
    TreeReader reader(tree, roots[index]);
    co_return co_await run_read(reader,
                                [&] { return read_page_of_records(reader, version.range); });
  }
  co_return error;
}

Status restore_leaf(Tree& tree, const DamagedPage& page, std::span<const DiffRecord> records) {
  PageCache& cache = tree.get_state().cache;
  // The tree may have been replaced, and a later read may have succeeded.
  if (!has_failed(cache, page.pointer)) return {};
  EntryList entries;
  Digest digest;
  std::string_view previous_key;
  for (const auto& [key, value, txid] : records) {
    if (key <= previous_key || key.size() > kMaxKeySize || value.size() > kMaxValueSize) {
      return make_error(ErrorCode::invalid_argument, "a record is out of order or too large");
    }
    previous_key = key;
    PayloadBuffer buffer;
    entries.insert_entry(entries.get_entries().size(),
                         {key, encode_payload({key, value, txid}, buffer)});
    digest += hash_record({key, value, txid});
  }
  if (!page.leaf || digest != page.leaf->digest ||
      Page::compute_used_size(entries.get_entries()) > cache.get_page_size()) {
    return make_error(ErrorCode::invalid_argument,
                      "the records do not match the leaf: page_number={}",
                      page.pointer.page_number);
  }
  const std::lock_guard lock(cache.get_structure_latch());
  cache.create_frame(page.pointer.page_number, page.pointer.birth_generation)
      .get_page()
      .assign_entries(0, entries.get_entries());
  cache.get_failed_pages().erase(page.pointer.page_number);
  return {};
}

Task<> flush_restored_leaves(Tree& tree) { return tree.get_state().writer.flush_pages(); }

}  // namespace quorumfs::btree
