#include "mount/coherence/open_file_validator.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs::mount {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kPageReadTimeout = 1s;

}  // namespace

OpenFileValidator::OpenFileValidator(client::Client& client, InodeRefresher& refresher,
                                     KernelCacheUpdater& updater)
    : runtime_(client.get_runtime()),
      client_(client),
      watched_files_(client.get_watched_files()),
      refresher_(refresher),
      updater_(updater) {}

void OpenFileValidator::add_reader(InodeId file, Txid txid) {
  if (!client_.is_lagging()) return;
  watched_files_.add_reference(file, txid);
  if (!std::exchange(is_polling_, true)) tasks_.spawn(poll_changes());
}

void OpenFileValidator::remove_reader(InodeId file) {
  if (client_.is_lagging()) watched_files_.remove_reference(file);
}

bool OpenFileValidator::are_all_current() const {
  return watched_files_.are_all_checked(client_.get_observed_txid()) &&
         watched_files_.get_changed_inodes().empty() && updates_.empty();
}

Task<Status> OpenFileValidator::update_files() {
  return update_files_except([](InodeId) { return false; }, client_.get_timeout());
}

Task<Status> OpenFileValidator::update_files_for_resize(InodeId file) {
  const auto registration = resized_files_.insert(file);
  const absl::Cleanup unregister = [&] { resized_files_.erase(registration); };
  co_return co_await update_files_except(
      [this](InodeId other) { return resized_files_.contains(other); }, client_.get_timeout());
}

Task<> OpenFileValidator::update_files_for_page_read(InodeId file) {
  if (are_all_current()) co_return;
  const auto registration = page_read_files_.insert(file);
  const absl::Cleanup unregister = [&] { page_read_files_.erase(registration); };
  std::ignore = co_await update_files_except(
      [this](InodeId other) {
        return page_read_files_.contains(other) || resized_files_.contains(other);
      },
      kPageReadTimeout);
}

Task<Status> OpenFileValidator::update_files_except(absl::AnyInvocable<bool(InodeId)> is_skipped,
                                                    Duration timeout) {
  QFS_CO_TRY(co_await client_.check_watched_files());
  for (const InodeId file : watched_files_.get_changed_inodes()) {
    if (!is_skipped(file)) queue_update(file);
  }
  // A copy, so that a file that keeps changing cannot prolong the wait.
  const auto updates = updates_;
  const MonotonicTime deadline = runtime_.get_time() + timeout;
  for (const auto& [file, update] : updates) {
    if (is_skipped(file)) continue;
    if (!update->status) co_await runtime_.wait_until(update->finished, deadline);
    const Status status = update->status.value_or(ErrorCode::timeout);
    if (!status) {
      co_return make_error(ErrorCode::timeout, "cannot update an open file: inode={}: {}", file,
                           status.error());
    }
  }
  co_return {};
}

void OpenFileValidator::queue_update(InodeId file) {
  std::shared_ptr<Update>& update = updates_[file];
  if (update && !update->has_started) return;
  auto previous = std::exchange(update, std::make_shared<Update>());
  tasks_.spawn(run_update(file, update, std::move(previous)));
}

Task<> OpenFileValidator::run_update(InodeId file, std::shared_ptr<Update> update,
                                     std::shared_ptr<Update> previous) {
  if (previous && !previous->status) co_await previous->finished.wait();
  update->has_started = true;
  watched_files_.clear_change(file);
  Status status = co_await updater_.update_file(file);
  if (status.has_error(ErrorCode::stale_inode)) status = {};  // The file no longer exists.
  if (!status) watched_files_.restore_change(file);
  update->status = std::move(status);
  update->finished.notify_all();
  if (updates_.at(file) == update) updates_.erase(file);
}

Task<> OpenFileValidator::poll_changes() {
  while (watched_files_.get_file_count() > 0) {
    // A request that waits for a probe may hold the root's lock, so the probe must not need it.
    std::ignore = co_await refresher_.cache_directory();
    co_await runtime_.sleep_for(kPollInterval);
    if (watched_files_.get_file_count() > 0 && co_await client_.query({}, query::GetAttributes{})) {
      std::ignore = co_await update_files();  // The next round repeats what fails.
    }
  }
  is_polling_ = false;
}

}  // namespace quorumfs::mount
