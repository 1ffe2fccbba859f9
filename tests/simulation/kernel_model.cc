#include "simulation/kernel_model.h"

namespace quorumfs {
namespace {

constexpr double kStarvationProbability = 0.1;
constexpr Duration kMaxStarvationTime = 60ms;
constexpr double kLongStarvationProbability = 0.002;
constexpr Duration kMaxLongStarvationTime = 4s;
constexpr Duration kBlockedThreadTime = 3ms;  // After it, the daemon takes a thread for blocked.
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

void KernelModel::set_waiting(pid_t thread_id, bool is_waiting) {
  if (is_waiting) {
    waiting_threads_.insert(thread_id);
  } else {
    waiting_threads_.erase(thread_id);
  }
}

void KernelModel::set_blocked(pid_t thread_id, bool is_blocked) {
  if (is_blocked) {
    blocked_threads_.insert(thread_id);
  } else {
    blocked_threads_.erase(thread_id);
  }
}

Task<> KernelModel::wait_for_core() {
  if (const auto delay = std::exchange(next_wake_up_delay_, std::nullopt)) {
    co_await runtime_.sleep_for(*delay);
    co_return;
  }
  Random& random = runtime_.get_random();
  if (has_long_starvation_ && random.draw_bool(kLongStarvationProbability)) {
    co_await runtime_.sleep_for(random.draw_duration(0us, kMaxLongStarvationTime));
    co_return;
  }
  const bool is_starved = starves_threads_ && random.draw_bool(kStarvationProbability);
  co_await runtime_.sleep_for(
      random.draw_duration(0us, is_starved ? kMaxStarvationTime : kMaxWakeUpTime));
}

Task<> KernelModel::wait_before_truncation() {
  if (next_truncation_delay_) next_wake_up_delay_ = std::exchange(next_truncation_delay_, {});
  return wait_for_core();
}

void KernelModel::set_size(Inode& inode, uint64_t size) {
  inode.attribute_version = ++attribute_version_;
  inode.has_attributes = true;
  inode.size = size;
}

Task<> KernelModel::apply_fetched_size(Inode& inode, uint64_t size, uint64_t sampled_version,
                                       pid_t thread_id) {
  if (inode.attribute_version > sampled_version || inode.is_truncating) co_return;
  const uint64_t old_size = inode.has_attributes ? inode.size : size;
  set_size(inode, size);
  if (size == old_size) co_return;
  set_blocked(thread_id, blocks_truncations_);
  co_await wait_before_truncation();
  co_await clear_pages(inode, {size, UINT64_MAX});
  set_blocked(thread_id, false);
}

Task<> KernelModel::apply_assigned_size(Inode& inode, uint64_t size) {
  const uint64_t old_size = inode.size;
  set_size(inode, size);
  if (size == old_size) co_return;
  co_await wait_before_truncation();
  co_await clear_pages(inode, {std::min(size, old_size), UINT64_MAX});
  co_await drop_pages(inode, mount::kWholeFile);
}

Task<> KernelModel::clear_pages(Inode& inode, mount::ByteRange range) {
  for (uint64_t offset = range.begin - range.begin % kPageSize;;) {
    const auto entry = inode.pages.lower_bound(offset);
    if (entry == inode.pages.end()) co_return;
    offset = entry->first;
    std::string& data = entry->second.data;
    if (entry->second.is_locked) {
      co_await inode.state_changed.wait();
      co_await wait_for_core();
      continue;
    }
    if (offset >= range.begin) {
      inode.pages.erase(entry);
    } else if (!data.empty()) {
      std::fill(data.begin() + static_cast<ptrdiff_t>(range.begin - offset), data.end(), '\0');
    }
    offset += kPageSize;
  }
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

bool KernelModel::discard_replies(uint64_t node_id) {
  Inode& inode = get_inode(node_id);
  if (inode.has_attributes) inode.attribute_version = ++attribute_version_;
  return inode.has_attributes;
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

Task<bool> KernelModel::write_back_pages(uint64_t node_id, mount::ByteRange range) {
  const Future<bool> outcome;
  tasks_.spawn(run_write_back(get_inode(node_id), range, outcome));
  co_return co_await outcome;
}

// The open discards replies.
Task<> KernelModel::run_write_back(Inode& inode, mount::ByteRange range, Future<bool> outcome) {
  co_await runtime_.sleep_for(runtime_.get_random().draw_duration(0us, 10 * kMaxWakeUpTime));
  discard_replies(inode.node_id);
  co_await write_back_pages(inode, range);
  daemon_.post_event(kMaxWakeUpTime, [outcome] { outcome.set_value(true); });
}

Task<> KernelModel::raise_size(uint64_t node_id, uint64_t size) {
  co_await daemon_.sleep_for(daemon_.get_random().draw_duration(0us, 10 * kMaxWakeUpTime));
  raise_size_without_readers(node_id, size);
  co_await daemon_.sleep_for(kMaxWakeUpTime);
}

void KernelModel::raise_size_without_readers(uint64_t node_id, uint64_t size) {
  Inode& inode = get_inode(node_id);
  if (inode.has_attributes && size > inode.size) extend_size(inode, size);
}

Task<> KernelModel::drop_all_pages(std::vector<uint64_t> node_ids) {
  for (const uint64_t node_id : node_ids) {
    discard_replies(node_id);
    tasks_.spawn(drop_pages(get_inode(node_id), mount::kWholeFile));
  }
  co_await daemon_.sleep_for(kBlockedThreadTime);
}

Task<> KernelModel::raise_all_sizes(std::vector<uint64_t> node_ids, uint64_t size) {
  co_await daemon_.sleep_for(kMaxWakeUpTime);
  for (const uint64_t node_id : node_ids) raise_size_without_readers(node_id, size);
  co_await daemon_.sleep_for(kMaxWakeUpTime);
}

Task<Result<uint64_t>> KernelModel::refresh_size(uint64_t node_id, mount::FileUser user) {
  const Future<Status> outcome;
  tasks_.spawn(run_refresh(get_inode(node_id), outcome));
  QFS_CO_TRY(co_await outcome);
  co_return co_await read_size(node_id, user);
}

Task<Result<uint64_t>> KernelModel::read_size(uint64_t node_id, mount::FileUser /*user*/) {
  discard_replies(node_id);
  const uint64_t size = get_inode(node_id).size;
  co_await daemon_.sleep_for(kMaxWakeUpTime);
  co_return size;
}

// The outcome does not wait for the pages.
Task<> KernelModel::run_refresh(Inode& inode, Future<Status> outcome) {
  const pid_t thread_id = ++last_thread_id_;
  own_threads_[thread_id] = mount::ThreadRole::refresher;
  const uint64_t sampled_version = attribute_version_;
  const Result<uint64_t> size = co_await requests_.get_size(inode, thread_id, /*seeks_end=*/false);
  daemon_.post_event(kMaxWakeUpTime,
                     [outcome, size] { outcome.set_value(size ? Status() : size.error()); });
  if (size) co_await apply_fetched_size(inode, *size, sampled_version, thread_id);
  own_threads_.erase(thread_id);
}

void KernelModel::start_seek(uint64_t node_id, mount::FileUser /*user*/, Callback on_finished) {
  tasks_.spawn(run_seek(get_inode(node_id), std::move(on_finished)));
}

Task<> KernelModel::run_seek(Inode& inode, Callback on_finished) {
  if (inode.has_attributes) {
    const Semaphore::Permit permit = co_await inode.lock.acquire(kExclusive);
    const pid_t thread_id = ++last_thread_id_;
    own_threads_[thread_id] = mount::ThreadRole::seeker;
    const uint64_t sampled_version = attribute_version_;
    const Result<uint64_t> size = co_await requests_.get_size(inode, thread_id, /*seeks_end=*/true);
    if (size) co_await apply_fetched_size(inode, *size, sampled_version, thread_id);
    own_threads_.erase(thread_id);
  }
  daemon_.post_event(kMaxWakeUpTime, std::move(on_finished));
}

mount::ThreadRole KernelModel::get_thread_role(pid_t thread_id) const {
  const auto thread = own_threads_.find(thread_id);
  return thread == own_threads_.end() ? mount::ThreadRole::caller : thread->second;
}

mount::ReplyState KernelModel::check_reply(mount::SentReply& reply) {
  if (reply.thread_id == mount::kAnonymousThreadId) return mount::ReplyState::unobservable;
  if (!*reply.is_written) return mount::ReplyState::pending;
  if (blocked_threads_.contains(reply.thread_id)) return mount::ReplyState::blocked;
  const bool is_idle =
      !threads_.contains(reply.thread_id) || waiting_threads_.contains(reply.thread_id);
  return is_idle ? mount::ReplyState::applied : mount::ReplyState::pending;
}

Task<std::vector<pid_t>> KernelModel::list_busy_threads() {
  std::vector<pid_t> thread_ids;
  if (!options_.shows_callers) thread_ids.push_back(mount::kAnonymousThreadId);
  for (const auto& [thread_id, call] : threads_) {
    if (!waiting_threads_.contains(thread_id)) thread_ids.push_back(thread_id);
  }
  co_await daemon_.sleep_for(kBlockedThreadTime);
  co_return thread_ids;
}

Task<mount::ReadCall> KernelModel::classify_call(pid_t thread_id) {
  const auto thread = threads_.find(thread_id);
  co_return thread == threads_.end() ? mount::ReadCall::unknown : thread->second;
}

}  // namespace quorumfs
