#include "btree/root_history.h"

#include "base/log.h"
#include "btree/tree_path.h"

namespace quorumfs::btree {
namespace {

// Page pointers that are compared, or pages that are freed, between two yields.
constexpr size_t kMaxSlicePageCount = 1024;
constexpr Duration kRetryInterval = 10s;

// Tests whether a root refers to given pages. Ascending tests usually need no descent.
class PageFinder {
 public:
  PageFinder(PageLoader& loader, const PagePointer& root) : loader_(loader), root_(root) {}

  // `key` lies in the page's range. The result is meaningless after a miss.
  bool contains_page(const PagePointer& page, size_t level, std::string_view key) {
    if (root_.page_number == page.page_number) return true;
    if (parent_ && ++index_ < parent_->get_entry_count() && is_current_child(page.page_number)) {
      return true;
    }
    // No page is older than its descendants. So an abandoned copy of a damaged tree is freed
    // without a read of that tree.
    for (PagePointer ancestor = root_; ancestor.birth_generation >= page.birth_generation;) {
      Frame* const frame = loader_.find_frame(ancestor);
      if (frame == nullptr || frame->get_page().get_level() <= level) return false;
      const size_t index = frame->get_page().find_child_index(key);
      ancestor = frame->get_page().get_child(index);
      if (frame->get_page().get_level() > level + 1) continue;
      parent_ = frame->get_page();
      index_ = index;
      return is_current_child(page.page_number);
    }
    return false;
  }

 private:
  bool is_current_child(PageNumber page_number) const {
    return parent_->get_child(index_).page_number == page_number;
  }

  PageLoader& loader_;
  const PagePointer& root_;
  std::optional<Page> parent_;
  size_t index_ = 0;
};

// Returns the children of `page` that were born after `generation` and that `successor` lacks.
std::vector<PagePointer> list_dead_children(const Page& page, Generation generation,
                                            PageFinder& successor) {
  std::vector<PagePointer> children;
  KeyBuffer key_buffer;
  for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
    const PagePointer child = page.get_child(index);
    if (child.birth_generation > generation &&
        !successor.contains_page(child, page.get_level() - 1, page.read_key(index, key_buffer))) {
      children.push_back(child);
    }
  }
  return children;
}

}  // namespace

RootHistory::RootHistory(Runtime& runtime, PageCache& cache, PageAllocator& allocator,
                         std::function<void()> on_pages_freed)
    : runtime_(runtime),
      cache_(cache),
      allocator_(allocator),
      on_pages_freed_(std::move(on_pages_freed)) {
  tasks_.spawn(run_reclaimer());
}

PinnedRoot RootHistory::pin_head() {
  if (!roots_.empty()) {
    PinnedRoot newest = roots_.rbegin()->second.pin.lock();
    if (newest && newest->pointer == head_.pointer && newest->txid == head_.txid) return newest;
  }
  Root root = head_;
  root.generation = allocator_.get_generation();
  allocator_.advance_generation();
  return retain_root(root);
}

void RootHistory::clear_head() {
  pin_head();
  clear_generation_ = allocator_.get_generation();
  allocator_.mark_used_pages();
  create_empty_head();
}

void RootHistory::revert_head(const PinnedRoot& root) {
  pin_head();
  head_ = *root;
  reset_page_count(std::nullopt);
}

Generation RootHistory::discard_cleared_roots() {
  tasks_.cancel_all();
  if (has_unowned_pages()) {
    for (const PageNumber page_number : dead_pages_) free_page(page_number);
  }
  reclaimed_root_.reset();
  dead_pages_.clear();
  roots_.erase(roots_.begin(), roots_.lower_bound(clear_generation_));
  for (const PageNumber page_number : allocator_.list_marked_pages()) free_page(page_number);
  tasks_.spawn(run_reclaimer());
  on_pages_freed_();
  return clear_generation_;
}

PinnedRoot RootHistory::retain_root(const Root& root) {
  PinnedRoot pin(new Root(root), [root_released = root_released_](const Root* released_root) {
    delete released_root;
    root_released->notify_all();
  });
  roots_[root.generation] = {.root = root, .pin = pin};
  return pin;
}

std::vector<Root> RootHistory::list_roots() const {
  std::vector<Root> roots;
  roots.reserve(roots_.size());
  for (const auto& [generation, retained] : roots_) roots.push_back(retained.root);
  return roots;
}

std::vector<PinnedRoot> RootHistory::list_pinned_roots() const {
  std::vector<PinnedRoot> pins;
  for (const auto& [generation, retained] : roots_) {
    if (PinnedRoot pin = retained.pin.lock()) pins.push_back(std::move(pin));
  }
  return pins;
}

Frame& RootHistory::create_page() {
  return cache_.create_frame(allocate_page(), allocator_.get_generation());
}

PageNumber RootHistory::allocate_page() {
  ++added_page_count_;
  return allocator_.allocate_page();
}

std::optional<uint64_t> RootHistory::get_head_page_count() const {
  if (!initial_page_count_) return std::nullopt;
  return *initial_page_count_ + added_page_count_;
}

