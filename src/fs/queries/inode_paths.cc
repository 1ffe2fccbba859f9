#include "fs/queries/inode_paths.h"

#include "fs/operations/directory_entries.h"
#include "protocol/abbreviated_path.h"

namespace quorumfs::fs {

Result<PathSegment> read_link_path(Reader& reader, Link link) {
  std::vector<std::string_view> names;
  for (size_t path_size = 0; link.directory != InodeId{};
       link = QFS_TRY(reader.get_inode(link.directory)).primary_link) {
    const std::optional<StoredEntry> entry = find_linked_entry(reader, link);
    if (!entry) {
      return make_error(ErrorCode::corruption, "link has no entry: directory={} offset={}",
                        link.directory, link.entry_offset);
    }
    path_size += entry->name.size() + 1;
    if (path_size > kMaxChangePathSize) break;
    names.push_back(entry->name);
  }
  return PathSegment{fmt::format("/{}", fmt::join(names.rbegin(), names.rend(), "/")), link};
}

}  // namespace quorumfs::fs
