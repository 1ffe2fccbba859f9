#include "mount/operations/special_files.h"

#include <sys/stat.h>

namespace quorumfs::mount {

void SpecialFiles::record_reply(const Attributes& file, uint64_t reference_count) {
  if (S_ISREG(file.mode) || S_ISDIR(file.mode) || S_ISLNK(file.mode)) return;
  Entry& entry = entries_[file.inode];
  entry.attributes = file;
  entry.reference_count += reference_count;
}

void SpecialFiles::remove_references(InodeId inode, uint64_t reference_count) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  if (entry->second.reference_count <= reference_count) return entries_.erase(entry);
  entry->second.reference_count -= reference_count;
}

Result<Attributes> SpecialFiles::get_reclaimed_file(InodeId inode) const {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return ErrorCode::stale_inode;
  Attributes file = entry->second.attributes;
  file.link_count = 0;
  return file;
}

// The kernel has checked the caller, and the reply records the result.
Result<Attributes> SpecialFiles::update_reclaimed_file(const operation::SetAttributes& update,
                                                       WallTime now) const {
  Attributes file = QFS_TRY(get_reclaimed_file(update.location.base));
  if (update.mode) file.mode = (file.mode & S_IFMT) | *update.mode;
  file.uid = update.uid.value_or(file.uid);
  file.gid = update.gid.value_or(file.gid);
  const auto get_time = [now](const auto& time) {
    const auto* value = std::get_if<WallTime>(&time);
    return value != nullptr ? *value : now;
  };
  if (update.access_time) file.access_time = get_time(*update.access_time);
  if (update.modify_time) file.modify_time = get_time(*update.modify_time);
  file.change_time = now;
  return file;
}

}  // namespace quorumfs::mount
