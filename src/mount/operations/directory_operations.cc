#include <dirent.h>

#include "mount/operations/operations.h"
#include "mount/operations/snapshot_list.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kDotOffset = 1;
constexpr uint64_t kDotDotOffset = 2;

// Returns true if the directory's page can continue a listing at `offset`. Offset zero always needs
// a new page, so that rewinddir shows the current entries.
bool has_page_for(const OpenDirectory& directory, uint64_t offset) {
  if (!directory.page || offset == 0 || offset < directory.page_offset) return false;
  const DirectoryPage& page = *directory.page;
  return page.is_last || (!page.entries.empty() && offset < page.entries.back().offset);
}

Task<Result<DirectoryPage>> fetch_page(Request& request, OpenDirectory& directory,
                                       uint64_t offset) {
  if (request.node.is_snapshot_list()) return list_snapshots(request);
  return request.mount.client.read_directory(request.get_minimal_caller(),
                                             {.location = request.node.get_location(),
                                              .after_offset = offset > kDotDotOffset ? offset : 0,
                                              .is_open = true},
                                             directory.view);
}

// Returns false if the entry does not fit in `max_size`.
bool append_entry(std::string& output, size_t max_size, const Node& directory,
                  const DirectoryEntry& entry) {
  const size_t end = output.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
  if (end > max_size) return false;
  const fuse_dirent header{.ino = directory.with_inode(entry.inode).get_inode_number(),
                           .off = entry.offset,
                           .namelen = static_cast<uint32_t>(entry.name.size()),
                           .type = IFTODT(entry.file_type)};
  output.append(reinterpret_cast<const char*>(&header), FUSE_NAME_OFFSET).append(entry.name);
  output.resize(end);
  return true;
}

}  // namespace

Task<Result<fuse_open_out>> open_directory(Request& request, fuse_file_info /*info*/) {
  QFS_CO_TRY(co_await check_access(request, R_OK));
  auto directory = std::make_unique<OpenDirectory>(client::ListingView{request.node.view_txid});
  const uint32_t flags =
      CacheOwner::keeps_contents(request.node) ? FOPEN_CACHE_DIR | FOPEN_KEEP_CACHE : 0;
  co_return fuse_open_out{request.mount.directories.add_object(std::move(directory)), flags};
}

// The kernel sends one READDIR at a time for each open directory.
Task<Result<std::string>> read_directory(Request& request, size_t size, uint64_t offset,
                                         fuse_file_info info) {
  OpenDirectory& directory = request.mount.directories.get_object(info.fh);
  if (!has_page_for(directory, offset)) {
    DirectoryPage page =
        QFS_CO_TRY(convert_stale_directory(co_await fetch_page(request, directory, offset)));
    page.entries.insert(page.entries.begin(), {{".", kDotOffset, page.directory, S_IFDIR},
                                               {"..", kDotDotOffset, page.parent, S_IFDIR}});
    directory.page = std::move(page);
    directory.page_offset = offset;
  }
  const std::vector<DirectoryEntry>& entries = directory.page->entries;
  std::string output;
  auto entry = std::ranges::upper_bound(entries, offset, {}, &DirectoryEntry::offset);
  while (entry != entries.end() && append_entry(output, size, request.node, *entry)) ++entry;
  co_return output;
}

Task<Status> release_directory(Request& request, fuse_file_info info) {
  request.mount.directories.take_object(info.fh);
  co_return {};
}

}  // namespace quorumfs::mount
