#include "replication/chunks/remote_reclaimer.h"

#include "btree/tree_reader.h"
#include "fs/queries/query.h"
#include "protocol/rpc_channel.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kInterval = 5s;
constexpr Duration kCallTimeout = 10s;

}  // namespace

RemoteReclaimer::RemoteReclaimer(ChunkEnvironment environment, btree::Tree& tree,
                                 chunk::ChunkStore& store, ChunkReclaimer& reclaimer,
                                 GetChunkSources list_sources, std::function<bool()> is_live)
    : environment_(environment),
      tree_(tree),
      store_(store),
      reclaimer_(reclaimer),
      list_sources_(std::move(list_sources)),
      is_live_(std::move(is_live)) {
  environment.server.add_request_handler<FindGarbageRequest>(
      kNodeRoles,
      [this](const PeerIdentity&, FindGarbageRequest request) { return find_garbage(request); });
  tasks_.spawn(release_periodically());
}

Task<Result<ChunkReclaimer::Garbage>> RemoteReclaimer::find_garbage(FindGarbageRequest request) {
  if (tree_.get_txid() < request.txid) co_return ErrorCode::unavailable;
  const HistoryId history_id = QFS_CO_TRY(co_await read_history_id(tree_, request.txid));
  auto garbage = co_await reclaimer_.find_all_garbage(request.segment);
  if (history_id != request.history_id || !is_live_()) co_return ErrorCode::unavailable;
  co_return garbage;
}

// A master's log names no members during a resync, but its tree does.
Task<std::vector<NodeDescriptor>> RemoteReclaimer::find_sources() {
  std::vector<NodeDescriptor> sources = list_sources_();
  if (!sources.empty()) co_return sources;
  btree::TreeReader reader(tree_);
  const auto state =
      co_await btree::run_read(reader, [&] { return fs::read_applied_state(reader); });
  if (!state) co_return sources;
  for (const consensus::Member& member : state->membership.members) sources.push_back(member.node);
  co_return sources;
}

Task<> RemoteReclaimer::release_periodically() {
  while (true) {
    co_await environment_.runtime.sleep_for(kInterval);
    if (!is_disk_exhausted_ || tree_.get_txid() == 0) continue;
    for (const NodeDescriptor& source : co_await find_sources()) {
      if (co_await release_garbage(source)) break;
    }
  }
}

Task<Status> RemoteReclaimer::release_garbage(NodeDescriptor source) {
  RpcChannel channel(environment_.runtime, environment_.network, source, TrafficClass::control);
  FindGarbageRequest request{.txid = tree_.get_txid()};
  request.history_id = QFS_CO_TRY(co_await read_history_id(tree_, request.txid));
  const auto& segments = store_.get_files().get_segments();
  for (auto position = segments.begin(); position != segments.end();
       position = segments.upper_bound(request.segment)) {
    request.segment = position->first;
    ChunkReclaimer::Garbage garbage = QFS_CO_TRY(co_await channel.call(request, kCallTimeout));
    garbage.may_compact = false;
    QFS_CO_TRY(co_await reclaimer_.release_segment_garbage(garbage));
  }
  co_return {};
}

}  // namespace quorumfs::replication
