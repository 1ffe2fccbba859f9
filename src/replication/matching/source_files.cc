#include "replication/matching/source_files.h"

#include "fs/schema/confined_tree.h"
#include "fs/schema/extents.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"

namespace quorumfs::replication {
namespace {

constexpr size_t kMaxExtentCount = 128;
constexpr uint64_t kMaxTotalChunkSize = 16 * kMiB;

Status check_source(fs::Reader& reader, const WriteOrigin& origin, const fs::Inode& file) {
  if (!file.is_regular() || file.is_orphan()) return ErrorCode::not_found;
  // A squashed reader of the new file would learn from its extents that the source has these bytes.
  if ((fs::read_squashed_access(reader, file) & R_OK) == 0) return ErrorCode::access_denied;
  Caller caller = origin.destination.caller;
  caller.is_checked_by_host = false;  // The host has checked only the destination.
  QFS_TRY(fs::check_access(reader, caller, file, R_OK));
  const InodeId root = fs::ConfinedTree(reader, caller).get_root();
  bool is_reachable = false;
  QFS_TRY(fs::visit_ancestors(reader, file.get_parent(), [&](const fs::Inode& directory) {
    if (!fs::check_access(reader, caller, directory, X_OK)) return false;
    is_reachable = directory.id == root;
    return !is_reachable;
  }));
  return is_reachable ? Status() : ErrorCode::access_denied;
}

}  // namespace

Result<std::vector<SourceExtent>> list_source_extents(btree::RecordSource& source,
                                                      const WriteOrigin& origin, InodeId file,
                                                      uint64_t begin, uint64_t end) {
  fs::Reader reader(source);
  const fs::Inode inode = QFS_TRY(reader.get_inode(file));
  QFS_TRY(check_source(reader, origin, inode));
  const fs::PunchList punches = fs::read_pending_punches(reader, inode);
  std::vector<SourceExtent> extents;
  uint64_t total_size = 0;
  for (const fs::Extent& extent :
       fs::list_extent_records(reader, inode, begin, end, kMaxExtentCount)) {
    const ChunkRange* range = extent.get_chunk_range();
    if (range == nullptr || fs::is_extent_hidden(extent, punches)) continue;
    const auto has_chunk = [&](const SourceExtent& other) {
      return other.range.chunk == range->chunk;
    };
    if (std::ranges::none_of(extents, has_chunk)) total_size += range->chunk.logical_size;
    if (total_size > kMaxTotalChunkSize) break;
    extents.push_back({file, extent.get_begin(), *range});
  }
  QFS_TRY(reader.get_status());
  return extents;
}

}  // namespace quorumfs::replication
