#include "cli/copy/tree_copier.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include "base/task_scope.h"
#include "cli/copy/dry_run_tree.h"
#include "cli/copy/metadata_copier.h"
#include "client/path_access.h"
#include "mount/coherence/node_table.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kWorkerCount = 512;
constexpr size_t kDescriptorsPerWorker = 4;
constexpr size_t kMaxRunningDirectoryCount = 32;

// No further page is listed while the queued files take this much memory.
constexpr uint64_t kMaxQueuedSize = 4 * kMiB;
constexpr uint64_t kJobSize = 512;

constexpr size_t kPruneTaskCount = 8;

// Listing a directory with fewer files costs the masters less than its totals.
constexpr size_t kMinSkippedFileCount = 256;

bool is_directory(const TreeFile& file) { return S_ISDIR(file.attributes.mode); }

uint64_t estimate_job_size(const TreeFile& file) {
  return kJobSize + (file.contents ? file.contents->size() : 0);
}

Task<Status> remove_marker(FileTree& tree, const TreeFile& directory, std::string xattr_name) {
  const Status status = co_await tree.remove_xattr(directory, xattr_name);
  const bool is_absent =
      status.has_error(ErrorCode::no_attribute) || status.has_error(ErrorCode::not_supported);
  co_return is_absent ? Status() : status;
}

// A worker that waits for a descriptor blocks a thread that the others need to close theirs.
size_t compute_worker_count() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return kWorkerCount;
  return std::clamp<size_t>(limit.rlim_cur / kDescriptorsPerWorker, 1, kWorkerCount);
}

}  // namespace

TreeCopier::TreeCopier(CopyContext& context, const FetchCache* fetch_cache)
    : context_(context), fetch_cache_(fetch_cache), file_copier_(context) {}

Task<Status> TreeCopier::copy_tree(TreeFile source, Placement placement,
                                   std::vector<TreeFile> bases) {
  source_root_ = source;
  base_roots_ = std::move(bases);
  QFS_CO_TRY(co_await check_operands(source, placement));
  const auto receiver = std::make_shared<Directory>(
      nullptr, source, DirectoryIndex(context_.destination, std::move(placement.directory)));
  directory_jobs_.push_back({receiver, std::move(source), std::move(placement.name)});
  TaskScope workers;
  for (size_t count = compute_worker_count(); count > 0; --count) workers.spawn(run_worker());
  co_await workers.join_all();
  co_await finish_copy();
  co_return context_.status;
}

// Nobody can finish a removal in a snapshot or without a quorum, so a restore takes what is left.
bool TreeCopier::is_source_frozen() const {
  if (!context_.source.is_cluster()) {
    return !mount::is_live_inode_number(to_underlying(source_root_.attributes.inode));
  }
  return context_.policy.is_offline || !source_root_.is_in_volume;
}

// The walk would find these conflicts only after it has changed files.
Task<Status> TreeCopier::check_operands(const TreeFile& source, const Placement& placement) {
  if (!is_directory(source)) co_return {};
  if (!is_source_frozen()) QFS_CO_TRY(co_await check_path_not_in_removal(context_.source, source));
  if (context_.source.is_cluster()) co_return {};
  const auto existing =
      context_.policy.replaces_first_base
          ? base_roots_.front()
          : co_await context_.destination.find_child(placement.directory, placement.name);
  if (!existing)
    co_return affects_all_files(existing.error().code) ? Status(existing.error()) : Status();
  co_return co_await check_nested_mounts(context_.live_tree, context_.source, source, *existing);
}

// After a failure, what looks like an extra file may be the only copy of one that was moved.
bool TreeCopier::may_delete() const {
  return context_.status && context_.totals.failure_count == 0;
}