Task<Status> RootHistory::count_head_pages() {
  const PinnedRoot root = pin_head();
  const uint64_t replacement_count = replacement_count_;
  int64_t page_count = 1 - added_page_count_;
  for (std::vector<PagePointer> stack{root->pointer}; !stack.empty();) {
    co_await runtime_.yield();
    const PagePointer pointer = stack.back();
    stack.pop_back();
    PageLoader loader(cache_);
    QFS_CO_TRY(co_await loader.run_until_loaded([&] {
      Frame* const frame =
          replacement_count_ == replacement_count ? loader.find_frame(pointer) : nullptr;
      if (frame == nullptr || frame->get_page().is_leaf()) return;
      const Page page = frame->get_page();
      page_count += static_cast<int64_t>(page.get_entry_count());
      for (size_t index = 0; page.get_level() > 1 && index < page.get_entry_count(); ++index) {
        stack.push_back(page.get_child(index));
      }
    }));
    if (replacement_count_ != replacement_count) co_return ErrorCode::retry;
  }
  initial_page_count_ = page_count;
  co_return {};
}

void RootHistory::reset_page_count(std::optional<int64_t> page_count) {
  added_page_count_ = 0;
  initial_page_count_ = page_count;
  ++replacement_count_;
}

bool RootHistory::is_exclusive(const PagePointer& pointer) const {
  return pointer.birth_generation > get_newest_generation() &&
         !allocator_.is_checkpointed(pointer.page_number);
}

void RootHistory::release_page(const PagePointer& pointer) {
  --added_page_count_;
  const Generation newest_generation = get_newest_generation();
  if (pointer.birth_generation > newest_generation) {
    free_page(pointer.page_number);
  } else if (reclaimed_root_ && reclaimed_root_->generation == newest_generation &&
             pointer.birth_generation > reclaimed_root_->predecessor_generation) {
    // The reclaimer may already have found this page in the head and skipped it.
    dead_pages_.insert(pointer.page_number);
  }
}

void RootHistory::create_empty_head() {
  reset_page_count(0);
  Frame& frame = create_page();
  frame.get_page().assign_entries(0, {});
  head_ = {.pointer = {frame.page_number, frame.birth_generation}};
}

void RootHistory::free_page(PageNumber page_number) {
  allocator_.free_page(page_number);
  cache_.get_failed_pages().erase(page_number);
  const Frame* frame = cache_.find_frame(page_number);
  const bool is_needed_by_checkpoint = frame != nullptr && frame->state == Frame::State::dirty &&
                                       allocator_.is_checkpointed(page_number);
  if (!is_needed_by_checkpoint) cache_.discard_frame(page_number);
}

Task<> RootHistory::run_reclaimer() {
  while (true) {
    std::vector<Generation> released;
    for (const auto& [generation, retained] : roots_) {
      if (retained.pin.expired()) released.push_back(generation);
    }
    if (released.empty()) co_await root_released_->wait();
    // Newest first: the roots that revert_head abandoned lack pages that later roots have, so they
    // must not serve as the successor of the root that it restored.
    Status status;
    for (; status && !released.empty(); released.pop_back()) {
      status = co_await reclaim_root(released.back());
    }
    if (!status) {
      QFS_LOG(error, "cannot free the pages of a released root: {}", status.error());
      co_await runtime_.sleep_for(kRetryInterval);
    }
  }
}

Task<Status> RootHistory::reclaim_root(Generation generation) {
  const auto iterator = roots_.find(generation);
  reclaimed_root_ = {generation, iterator == roots_.begin() ? 0 : std::prev(iterator)->first};
  const Status status = co_await collect_dead_pages(iterator->second.root.pointer);
  reclaimed_root_.reset();
  if (!status) {
    dead_pages_.clear();
    co_return status;
  }
  roots_.erase(iterator);
  while (!dead_pages_.empty()) {
    free_page(dead_pages_.extract(std::prev(dead_pages_.end())).value());
    if (is_slice_finished(1)) co_await runtime_.yield();
  }
  on_pages_freed_();
  co_return {};
}

Task<Status> RootHistory::collect_dead_pages(PagePointer root) {
  const Generation predecessor_generation = reclaimed_root_->predecessor_generation;
  std::vector<PagePointer> stack;
  if (root.birth_generation > predecessor_generation) stack.push_back(root);
  while (!stack.empty()) {
    const PagePointer pointer = stack.back();
    stack.pop_back();
    size_t entry_count = 0;
    PageLoader loader(cache_);
    QFS_CO_TRY(co_await loader.run_until_loaded([&] {
      Frame* const frame = loader.find_frame(pointer);
      if (frame == nullptr) return;
      const Page page = frame->get_page();
      entry_count = page.get_entry_count();
      PageFinder successor(loader, get_successor());
      if (pointer == root && successor.contains_page(root, page.get_level(), {})) {
        return;
      }
      const auto children = list_dead_children(page, predecessor_generation, successor);
      if (loader.has_misses()) return;
      dead_pages_.insert(pointer.page_number);
      for (const PagePointer& child : children) dead_pages_.insert(child.page_number);
      if (page.get_level() > 1) stack.insert(stack.end(), children.begin(), children.end());
    }));
    if (is_slice_finished(entry_count)) co_await runtime_.yield();
  }
  co_return {};
}

const PagePointer& RootHistory::get_successor() const {
  const auto iterator = roots_.upper_bound(reclaimed_root_->generation);
  return iterator == roots_.end() ? head_.pointer : iterator->second.root.pointer;
}

bool RootHistory::is_slice_finished(size_t added_page_count) {
  slice_page_count_ += added_page_count;
  if (slice_page_count_ < kMaxSlicePageCount) return false;
  slice_page_count_ = 0;
  return true;
}

}  // namespace quorumfs::btree
