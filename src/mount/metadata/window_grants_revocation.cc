// How a WindowGrants starts its periods and ends its grants.
#include "mount/metadata/window_grants.h"

namespace quorumfs::mount {
namespace {

// A period costs windows and a scan, so it starts only after this many GETATTRs within this time.
constexpr size_t kMinRequestCount = 64;
constexpr Duration kCountInterval = 250ms;
constexpr Duration kPeriodLength = 2s;
// The claims of a removal of a tree come in a series, and each would wait for another scan.
constexpr Duration kRestartDelay = 250ms;
// The writer waits no longer than that anyway.
constexpr Duration kMaxScanWait = 250ms;
constexpr Duration kCheckInterval = 10ms;
constexpr Duration kEndingCheckInterval = 4ms;

Task<> wait_for_scan(Runtime& runtime, std::optional<Future<Status>> scan, MonotonicTime deadline) {
  if (scan && runtime.get_time() < deadline)
    co_await runtime.wait_until(scan->get_notifier(), deadline);
}

}  // namespace

WindowGrants::WindowGrants(client::Client& client, MetadataKernel& kernel, GrantTimer& timer,
                           SavedGrants& saved, DirectoryTable& directories,
                           DirectoryFollower& follower, InodeId root)
    : client_(client),
      runtime_(client.get_runtime()),
      view_(client.get_view()),
      kernel_(kernel),
      timer_(timer),
      saved_(saved),
      directories_(directories),
      follower_(follower),
      root_(root),
      inode_slots_(saved.inodes),
      copies_(saved),
      callers_(kernel, saved, std::bind_front(&WindowGrants::record_applied_reply, this)),
      gates_(runtime_, timer, callers_, saved.has_window_grants) {
  view_.set_window_cache(this);
  for (SavedInode* inode : inode_slots_.list_slots()) {
    kernel_.invalidate_attributes(inode->key);
    inode_slots_.release_slot(*inode);
  }
  if (!saved.has_window_grants) return;
  has_granted_root_ = true;
  phase_ = Phase::ending;
  tasks_.spawn(run_period());
}

WindowGrants::~WindowGrants() {
  view_.set_window_cache(nullptr);
  for (auto& [inode, record] : records_) invalidate_attributes(record);
}

void WindowGrants::end_attribute_grant(InodeId inode) {
  if (Record* record = find_record(inode)) invalidate_attributes(*record);
}

// The move of a followed directory is pending from before its old parent can be granted again.
bool WindowGrants::prepare_move(std::span<const InodeId> parents) {
  for (const InodeId parent : parents) end_attribute_grant(parent);
  return !follower_.has_pending_move(parents.front()) &&
         std::ranges::any_of(parents, [this](InodeId parent) {
           return parent == root_ ? has_granted_root_
                                  : directories_.has_had_attribute_grant(parent);
         });
}

// A name belongs to the inode that it leads to, so it outlasts a claim on the directory's contents.
void WindowGrants::revoke_inode(InodeId inode, ClaimScope scope) {
  Record* record = scope != ClaimScope::none ? find_record(inode) : nullptr;
  if (record == nullptr) return;
  revoke_entries(inode, ReplyKind::absence);
  if (scope == ClaimScope::contents) return;
  revoke_entries(inode, ReplyKind::lookup);
  if (record->entry_parent != InodeId{}) revoke_entries(record->entry_parent, ReplyKind::lookup);
  if (!record->is_path_held) return;
  const MonotonicTime now = runtime_.get_time();
  scan_wait_end_time_ = now + kMaxScanWait;
  earliest_start_time_ = now + kRestartDelay;
  stop_granting();
}

// The view's task can outlive this object.
Task<> WindowGrants::wait_until_revoked() {
  return wait_for_scan(runtime_, scan_, scan_wait_end_time_);
}

// The old expiry counts until the timer has the new one.
void WindowGrants::set_window_end(MonotonicTime time) {
  window_end_ = time;
  if (expiry_time_ == MonotonicTime() || time == expiry_time_) return;
  if (time < expiry_time_ || !timer_.set_expiry(time)) return revoke_all();
  check_expiry();
  if (expiry_time_ != MonotonicTime()) expiry_time_ = time;
}

void WindowGrants::revoke_entries(InodeId directory, ReplyKind kind) {
  end_attribute_grant(directory);
  gates_.revoke_entries(directory, kind);
}

void WindowGrants::invalidate_attributes(Record& record) {
  if (record.saved == nullptr) return;
  kernel_.invalidate_attributes(record.attributes.inode);
  inode_slots_.release_slot(*std::exchange(record.saved, nullptr));
  record.applied.record_invalidation(callers_);
  has_invalidated_ = true;
}

void WindowGrants::check_expiry() {
  if (expiry_time_ != MonotonicTime() && runtime_.get_time() >= expiry_time_) revoke_all();
}

void WindowGrants::revoke_all() {
  expiry_time_ = {};
  stop_granting();
  gates_.revoke_all_entries();
}

void WindowGrants::try_start_period() {
  const MonotonicTime now = runtime_.get_time();
  if (now >= count_start_time_ + kCountInterval) {
    count_start_time_ = now;
    request_count_ = 0;
  }
  if (++request_count_ < kMinRequestCount || now < earliest_start_time_) return;
  if (!view_.check_window() || window_end_ <= now + kWindowGrantTimeout) return;
  if (!timer_.set_expiry(window_end_)) {
    earliest_start_time_ = now + kRestartDelay;
    return;
  }
  expiry_time_ = window_end_;
  saved_.has_window_grants = true;
  phase_ = Phase::granting;
  tasks_.spawn(run_period());
}

void WindowGrants::stop_granting() {
  if (phase_ != Phase::granting) return;
  phase_ = Phase::ending;
  for (auto& [inode, record] : records_) invalidate_attributes(record);
  phase_changed_.notify_all();
}

// The entries stay valid until they expire, so the windows continue until then.
Task<> WindowGrants::run_period() {
  const MonotonicTime end_time = runtime_.get_time() + kPeriodLength;
  while (phase_ == Phase::granting) {
    co_await runtime_.wait_until(phase_changed_,
                                 std::min(runtime_.get_time() + kCheckInterval, expiry_time_));
    check_expiry();
    view_.check_window();
    if (runtime_.get_time() >= end_time) stop_granting();
  }
  if (scan_) tasks_.spawn(scan_processes());
  do {
    co_await runtime_.sleep_for(kEndingCheckInterval);
    check_expiry();
    view_.check_window();
  } while (!gates_.try_clear() || scan_);
  QFS_ASSERT(inode_slots_.get_slot_count() == 0, "slot_count={}", inode_slots_.get_slot_count());
  records_.clear();
  files_.clear();
  fetched_ancestors_.clear();
  expiry_time_ = {};
  saved_.has_window_grants = false;
  phase_ = Phase::idle;
}

Task<> WindowGrants::scan_processes() {
  co_await follower_.scan_processes();
  std::exchange(scan_, std::nullopt)->set_value({});
}

}  // namespace quorumfs::mount