Task<> TreeCopier::finish_copy() {
  for (const auto& [job, existing, temporary_name] : replacements_) {
    if (!may_delete()) break;
    const auto copy = co_await file_copier_.copy_file(
        {*job.source, job.directory->copy.get_directory(), temporary_name});
    if (!copy) context_.record_failure(job.source->path, copy.error());
  }
  if (context_.policy.needs_stable_source || !replacements_.empty() ||
      !unpruned_directories_.empty()) {
    co_await check_source_directories();
  }
  for (const Replacement& replacement : replacements_) {
    const Job& job = replacement.job;
    const Status status = may_delete() ? co_await replace_directory(replacement) : Status();
    if (!status) context_.record_failure(job.source->path, status.error());
    if (!may_delete() && !context_.policy.is_dry_run) {
      std::ignore = co_await context_.destination.unlink_file(job.directory->copy.get_directory(),
                                                              replacement.temporary_name);
    }
    co_await finish_entry(job.directory);
  }
  co_await prune_directories();
}

// A file that moves from a directory that is not yet listed into one that is appears in no listing.
Task<> TreeCopier::check_source_directories() {
  for (const TreeFile& directory : source_directories_) {
    if (!may_delete()) break;
    const Status status = co_await context_.check_source_unchanged(directory);
    if (!status) context_.record_failure(directory.path, status.error());
  }
}

Task<> TreeCopier::run_worker() {
  while (context_.status) {
    if (may_start_directory()) {
      Job job = std::move(directory_jobs_.back());
      directory_jobs_.pop_back();
      ++running_directory_count_;
      co_await run_job(std::move(job));
      --running_directory_count_;
    } else if (!file_jobs_.empty()) {
      Job job = std::move(file_jobs_.front());
      file_jobs_.pop_front();
      queued_size_ -= estimate_job_size(*job.source);
      co_await run_job(std::move(job));
    } else if (running_job_count_ > 0) {
      co_await jobs_changed_.wait();
    } else {
      break;
    }
  }
  jobs_changed_.notify_all();
}

bool TreeCopier::may_start_directory() const {
  return !directory_jobs_.empty() && running_directory_count_ < kMaxRunningDirectoryCount &&
         queued_size_ < kMaxQueuedSize;
}

Task<> TreeCopier::run_job(Job job) {
  ++running_job_count_;
  if (may_start_directory() || !file_jobs_.empty()) jobs_changed_.notify_one();
  Status status = co_await (!job.source                 ? list_next_page(job.directory)
                            : is_directory(*job.source) ? copy_directory(job)
                                                        : copy_file(job));
  if (!status && job.name == kSnapshotDirectoryName &&
      job.directory->copy.get_directory().is_in_volume) {
    status.error().message = "the name is reserved";
  }
  if (!status) {
    context_.record_failure(job.source.value_or(job.directory->source).path, status.error());
  }
  if (status && job.source && job.source->is_time_clamped) {
    context_.record_losses(*job.source, {"the modification time: it is not between 1678 and 2262"});
  }
  co_await finish_entry(std::move(job.directory));
  --running_job_count_;
}

void TreeCopier::queue_entry(const std::shared_ptr<Directory>& directory, TreeFile source) {
  std::string name(source.get_name());
  if (directory->copy.get_directory().attributes.is_case_insensitive() &&
      !directory->source.attributes.is_case_insensitive() &&
      !directory->source_keys.insert(compute_checksum(directory->copy.make_key(name).get_text()))
           .second) {
    return context_.record_failure(
        source.path, make_error(ErrorCode::already_exists,
                                "another name of the source differs only in letter case, and the "
                                "destination is case-insensitive"));
  }
  ++directory->unfinished_count;
  if (context_.staged_entries) context_.staged_entries->add_entry(directory->relative_path, name);
  if (is_directory(source)) {
    directory_jobs_.push_back({directory, std::move(source), std::move(name)});
  } else {
    queued_size_ += estimate_job_size(source);
    file_jobs_.push_back({directory, std::move(source), std::move(name)});
  }
  jobs_changed_.notify_one();
}

Task<Result<std::optional<TreeFile>>> TreeCopier::find_existing_file(const Job& job) {
  Directory& directory = *job.directory;
  std::optional<TreeFile> existing = QFS_CO_TRY(co_await directory.copy.find_entry(job.name));
  if (!existing || !directory.parent) co_return existing;
  if (is_excluded(directory, *existing)) co_return make_refusal(*existing, "excluded");
  if (directory.copy.is_complete()) --directory.unmatched_count;
  if (const std::string old_name(existing->get_name()); old_name != job.name) {
    const TreeFile& copy = directory.copy.get_directory();
    directory.is_modified = true;
    QFS_CO_TRY(co_await context_.destination.rename_file(copy, old_name, job.name,
                                                         operation::RenameMode::replace));
    existing = QFS_CO_TRY(co_await context_.destination.find_child(copy, job.name));
  }
  co_return existing;
}

