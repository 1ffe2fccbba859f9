#include "fs/queries/query.h"

#include <absl/container/flat_hash_set.h>
#include <dirent.h>

#include "base/one_of.h"
#include "fs/operations/directory_entries.h"
#include "fs/operations/link_attribution.h"
#include "fs/operations/locks.h"
#include "fs/operations/mutation_checks.h"
#include "fs/operations/quotas.h"
#include "fs/operations/replacements.h"
#include "fs/operations/totals.h"
#include "fs/operations/xattrs.h"
#include "fs/queries/chunk_sharing.h"
#include "fs/queries/fetched_inodes.h"
#include "fs/queries/subtree_records.h"
#include "fs/schema/confined_tree.h"
#include "fs/schema/extents.h"
#include "fs/schema/path_resolution.h"
#include "fs/schema/permissions.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxRecallCount = 4096;
constexpr size_t kMaxPageNameBytes = 512 * kKiB;

Status check_inode_count(size_t inode_count) {
  if (inode_count <= kMaxListedInodeCount) return {};
  return make_error(ErrorCode::invalid_argument, "limit exceeded: inode_count={} limit={}",
                    inode_count, kMaxListedInodeCount);
}

// A confined credential may send only these. Each reaches files only through resolve_location or
// ConfinedTree.
template <typename T>
concept ConfinedQuery =
    OneOf<T, query::GetAttributes, query::ListDirectory, query::ReadFile, query::ReadSymlink,
          query::SeekExtent, query::GetXattr, query::ListXattrs, query::FindRealName,
          query::TestLock, query::ListSnapshots, query::GetVolumeUsage, query::GetDirectoryTotals,
          query::ListAttributes, query::ListPositions, query::FetchInodes, query::ListReplacements,
          query::DigestExtents, query::ReadSubtree, query::GetSpaceUsage>;

// A visitor of Query.
class QueryRunner {
 public:
  QueryRunner(Reader& reader, const Caller& caller, const SessionClaim& claim)
      : reader_(reader), caller_(caller), claim_(claim) {}

  Result<Attributes> operator()(const query::GetAttributes& query) {
    const Inode inode = QFS_TRY(resolve_visible_location(reader_, caller_, query.location));
    QFS_TRY(check_access(reader_, caller_, inode, query.access_mask));
    return inode.get_attributes();
  }

  Result<std::vector<std::optional<Attributes>>> operator()(const query::ListAttributes& query) {
    QFS_TRY(check_inode_count(query.inodes.size()));
    std::vector<std::optional<Attributes>> files;
    ConfinedTree tree(reader_, caller_);
    for (const InodeId id : query.inodes) {
      const Result<Inode> inode = tree.get_inode(id);
      files.push_back(inode ? std::optional(inode->get_attributes()) : std::nullopt);
    }
    return files;
  }

  Result<std::vector<FetchedInode>> operator()(const query::FetchInodes& query) {
    return fetch_inodes(reader_, caller_, query);
  }

  Result<std::vector<DirectoryPosition>> operator()(const query::ListPositions& query) {
    QFS_TRY(check_inode_count(query.directories.size()));
    std::vector<DirectoryPosition> positions;
    absl::flat_hash_set<InodeId> listed_directories;
    ConfinedTree tree(reader_, caller_);
    for (const InodeId id : query.directories) {
      const Result<Inode> start = tree.get_inode(id);
      if (!start || !start->is_directory() || start->is_orphan() ||
          !check_descriptor(*start, X_OK)) {
        continue;
      }
      QFS_TRY(visit_ancestors(reader_, id, [&](const Inode& directory) {
        if (positions.size() == kMaxPositionCount) return false;
        if (!listed_directories.insert(directory.id).second) return false;
        const auto entry = directory.id == kRootInode
                               ? std::nullopt
                               : find_linked_entry(reader_, directory.primary_link);
        positions.push_back({directory.get_parent(), std::string(entry ? entry->name : ""),
                             directory.get_attributes()});
        return directory.id != tree.get_root();
      }));
    }
    return positions;
  }

