#include <dirent.h>

#include "mount/operations/grant_operations.h"
#include "mount/operations/operations.h"
#include "mount/operations/snapshot_list.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kDotOffset = 1;
constexpr uint64_t kDotDotOffset = 2;
// Set in the handle of a directory with `small_offsets`. It is the bit below the generation.
constexpr uint64_t kSmallOffsetsFlag = get_handle_base(1) >> 1;

// Returns true if the directory's page can continue a listing at `offset`. Offset zero always needs
// a new page, so that rewinddir shows the current entries.
bool has_page_for(const OpenDirectory& directory, uint64_t offset) {
  if (!directory.page || offset == 0 || offset < directory.page_offset) return false;
  const DirectoryPage& page = *directory.page;
  return page.is_last || (!page.entries.empty() && offset < page.entries.back().offset);
}

SavedListing& get_saved_listing(MountState& mount, uint64_t handle) {
  return (*mount.saved_listings)[handle % mount.saved_listings->size()];
}

// Returns a handle whose SavedListing no open directory uses, of any generation, unless all are
// used.
uint64_t add_directory(MountState& mount, std::unique_ptr<OpenDirectory> directory) {
  for (size_t index = 0; index < mount.saved_listings->size(); ++index) {
    if (get_saved_listing(mount, mount.directories.get_next_handle()).handle == 0) break;
    mount.directories.skip_handle();
  }
  const uint64_t flags = directory->small_offsets ? kSmallOffsetsFlag : 0;
  const uint64_t handle = mount.directories.add_object(std::move(directory), flags);
  get_saved_listing(mount, handle) = {.handle = handle};
  return handle;
}

// Only a caller that may search the directory gets attributes.
Task<Result<DirectoryPage>> fetch_page(Request& request, OpenDirectory& directory, uint64_t offset,
                                       bool includes_attributes) {
  if (request.node.is_snapshot_list()) return list_snapshots(request);
  const bool needs_groups = includes_attributes && !request.is_access_certain(X_OK);
  return request.mount.client.read_directory(
      needs_groups ? request.get_caller() : request.get_minimal_caller(),
      {.location = request.node.get_location(),
       .after_offset = offset > kDotDotOffset ? offset : 0,
       .includes_attributes = includes_attributes,
       .is_open = true},
      directory.view);
}

// Returns what a lookup of `entry` would, if the kernel may cache that, and else a node ID of zero.
// A name that needs an alias or moves a directory is left to a lookup.
fuse_entry_out describe_entry(Request& request, const DirectoryEntry& entry) {
  if (!entry.attributes) return {};
  const Node child = make_node(request.node, *entry.attributes);
  if (request.node.has_cacheable_entries)
    return make_entry_reply(request, child, *entry.attributes);
  MountState& mount = request.mount;
  if (request.find_grants() == nullptr || mount.assigned_entries.find_any_node(entry.inode) ||
      (S_ISDIR(entry.file_type) &&
       mount.cached_directories.may_move_entry(entry.inode, request.node, entry.name))) {
    return {};
  }
  const MetadataGrants::Grant grant = mount.grants->grant_listed_entry(
      request.upcall, request.node.inode, entry.name, *entry.attributes);
  if (!grant.has_entry) return {};
  fuse_entry_out reply = make_counted_entry_reply(request, child, *entry.attributes, entry.name);
  if (reply.attr.size == entry.attributes->size) apply_grant(grant, reply);
  return reply;
}

// Returns false if the entry does not fit in `max_size`.
bool append_entry(std::string& output, size_t max_size, Request& request, OpenDirectory& directory,
                  const DirectoryEntry& entry, bool is_plus) {
  const size_t end = output.size() + (is_plus ? sizeof(fuse_entry_out) : 0) +
                     FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
  if (end > max_size) return false;
  if (is_plus) output.append(get_reply_bytes(describe_entry(request, entry)));
  const fuse_dirent header{.ino = get_listed_node(request.node, entry).get_inode_number(),
                           .off = directory.small_offsets
                                      ? directory.small_offsets->add_offset(entry.offset)
                                      : entry.offset,
                           .namelen = static_cast<uint32_t>(entry.name.size()),
                           .type = IFTODT(entry.file_type)};
  output.append(reinterpret_cast<const char*>(&header), FUSE_NAME_OFFSET).append(entry.name);
  output.resize(end);
  return true;
}

}  // namespace