Task<Status> TreeCopier::copy_file(const Job& job) {
  Directory& directory = *job.directory;
  FileJob file{*job.source, directory.copy.get_directory(), job.name,
               QFS_CO_TRY(co_await find_existing_file(job))};
  if (file.existing && is_directory(*file.existing)) {
    co_return co_await defer_replacement(job, *file.existing);
  }
  for (const std::optional<DirectoryIndex>& index : directory.bases) {
    if (!index) continue;
    std::optional<TreeFile> base = (co_await index->find_entry(job.name)).value_or(std::nullopt);
    if (base && &index == &directory.bases.front() && context_.policy.replaces_first_base) {
      QFS_CO_TRY(co_await file_copier_.check_link_target(*job.source, *base));
    }
    if (!base || is_directory(*base)) continue;
    if (&index == &directory.bases.front()) file.has_first_base = true;
    file.bases.push_back(std::move(*base));
  }
  const Result<bool> is_changed = co_await file_copier_.copy_file(file);
  directory.is_modified |= is_changed.value_or(true);
  QFS_CO_TRY(is_changed);
  co_return {};
}

Task<Status> TreeCopier::defer_replacement(const Job& job, const TreeFile& existing) {
  if (!context_.policy.is_sync) co_return make_refusal(existing, "a directory");
  if (!context_.policy.deletes) {
    co_return make_refusal(existing, "a directory, which only --delete replaces");
  }
  if (job.directory->is_in_nested_mount)
    co_return make_refusal(existing, "a directory below a mount point");
  QFS_CO_TRY(co_await file_copier_.check_link_target(*job.source, existing));
  job.directory->is_modified = true;
  ++job.directory->unfinished_count;
  Random& random = context_.client.get_runtime().get_random();
  replacements_.push_back(
      {job, existing, context_.policy.is_dry_run ? job.name : generate_temporary_name(random)});
  co_return {};
}

Task<Status> TreeCopier::replace_directory(const Replacement& replacement) {
  const auto& [job, existing, temporary_name] = replacement;
  const TreeFile& parent = job.directory->copy.get_directory();
  if (!QFS_CO_TRY(co_await remove_unless_excluded(context_, parent, job.directory->relative_path,
                                                  existing))) {
    co_return make_refusal(existing, "a directory with files that must stay");
  }
  co_return co_await context_.destination.rename_file(parent, temporary_name, job.name,
                                                      operation::RenameMode::replace);
}

Task<Status> TreeCopier::copy_directory(const Job& job) {
  // A local source can contain a mount that leads to the destination.
  if (destination_root_ && is_same_file(*job.source, *destination_root_)) {
    co_return make_error(ErrorCode::invalid_argument, "cannot copy a directory into itself");
  }
  if (!is_source_frozen()) QFS_CO_TRY(co_await check_not_in_removal(context_.source, *job.source));
  const std::shared_ptr<Directory> directory = QFS_CO_TRY(co_await open_copy(job));
  if (!context_.source.is_cluster() &&
      (context_.policy.deletes || context_.policy.needs_stable_source)) {
    source_directories_.push_back(*job.source);
  }
  if (!destination_root_) destination_root_ = directory->copy.get_directory();
  QFS_CO_TRY(co_await open_bases(job, *directory));

  // The directory counts as an entry of its parent until it is finished, and as one of its own
  // until its first page is queued.
  ++job.directory->unfinished_count;
  Status status;
  if (!co_await skip_unchanged_listing(directory)) status = co_await list_next_page(directory);
  if (!status) context_.record_failure(job.source->path, status.error());
  co_await finish_entry(directory);
  co_return {};
}

