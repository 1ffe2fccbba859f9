#include "mount/operations/snapshot_list.h"

#include <fmt/chrono.h>

#include <span>

namespace quorumfs::mount {
namespace {

constexpr uint64_t kFirstEntryOffset = 16;

Task<Result<Attributes>> get_anchor_attributes(Request& request, Txid view_txid) {
  return request.mount.client.query({}, query::GetAttributes{request.node.get_location()},
                                    view_txid);
}

// Returns the index of the oldest snapshot that contains the anchor. All later ones do too.
Task<Result<size_t>> find_first_snapshot(Request& request,
                                         const std::vector<SnapshotInfo>& snapshots) {
  size_t begin = 0;
  for (size_t end = snapshots.size(); begin < end;) {
    const size_t middle = (begin + end) / 2;
    const auto attributes = co_await get_anchor_attributes(request, snapshots[middle].txid);
    if (attributes.has_error(ErrorCode::stale_inode)) {
      begin = middle + 1;
    } else if (attributes || attributes.has_error(ErrorCode::txid_not_covered)) {
      end = middle;
    } else {
      co_return attributes.error();
    }
  }
  co_return begin;
}

// Gives the snapshots the names that Samba's shadow_copy2 module expects. Of those created in one
// second it keeps the oldest, so that a new snapshot never takes over a name.
std::vector<SnapshotInfo> rename_by_time(const std::vector<SnapshotInfo>& snapshots) {
  std::vector<SnapshotInfo> renamed;
  std::set<time_t> times;
  for (const SnapshotInfo& snapshot : snapshots) {
    const time_t time = snapshot.create_time.time_since_epoch() / 1s;
    if (!times.insert(time).second) continue;
    renamed.push_back({fmt::format("@GMT-{:%Y.%m.%d-%H.%M.%S}", fmt::gmtime(time)), snapshot.txid});
  }
  return renamed;
}

Task<Result<std::vector<SnapshotInfo>>> fetch_snapshots(client::Client& client,
                                                        bool uses_time_names) {
  auto snapshots = QFS_CO_TRY(co_await client.query({}, query::ListSnapshots{}));
  co_return uses_time_names ? rename_by_time(snapshots) : std::move(snapshots);
}

}  // namespace

Task<Result<Txid>> find_snapshot(client::Client& client, std::string_view name,
                                 bool uses_time_names) {
  const auto snapshots = QFS_CO_TRY(co_await fetch_snapshots(client, uses_time_names));
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotInfo::name);
  if (snapshot == snapshots.end()) {
    co_return make_error(ErrorCode::not_found, "no snapshot is named '{}'", name);
  }
  co_return snapshot->txid;
}

Attributes make_snapshot_list_attributes(Attributes anchor_attributes) {
  anchor_attributes.mode = S_IFDIR | 0555;
  anchor_attributes.link_count = 1;  // Tells find(1) that the subdirectories are not counted.
  return anchor_attributes;
}

EntryTask look_up_snapshot_list(Request& request) {
  const Attributes anchor = QFS_CO_TRY(convert_stale_directory(
      co_await request.run_query(query::GetAttributes{request.node.get_location(), X_OK})));
  co_return make_entry_reply(request, {.inode = anchor.inode, .anchor = anchor.inode},
                             make_snapshot_list_attributes(anchor));
}

EntryTask look_up_snapshot(Request& request, const char* name) {
  Node view = request.node;
  if (name == kSnapshotsByTimeName && !view.uses_time_names) {
    view.uses_time_names = true;
  } else {
    view.view_txid =
        QFS_CO_TRY(co_await find_snapshot(request.mount.client, name, view.uses_time_names));
  }
  Attributes attributes =
      QFS_CO_TRY(convert_stale_directory(co_await get_anchor_attributes(request, view.view_txid)));
  if (view.is_snapshot_list()) attributes = make_snapshot_list_attributes(attributes);
  co_return make_entry_reply(request, make_node(view, attributes), attributes);
}

Node get_listed_node(const Node& directory, const DirectoryEntry& entry) {
  Node node = directory.with_inode(entry.inode);
  const bool is_parent = entry.name == "..";
  if (directory.is_snapshot_list() && entry.offset >= kFirstEntryOffset) {
    node.view_txid = entry.offset - kFirstEntryOffset;
  } else if (is_parent && directory.is_snapshot_list()) {
    node = {.inode = directory.anchor,
            .anchor = directory.uses_time_names ? directory.anchor : InodeId{}};
  } else if (is_parent && directory.inode == directory.anchor) {
    node.inode = directory.anchor;
    node.view_txid = 0;
  }
  return node;
}

Task<Result<DirectoryPage>> list_snapshots(Request& request) {
  const auto snapshots =
      QFS_CO_TRY(co_await fetch_snapshots(request.mount.client, request.node.uses_time_names));
  const size_t first_index = QFS_CO_TRY(co_await find_first_snapshot(request, snapshots));
  const InodeId anchor = request.node.anchor;
  DirectoryPage page{.directory = anchor, .parent = anchor, .is_last = true};
  for (const SnapshotInfo& snapshot : std::span(snapshots).subspan(first_index)) {
    page.entries.push_back({snapshot.name, kFirstEntryOffset + snapshot.txid, anchor, S_IFDIR});
  }
  co_return page;
}

}  // namespace quorumfs::mount