Task<Result<fuse_open_out>> open_directory(Request& request, fuse_file_info /*info*/) {
  QFS_CO_TRY(co_await check_directory_walk(request));
  if (!request.node.is_snapshot_list() && !request.is_access_certain(R_OK)) {
    QFS_CO_TRY(co_await request.mount.client.check_access(request.get_caller(), request.node.inode,
                                                          R_OK, request.node.view_txid));
  }
  auto directory = std::make_unique<OpenDirectory>(client::ListingView{request.node.view_txid});
  if (co_await is_in_32_bit_open(request.mount.runtime, request.context.pid)) {
    directory->small_offsets.emplace();
  }
  // The kernel shares a cached listing, with its offsets, between all open directories.
  const uint32_t flags = CacheOwner::keeps_contents(request.node) && !directory->small_offsets
                             ? FOPEN_CACHE_DIR | FOPEN_KEEP_CACHE
                             : 0;
  co_return fuse_open_out{add_directory(request.mount, std::move(directory)), flags};
}

// An offset is a hash of a name, so it needs no state. Small offsets are lost.
void restore_directory(MountState& mount, const Node& node, uint64_t handle) {
  auto directory = std::make_unique<OpenDirectory>(client::ListingView{node.view_txid});
  const SavedListing& saved = get_saved_listing(mount, handle);
  if (node.is_live()) {
    directory->view.change_time = saved.handle == handle ? saved.change_time : WallTime();
  }
  // A caller that has all entries needs only the end, whether or not the directory has changed.
  if (saved.handle == handle && saved.end_offset != 0) {
    directory->page = DirectoryPage{.is_last = true};
    directory->page_offset = saved.end_offset;
  }
  if ((handle & kSmallOffsetsFlag) != 0) {
    directory->small_offsets.emplace();
    directory->has_lost_offsets = true;
  }
  mount.directories.restore_object(handle, std::move(directory));
}

// Also answers READDIRPLUS. The kernel sends one such request at a time for each open directory.
Task<Result<std::string>> read_directory(Request& request, size_t size, uint64_t offset,
                                         fuse_file_info info) {
  OpenDirectory& directory = request.mount.directories.get_object(info.fh);
  if (directory.has_lost_offsets && offset != 0) {
    co_return make_error(ErrorCode::io_error,
                         "cannot continue a 32-bit listing after a restart: inode={} offset={}",
                         request.node.inode, offset);
  }
  directory.has_lost_offsets = false;
  if (directory.small_offsets) offset = directory.small_offsets->get_stored_offset(offset);
  const bool is_plus = request.get_header().opcode == FUSE_READDIRPLUS;
  if (offset == 0 && request.find_grants() != nullptr) {
    directory.needs_attributes = request.mount.listings.record_listing(
        request.context.pid, request.node.inode, request.mount.runtime.get_time());
  }
  if (!has_page_for(directory, offset)) {
    DirectoryPage page = QFS_CO_TRY(convert_stale_directory(
        co_await fetch_page(request, directory, offset, is_plus && directory.needs_attributes)));
    page.entries.insert(page.entries.begin(), {{".", kDotOffset, page.directory, S_IFDIR},
                                               {"..", kDotDotOffset, page.parent, S_IFDIR}});
    const uint64_t end_offset = page.is_last ? std::max(offset, page.entries.back().offset) : 0;
    directory.page = std::move(page);
    directory.page_offset = offset;
    get_saved_listing(request.mount, info.fh) = {
        info.fh, directory.view.change_time.value_or(WallTime()), end_offset};
  }
  directory.renewer.record_read(request.mount.client, directory.view);
  const std::vector<DirectoryEntry>& entries = directory.page->entries;
  std::string output;
  auto entry = std::ranges::upper_bound(entries, offset, {}, &DirectoryEntry::offset);
  while (entry != entries.end() && append_entry(output, size, request, directory, *entry, is_plus))
    ++entry;
  co_return output;
}

Task<Status> release_directory(Request& request, fuse_file_info info) {
  request.mount.directories.take_object(info.fh);
  SavedListing& saved = get_saved_listing(request.mount, info.fh);
  if (saved.handle == info.fh) saved = {};
  co_return {};
}

}  // namespace quorumfs::mount