// Creates the copy of a directory, or indexes the existing one.
Task<Result<std::shared_ptr<TreeCopier::Directory>>> TreeCopier::open_copy(const Job& job) {
  FileTree& tree = context_.destination;
  Directory& parent = *job.directory;
  const TreeFile& receiver = parent.copy.get_directory();
  std::optional<TreeFile> existing = QFS_CO_TRY(co_await find_existing_file(job));
  if (existing && !is_directory(*existing) && context_.policy.is_sync) {
    ListingCursor cursor;  // An unreadable directory must replace nothing.
    QFS_CO_TRY(co_await context_.source.read_directory(*job.source, cursor));
    QFS_CO_TRY(co_await tree.unlink_file(receiver, job.name));
    ++context_.totals.deleted.file_count;
    existing.reset();
  }
  Result<TreeFile> copy = ErrorCode::already_exists;
  if (!existing) {
    parent.is_modified = true;
    const bool needs_marker = !parent.parent && !context_.policy.is_sync;
    copy = co_await tree.create_file(
        receiver, job.name, {.mode = needs_marker ? S_IFDIR | kUnfinishedCopyMode : S_IFDIR}, {});
    // Without the xattr, find_placement refuses to resume the copy.
    if (copy && needs_marker)
      std::ignore = co_await tree.set_xattr(*copy, make_unfinished_copy_xattr(*job.source));
  }
  const bool is_new = copy.has_value();
  if (copy.has_error(ErrorCode::already_exists)) {
    copy = existing ? *existing : QFS_CO_TRY(co_await tree.find_child(receiver, job.name));
    QFS_CO_TRY(check_existing_directory(job, *copy));
    if (copy->is_mount_root)
      QFS_CO_TRY(co_await check_outside_source(context_.live_tree, *copy, source_root_));
  }

  if (is_new && copy->is_in_volume) QFS_CO_TRY(co_await choose_case_folding(job, *copy));

  auto directory = std::make_shared<Directory>(
      job.directory, *job.source,
      DirectoryIndex(tree, confine_changes(QFS_CO_TRY(std::move(copy)))));
  if (parent.parent) directory->relative_path = join_path(parent.relative_path, job.name);
  directory->last_change_txid = parent.last_change_txid;
  directory->is_in_nested_mount =
      parent.is_in_nested_mount || (parent.parent && directory->copy.get_directory().is_mount_root);
  if (is_new) {
    directory->is_modified = true;
    directory->copy.mark_empty();
  } else {
    directory->is_modified =
        QFS_CO_TRY(co_await grant_owner_access(tree, directory->copy.get_directory()));
    QFS_CO_TRY(co_await directory->copy.load_entries());
  }
  directory->unmatched_count =
      std::ranges::count_if(directory->copy.get_entries(),
                            [&](const TreeFile& entry) { return !is_excluded(*directory, entry); });
  directory->cursor.includes_contents =
      !tree.is_cluster() && base_roots_.empty() &&
      (!context_.policy.is_sync ||
       (directory->copy.is_complete() && directory->unmatched_count == 0));
  co_return directory;
}

// A new directory is case-insensitive like its source, or like the directory that --atomic replaces
// by it. Otherwise it inherits that, unless the source has ended the inheritance there.
Task<Status> TreeCopier::choose_case_folding(const Job& job, TreeFile& copy) {
  if (job.source->attributes.is_case_insensitive())
    co_return co_await context_.set_case_folding(copy, true);
  std::optional<TreeFile> replaced;
  if (context_.policy.replaces_first_base) replaced = co_await find_base_directory(job, 0);
  if (replaced) {
    co_return co_await context_.set_case_folding(copy, replaced->attributes.is_case_insensitive());
  }
  if (!job.directory->source.attributes.is_case_insensitive()) co_return {};
  co_return co_await context_.set_case_folding(copy, false);
}

Status TreeCopier::check_existing_directory(const Job& job, const TreeFile& existing) const {
  if (is_same_file(existing, *job.source)) return make_refusal(existing, "the same file");
  if (is_same_file(existing, source_root_)) return make_refusal(existing, "the source");
  if (!is_directory(existing)) return make_refusal(existing, "not a directory");
  // Its position in the cluster was not checked against the source.
  if (context_.policy.is_sync && existing.is_mount_root && existing.is_in_volume &&
      job.directory->parent) {
    return make_refusal(existing, "a mount of this cluster");
  }
  return {};
}

