#include "client/tree_remover.h"

#include <sys/stat.h>

#include "base/semaphore.h"
#include "base/task_scope.h"

namespace quorumfs::client {
namespace {

constexpr size_t kMaxTaskCount = 256;

// A directory that others keep filling is listed this often, and then reported as not empty.
constexpr size_t kMaxListingCount = 3;

// The expected file count of the steps in flight. It bounds what one transaction removes, and so
// the delay of the other commands in it.
constexpr uint64_t kWindowSize = 2 * kMaxRemovalStepSize;
constexpr uint64_t kMinStepSize = 8;

// The pace: at most 166,000 files a second, and an eighth of that while the masters are congested.
constexpr Duration kTimePerFile = 6us;
constexpr Duration kCongestedTimePerFile = 8 * kTimePerFile;
constexpr Duration kMaxPaceCredit = 2ms;

struct Target {
  const Target* parent = nullptr;  // Null for the root.
  Location location;
};

class TreeRemover {
 public:
  TreeRemover(Client& client, RemovalOptions options, RemovalTotals& totals)
      : client_(client), options_(std::move(options)), totals_(totals) {}

  Task<Status> remove_root() {
    bool is_removed = true;
    co_await remove_and_report({.location = options_.root}, is_removed);
    co_return status_;
  }

 private:
  // Clears `is_removed` if the file stays.
  Task<> remove_and_report(Target target, bool& is_removed) {
    const Result<bool> result = co_await remove_file(target);
    if (result.value_or(false) || result.has_error(ErrorCode::not_found)) co_return;
    // Somebody has moved or removed a directory on the way. Only the root's own step tells which.
    if (result.has_error(ErrorCode::stale_inode) && target.parent != nullptr) co_return;
    is_removed = false;
    if (result || !status_) co_return;
    const ErrorCode code = result.error().code;
    if (code == ErrorCode::access_denied || code == ErrorCode::not_permitted ||
        code == ErrorCode::not_empty) {
      ++totals_.failure_count;
      options_.report_failure(format_path(target), result.error());
    } else {
      status_ = result.error();
    }
  }

  // Returns false if a file below `target` stays.
  Task<Result<bool>> remove_file(const Target& target) {
    for (size_t listing_count = 0;; ++listing_count) {
      auto file = co_await run_steps(target);
      if (options_.overrides_own_modes &&
          (file ? is_locked_out(*file) : file.has_error(ErrorCode::access_denied)) &&
          QFS_CO_TRY(co_await grant_owner_access(target))) {
        file = co_await run_steps(target);
      }
      if (!file) co_return file.error();
      if (is_removed(*file)) co_return true;
      if (listing_count == kMaxListingCount) co_return ErrorCode::not_empty;
      if (!QFS_CO_TRY(co_await remove_entries(target, file->inode))) co_return false;
    }
  }

  static bool is_removed(const Attributes& file) {
    return !S_ISDIR(file.mode) || file.link_count == 0;
  }

  bool is_locked_out(const Attributes& file) const {
    return !is_removed(file) && file.uid == options_.caller.uid && (~file.mode & S_IRWXU) != 0;
  }

  // Returns whether it has changed the mode.
  Task<Result<bool>> grant_owner_access(const Target& target) {
    const Attributes file =
        QFS_CO_TRY(co_await client_.query(options_.caller, query::GetAttributes{target.location}));
    if (!is_locked_out(file)) co_return false;
    const operation::SetAttributes update{{file.inode}, (file.mode & ALLPERMS) | S_IRWXU};
    QFS_CO_TRY(co_await client_.mutate(options_.caller, update));
    co_return true;
  }

  // Passes over all entries of `target` once, and returns its attributes.
  Task<Result<Attributes>> run_steps(const Target& target) {
    operation::RemoveTree step{options_.root, options_.root_inode, target.location};
    while (true) {
      const MutationResult result = QFS_CO_TRY(co_await run_step(step));
      const Attributes file = QFS_CO_TRY(get_result_attributes(result));
      totals_.file_count += result.size;
      if (is_removed(file)) ++(S_ISDIR(file.mode) ? totals_.directory_count : totals_.file_count);
      if (is_removed(file) || result.offset == 0) co_return file;
      step.after_offset = result.offset;
    }
  }

  Task<Result<MutationResult>> run_step(const operation::RemoveTree& step) {
    Runtime& runtime = client_.get_runtime();
    const Semaphore::Permit permit = co_await window_.acquire(
        step.after_offset != 0 ? kMaxRemovalStepSize : std::max(kMinStepSize, mean_step_size_));
    if (next_step_time_ > runtime.get_time()) co_await runtime.sleep_until(next_step_time_);
    QFS_CO_TRY(status_);
    const MutationResult result =
        QFS_CO_TRY(co_await client_.mutate(options_.caller, step, {}, options_.preconditions));
    mean_step_size_ = (3 * mean_step_size_ + result.size) / 4;
    next_step_time_ = std::max(next_step_time_, runtime.get_time() - kMaxPaceCredit) +
                      static_cast<int64_t>(result.size + 1) *
                          (result.is_congested ? kCongestedTimePerFile : kTimePerFile);
    co_return result;
  }

  // Takes what the steps have left: subdirectories, and files whose own step will name the cause.
  // Returns whether all are gone.
  Task<Result<bool>> remove_entries(const Target& target, InodeId directory) {
    bool are_removed = true;
    TaskScope tasks;
    query::ListDirectory listing{.location = {directory}};
    Result<DirectoryPage> page;
    while (status_ && (page = co_await client_.query(options_.caller, listing))) {
      for (DirectoryEntry& entry : page->entries) {
        listing.after_offset = entry.offset;
        Target child{&target, {directory, std::move(entry.name)}};
        if (task_count_ < kMaxTaskCount) {
          ++task_count_;
          tasks.spawn(run_task(std::move(child), are_removed));
        } else {
          co_await remove_and_report(std::move(child), are_removed);
        }
      }
      if (page->is_last) break;
    }
    co_await tasks.join_all();
    if (!page) co_return page.error();
    co_return are_removed&& status_.has_value();
  }

  Task<> run_task(Target target, bool& is_removed) {
    co_await remove_and_report(std::move(target), is_removed);
    --task_count_;
  }

  std::string format_path(const Target& target) const {
    std::string path;
    for (const Target* file = &target; file->parent != nullptr; file = file->parent) {
      path.insert(0, "/" + file->location.path);
    }
    return options_.root_path + path;
  }

  Client& client_;
  const RemovalOptions options_;
  RemovalTotals& totals_;
  Status status_;
  size_t task_count_ = 0;
  Semaphore window_{kWindowSize};
  uint64_t mean_step_size_ = kMaxRemovalStepSize;
  MonotonicTime next_step_time_;
};

}  // namespace

Task<Status> remove_tree(Client& client, RemovalOptions options, RemovalTotals& totals) {
  TreeRemover remover(client, std::move(options), totals);
  const Status status = co_await remover.remove_root();
  if (status.has_error(ErrorCode::not_supported)) {
    co_return make_error(ErrorCode::version_mismatch, "run `quorumfs upgrade finalize` first");
  }
  if (status.has_error(ErrorCode::stale_inode)) {
    co_return make_error(ErrorCode::stale_inode, "it was moved or replaced during the removal");
  }
  co_return status;
}

}  // namespace quorumfs::client