  Result<DirectoryPage> operator()(const query::ListDirectory& query) {
    const Inode inode = QFS_TRY(resolve_directory(query.location, query.is_open ? F_OK : R_OK));
    if (query.is_open) QFS_TRY(check_descriptor(inode, R_OK));
    const size_t max_count = std::clamp<uint32_t>(query.max_entry_count, 1, kMaxDirectoryPageSize);
    DirectoryPage page{.directory = inode.id,
                       .parent = inode.id == kRootInode ? kRootInode : inode.get_parent(),
                       .is_last = true,
                       .change_time = inode.change_time};
    page.entries.reserve(std::min(max_count, inode.directory->entry_count));
    size_t name_bytes = 0;
    scan_entries(
        reader_, inode.id, query.after_offset, [&](uint64_t offset, const StoredEntry& entry) {
          name_bytes += entry.name.size();
          page.is_last = page.entries.size() < max_count && name_bytes <= kMaxPageNameBytes;
          if (!page.is_last) return false;
          const uint32_t file_type = DTTOIF(entry.file_type);
          page.entries.push_back({std::string(entry.name), offset, entry.inode, file_type});
          return true;
        });
    if (query.includes_attributes && check_access(reader_, caller_, inode, X_OK))
      attach_attributes(page);
    return page;
  }

  Result<FileContents> operator()(const query::ReadFile& query) {
    const Inode file = QFS_TRY(resolve_inode(query.location));
    QFS_TRY(check_data_access(reader_, caller_, file, R_OK,
                              query.is_open ? std::optional(find_session(file)) : std::nullopt));
    const uint64_t begin = std::min(query.offset, file.size);
    const uint64_t end = begin + std::min(query.size, file.size - begin);
    const ExtentMap map =
        read_extent_map(reader_, file, begin, end, kMaxExtentCount, caller_.is_restricted());
    FileContents contents{.attributes = file.get_attributes(), .end_offset = map.end};
    contents.extents.reserve(map.extents.size());
    for (const Extent& extent : map.extents) contents.extents.push_back(to_file_extent(extent));
    return contents;
  }

  Result<std::string> operator()(const query::ReadSymlink& query) {
    const Inode inode = QFS_TRY(resolve_inode(query.location));
    if (!S_ISLNK(inode.mode)) return ErrorCode::invalid_argument;
    return reader_.find_blob(make_key(inode.id, InodePart::symlink)).value_or("");
  }

  Result<uint64_t> operator()(const query::SeekExtent& query) {
    const Inode file = QFS_TRY(resolve_inode(query.location));
    QFS_TRY(check_data_access(reader_, caller_, file, R_OK | W_OK, find_session(file)));
    return seek_extent(reader_, file, query.offset, query.seeks_hole);
  }

  Result<std::string> operator()(const query::GetXattr& query) {
    return read_xattr(reader_, caller_, QFS_TRY(resolve_inode(query.location)), query.name);
  }

  Result<std::vector<std::string>> operator()(const query::ListXattrs& query) {
    return list_xattrs(reader_, caller_, QFS_TRY(resolve_inode(query.location)));
  }

  Result<std::string> operator()(const query::FindRealName& query) {
    const Inode directory = QFS_TRY(resolve_directory(query.directory, X_OK));
    if (query.name.size() > kMaxNameSize) return ErrorCode::name_too_long;
    return find_real_name(reader_, directory, query.name);
  }

  Result<std::vector<Replacement>> operator()(const query::ListReplacements& query) {
    if (caller_.is_restricted()) {
      QFS_TRY(check_descriptor(QFS_TRY(resolve_inode({query.file})), R_OK | W_OK));
    }
    return query.is_revoked ? read_revoked_replacements(reader_, query.file)
                            : read_replacements(reader_, query.file);
  }

  Result<FileLock> operator()(const query::TestLock& query) {
    if (caller_.is_restricted()) {
      QFS_TRY(check_descriptor(QFS_TRY(resolve_inode({query.inode})), R_OK | W_OK));
    }
    return find_conflicting_lock(reader_, query.inode, query.session, query.lock)
        .value_or(FileLock{.family = query.lock.family});
  }