Task<std::optional<TreeFile>> TreeCopier::find_base_directory(const Job& job, size_t index) {
  std::optional<TreeFile> base;
  if (!job.directory->parent) {
    base = base_roots_[index];
  } else if (const std::optional<DirectoryIndex>& parent = job.directory->bases[index]) {
    base = (co_await parent->find_entry(job.name)).value_or(std::nullopt);
  }
  co_return base&& is_directory(*base) ? base : std::nullopt;
}

// A base that cannot be read only saves nothing.
Task<Status> TreeCopier::open_bases(const Job& job, Directory& directory) {
  directory.bases.resize(base_roots_.size());
  for (size_t index = 0; index < base_roots_.size(); ++index) {
    const std::optional<TreeFile> base = co_await find_base_directory(job, index);
    if (!base) continue;
    QFS_CO_TRY(co_await directory.bases[index].emplace(context_.destination, *base).load_entries());
  }
  co_return {};
}

Task<Status> TreeCopier::list_next_page(const std::shared_ptr<Directory>& directory) {
  const TreeFile& source = directory->source;
  auto entries = QFS_CO_TRY(co_await context_.source.read_directory(source, directory->cursor));
  if (!directory->cursor.is_finished) {
    ++directory->unfinished_count;
    directory_jobs_.push_back({directory});
  }
  for (TreeFile& entry : entries) {
    if (is_excluded(*directory, entry)) continue;
    if (fetch_cache_ != nullptr) directory->digest.add_entry(entry);
    queue_entry(directory, std::move(entry));
  }
  if (directory->cursor.is_finished && !directory->cursor.damaged_entries.empty()) {
    for (const auto& [path, error] : directory->cursor.damaged_entries) {
      context_.record_failure(path, error);
    }
    co_return {};
  }
  const std::optional<Checksum> digest = directory->digest.get_value();
  if (fetch_cache_ != nullptr && directory->cursor.is_finished && digest) {
    fetch_cache_->put_record(
        directory->parent->source.attributes.inode, directory->relative_path,
        {source.attributes.inode, source.view_txid, *digest, source.attributes.change_time});
  }
  co_return {};
}

// If the copy has the entries that the source had at a txid since which it has not changed, queues
// the subdirectories as a listing would, and returns true.
Task<bool> TreeCopier::skip_unchanged_listing(const std::shared_ptr<Directory>& directory) {
  if (fetch_cache_ == nullptr || !directory->copy.is_complete()) co_return false;
  const TreeFile& source = directory->source;
  const InodeId parent = directory->parent->source.attributes.inode;
  std::optional<ListingRecord> record = fetch_cache_->find_record(parent, directory->relative_path);
  if (!record || record->directory != source.attributes.inode ||
      record->change_time != source.attributes.change_time) {
    co_return false;
  }
  if (directory->last_change_txid == 0) co_await find_last_change(*directory, record->txid);
  if (directory->last_change_txid == 0) co_return false;

  ListingDigest digest;
  std::vector<TreeFile> subdirectories;
  Txid min_txid = record->txid;
  Txid max_txid = record->txid;
  for (const TreeFile& entry : directory->copy.get_entries()) {
    if (is_excluded(*directory, entry)) continue;
    digest.add_entry(entry);
    if (!is_directory(entry)) continue;
    const auto child = fetch_cache_->find_record(
        source.attributes.inode, join_path(directory->relative_path, entry.get_name()));
    if (!child) co_return false;
    min_txid = std::min(min_txid, child->txid);
    max_txid = std::max(max_txid, child->txid);
    TreeFile& subdirectory = subdirectories.emplace_back(source);
    subdirectory.path = join_path(source.path, entry.get_name());
    subdirectory.attributes = entry.attributes;
    subdirectory.attributes.inode = child->directory;
    subdirectory.attributes.change_time = child->change_time;
  }
  if (digest.get_value() != record->digest || min_txid < directory->last_change_txid ||
      max_txid > source.view_txid) {
    co_return false;
  }

  const size_t file_count = directory->unmatched_count - subdirectories.size();
  record->txid = source.view_txid;
  fetch_cache_->put_record(parent, directory->relative_path, *record);
  context_.totals.unchanged_file_count += file_count;
  directory->unmatched_count -= file_count;
  directory->cursor.is_finished = true;
  for (TreeFile& subdirectory : subdirectories) queue_entry(directory, std::move(subdirectory));
  co_return true;
}

