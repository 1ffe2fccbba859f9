#include "simulation/kernel_model.h"

namespace quorumfs {
namespace {

constexpr double kStarvationProbability = 0.1;
constexpr Duration kMaxStarvationTime = 60ms;
constexpr Duration kMaxWakeUpTime = 200us;

}  // namespace

KernelModel::Inode& KernelModel::get_inode(uint64_t node_id) {
  Inode& inode = inodes_[node_id];
  inode.node_id = node_id;
  return inode;
}

pid_t KernelModel::start_thread(mount::ReadCall call) {
  if (!options_.shows_callers) return mount::kAnonymousThreadId;
  threads_[++last_thread_id_] = call;
  return last_thread_id_;
}

TimedAwaiter KernelModel::wait_for_core() {
  if (const auto delay = std::exchange(next_wake_up_delay_, std::nullopt)) {
    return runtime_.sleep_for(*delay);
  }
  Random& random = runtime_.get_random();
  const bool is_starved = starves_threads_ && random.draw_bool(kStarvationProbability);
  return runtime_.sleep_for(
      random.draw_duration(0us, is_starved ? kMaxStarvationTime : kMaxWakeUpTime));
}

Task<> KernelModel::apply_size(Inode& inode, uint64_t size) {
  inode.attribute_version = ++attribute_version_;
  if (std::exchange(inode.size, size) != size) co_await drop_pages(inode, mount::kWholeFile);
}

void KernelModel::extend_size(Inode& inode, uint64_t size) {
  inode.attribute_version = ++attribute_version_;
  inode.size = std::max(inode.size, size);
}

void KernelModel::apply_short_read(Inode& inode, uint64_t size, uint64_t sampled_version) {
  if (inode.attribute_version > sampled_version || size >= inode.size || inode.is_truncating)
    return;
  inode.attribute_version = ++attribute_version_;
  inode.size = size;
}

Task<> KernelModel::drop_pages(Inode& inode, mount::ByteRange range) {
  return visit_pages(inode, range, /*removes_pages=*/true);
}

Task<> KernelModel::write_back_pages(Inode& inode, mount::ByteRange range) {
  return visit_pages(inode, range, /*removes_pages=*/false);
}

Task<> KernelModel::visit_pages(Inode& inode, mount::ByteRange range, bool removes_pages) {
  for (uint64_t offset = range.begin - range.begin % kPageSize;;) {
    const auto entry = inode.pages.lower_bound(offset);
    if (entry == inode.pages.end() || entry->first >= range.end) co_return;
    offset = entry->first;
    Page& page = entry->second;
    const bool needs_lock = removes_pages || page.is_dirty;
    if (needs_lock && (page.is_locked || (page.is_dirty && inode.is_truncating))) {
      co_await inode.state_changed.wait();
      continue;
    }
    if (page.is_dirty) {
      page.is_locked = true;
      const uint64_t size = inode.size - std::min(offset, inode.size);
      if (size > 0) co_await requests_.write_page(inode, offset, page.data.substr(0, size));
      page.is_dirty = page.is_locked = false;
      inode.state_changed.notify_all();
    }
    if (removes_pages) inode.pages.erase(entry);
    offset += kPageSize;
  }
}

void KernelModel::discard_replies(uint64_t node_id) {
  get_inode(node_id).attribute_version = ++attribute_version_;
}

void KernelModel::start_page_drop(uint64_t node_id, mount::ByteRange range, Callback on_finished) {
  tasks_.spawn(run_page_drop(node_id, range, std::move(on_finished)));
}

Task<> KernelModel::run_page_drop(uint64_t node_id, mount::ByteRange range, Callback on_finished) {
  co_await runtime_.sleep_for(get_inode(node_id).drop_delay +
                              runtime_.get_random().draw_duration(0us, 10 * kMaxWakeUpTime));
  discard_replies(node_id);
  co_await drop_pages(get_inode(node_id), range);
  daemon_.post_event(kMaxWakeUpTime, std::move(on_finished));
}

Task<> KernelModel::raise_size(uint64_t node_id, uint64_t size) {
  co_await daemon_.sleep_for(daemon_.get_random().draw_duration(0us, 10 * kMaxWakeUpTime));
  raise_size_without_readers(node_id, size);
  co_await daemon_.sleep_for(kMaxWakeUpTime);
}

void KernelModel::raise_size_without_readers(uint64_t node_id, uint64_t size) {
  Inode& inode = get_inode(node_id);
  if (size > inode.size) extend_size(inode, size);
}

Task<Result<uint64_t>> KernelModel::refresh_size(uint64_t node_id, mount::FileUser user) {
  if (!options_.is_privileged && user.thread_id == mount::kAnonymousThreadId) {
    co_return ErrorCode::not_supported;
  }
  const Future<Status> outcome;
  tasks_.spawn(run_refresh(get_inode(node_id), outcome));
  QFS_CO_TRY(co_await outcome);
  discard_replies(node_id);
  const uint64_t size = get_inode(node_id).size;
  co_await daemon_.sleep_for(kMaxWakeUpTime);
  co_return size;
}

Task<> KernelModel::run_refresh(Inode& inode, Future<Status> outcome) {
  const Status status = co_await requests_.fetch_attributes(inode, /*seeks_end=*/false);
  daemon_.post_event(kMaxWakeUpTime, [outcome, status] { outcome.set_value(status); });
}

void KernelModel::start_seek(uint64_t node_id, mount::FileUser /*user*/, Callback on_finished) {
  tasks_.spawn(run_seek(get_inode(node_id), std::move(on_finished)));
}

Task<> KernelModel::run_seek(Inode& inode, Callback on_finished) {
  const Semaphore::Permit permit = co_await inode.lock.acquire();
  std::ignore = co_await requests_.fetch_attributes(inode, /*seeks_end=*/true);
  daemon_.post_event(kMaxWakeUpTime, std::move(on_finished));
}

mount::ReplyState KernelModel::check_reply(mount::SentReply& reply) {
  if (reply.thread_id == mount::kAnonymousThreadId) return mount::ReplyState::unobservable;
  return threads_.contains(reply.thread_id) ? mount::ReplyState::pending
                                            : mount::ReplyState::applied;
}

Task<mount::ReadCall> KernelModel::classify_call(pid_t thread_id) {
  const auto thread = threads_.find(thread_id);
  co_return thread == threads_.end() ? mount::ReadCall::unknown : thread->second;
}

}  // namespace quorumfs