  Result<std::vector<SnapshotInfo>> operator()(const query::ListSnapshots& query) {
    auto snapshots = reader_.list_values<SnapshotInfo>(KeySpace::snapshot);
    std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) {
      return snapshot.expiry_time && !query.includes_temporary;
    });
    if (caller_.confinement) {
      for (SnapshotInfo& snapshot : snapshots) snapshot.origin.clear();
    }
    return snapshots;
  }

  Result<std::vector<SnapshotSchedule>> operator()(const query::ListSnapshotSchedules&) {
    return reader_.list_values<SnapshotSchedule>(KeySpace::snapshot_schedule);
  }

  Result<std::vector<uint64_t>> operator()(const query::ListRevocations& query) {
    std::vector<uint64_t> serial_numbers;
    const Key prefix(KeySpace::revocation);
    reader_.scan_prefix(
        prefix, Key(prefix, query.first_index), [&](KeyParser, std::string_view value) {
          serial_numbers.push_back(reader_.decode_value<uint64_t>(value).value_or(0));
          return true;
        });
    return serial_numbers;
  }

  // list_changes answers it for a snapshot.
  Result<ChangePage> operator()(const query::ListChanges&) {
    return make_error(ErrorCode::invalid_argument, "the target of a diff must be a snapshot");
  }

  Result<std::vector<std::optional<Digest>>> operator()(const query::DigestExtents& query) {
    return digest_extents(reader_, caller_, query);
  }

  Result<SubtreeRecords> operator()(const query::ReadSubtree& query) {
    return read_subtree(reader_, caller_, claim_, query);
  }

  Result<std::vector<uint64_t>> operator()(const query::CountChunkReferences& query) {
    return count_chunk_references(reader_, query);
  }

  Result<SegmentUserPage> operator()(const query::ListSegmentUsers& query) {
    return list_segment_users(reader_, query);
  }

  Result<VolumeUsage> operator()(const query::GetVolumeUsage& query) {
    const Volume volume = reader_.read_volume();
    if (caller_.confinement) return compute_confined_usage(volume);
    const uint64_t reclaimable_bytes =
        query.measures_orphans
            ? QFS_TRY(measure_orphans(reader_))
            : std::min(volume.orphan_bytes, volume.live_chunk_bytes + volume.inline_bytes);
    return VolumeUsage{
        .capacity_bytes = volume.capacity_bytes,
        .live_bytes = volume.get_used_bytes() - volume.dead_chunk_bytes - reclaimable_bytes,
        .snapshot_bytes = volume.dead_chunk_bytes,
        .reclaimable_bytes = reclaimable_bytes,
        .inode_count = volume.inode_count};
  }

  Result<SpaceUsage> operator()(const query::GetSpaceUsage& query) {
    SpaceUsage usage{QFS_TRY((*this)(query::GetVolumeUsage{}))};
    if (reader_.read_volume().quota_count == 0) return usage;
    const Result<Inode> inode = resolve_inode(query.location);
    if (!inode || inode->is_orphan()) return usage;
    const InodeId start = inode->is_directory() ? inode->id : inode->get_parent();
    QFS_TRY(visit_ancestors(reader_, start, [&](const Inode& directory) {
      if (directory.directory->has_quota) narrow_room(read_quota(reader_, directory.id), usage);
      return true;
    }));
    return usage;
  }

  Result<std::vector<InodeId>> operator()(const query::ListParents& query) {
    QFS_TRY(check_inode_count(query.inodes.size()));
    std::vector<InodeId> parents(query.inodes.size());
    for (size_t index = 0; index < parents.size(); ++index) {
      if (const Result<Inode> inode = reader_.get_inode(query.inodes[index]))
        parents[index] = inode->is_directory() ? inode->id : inode->get_parent();
    }
    return parents;
  }

  Result<DirectoryTotals> operator()(const query::GetDirectoryTotals& query) {
    const InodeId directory = QFS_TRY(resolve_directory(query.location, R_OK)).id;
    const Totals totals = QFS_TRY(compute_attributed_totals(reader_, directory));
    const Quota quota = read_quota(reader_, directory);
    return DirectoryTotals{.byte_count = static_cast<uint64_t>(get_total_size(totals)),
                           .file_count = static_cast<uint64_t>(totals.file_count),
                           .directory_count = static_cast<uint64_t>(totals.directory_count),
                           .last_change_txid = totals.last_change_txid,
                           .max_bytes = quota.max_bytes,
                           .max_file_count = quota.max_file_count,
                           .byte_count_high = static_cast<uint64_t>(get_total_size(totals) >> 64)};
  }

  Result<std::string> operator()(const query::GetSealKey&) {
    return reader_.find_value<std::string>(Key(KeySpace::seal_key)).value_or("");
  }

 private:
  // Shows the totals of the credential's directory, and of the volume only the free space.
  Result<VolumeUsage> compute_confined_usage(const Volume& volume) {
    const InodeId root = ConfinedTree(reader_, caller_).get_root();
    if (root == InodeId{}) return ErrorCode::stale_inode;
    const Totals totals = QFS_TRY(compute_attributed_totals(reader_, root));
    const auto size =
        static_cast<uint64_t>(std::min<__uint128_t>(get_total_size(totals), INT64_MAX));
    const uint64_t free_bytes =
        volume.capacity_bytes - std::min(volume.capacity_bytes, volume.get_used_bytes());
    return VolumeUsage{
        .capacity_bytes = volume.capacity_bytes == 0 ? 0 : size + free_bytes,
        .live_bytes = size,
        .inode_count = static_cast<uint64_t>(totals.file_count + totals.directory_count) + 1};
  }

  Result<Inode> resolve_inode(const Location& location) {
    return resolve_location(reader_, caller_, location);
  }

  Result<Inode> resolve_directory(const Location& location, uint32_t access_mask) {
    const Inode inode = QFS_TRY(resolve_inode(location));
    if (!inode.is_directory()) return ErrorCode::not_directory;
    QFS_TRY(check_access(reader_, caller_, inode, access_mask));
    return inode;
  }

  // Returns the claimed session if it can affect the access to `file` and is the client's own.
  SessionId find_session(const Inode& file) {
    const bool has_revocation = file.get_revocation_txid(R_OK | W_OK) != 0;
    if (!caller_.is_squashed || !has_revocation || claim_.session == SessionId{}) return {};
    const std::optional<Session> session = reader_.find_session(claim_.session);
    return session && session->owner == claim_.owner ? claim_.session : SessionId{};
  }

  Status check_descriptor(const Inode& file, uint32_t access_mask) {
    return check_open_access(reader_, caller_, find_session(file), file, access_mask);
  }

  void attach_attributes(DirectoryPage& page) {
    for (DirectoryEntry& entry : page.entries) {
      if (const auto inode = reader_.get_inode(entry.inode)) {
        entry.attributes = inode->get_attributes();
      }
    }
  }

  Reader& reader_;
  const Caller& caller_;
  const SessionClaim& claim_;
};

}  // namespace

