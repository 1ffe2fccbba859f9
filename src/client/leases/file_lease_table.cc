#include "client/leases/file_lease_table.h"

#include <absl/cleanup/cleanup.h>

#include "client/routing/query_answer.h"
#include "client/routing/wait_timer.h"
#include "protocol/position_lease.h"

namespace quorumfs::client {
namespace {

constexpr Duration kReleaseDelay = 250ms;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMaxViewWait = 3s;  // A writer then revokes the lease of a lagging client.
constexpr size_t kMaxConcurrentBatchCount = 16;

// A mutation's result shows the middle of its transaction, so the txids may be equal.
bool is_later(const FileVersion& version, const FileVersion& other) {
  return std::tie(version.txid, version.attributes.change_time) >
         std::tie(other.txid, other.attributes.change_time);
}

}  // namespace

FileLeaseTable::FileLeaseTable(Router& router, View& view, ReaderTable& readers,
                               FileCoverage& coverage, Sender& session,
                               const LeaseCache* directories)
    : router_(router),
      runtime_(router.get_runtime()),
      view_(view),
      readers_(readers),
      coverage_(coverage),
      session_(session),
      directories_(directories) {}

bool FileLeaseTable::is_held(InodeId file) const {
  const auto entry = leases_.find(file);
  return entry != leases_.end() && entry->second.epoch != 0 &&
         entry->second.epoch == directories_->get_epoch();
}

bool FileLeaseTable::is_current(InodeId file) const {
  return is_held(file) && !lapsed_files_.contains(file) &&
         view_.has_reached(leases_.at(file).min_view_txid);
}

Task<> FileLeaseTable::acquire_mapping_lease(InodeId file) {
  if (!router_.is_lagging()) {
    if (is_covered(file)) std::ignore = co_await acquire_lease(file, {}, 0);
    co_return;
  }
  get_lease(file).is_mapped = true;
  if (is_held(file)) co_return;
  get_lease(file).min_view_txid = UINT64_MAX;
  const Result<FileVersion> version = co_await acquire_lease(file, {}, 0);
  if (!version) co_return;
  const auto reader = readers_.find_file(file);
  const bool is_shown = view_.is_current() && reader && reader->attributes == version->attributes;
  get_lease(file).min_view_txid = is_shown ? 0 : version->txid;
  if (!is_shown) view_.require_txid(version->txid);
}

bool FileLeaseTable::is_cache_valid() const {
  return is_enabled() && is_term_valid() && epoch_ == directories_->get_epoch() &&
         lapsed_files_.empty();
}

FileLeaseTable::Lease& FileLeaseTable::get_lease(InodeId file) {
  const auto [entry, is_new] = leases_.try_emplace(file);
  if (is_new) {
    release_candidates_.insert(file);
    release_needed_.notify_all();
  }
  return entry->second;
}

void FileLeaseTable::set_epoch(InodeId file, uint64_t epoch) {
  Lease& lease = get_lease(file);
  if (std::exchange(lease.is_covered, false)) {
    --covered_file_count_;
    unproven_files_.erase(file);
  }
  lease.epoch = epoch;
}

void FileLeaseTable::record_version(const FileVersion& version) {
  FileVersion& latest = get_lease(version.attributes.inode).version;
  if (is_later(version, latest)) latest = version;
}

void FileLeaseTable::cover_file(const FileVersion& version) {
  const InodeId file = version.attributes.inode;
  if (is_held(file)) return;
  set_epoch(file, directories_->get_epoch());
  get_lease(file).is_covered = true;
  ++covered_file_count_;
  collect_unproven_files();
  view_.get_cache().watch_coverage(file);
}

Task<Result<FileVersion>> FileLeaseTable::acquire_lease(InodeId file, Caller caller,
                                                        uint32_t access_mask, bool is_nested) {
  const MutateRequest request{
      .caller = std::move(caller),
      .operation = operation::AcquireLease{{file}, LeaseScope::contents, access_mask}};
  Lease& lease = get_lease(file);
  ++lease.request_count;
  const absl::Cleanup finish_request = [&] { --lease.request_count; };
  while (true) {
    const MonotonicTime deadline = runtime_.get_time() + router_.get_timeout();
    while (lease.is_releasing) {
      if (!co_await runtime_.wait_until(state_changed_, deadline)) {
        co_return make_error(ErrorCode::no_quorum, "no master released a lease: inode={}", file);
      }
    }
    auto exchange = is_nested ? session_.submit_nested(request)
                              : session_.submit(request, /*has_timeout=*/true);
    const auto result = co_await exchange;
    const Attributes attributes = QFS_CO_TRY(get_result_attributes(result));
    if (record_grant(*result)) co_return FileVersion{result->txid, attributes};
  }
}

// The file of a Create is unknown until its result, so its lease may have been released as unused.
bool FileLeaseTable::record_grant(const MutationResult& result) {
  const InodeId file = result.attributes->inode;
  const Lease& lease = get_lease(file);
  if (lease.is_releasing || (lease.request_count == 0 && result.txid <= last_release_txid_)) {
    return false;
  }
  record_version({result.txid, *result.attributes});
  set_epoch(file, result.lease_scope == LeaseScope::contents ? result.lease_epoch : 0);
  const auto reader = readers_.find_file(file);
  if (reader && reader->is_exposed() && !is_held(file) && !router_.is_lagging() &&
      !coverage_.is_covered(file)) {
    lapsed_files_.insert(file);
  }
  update_deadline();
  return true;
}

void FileLeaseTable::record_own_change(const MutationResult& result) {
  if (result.attributes && leases_.contains(result.attributes->inode)) {
    record_version({result.txid, *result.attributes});
  }
}

void FileLeaseTable::record_unknown_outcome() {
  has_unknown_outcome_ |= is_enabled();
  refresh_needed_.notify_all();
}

Task<Result<FileVersion>> FileLeaseTable::expose_file(ReaderTable::File& file,
                                                      FileVersion version) {
  const InodeId inode = file.get_inode();
  WaitTimer timer(runtime_);
  // An idle client renews no term, and the ExternalCache stops answering well before its deadline.
  if (!has_leased_readers() && !directories_->is_term_valid(runtime_.get_time() + kLeaseTerm / 2)) {
    QFS_CO_TRY(co_await session_.report_open_set());
  }
  for (update_deadline(); !is_cache_valid() || !is_held(inode) || file.is_lease_lost;
       update_deadline()) {
    if (timer.update_elapsed() >= router_.get_timeout()) {
      co_return make_error(ErrorCode::no_quorum, "no valid lease was granted: inode={}", inode);
    }
    if (!is_term_valid() || session_.has_ended()) {
      QFS_CO_TRY(co_await session_.report_open_set());
      continue;
    }
    if (!is_held(inode)) {
      QFS_CO_TRY(co_await acquire_lease(inode, {}, 0));
      if (is_held(inode)) continue;
      timer.update_elapsed();
    } else if (file.is_lease_lost && lapsed_files_.insert(inode).second) {
      update_deadline();
    }
    co_await timer.wait_until(state_changed_, runtime_.get_time() + kRetryInterval);
  }
  record_version(version);
  version = get_lease(inode).version;
  if (!file.is_exposed()) file.attributes = version.attributes;
  file.mark_exposed();
  coverage_.require_lease(inode);
  update_deadline();
  co_return version;
}

void FileLeaseTable::release_file(InodeId file) {
  if (leases_.contains(file)) {
    leases_.at(file).is_mapped = false;
    release_candidates_.insert(file);
    release_needed_.notify_all();
  }
  lapsed_files_.erase(file);
  update_deadline();
}

void FileLeaseTable::update_deadline() {
  if (!is_enabled()) return;
  if (std::exchange(epoch_, directories_->get_epoch()) != directories_->get_epoch()) {
    std::vector<InodeId> files = readers_.list_exposed_files();
    std::erase_if(files, [&](InodeId file) { return coverage_.is_covered(file); });
    lapsed_files_ = {files.begin(), files.end()};
  }
  MonotonicTime deadline = coverage_.get_deadline();
  if (has_leased_readers()) deadline = std::min(deadline, directories_->get_term_end_time());
  if (!lapsed_files_.empty()) deadline = {};
  if (!lapsed_files_.empty() || !coverage_.get_unstable_files().empty())
    restore_needed_.notify_all();
  readers_.get_cache()->set_lease_deadline(deadline);
}

void FileLeaseTable::collect_unproven_files() {
  for (const InodeId file : view_.get_cache().take_uncovered_files()) {
    const auto lease = leases_.find(file);
    if (lease != leases_.end() && lease->second.is_covered) unproven_files_.insert(file);
  }
}

// Another session's change of a covered file first recalls the directory's lease, so only these own
// mutations end the coverage.
bool FileLeaseTable::may_end_coverage(const Operation& change) const {
  if (const auto* release = std::get_if<operation::ReleaseLeases>(&change)) {
    return std::ranges::any_of(release->inodes, [&](InodeId inode) {
      return !leases_.contains(inode) && !is_position_id(inode);
    });
  }
  return std::holds_alternative<operation::Rename>(change) ||
         std::holds_alternative<operation::Link>(change) ||
         std::holds_alternative<operation::Unlink>(change) ||
         std::holds_alternative<operation::RemoveDirectory>(change) ||
         std::holds_alternative<operation::InstallFile>(change) ||
         std::holds_alternative<operation::RemoveTree>(change) ||
         std::holds_alternative<operation::Batch>(change);
}

// The PendingChange has removed from the InodeCache all coverage that `change` can end.
Task<Status> FileLeaseTable::prepare_change(const Operation& change) {
  if (session_.has_ended() || !may_end_coverage(change)) co_return {};
  collect_unproven_files();
  InodeCache& inodes = view_.get_cache();
  std::vector<Task<Status>> requests;
  for (const InodeId file : std::vector(unproven_files_.begin(), unproven_files_.end())) {
    if (inodes.find_covered_file(file) != nullptr || inodes.find_renamed_file(file)) {
      unproven_files_.erase(file);
      inodes.watch_coverage(file);
      continue;
    }
    if (auto reader = readers_.find_file(file)) {
      requests.push_back(replace_coverage(std::move(reader)));
    } else {
      set_epoch(file, 0);
    }
  }
  if (requests.empty()) co_return {};
  co_return co_await run_concurrently(std::move(requests));
}

Task<Status> FileLeaseTable::replace_coverage(std::shared_ptr<ReaderTable::File> file) {
  const auto version = co_await acquire_lease(file->get_inode(), {}, 0, /*is_nested=*/true);
  if (!version) {
    co_return make_error(ErrorCode::no_quorum, "the change was not sent: {}", version.error());
  }
  // After a refusal, the coverage must outlast each deadline that the ExternalCache was given.
  if (!is_held(file->get_inode())) co_await runtime_.sleep_for(kLeaseTerm);
  co_return {};
}

Task<> FileLeaseTable::answer_recall(InodeId file, Txid txid) {
  Lease& lease = get_lease(file);
  lease.recall_txid = txid;
  if (lease.is_releasing || lease.is_confirming) co_return;
  lease.is_confirming = true;
  const absl::Cleanup finish_confirming = [&] { lease.is_confirming = false; };
  while (lease.confirmed_txid < lease.recall_txid) {
    if (!is_needed(file)) {
      set_epoch(file, 0);
      lease.is_releasing = true;
      co_return co_await release_leases({file});
    }
    auto refresh = router_.is_lagging() ? advance_view(file) : refresh_files({file});
    const Result<Txid> shown_txid = co_await refresh;
    if (!shown_txid) {
      co_await runtime_.sleep_for(kRetryInterval);
      continue;
    }
    // Without a timeout, it fails only if the session has ended.
    const MutateRequest confirmation{.operation = operation::ConfirmContents{file, *shown_txid}};
    if (!co_await session_.submit(confirmation, /*has_timeout=*/false)) co_return;
    lease.confirmed_txid = *shown_txid;
  }
}

Task<Result<Txid>> FileLeaseTable::advance_view(InodeId file) {
  const Txid txid = get_lease(file).recall_txid;
  TaskScope scope;
  scope.spawn(report_progress(file, runtime_.get_time() + kMaxViewWait));
  QFS_CO_TRY(co_await view_.wait_for_txid(txid));
  co_return txid;
}

// Makes the ExternalCache show `files` as they are now, and returns the txid of that state.
Task<Result<Txid>> FileLeaseTable::refresh_files(std::vector<InodeId> files) {
  auto response = co_await view_.send_query({.query = query::ListAttributes{files}});
  const Txid txid = response ? response->txid : 0;
  absl::btree_set<InodeId> deleted_files(files.begin(), files.end());
  std::vector<Task<Status>> invalidations;
  for (const std::optional<Attributes>& attributes :
       QFS_CO_TRY(take_answer<query::ListAttributes::Answer>(std::move(response)))) {
    if (!attributes) continue;  // It was deleted while the client had no session.
    deleted_files.erase(attributes->inode);
    record_version({txid, *attributes});
    auto file = readers_.find_file(attributes->inode);
    if (file && file->is_exposed() && file->attributes != *attributes) {
      invalidations.push_back(invalidate_file(std::move(file)));
    }
  }
  for (const InodeId file : deleted_files) invalidations.push_back(abandon_file(file));
  if (!invalidations.empty()) QFS_CO_TRY(co_await run_concurrently(std::move(invalidations)));
  co_return txid;
}

// One file at a time, since the invalidation of one may wait for a writer of another.
Task<Status> FileLeaseTable::invalidate_file(std::shared_ptr<ReaderTable::File> file) {
  Lease& lease = get_lease(file->get_inode());
  const Semaphore::Permit permit = co_await lease.invalidation_mutex.acquire();
  const FileVersion version = lease.version;
  if (file->attributes == version.attributes) co_return {};
  TaskScope scope;
  scope.spawn(report_progress(file->get_inode()));
  co_await readers_.invalidate_files({version});
  file->attributes = version.attributes;
  co_return {};
}

// The ExternalCache may have to wait for a thread that gets no CPU. Confirming the old txid again
// keeps the cluster from revoking the lease meanwhile, so the writer waits or fails instead.
Task<> FileLeaseTable::report_progress(InodeId file, MonotonicTime deadline) {
  while (runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kLeaseTerm);
    const operation::ConfirmContents confirmation{file, get_lease(file).confirmed_txid};
    std::ignore = co_await session_.submit({.operation = confirmation}, /*has_timeout=*/false);
  }
}

