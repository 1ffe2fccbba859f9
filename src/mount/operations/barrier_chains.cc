#include "mount/operations/barrier_chains.h"

#include <sys/stat.h>

#include "mount/kernel/calling_thread.h"

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxLinkCount = 16384;  // The last link of a thread that has exited stays.

}  // namespace

std::optional<BarrierChains::Link> BarrierChains::take_link(pid_t thread_id) {
  auto entry = links_.extract(thread_id);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void BarrierChains::store_link(const Upcall& upcall, Link link) {
  if (!upcall.barrier.is_passed || upcall.thread_id == kAnonymousThreadId) return;
  if (links_.size() >= kMaxLinkCount) links_.clear();
  links_[upcall.thread_id] = std::move(link);
}

// After the last component, the call may end with no further request.
Task<> BarrierChains::renew_after_lookup(const Upcall& upcall, const Attributes& file) {
  Link link{.directory = file.inode};
  if (upcall.barrier.is_passed && S_ISDIR(file.mode)) {
    link.call = co_await identify_path_walk(runtime_, upcall.thread_id);
  }
  store_link(upcall, std::move(link));
}

Task<bool> BarrierChains::continues_with_attributes(const Link& previous, pid_t thread_id,
                                                    InodeId inode) {
  if (previous.call.empty() || previous.directory != inode) co_return false;
  // At a mount point the walk leaves this filesystem, and the call may end with no further request.
  co_return previous.call == co_await identify_path_walk(runtime_, thread_id) &&
      !walker_.has_nested_mounts(thread_id);
}

}  // namespace quorumfs::mount
