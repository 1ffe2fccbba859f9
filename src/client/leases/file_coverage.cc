#include "client/leases/file_coverage.h"

#include "client/routing/wait_timer.h"

namespace quorumfs::client {
namespace {

// Files take leases once they have been without a window for this long.
constexpr Duration kMaxWindowWait = 1s;

}  // namespace

// A cache without a fence needs a longer margin, and so would lengthen the windows of its node for
// all writers. It takes leases instead.
void FileCoverage::set_enabled(bool is_enabled) {
  is_enabled = is_enabled && get_margin() <= kWindowAllowance;
  if (stable_ != nullptr) stable_->remove_cache(*this);
  stable_ = is_enabled && view_.is_strict_with_windows() ? view_.get_stable_view() : nullptr;
  if (stable_ != nullptr) stable_->add_cache(*this);
}

bool FileCoverage::may_cover(InodeId file) const {
  const auto reader = readers_.find_file(file);
  return stable_ != nullptr && stable_->is_supported() && !stable_->is_claimed(file) &&
         !unstable_files_.contains(file) && (!reader || !reader->is_exposed() || is_covered(file));
}

// A slow node first makes the open wait, since a lease would add to the masters' load. The end of
// an old window would raise the fence at once, so the open prefers the next.
Task<Result<bool>> FileCoverage::expose_file(ReaderTable::File& file, FileVersion version) {
  const InodeId inode = file.get_inode();
  Runtime& runtime = router_.get_runtime();
  if (!may_cover(inode)) co_return false;
  WaitTimer timer(runtime);
  view_.start_following();
  for (Duration margin = get_margin();; margin = {}) {
    if (!may_cover(inode) ||
        (is_covered(inode) && versions_.at(inode).attributes != version.attributes)) {
      co_return false;
    }
    const StableView::Protection protection = stable_->protect_version(version);
    if (protection == StableView::Protection::none) co_return false;
    if (protection == StableView::Protection::complete &&
        runtime.get_time() + margin < stable_->get_window_end()) {
      break;
    }
    if (timer.update_elapsed() >= kMaxWindowWait) co_return false;
    co_await timer.wait_until(stable_->get_update_notifier());
  }
  if (!file.is_exposed()) file.attributes = version.attributes;
  file.mark_exposed();
  versions_.try_emplace(inode, version);
  update_deadline();
  on_change_();
  co_return true;
}

void FileCoverage::require_lease(InodeId file) {
  if (is_covered(file) && unstable_files_.insert(file).second) on_change_();
}

void FileCoverage::remove_file(InodeId file) {
  if (versions_.erase(file) == 0) return;
  doubtful_files_.erase(file);
  unstable_files_.erase(file);
  update_deadline();
}

void FileCoverage::record_change(InodeId inode) {
  if (is_covered(inode) && doubtful_files_.insert(inode).second) stable_->request_update();
}

Task<> FileCoverage::wait_until_revoked() {
  while (!is_settled()) co_await settled_.wait();
}

void FileCoverage::set_window_end(MonotonicTime time) {
  if (versions_.empty()) return;
  if (time == MonotonicTime()) {
    for (const auto& [inode, version] : versions_) doubtful_files_.insert(inode);
  }
  for (const InodeId file : std::exchange(doubtful_files_, {})) {
    if (unstable_files_.contains(file)) continue;
    const StableView::Protection protection = stable_->protect_version(versions_.at(file));
    if (protection == StableView::Protection::none) unstable_files_.insert(file);
    if (protection == StableView::Protection::pending) doubtful_files_.insert(file);
  }
  update_deadline();
  if (router_.get_runtime().get_time() >= deadline_ + kMaxWindowWait) {
    for (const auto& [inode, version] : versions_) unstable_files_.insert(inode);
  }
  on_change_();
}

// A later window says nothing about a file that is in doubt.
void FileCoverage::update_deadline() {
  if (stable_ == nullptr) return;
  stable_->set_window_user(!versions_.empty());
  if (!is_settled()) return;
  // Between two subscriptions there is no window, and all files are about to be in doubt.
  if (stable_->get_window_end() != MonotonicTime()) deadline_ = stable_->get_window_end();
  settled_.notify_all();
}

}  // namespace quorumfs::client
