#include "client/leases/file_lease_table.h"

#include <absl/cleanup/cleanup.h>

#include "client/routing/query_answer.h"

namespace quorumfs::client {
namespace {

constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kLapsedMaintenanceInterval = 20ms;

}  // namespace

std::shared_ptr<FileLease> FileLeaseTable::get_lease(InodeId file) {
  std::shared_ptr<FileLease>& lease = leases_[file];
  if (!lease) lease = std::make_shared<FileLease>(file);
  return lease;
}

bool FileLeaseTable::is_held(const FileLease& lease) const {
  return lease.epoch != 0 && lease.epoch == directories_->get_epoch();
}

void FileLeaseTable::set_epoch(FileLease& lease, uint64_t epoch) {
  if (const auto entry = std::exchange(lease.covering_entry, std::nullopt)) {
    // After a lapse, the entry may cover another file.
    const auto covered = covered_files_.find({entry->base, entry->path});
    if (covered != covered_files_.end() && covered->second == lease.file) {
      covered_files_.erase(covered);
    }
  }
  lease.epoch = epoch;
}

void FileLeaseTable::cover_lease(FileLease& lease) {
  if (is_held(lease)) return;
  set_epoch(lease, directories_->get_epoch());
  const Location& entry = lease.covering_entry.emplace(directories_->get_file_entry(lease.file));
  covered_files_[{entry.base, entry.path}] = lease.file;
}

Task<Result<Attributes>> FileLeaseTable::acquire_lease(FileLease& lease, Caller caller,
                                                       uint32_t access_mask, bool is_nested) {
  const MutateRequest request{
      .caller = std::move(caller),
      .operation = operation::AcquireLease{{lease.file}, LeaseScope::contents, access_mask}};
  ++lease.request_count;
  const absl::Cleanup finish_request = [&] { --lease.request_count; };
  while (true) {
    while (lease.is_releasing) {
      if (!co_await router_.get_runtime().wait_for(release_finished_, router_.get_timeout())) {
        co_return make_error(ErrorCode::no_quorum, "no master released a lease: inode={}",
                             lease.file);
      }
    }
    auto exchange = is_nested ? session_.submit_nested(request)
                              : session_.submit(request, /*has_timeout=*/true);
    const auto result = co_await exchange;
    if (!result || record_grant(lease, *result)) co_return get_result_attributes(result);
  }
}

// The file of a Create is unknown until its result, so its lease may have been released as unused.
bool FileLeaseTable::record_grant(FileLease& lease, const MutationResult& result) {
  if (lease.is_releasing || (lease.request_count == 0 && result.txid <= last_release_txid_)) {
    return false;
  }
  set_epoch(lease, result.lease_scope == LeaseScope::contents ? result.lease_epoch : 0);
  return true;
}

// Another session's change of a covered file first recalls the directory's lease.
std::vector<InodeId> FileLeaseTable::list_uncovered_files(const Operation& change) const {
  std::vector<InodeId> files;
  const auto add_file = [&](const Location& location) {
    const auto entry = covered_files_.find({location.base, location.path});
    if (entry != covered_files_.end()) files.push_back(entry->second);
    if (location.path.empty()) files.push_back(location.base);
  };
  if (const auto* release = std::get_if<operation::ReleaseLeases>(&change)) {
    for (const InodeId directory : release->inodes) {
      for (auto entry = covered_files_.lower_bound({directory, ""});
           entry != covered_files_.end() && entry->first.first == directory; ++entry) {
        files.push_back(entry->second);
      }
    }
  } else if (const auto* rename = std::get_if<operation::Rename>(&change)) {
    add_file(rename->source);
    add_file(rename->destination);
  } else if (const auto* link = std::get_if<operation::Link>(&change)) {
    add_file(link->source);
    if (link->replaces) add_file(link->destination);
  } else if (const auto* unlink = std::get_if<operation::Unlink>(&change)) {
    add_file(unlink->location);
  }
  return files;
}

Task<Status> FileLeaseTable::prepare_change(const Operation& change) {
  std::vector<Task<Status>> requests;
  for (const InodeId file : list_uncovered_files(change)) {
    const auto entry = leases_.find(file);
    if (entry == leases_.end() || !entry->second->covering_entry) continue;
    if (entry->second.use_count() > 1) {
      requests.push_back(replace_coverage(entry->second));
    } else {
      set_epoch(*entry->second, 0);
    }
  }
  if (requests.empty()) co_return {};
  co_return co_await run_concurrently(std::move(requests));
}

Task<Status> FileLeaseTable::replace_coverage(std::shared_ptr<FileLease> lease) {
  const auto file = co_await acquire_lease(*lease, {}, 0, /*is_nested=*/true);
  // After a refusal, the coverage must last until maintain_leases has suspended the file.
  if (file && !is_held(*lease)) co_await router_.get_runtime().sleep_for(2 * kMaintenanceInterval);
  if (file) co_return {};
  co_return make_error(ErrorCode::no_quorum, "the change was not sent: {}", file.error());
}

Task<> FileLeaseTable::answer_recall(ContentsCache& cache, InodeId file, Txid txid) {
  const bool is_in_use = leases_.contains(file) && leases_.at(file).use_count() > 1;
  std::shared_ptr<FileLease> lease = get_lease(file);
  if (lease->is_releasing) co_return;
  if (is_in_use) {
    lease->recall_txid = txid;
    co_return co_await synchronize_cache(cache, std::move(lease));
  }
  set_epoch(*lease, 0);
  lease->is_releasing = true;
  co_await release_leases({std::move(lease)});
}

// After a failure, maintain_leases calls it again.
Task<> FileLeaseTable::synchronize_cache(ContentsCache& cache, std::shared_ptr<FileLease> lease) {
  if (std::exchange(lease->is_synchronizing, true)) co_return;
  const absl::Cleanup finish_synchronizing = [&] { lease->is_synchronizing = false; };
  while (lease->needs_update()) {
    if (!is_held(*lease)) std::ignore = co_await acquire_lease(*lease, {}, 0);
    if (!is_held(*lease) || !is_term_valid()) break;
    const Semaphore::Permit permit = co_await lease->update_mutex.acquire();
    const Txid txid = lease->recall_txid;
    const bool had_lapsed = std::exchange(lease->has_lapsed, false);
    lease->is_suspended = false;
    ++lease->version;
    if (!co_await cache.update_file(lease->file)) {
      lease->has_lapsed |= had_lapsed;
      break;
    }
    const MutateRequest confirmation{.operation = operation::ConfirmContents{lease->file, txid}};
    if (txid > lease->confirmed_txid &&
        !co_await session_.submit(confirmation, /*has_timeout=*/false)) {
      break;
    }
    lease->confirmed_txid = txid;
  }
}

bool FileLeaseTable::is_term_valid() const {
  return directories_->is_term_valid(router_.get_runtime().get_time());
}

Task<> FileLeaseTable::maintain_leases(ContentsCache& cache) {
  Runtime& runtime = router_.get_runtime();
  TaskScope tasks;
  while (true) {
    release_unused_leases(tasks);
    const bool is_valid = is_term_valid();
    for (const auto& [file, lease] : leases_) {
      if (lease->epoch == 0 && (lease->is_releasing || lease->request_count > 0)) continue;
      if ((!is_valid || !is_held(*lease)) && !std::exchange(lease->is_suspended, true)) {
        lease->has_lapsed = true;
        ++lease->version;
        cache.suspend_file(file);
      }
      if (is_valid && lease->needs_update()) tasks.spawn(synchronize_cache(cache, lease));
    }
    const MonotonicTime now = runtime.get_time();
    co_await runtime.sleep_until(
        is_valid ? std::min(now + kMaintenanceInterval, directories_->get_term_end_time())
                 : now + (leases_.empty() ? kMaintenanceInterval : kLapsedMaintenanceInterval));
  }
}

void FileLeaseTable::release_unused_leases(TaskScope& tasks) {
  Leases batch;
  absl::erase_if(leases_, [&](const auto& entry) {
    const std::shared_ptr<FileLease>& lease = entry.second;
    if (lease.use_count() > 1) return false;
    lease->is_releasing = is_held(*lease) && !lease->covering_entry;
    set_epoch(*lease, 0);
    if (lease->is_releasing) batch.push_back(lease);
    if (batch.size() == kMaxReleaseCount) tasks.spawn(release_leases(std::exchange(batch, {})));
    return !lease->is_releasing;
  });
  if (!batch.empty()) tasks.spawn(release_leases(std::move(batch)));
}

Task<> FileLeaseTable::release_leases(Leases leases) {
  operation::ReleaseLeases release;
  for (const auto& lease : leases) release.inodes.push_back(lease->file);
  // Without a timeout, it fails only if the session has ended.
  const auto result =
      co_await session_.submit({.operation = std::move(release)}, /*has_timeout=*/false);
  if (result) last_release_txid_ = std::max(last_release_txid_, result->txid);
  for (const auto& lease : leases) lease->is_releasing = false;
  release_finished_.notify_all();
}

}  // namespace quorumfs::client
