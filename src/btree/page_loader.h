#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "btree/pinned_root.h"

namespace quorumfs::btree {

class PageCache;
struct Frame;

// With `shared`, an operation changes nothing and cannot load its misses. Several threads may run
// such operations while the tree's loop is blocked.
enum class PageAccess : uint8_t { exclusive, shared };

// One operation's access to the page cache. Collects the operation's misses, and protects the pages
// that it loaded from eviction so that a retry makes progress.
class PageLoader {
 public:
  explicit PageLoader(PageCache& cache, PageAccess access = PageAccess::exclusive)
      : cache_(cache), access_(access) {}
  PageLoader(const PageLoader&) = delete;
  PageLoader& operator=(const PageLoader&) = delete;
  ~PageLoader();

  // If the page is not in memory, starts to read it, records a miss and returns nullptr.
  Frame* find_frame(const PagePointer& pointer);

  // Like find_frame, but loads the frame and the page's slots into the CPU cache in parallel.
  Frame* find_leaf(const PagePointer& pointer);

  bool has_misses() const { return !misses_.empty(); }
  Task<Status> load_misses();

  // Calls `function` until a call has no miss, and returns without suspending after that call.
  template <typename Function>
  Task<Status> run_until_loaded(Function function) {
    for (function(); has_misses(); function()) QFS_CO_TRY(co_await load_misses());
    co_return {};
  }

  // If more than `max_held_count` pages are protected, keeps half that many: the newest.
  void release_oldest_frames(size_t max_held_count);

 private:
  Frame* find_loaded_frame(PageNumber page_number);

  PageCache& cache_;
  const PageAccess access_;
  std::vector<std::shared_ptr<Frame>> misses_;
  std::vector<std::shared_ptr<Frame>> held_frames_;
};

}  // namespace quorumfs::btree
