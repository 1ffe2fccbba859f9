// How a MetadataGrants keeps the working directories followed. A chdir into a directory with
// granted attributes sends no request, so only a directory whose whole path is held gets them.
#include <sys/stat.h>

#include "client/session/directory_watcher.h"
#include "mount/metadata/metadata_grants.h"

namespace quorumfs::mount {
namespace {

// Checking more ancestors would cost more than a read of /proc.
constexpr size_t kMaxHeldPathDepth = 64;
// This many GETATTRs cost as much as following a directory.
constexpr uint64_t kMaxRefusalCount = 16;

}  // namespace

bool MetadataGrants::is_path_held(InodeId directory) {
  const InodeId top = find_held_top(directory);
  if (top == client_.get_directory_watcher().get_root()) return true;
  if (follower_ == nullptr || !records_.contains(directory)) return false;
  for (; !follower_->hold_path(directory); directory = records_.at(directory).parent) {
    if (directory == top) return false;
  }
  return true;
}

// Returns the highest ancestor up to which all directories are held.
InodeId MetadataGrants::find_held_top(InodeId directory) {
  const Record* record = find_record(directory);
  for (size_t depth = 0; depth < kMaxHeldPathDepth && record && record->is_parent_current;
       ++depth) {
    const InodeId parent = record->parent;
    if (parent == client_.get_directory_watcher().get_root()) return parent;
    record = find_record(parent);
    if (record != nullptr) directory = parent;
  }
  return directory;
}

// Calls that are relative to a descriptor never look its ancestors up.
bool MetadataGrants::try_hold_path(InodeId directory) {
  if (is_path_held(directory)) return true;
  if (follower_ != nullptr && ++refusal_count_ % kMaxRefusalCount == 0) {
    tasks_.spawn(follow_in_background(find_held_top(directory)));
  }
  return false;
}

void MetadataGrants::set_parent(Record& record, InodeId parent) {
  if (record.is_parent_current && record.parent == parent) return;
  clear_parent(record);
  record.parent = parent;
  record.is_parent_current = true;
  if (S_ISDIR(record.attributes.mode)) subdirectories_.emplace(parent, record.attributes.inode);
}

void MetadataGrants::clear_parent(Record& record) {
  record.is_parent_current = false;
  if (S_ISDIR(record.attributes.mode))
    subdirectories_.erase({record.parent, record.attributes.inode});
}

bool MetadataGrants::has_subdirectory(InodeId directory) const {
  const auto child = subdirectories_.lower_bound({directory, {}});
  return child != subdirectories_.end() && child->first == directory;
}

bool MetadataGrants::try_release_path(InodeId directory) {
  return find_held_top(directory) == client_.get_directory_watcher().get_root() ||
         try_end_tree_attributes(directory);
}

// Ends the attributes of `top` and of all held directories below it.
bool MetadataGrants::try_end_tree_attributes(InodeId top) {
  for (std::vector<InodeId> directories{top}; !directories.empty();) {
    const InodeId directory = directories.back();
    directories.pop_back();
    if (Record* record = find_record(directory); record && record->has_granted_attributes) {
      if (!try_end_attributes(*record).has_value()) return false;
      record->has_granted_attributes = false;
      record->use_time = runtime_.get_time();
    }
    for (auto child = subdirectories_.lower_bound({directory, {}});
         child != subdirectories_.end() && child->first == directory; ++child) {
      // Under semantics version 1 a move clears no parent, so the parents can form a cycle.
      if (child->second != top) directories.push_back(child->second);
    }
  }
  return true;
}

// A process may have entered it unnoticed, or a directory below it.
void MetadataGrants::hold_until_scan(Record& directory) {
  if (follower_ == nullptr) return;
  unscanned_directories_[directory.attributes.inode] = {
      std::move(directory.hold), directory.attributes.move_count, runtime_.get_time()};
  follower_->request_scan();
}

void MetadataGrants::record_scan(MonotonicTime start_time) {
  absl::erase_if(unscanned_directories_,
                 [&](const auto& entry) { return entry.second.end_time < start_time; });
}

// Returns true if `version` is of a held directory that has moved.
bool MetadataGrants::record_move(const Attributes& version) {
  if (const Record* record = find_record(version.inode)) {
    return version.move_count != record->attributes.move_count;
  }
  const auto entry = unscanned_directories_.find(version.inode);
  return entry != unscanned_directories_.end() &&
         std::exchange(entry->second.move_count, version.move_count) != version.move_count;
}

}  // namespace quorumfs::mount
