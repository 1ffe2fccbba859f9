// The requests of the protocol, and valid examples of them.
#pragma once

#include <sys/stat.h>

#include "chunk/arriving_chunk.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/sealed_range_messages.h"
#include "protocol/small_chunk_messages.h"
#include "replication/cache/fill_messages.h"
#include "replication/chunks/chunk_messages.h"
#include "replication/chunks/chunk_prover.h"
#include "replication/feed/feed_messages.h"
#include "replication/resync/diff_messages.h"

namespace quorumfs {

using AnyRequest = std::variant<
    MutateRequest, QueryRequest, ReadChunkRequest, WaitForRecallsRequest, GetTopologyRequest,
    GetStatusRequest, AddMasterRequest, RemoveMasterRequest, TrustDiskRequest, ScrubRequest,
    GetPeerActivityRequest, replication::StoreChunkRequest, replication::FetchChunkRequest,
    replication::FetchChunkBatchRequest, replication::ProbeChunksRequest,
    replication::GetFeedPositionRequest, replication::PollFeedRequest, replication::FillRequest,
    replication::PinRootRequest, replication::DiffRequest, replication::SplitRangeRequest,
    PingRequest, replication::GetProvenTxidRequest, chunk::ChunkPartMessage,
    replication::FetchRangeRequest, replication::InspectChunksRequest, ReadSmallChunksRequest,
    StageChunkRequest, replication::GetClientLatencyRequest, replication::VerifyChunkRequest,
    ReadSealedRangeRequest>;

// In this order they succeed on an empty volume, apart from those that name an inode number.
inline std::vector<Operation> list_example_operations() {
  using namespace operation;
  const Location directory{.path = "d"};
  const Location file{.path = "d/f"};
  const Location other_file{.path = "g"};
  return {Create{directory, S_IFDIR | 0777},
          Create{{.path = "d/e"}, S_IFDIR | 0755},
          Create{file, S_IFREG | 0666},
          Create{other_file, S_IFREG | 0644},
          Create{.location = {.path = "s"}, .mode = S_IFLNK | 0777, .symlink_target = "d/f"},
          SetQuota{directory, kGiB, 100},
          Write{file, 0},
          Write{file, 1000},
          Allocate{file, 500, 200, true, true},
          CloneRange{file, 0, 100, other_file, 50, 2500},
          Link{file, {.path = "h"}},
          SetXattr{file, "user.a", "value"},
          SetXattr{file, "user.b", "value"},
          CreateSnapshot{"first"},
          RemoveXattr{file, "user.b"},
          SetAttributes{file, 0600, 1, 1, 2000, CurrentTime(), WallTime()},
          SetLock{kRootInode, {.type = LockType::exclusive}},
          Rename{{.path = "d/e"}, {.path = "e"}},
          Rename{other_file, file, RenameMode::exchange},
          CreateSnapshot{"second", 1s},
          Unlink{{.path = "h"}},
          RemoveDirectory{{.path = "e"}},
          DeleteSnapshot{"first"},
          SetSnapshotSchedule{"hourly", 1h, 2},
          DeleteSnapshotSchedule{"hourly"},
          AcquireLease{directory},
          ReleaseLeases{{kRootInode}},
          ConfirmContents{InodeId{2}, 3},
          CheckConfirmations{InodeId{2}, 3},
          PinTree{1, 1min},
          RenewPins{1, 1min, 1},
          RevokeCredentials{{12345}},
          RestoreLeases{{InodeId{2}}},
          InstallFile{.location = {.path = "d/i"}, .mode = S_IFREG | 0644, .replaces = true},
          RemoveTree{directory, InodeId{65}, directory},
          AcquireSubtree{InodeId{65}, kExclusiveLeaseSemanticsVersion, true},
          Batch{{InodeId{65}}, {{.operation = Create{{InodeId{65}, "b"}, S_IFREG | 0644}}}, true},
          RenewSession{{kRootInode}}};
}

inline std::vector<Query> list_example_queries() {
  using namespace query;
  const Location file{.path = "g"};
  return {GetAttributes{file},
          ListDirectory{.includes_attributes = true},
          FetchInodes{.directories = {{kRootInode}}, .is_recursive = true, .includes_data = true},
          ReadFile{file, 0, kMiB, kMiB},
          ReadSymlink{{.path = "s"}},
          SeekExtent{file},
          GetXattr{file, "user.a"},
          ListXattrs{file},
          FindRealName{{}, "G"},
          TestLock{kRootInode},
          ListSnapshots{},
          GetVolumeUsage{},
          GetDirectoryTotals{},
          ListSnapshotSchedules{},
          ListChanges{},
          ListRevocations{},
          ListAttributes{{kRootInode}},
          ListPositions{{kRootInode, InodeId{2}}},
          ListReplacements{InodeId{2}},
          GetVolumeUsage{true},
          DigestExtents{{InodeId{2}}},
          ReadSubtree{InodeId{65}},
          CountChunkReferences{{{SegmentId{1}, 0}}},
          ListSegmentUsers{.end_inode = InodeId{1000}}};
}

}  // namespace quorumfs