bool is_confined_query(const Query& query) {
  return std::visit([]<typename T>(const T&) { return ConfinedQuery<T>; }, query);
}

Result<QueryAnswer> run_query(btree::RecordSource& source, const Caller& caller, const Query& query,
                              PathCache* path_cache, const SessionClaim& claim) {
  QFS_TRY(validate_caller(caller));
  Reader reader(source, path_cache, source.get_txid());
  return std::visit(
      [&]<typename T>(const T& alternative) -> Result<QueryAnswer> {
        Result<typename T::Answer> answer = QueryRunner(reader, caller, claim)(alternative);
        QFS_TRY(reader.get_status());
        if (!answer) return std::move(answer.error());
        return QueryAnswer(std::move(*answer));
      },
      query);
}

Result<consensus::AppliedState> read_applied_state(btree::RecordSource& source) {
  Reader reader(source);
  const Volume volume = reader.read_volume();
  consensus::AppliedState state{.position = volume.position, .time = volume.time};
  QFS_TRY(reader.get_status());
  if (const auto blob = reader.find_blob(Key(KeySpace::membership))) {
    state.membership = QFS_TRY(decode<consensus::Membership>(std::string_view(*blob)));
  }
  return state;
}

Result<LeaseRecalls> read_lease_recalls(btree::RecordSource& source, SessionId session) {
  Reader reader(source);
  const std::optional<Session> holder = reader.find_session(session);
  QFS_TRY(reader.get_status());
  LeaseRecalls recalls{.txid = source.get_txid()};
  if (!holder || holder->recall_count == 0) return recalls;
  const Key prefix = make_key(session, SessionPart::recall, holder->lease_epoch);
  reader.scan_prefix(prefix, [&](KeyParser key, std::string_view value) {
    const bool is_file = reader.decode_value<LeaseScope>(value) == LeaseScope::contents;
    (is_file ? recalls.files : recalls.directories).push_back(key.read_integer<InodeId>());
    return recalls.files.size() + recalls.directories.size() < kMaxRecallCount;
  });
  return recalls;
}

}  // namespace quorumfs::fs
