#include "cli/copy/staged_entries.h"

#include <sys/stat.h>

#include "base/task_scope.h"
#include "base/text.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxTaskCount = 32;

}  // namespace

void StagedEntries::add_entry(const std::string& directory_path, std::string_view name) {
  names_[compute_checksum(directory_path)].insert(compute_checksum(name));
}

bool StagedEntries::has_entry(const std::string& directory_path, std::string_view name) const {
  const auto names = names_.find(compute_checksum(directory_path));
  return names != names_.end() && names->second.contains(compute_checksum(name));
}

Task<Status> StagedEntries::check_tree(FileTree& tree, TreeFile root,
                                       std::optional<WallTime> publication_time) const {
  std::vector<Directory> pending = {{std::move(root)}};
  while (!pending.empty()) {
    std::vector<Task<Status>> tasks;
    for (; !pending.empty() && tasks.size() < kMaxTaskCount; pending.pop_back()) {
      tasks.push_back(check_directory(tree, std::move(pending.back()), publication_time, pending));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
  }
  co_return {};
}

Task<Status> StagedEntries::check_directory(FileTree& tree, Directory directory,
                                            std::optional<WallTime> publication_time,
                                            std::vector<Directory>& pending) const {
  const auto names = names_.find(compute_checksum(directory.relative_path));
  if (names == names_.end()) co_return {};
  absl::flat_hash_set<Checksum> missing_names = names->second;
  for (ListingCursor cursor; !cursor.is_finished;) {
    auto page = co_await tree.read_directory(directory.file, cursor);
    // The mode of the source may forbid the listing, and others may move a published directory.
    if (page.has_error(ErrorCode::access_denied) || (!page && publication_time)) co_return {};
    for (TreeFile& entry : QFS_CO_TRY(std::move(page))) {
      if (missing_names.erase(compute_checksum(entry.get_name())) == 0) continue;
      if (!S_ISDIR(entry.attributes.mode)) continue;
      std::string path = join_path(directory.relative_path, entry.get_name());
      pending.push_back({std::move(entry), std::move(path)});
    }
  }
  if (missing_names.empty()) co_return {};
  if (publication_time) {
    const auto current = co_await tree.find_child(directory.file, ".");
    if (!current) co_return {};
    // The rename itself has set the change time of the root.
    const WallTime time = directory.relative_path.empty() ? current->attributes.modify_time
                                                          : current->attributes.change_time;
    if (time >= *publication_time) co_return {};
  }
  co_return make_missing_entry_error(directory.file);
}

Error make_missing_entry_error(const TreeFile& directory) {
  return make_error(ErrorCode::io_error, "another program has removed a staged entry from {}",
                    escape_bytes(directory.path));
}

}  // namespace quorumfs::cli
