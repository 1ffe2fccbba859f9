#include "cli/copy/directory_index.h"

namespace quorumfs::cli {
namespace {

constexpr size_t kMaxEntryCount = 16'384;

}  // namespace

Task<Status> DirectoryIndex::load_entries() {
  if (is_complete_) co_return {};
  std::vector<TreeFile> entries;
  for (ListingCursor cursor; !cursor.is_finished;) {
    if (entries.size() >= kMaxEntryCount) co_return {};
    auto page = co_await tree_->read_directory(directory_, cursor);
    if (!page) co_return affects_all_files(page.error().code) ? Status(page.error()) : Status();
    entries.insert(entries.end(), std::move_iterator(page->begin()),
                   std::move_iterator(page->end()));
  }
  entries_ = std::move(entries);
  entries_by_name_.reserve(entries_.size());
  for (const TreeFile& entry : entries_) {
    entries_by_name_[std::string(make_key(entry.get_name()).get_text())] = &entry;
  }
  is_complete_ = true;
  co_return {};
}

Task<Result<std::optional<TreeFile>>> DirectoryIndex::find_entry(const std::string& name) const {
  std::optional<TreeFile> entry;
  if (!is_complete_) {
    auto file = co_await tree_->find_child(directory_, name);
    if (!file.has_error(ErrorCode::not_found)) entry = QFS_CO_TRY(std::move(file));
  } else if (const auto found = entries_by_name_.find(std::string(make_key(name).get_text()));
             found != entries_by_name_.end()) {
    entry = *found->second;
  }
  co_return entry;
}

Task<Result<std::vector<DirectoryMatcher::Match>>> DirectoryMatcher::read_page() {
  if (!std::exchange(has_started_, true)) QFS_CO_TRY(co_await counterparts_.load_entries());
  std::vector<Match> matches;
  for (TreeFile& entry : QFS_CO_TRY(co_await tree_.read_directory(directory_, cursor_))) {
    auto counterpart = QFS_CO_TRY(co_await counterparts_.find_entry(std::string(entry.get_name())));
    matches.push_back({std::move(entry), std::move(counterpart)});
  }
  co_return matches;
}

}  // namespace quorumfs::cli
