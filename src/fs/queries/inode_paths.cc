#include "fs/queries/inode_paths.h"

#include "fs/operations/directory_entries.h"

namespace quorumfs::fs {

std::vector<Link> list_links(Reader& reader, const Inode& inode) {
  if (inode.is_orphan()) return {};
  std::vector<Link> links = list_secondary_links(reader, inode, inode.link_count);
  links.insert(std::ranges::lower_bound(links, inode.primary_link), inode.primary_link);
  return links;
}

Result<std::string> read_link_path(Reader& reader, const Link& link) {
  std::vector<std::string_view> names;
  size_t path_size = 0;
  for (Link current = link; current.directory != InodeId{};
       current = QFS_TRY(reader.get_inode(current.directory)).primary_link) {
    const std::optional<StoredEntry> entry = find_linked_entry(reader, current);
    if (!entry) {
      return make_error(ErrorCode::corruption, "link has no entry: directory={} offset={}",
                        current.directory, current.entry_offset);
    }
    path_size += names.emplace_back(entry->name).size() + 1;
    if (path_size > kMaxLinkPathSize) {
      return make_error(ErrorCode::name_too_long, "path is too long: directory={} limit={}",
                        link.directory, kMaxLinkPathSize);
    }
  }
  return fmt::format("/{}", fmt::join(names.rbegin(), names.rend(), "/"));
}

}  // namespace quorumfs::fs
