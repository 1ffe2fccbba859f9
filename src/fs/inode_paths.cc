#include "fs/inode_paths.h"

#include "fs/directory_entries.h"
#include "fs/path_resolution.h"

namespace quorumfs::fs {
namespace {

Result<std::string> read_path(Reader& reader, const Link& last_link) {
  std::vector<Link> links = {last_link};
  QFS_TRY(visit_ancestors(reader, last_link.directory, [&](const Inode& ancestor) {
    if (ancestor.id != kRootInode) links.push_back(ancestor.primary_link);
    return true;
  }));
  std::string path;
  for (; !links.empty(); links.pop_back()) {
    if (const auto entry = find_linked_entry(reader, links.back())) {
      path.append("/").append(entry->name);
    } else {
      reader.report_error(make_error(ErrorCode::corruption,
                                     "link has no entry: directory={} offset={}",
                                     links.back().directory, links.back().entry_offset));
    }
  }
  return path;
}

}  // namespace

btree::KeyRange get_inode_key_range() { return make_key_range(KeySpace::inode, KeySpace::inode); }

std::optional<InodeId> decode_inode_key(std::string_view key) {
  const auto inode = parse_key(key).read_integer<InodeId>();
  if (key != make_key(inode, InodePart::attributes)) return std::nullopt;
  return inode;
}

Result<InodePaths> read_inode_paths(btree::RecordSource& source, InodeId inode,
                                    size_t max_path_count) {
  Reader reader(source);
  const Result<Inode> file = reader.get_inode(inode);
  QFS_TRY(reader.get_status());
  InodePaths result{QFS_TRY(file).get_attributes()};
  if (file->is_orphan() || max_path_count == 0) return result;
  result.paths.push_back(inode == kRootInode ? "/"
                                             : QFS_TRY(read_path(reader, file->primary_link)));
  for (const Link& link : list_secondary_links(reader, *file, max_path_count - 1)) {
    result.paths.push_back(QFS_TRY(read_path(reader, link)));
  }
  QFS_TRY(reader.get_status());
  return result;
}

}  // namespace quorumfs::fs
