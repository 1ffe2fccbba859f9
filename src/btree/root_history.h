#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "btree/page_allocator.h"
#include "btree/page_cache.h"
#include "io/runtime.h"

namespace quorumfs::btree {

// The retained roots in generation order, followed by the head: the only root that changes. Decides
// when a page may be overwritten or freed.
//
// The roots that refer to a page are consecutive, and the page has the same key range in each. So a
// released root alone owns the pages that were born after its predecessor and that its successor
// does not have at that key. A background task finds them top-down, reading only interior pages
// that it frees and their counterparts. See journal/btree-page-reclamation.md.
class RootHistory {
 public:
  RootHistory(Runtime& runtime, PageCache& cache, PageAllocator& allocator,
              std::function<void()> on_pages_freed);

  Root& get_head() { return head_; }
  PinnedRoot pin_head();

  // Replaces the head with an empty tree at txid 0, or with an earlier root. The pages of the old
  // head are freed in the background. Roots that were pinned after `root` must be released no later
  // than `root`.
  void clear_head();
  void revert_head(const PinnedRoot& root);

  // Forgets the roots from before the last clear_head, pinned or not, and frees their pages without
  // reading any. The head must not have been reverted since. Returns the first remaining
  // generation.
  Generation discard_cleared_roots();

  void create_empty_head();

  // Adds a root of a checkpoint. It is released unless the caller keeps the result.
  PinnedRoot retain_root(const Root& root);

  // Includes released roots whose pages are not yet freed.
  std::vector<Root> list_roots() const;
  std::vector<PinnedRoot> list_pinned_roots() const;

  // Allocates a dirty, uninitialized page for the head.
  Frame& create_page();

  // Only allocates its number.
  PageNumber allocate_page();

  // Returns nullopt from the opening of a checkpoint, or a revert_head, until count_head_pages
  // ends.
  std::optional<uint64_t> get_head_page_count() const;

  // Reads the head's interior pages. Fails with `retry` if the head is replaced meanwhile.
  Task<Status> count_head_pages();

  // True if neither a retained root nor a checkpoint refers to this page of the head.
  bool is_exclusive(const PagePointer& pointer) const;

  // Call when the head stops referring to a page. This may destroy its frame.
  void release_page(const PagePointer& pointer);

  // True while some allocated pages belong to no root. A checkpoint would leak them.
  bool has_unowned_pages() const { return !reclaimed_root_ && !dead_pages_.empty(); }

 private:
  struct RetainedRoot {
    Root root;
    std::weak_ptr<const Root> pin;
  };

  struct ReclaimedRoot {
    Generation generation = 0;
    Generation predecessor_generation = 0;
  };

  Generation get_newest_generation() const { return roots_.empty() ? 0 : roots_.rbegin()->first; }
  void free_page(PageNumber page_number);
  void reset_page_count(std::optional<int64_t> page_count);

  Task<> run_reclaimer();
  Task<Status> reclaim_root(Generation generation);
  Task<Status> collect_dead_pages(PagePointer root);
  const PagePointer& get_successor() const;
  bool is_slice_finished(size_t added_page_count);

  Runtime& runtime_;
  PageCache& cache_;
  PageAllocator& allocator_;
  const std::function<void()> on_pages_freed_;
  Root head_;
  // The head has the sum of both. The first counts its pages since it was last replaced.
  int64_t added_page_count_ = 0;
  std::optional<int64_t> initial_page_count_;
  uint64_t replacement_count_ = 0;
  Generation clear_generation_ = 0;  // That of the last clear_head.
  std::map<Generation, RetainedRoot> roots_;
  std::optional<ReclaimedRoot> reclaimed_root_;
  absl::btree_set<PageNumber> dead_pages_;  // Those that only the reclaimed root refers to.
  size_t slice_page_count_ = 0;
  // Shared with the deleters of the pins, which may outlive this object.
  const std::shared_ptr<Notifier> root_released_ = std::make_shared<Notifier>();
  TaskScope tasks_;
};

}  // namespace quorumfs::btree