void FileLeaseTable::set_lease_lost(ReaderTable::File& file, bool is_lost) {
  if (std::exchange(file.is_lease_lost, is_lost) != is_lost && is_enabled()) {
    readers_.get_cache()->set_lease_lost(file.get_inode(), is_lost);
  }
}

// No change of `file` will be recalled, so the ExternalCache must drop it even if it is unchanged.
Task<Status> FileLeaseTable::abandon_file(InodeId file) {
  const std::shared_ptr<ReaderTable::File> reader = readers_.find_file(file);
  if (!reader || !reader->is_exposed()) co_return {};
  set_epoch(file, 0);
  set_lease_lost(*reader, true);
  const Semaphore::Permit permit = co_await get_lease(file).invalidation_mutex.acquire();
  const FileVersion version{.attributes = reader->attributes};
  co_await readers_.invalidate_files({version});
  co_return {};
}

Task<> FileLeaseTable::maintain_leases() {
  TaskScope tasks;
  tasks.spawn(restore_leases());
  tasks.spawn(refresh_after_unknown_outcomes());
  while (true) {
    while (release_candidates_.empty()) co_await release_needed_.wait();
    co_await runtime_.sleep_for(kReleaseDelay);
    release_unused_leases(tasks);
  }
}

Task<> FileLeaseTable::refresh_after_unknown_outcomes() {
  while (true) {
    while (!std::exchange(has_unknown_outcome_, false)) co_await refresh_needed_.wait();
    if (co_await refresh_exposed_files()) continue;
    record_unknown_outcome();
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<Status> FileLeaseTable::refresh_exposed_files() {
  QFS_CO_TRY(co_await session_.end_abandoned_requests());
  std::vector<InodeId> batch;
  for (const InodeId file : readers_.list_exposed_files()) {
    batch.push_back(file);
    if (batch.size() == kMaxRestoredLeaseCount)
      QFS_CO_TRY(co_await refresh_files(std::exchange(batch, {})));
  }
  if (!batch.empty()) QFS_CO_TRY(co_await refresh_files(std::move(batch)));
  co_return {};
}

Task<> FileLeaseTable::restore_leases() {
  while (true) {
    // A renewal of the new epoch shows that the cluster grants leases again, or soon will.
    const absl::btree_set<InodeId>& unstable_files = coverage_.get_unstable_files();
    while ((lapsed_files_.empty() && unstable_files.empty()) || !is_term_valid()) {
      co_await restore_needed_.wait();
    }
    const absl::btree_set<InodeId>& files = lapsed_files_.empty() ? unstable_files : lapsed_files_;
    std::vector<Task<Status>> batches;
    for (auto file = files.begin();
         file != files.end() && batches.size() < kMaxConcurrentBatchCount;) {
      std::vector<InodeId> batch;
      for (; file != files.end() && batch.size() < kMaxRestoredLeaseCount; ++file) {
        batch.push_back(*file);
      }
      batches.push_back(restore_batch(std::move(batch)));
    }
    if (!co_await run_concurrently(std::move(batches))) co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<Status> FileLeaseTable::restore_batch(std::vector<InodeId> files) {
  // While a file is in the ReaderTable, its lease is not released.
  std::vector<std::shared_ptr<ReaderTable::File>> readers;
  std::erase_if(files, [&](InodeId file) { return !needs_restoration(file); });
  if (files.empty()) co_return {};
  readers.reserve(files.size());
  for (const InodeId file : files) readers.push_back(readers_.find_file(file));

  // A covered file may have been opened during a release, which would undo the grant.
  if (std::ranges::any_of(files, [&](InodeId file) { return get_lease(file).is_releasing; })) {
    co_return ErrorCode::retry;
  }
  const uint64_t epoch = directories_->get_epoch();
  QFS_CO_TRY(co_await acquire_batch(files));
  for (const auto& reader : readers) {
    if (is_held(reader->get_inode())) set_lease_lost(*reader, false);
  }
  QFS_CO_TRY(co_await refresh_files(files));
  update_deadline();
  const bool is_restored = std::ranges::all_of(readers, [&](const auto& reader) {
    return reader->is_lease_lost || is_held(reader->get_inode());
  });
  if (epoch_ != epoch || !is_restored) co_return ErrorCode::retry;
  for (const InodeId file : files) {
    lapsed_files_.erase(file);
    coverage_.remove_file(file);
  }
  update_deadline();
  state_changed_.notify_all();
  co_return {};
}

// One file that the credential may no longer read fails the batch, and must not keep all others
// from being read.
Task<Status> FileLeaseTable::acquire_batch(const std::vector<InodeId>& files) {
  const auto result = co_await session_.submit({.operation = operation::RestoreLeases{files}},
                                               /*has_timeout=*/true);
  if (result.has_error(ErrorCode::version_mismatch) || result.has_error(ErrorCode::access_denied)) {
    const auto acquire_one = [this](InodeId file) -> Task<Status> {
      const auto version = co_await acquire_lease(file, {}, 0);
      const bool is_unreadable =
          version.has_error(ErrorCode::stale_inode) || version.has_error(ErrorCode::access_denied);
      if (is_unreadable) co_return co_await abandon_file(file);
      QFS_CO_TRY(version);
      co_return {};
    };
    std::vector<Task<Status>> requests;
    requests.reserve(files.size());
    for (const InodeId file : files) requests.push_back(acquire_one(file));
    co_return co_await run_concurrently(std::move(requests));
  }
  if (QFS_CO_TRY(result).lease_scope != LeaseScope::contents) co_return ErrorCode::retry;
  for (const InodeId file : files) set_epoch(file, result->lease_epoch);
  co_return {};
}

void FileLeaseTable::release_unused_leases(TaskScope& tasks) {
  std::vector<InodeId> batch;
  absl::erase_if(release_candidates_, [&](InodeId file) {
    if (is_needed(file)) return true;
    Lease& lease = leases_.at(file);
    if (lease.request_count > 0 || lease.is_confirming || lease.is_releasing) return false;
    lease.is_releasing = is_held(file) && !lease.is_covered;
    set_epoch(file, 0);
    if (!lease.is_releasing) return leases_.erase(file) == 1;
    batch.push_back(file);
    if (batch.size() == kMaxReleaseCount) tasks.spawn(release_leases(std::exchange(batch, {})));
    return false;
  });
  if (!batch.empty()) tasks.spawn(release_leases(std::move(batch)));
}

Task<> FileLeaseTable::release_leases(std::vector<InodeId> files) {
  // Without a timeout, it fails only if the session has ended.
  const auto result = co_await session_.submit({.operation = operation::ReleaseLeases{files}},
                                               /*has_timeout=*/false);
  if (result) last_release_txid_ = std::max(last_release_txid_, result->txid);
  for (const InodeId file : files) {
    Lease& lease = leases_.at(file);
    QFS_ASSERT(lease.is_releasing, "inode={}", file);
    lease.is_releasing = false;
  }
  state_changed_.notify_all();
}

}  // namespace quorumfs::client