// Sets `last_change_txid` if the source has not changed after `fetch_txid`.
Task<> TreeCopier::find_last_change(Directory& directory, Txid fetch_txid) {
  const std::vector<TreeFile>& entries = directory.copy.get_entries();
  if (entries.size() < kMinSkippedFileCount && std::ranges::none_of(entries, is_directory))
    co_return;
  const auto totals = co_await context_.client.query(
      client::get_process_caller(), query::GetDirectoryTotals{{directory.source.attributes.inode}},
      directory.source.view_txid);
  if (totals && totals->last_change_txid <= fetch_txid) {
    directory.last_change_txid = totals->last_change_txid;
  }
}

bool TreeCopier::is_excluded(const Directory& directory, const TreeFile& entry) const {
  return context_.policy.excludes.excludes_entry(directory.relative_path, entry.get_name(),
                                                 is_directory(entry));
}

// A directory gets its attributes last, because adding entries changes its times and needs access.
Task<> TreeCopier::finish_entry(std::shared_ptr<Directory> directory) {
  for (; directory->parent && --directory->unfinished_count == 0 && context_.status;
       directory = directory->parent) {
    const TreeFile& copy = directory->copy.get_directory();
    const Status status = co_await finish_directory(*directory);
    if (!status) context_.record_failure(directory->source.path, status.error());
    if (context_.policy.deletes &&
        (directory->unmatched_count > 0 || !directory->copy.is_complete())) {
      unpruned_directories_.push_back(
          {directory->source, copy, directory->relative_path, directory->is_in_nested_mount});
    }
  }
}

Task<Status> TreeCopier::finish_directory(const Directory& directory) {
  FileTree& tree = context_.destination;
  const TreeFile& source = directory.source;
  const TreeFile& copy = directory.copy.get_directory();
  const bool is_sync = context_.policy.is_sync;
  if (!directory.cursor.is_finished) {  // An unreadable source must not make its copy unreadable.
    if (directory.is_modified) QFS_CO_TRY(co_await tree.set_mode_and_times(copy, copy.attributes));
    co_return {};
  }
  const bool is_dry_run = context_.policy.is_dry_run;
  if (is_dry_run && is_planned_directory(copy)) co_return {};
  if (is_sync && (is_dry_run || !directory.is_modified) &&
      has_attributes_of(copy.attributes, source.attributes) &&
      QFS_CO_TRY(co_await have_equal_xattrs(context_.source, source, tree, copy))) {
    co_return {};
  }
  std::vector<Xattr> xattrs = QFS_CO_TRY(co_await context_.source.read_xattrs(source));
  std::erase_if(xattrs,
                [](const Xattr& xattr) { return xattr.name == kUnfinishedRemovalXattrName; });
  if (is_sync) QFS_CO_TRY(co_await remove_other_xattrs(tree, copy, xattrs));
  if (!is_sync && is_unfinished_copy(copy))
    QFS_CO_TRY(co_await remove_marker(tree, copy, kUnfinishedCopyXattrName));
  if (!is_sync && !co_await check_not_in_removal(tree, copy)) {  // The copy restores the directory.
    QFS_CO_TRY(co_await remove_marker(tree, copy, kUnfinishedRemovalXattrName));
  }
  co_return co_await context_.copy_and_report_metadata(source, copy, std::move(xattrs));
}

Task<> TreeCopier::prune_directories() {
  std::vector<DirectoryPair> pairs = std::exchange(unpruned_directories_, {});
  const auto run_task = [&]() -> Task<> {
    while (!pairs.empty() && may_delete()) {
      const DirectoryPair pair = std::move(pairs.back());
      pairs.pop_back();
      const Status status = co_await prune_directory(context_, pair);
      if (!status) context_.record_failure(pair.source.path, status.error());
    }
  };
  TaskScope tasks;
  for (size_t index = 0; index < kPruneTaskCount; ++index) tasks.spawn(run_task());
  co_await tasks.join_all();
}

}  // namespace quorumfs::cli
