#include "cli/copy/extra_entries.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "cli/copy/metadata_copier.h"
#include "cli/copy/tree_copier.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kConcurrentDirectoryCount = 32;

class ExtraEntryCopier {
 public:
  ExtraEntryCopier(CopyContext& context, bool deletes)
      : context_(context),
        tree_(context.destination),
        deletes_(deletes),
        copy_context_{context.client, tree_, tree_},
        prune_context_{context.client, tree_, tree_, {.excludes = context.policy.excludes}} {}

  Task<Result<uint64_t>> copy_all_entries(const TreeFile& old_tree, const TreeFile& staged_tree) {
    pending_.push_back({old_tree, staged_tree});
    while (!pending_.empty()) {
      std::vector<Task<Status>> tasks;
      for (; !pending_.empty() && tasks.size() < kConcurrentDirectoryCount; pending_.pop_back()) {
        tasks.push_back(copy_entries(std::move(pending_.back())));
      }
      QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
    }
    const CopyTotals& totals = copy_context_.totals;
    context_.totals.failure_count += totals.count_all_failures();
    co_return totals.copied_file_count + totals.cloned_file_count -
        prune_context_.totals.deleted.file_count;
  }

 private:
  Task<Status> copy_entries(DirectoryPair pair) {
    DirectoryMatcher matcher(tree_, pair.source, {tree_, pair.copy});
    bool is_modified = false;
    while (!matcher.is_finished()) {
      for (auto& [entry, copy] : QFS_CO_TRY(co_await matcher.read_page())) {
        QFS_CO_TRY(context_.status);
        const std::string name(entry.get_name());
        const bool is_directory = S_ISDIR(entry.attributes.mode);
        if (copy) {
          QFS_CO_TRY(queue_directory(pair, std::move(entry), std::move(*copy)));
          continue;
        }
        const ExcludeRules& excludes = context_.policy.excludes;
        const bool may_stay = !deletes_ || (is_directory && !excludes.is_empty()) ||
                              excludes.excludes_entry(pair.relative_path, name, is_directory);
        if (!may_stay) continue;
        if (!std::exchange(is_modified, true)) {
          QFS_CO_TRY(co_await grant_owner_access(tree_, pair.copy));
        }
        QFS_CO_TRY(co_await copy_entry(pair, std::move(entry), name));
      }
    }
    if (is_modified) QFS_CO_TRY(co_await tree_.set_mode_and_times(pair.copy, pair.copy.attributes));
    co_return {};
  }

  // `entry` and `copy` have the same name in the two directories of `parent`.
  Status queue_directory(const DirectoryPair& parent, TreeFile entry, TreeFile copy) {
    const bool is_directory = S_ISDIR(entry.attributes.mode);
    const std::string_view name = entry.get_name();
    if (context_.policy.excludes.excludes_entry(parent.relative_path, name, is_directory)) {
      return make_refusal(entry, "excluded");
    }
    if (!is_directory) return {};
    if (!S_ISDIR(copy.attributes.mode)) {
      return make_refusal(entry, deletes_ ? "a directory, which may hold excluded files"
                                          : "a directory, which only --delete replaces");
    }
    std::string path = join_path(parent.relative_path, name);
    pending_.push_back({std::move(entry), std::move(copy), std::move(path)});
    return {};
  }

  Task<Status> copy_entry(const DirectoryPair& parent, TreeFile entry, const std::string& name) {
    if (entry.is_mount_root) co_return make_refusal(entry, "a mount point");
    TreeCopier copier(copy_context_, /*fetch_cache=*/nullptr);
    QFS_CO_TRY(co_await copier.copy_tree(std::move(entry), {parent.copy, name}));
    if (!deletes_ || copy_context_.totals.count_all_failures() > 0) co_return {};
    const TreeFile copy = QFS_CO_TRY(co_await tree_.find_child(parent.copy, name));
    QFS_CO_TRY(
        co_await remove_unless_excluded(prune_context_, parent.copy, parent.relative_path, copy));
    co_return {};
  }

  CopyContext& context_;
  FileTree& tree_;
  const bool deletes_;
  CopyContext copy_context_;
  CopyContext prune_context_;
  std::vector<DirectoryPair> pending_;
};

}  // namespace

Task<Result<uint64_t>> keep_extra_entries(CopyContext& context, const TreeFile& old_tree,
                                          const TreeFile& staged_tree, bool deletes) {
  if (deletes && context.policy.excludes.is_empty()) co_return 0;
  ExtraEntryCopier copier(context, deletes);
  co_return co_await copier.copy_all_entries(old_tree, staged_tree);
}

}  // namespace quorumfs::cli
