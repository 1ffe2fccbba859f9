#include "btree/verify.h"

#include "base/log.h"
#include "btree/tree_state.h"
#include "io/background_work.h"

namespace quorumfs::btree {
namespace {

// Leaves most of the page cache's read slots to foreground work.
constexpr size_t kMaxConcurrentPageCount = 16;
// The log writes of a busy node queue behind these reads. See journal/background-work.md.
constexpr size_t kBusyConcurrentPageCount = 2;
constexpr double kBusyUtilization = 0.5;

// Verifies the pages of one root that were born after `verified_generation`.
class RootVerifier {
 public:
  RootVerifier(TreeState& state, PinnedRoot root, Generation verified_generation,
               VerifyReport& report)
      : state_(state),
        root_(std::move(root)),
        verified_generation_(verified_generation),
        report_(report) {}

  Task<Status> verify_pages() {
    add_pointer(root_->pointer);
    while (!stack_.empty()) {
      std::vector<Task<Status>> tasks;
      const bool is_busy = state_.runtime.get_utilization() > kBusyUtilization;
      const size_t page_count = is_busy ? kBusyConcurrentPageCount : kMaxConcurrentPageCount;
      for (; !stack_.empty() && tasks.size() < page_count; stack_.pop_back()) {
        tasks.push_back(verify_page(stack_.back()));
      }
      QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
      co_await yield_to_foreground(state_.runtime);
    }
    co_return {};
  }

 private:
  Task<Status> verify_page(PagePointer pointer) {
    PageCache& cache = state_.cache;
    const Result<std::shared_ptr<Frame>> stored = co_await cache.read_page(pointer);
    QFS_CO_TRY(state_.check_pin(root_));
    ++report_.page_count;
    report_.byte_count += cache.get_page_size();
    if (stored) {
      add_children((*stored)->get_page());
    } else if (Frame* const frame = cache.find_frame(pointer.page_number)) {
      QFS_LOG(warning, "rewriting a tree page from memory: {}", stored.error());
      ++report_.repaired_page_count;
      cache.mark_dirty(*frame);
      add_children(frame->get_page());
    } else {
      QFS_LOG(error, "tree page is damaged: {}", stored.error());
      ++report_.damaged_page_count;
      cache.record_failure(pointer);
    }
    co_return {};
  }

  void add_children(const Page& page) {
    if (page.is_leaf()) return;
    for (size_t index = 0; index < page.get_entry_count(); ++index) {
      add_pointer(page.get_child(index));
    }
  }

  void add_pointer(const PagePointer& pointer) {
    if (pointer.birth_generation > verified_generation_) stack_.push_back(pointer);
  }

  TreeState& state_;
  const PinnedRoot root_;
  const Generation verified_generation_;
  VerifyReport& report_;
  std::vector<PagePointer> stack_;
};

Task<> repair_metadata(TreeState& state, Future<uint64_t> repaired_count) {
  const Semaphore::Permit permit = co_await state.checkpoint_mutex.acquire();
  repaired_count.set_value(co_await state.store.repair_metadata());
}

}  // namespace

Task<Result<VerifyReport>> verify_tree(Tree& tree) {
  TreeState& state = tree.get_state();
  const Future<uint64_t> repaired_count;
  state.tasks.spawn(repair_metadata(state, repaired_count));
  VerifyReport report{.repaired_page_count = co_await repaired_count};

  const PinnedRoot visible_root = tree.pin_root();
  const std::vector<PinnedRoot> roots = state.history.list_pinned_roots();
  co_await state.writer.flush_pages();
  Generation verified_generation = 0;
  for (const PinnedRoot& root : roots) {
    RootVerifier verifier(state, root, verified_generation, report);
    QFS_CO_TRY(co_await verifier.verify_pages());
    verified_generation = root->generation;
  }
  if (report.repaired_page_count > 0) co_await state.writer.flush_pages();
  co_return report;
}

}  // namespace quorumfs::btree
