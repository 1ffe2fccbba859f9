#include "client/scripted_cluster.h"

#include <sys/stat.h>

#include "chunk/chunk_codec.h"
#include "client/view/directory_names.h"
#include "protocol/barrier_messages.h"

namespace quorumfs::client {

ScriptedCluster::ScriptedCluster()
    : client_machine(simulation.add_machine({"client", CredentialRole::admin})) {
  for (int number = 1; number <= 5; ++number) {
    add_node(fmt::format("master-{}", number), NodeRole::master);
  }
  add_node("cache-1", NodeRole::cache);
  add_node("cache-2", NodeRole::cache);
}

void ScriptedCluster::add_node(const std::string& name, NodeRole role) {
  const std::string rack = fmt::format("rack-{}", nodes.size() / 2);
  Node& node = nodes.emplace_back();
  node.descriptor = {static_cast<NodeId>(nodes.size()), name, role, name + ":1", rack};
  options.nodes.push_back(node.descriptor);
  node.machine = &simulation.add_machine(
      {name, role == NodeRole::master ? CredentialRole::master : CredentialRole::read_node});
  node.server = std::make_unique<RpcServer>(*node.machine, node.machine->get_network());
  RpcServer& server = *node.server;
  server.add_request_handler<MutateRequest>(kAllRoles, [&](const PeerIdentity&, auto request) {
    return handle_mutation(node, std::move(request));
  });
  server.add_request_handler<QueryRequest>(kAllRoles, [&](const PeerIdentity&, auto request) {
    return handle_query(node, std::move(request));
  });
  server.add_request_handler<ReadChunkRequest>(kAllRoles, [&](const PeerIdentity&, auto request) {
    return handle_chunk_read(node, request.range);
  });
  server.add_request_handler<WaitForRecallsRequest>(
      kAllRoles,
      [&](const PeerIdentity&, auto request) { return handle_recall_poll(node, request); });
  server.add_request_handler<UpdateSubscriptionRequest>(
      kAllRoles,
      [&](const PeerIdentity&, auto request) { return handle_subscription(node, request); });
  server.add_request_handler<CheckLeasesRequest>(
      kAllRoles,
      [](const PeerIdentity&, auto) -> Task<Result<LeaseCheck>> { co_return LeaseCheck(); });
  server.add_request_handler<GetTopologyRequest>(
      kAllRoles, [this](const PeerIdentity&, auto) -> Task<Result<std::vector<NodeDescriptor>>> {
        std::vector<NodeDescriptor> descriptors;
        descriptors.reserve(nodes.size());
        for (const Node& member : nodes) descriptors.push_back(member.descriptor);
        co_return descriptors;
      });
  QFS_ASSERT(server.listen(node.descriptor.address));
}

void ScriptedCluster::start_client() {
  client = Client::create(client_machine, client_machine.get_network(), options).value();
  QFS_ASSERT(run_task(client->connect()));
  simulation.run_for(10ms);
  for (Node& node : nodes) node.request_count = 0;
}

void ScriptedCluster::kill_node(size_t index) {
  nodes[index].machine->crash_process();
  nodes[index].server.reset();
}

Task<Result<MutationResult>> ScriptedCluster::unlink_file() {
  return client->mutate({}, operation::Unlink{{.path = "file"}});
}

Task<Result<Attributes>> ScriptedCluster::stat_root() {
  return client->query({}, query::GetAttributes{});
}

std::unique_ptr<FileHandle> ScriptedCluster::open_file(const std::string& name,
                                                       uint32_t access_mask) {
  return run_task(client->open_file({}, {.path = name}, access_mask)).value();
}

InodeId ScriptedCluster::get_inode(const std::string& name) {
  return inodes_.try_emplace(name, InodeId{inodes_.size() + 2}).first->second;
}

void ScriptedCluster::set_contents(std::string_view bytes) {
  ++file_version_;
  file_size_ = bytes.size();
  chunks_.clear();
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxChunkSize) {
    chunks_.push_back(chunk::encode_chunk(bytes.substr(offset, kMaxChunkSize)));
  }
}

Task<Result<MutationResult>> ScriptedCluster::handle_mutation(Node& node, MutateRequest request) {
  ++node.request_count;
  if (node.refusal) co_return *node.refusal;
  if (request.id.session != SessionId{} &&
      to_underlying(request.id.session) <= expired_session_count) {
    co_return ErrorCode::session_expired;
  }
  const std::pair key(request.id.session, request.id.sequence);
  if (key.first == SessionId{} || !results_.contains(key)) results_[key] = apply_mutation(request);
  const Result<MutationResult> result = results_[key];
  const bool is_grant = result && result->lease_scope != LeaseScope::none;
  co_await node.machine->sleep_for(node.delay + (is_grant ? grant_delay : 0s));
  co_return result;
}

Result<MutationResult> ScriptedCluster::apply_mutation(const MutateRequest& request) {
  MutationResult result{
      .txid = ++txid, .lease_epoch = lease_epoch, .membership_epoch = nodes.size()};
  const Operation* change = &request.operation;
  if (std::holds_alternative<operation::OpenSession>(*change)) {
    result.session = {SessionId{++session_count}, 15s};
    return result;
  }
  mutations.push_back(request);
  if (const auto* create = std::get_if<operation::Create>(change)) {
    result.attributes = {
        .inode = get_inode(create->location.path), .mode = create->mode, .link_count = 1};
    result.was_created = true;
    result.lease_scope = create->lease_scope;
  } else if (const auto* acquire = std::get_if<operation::AcquireLease>(change)) {
    result.attributes = QFS_TRY(resolve_location(acquire->location));
    result.lease_scope = acquire->scope;
  } else if (const auto* update = std::get_if<operation::SetAttributes>(change)) {
    permissions = update->mode.value_or(permissions);
    result.attributes = QFS_TRY(resolve_location(update->location));
  } else if (std::holds_alternative<operation::ReleaseLeases>(*change)) {
    recalled_directories.clear();
  } else if (std::holds_alternative<operation::SetLock>(*change) && has_lock_conflict) {
    return ErrorCode::would_block;
  } else if (std::holds_alternative<operation::Unlink>(*change) && unlink_error) {
    return *unlink_error;
  }
  return result;
}

Task<Result<QueryResponse>> ScriptedCluster::handle_query(Node& node, QueryRequest request) {
  ++node.request_count;
  ++query_count;
  if (node.refusal) co_return *node.refusal;
  QueryResponse response{node.frozen_txid.value_or(txid), answer_query(request.query)};
  if (response.txid < request.minimum_txid) co_return ErrorCode::unavailable;
  if (request.view_txid != 0 && request.view_txid != response.txid) {
    co_return ErrorCode::txid_not_covered;
  }
  co_await node.machine->sleep_for(node.delay + query_delay);
  response.is_congested = node.is_congested;
  co_return response;
}

Result<QueryAnswer> ScriptedCluster::answer_query(const Query& query) {
  if (const auto* stat = std::get_if<query::GetAttributes>(&query)) {
    return QFS_TRY(resolve_location(stat->location));
  }
  if (std::holds_alternative<query::TestLock>(query)) {
    return FileLock{.type = has_lock_conflict ? LockType::exclusive : LockType::unlocked};
  }
  if (const auto* fetch = std::get_if<query::FetchInodes>(&query)) {
    std::vector<FetchedInode> inodes;
    if (fetch->directories.empty()) return inodes;
    inodes.push_back({.attributes = QFS_TRY(resolve_location({fetch->directories[0].directory})),
                      .entries = EntryRange{0, kEndOfDirectory}});
    for (const std::string& name : listed_names) {
      const Attributes file = QFS_TRY(resolve_location({.path = name}));
      inodes[0].entries->entries.push_back(
          {name, DirectoryNames::get_first_offset({name, /*is_case_insensitive=*/false}),
           file.inode, file.mode & S_IFMT});
      inodes.push_back({file});
    }
    std::ranges::sort(inodes[0].entries->entries, {}, &DirectoryEntry::offset);
    return inodes;
  }
  // Three pages, each with one entry that is named after the txid.
  if (const auto* list = std::get_if<query::ListDirectory>(&query)) {
    return DirectoryPage{.entries = {{std::to_string(txid), list->after_offset + 1}},
                         .is_last = list->after_offset == 2};
  }
  const auto& read = std::get<query::ReadFile>(query);
  FileContents contents{
      .attributes = {.size = file_size_, .change_time = WallTime(file_version_ * 1s)},
      .end_offset = std::min(file_size_, read.offset + read.size)};
  for (uint64_t offset = read.offset; offset < contents.end_offset;) {
    const uint64_t index = offset / kMaxChunkSize;
    ChunkRange range{*chunk::describe_chunk(chunks_[index].view())};
    range.chunk.id = {SegmentId{file_version_}, index};
    range.offset = offset % kMaxChunkSize;
    range.size = std::min(kMaxChunkSize - range.offset, contents.end_offset - offset);
    contents.extents.push_back({.file_offset = offset, .range = range});
    offset += range.size;
    if (offset - read.offset <= read.max_attached_size) {
      contents.extents.back().slice = chunk::slice_chunk(chunks_[index], range).value();
    }
  }
  return contents;
}

Task<Result<ChunkSlice>> ScriptedCluster::handle_chunk_read(Node& node, ChunkRange range) {
  ++chunk_read_count;
  ++node.chunk_read_count;
  chunk_read_size += range.size;
  co_await node.machine->sleep_for(chunk_delay);
  const Semaphore::Permit permit = co_await node.chunk_transfer_slot.acquire();
  co_await node.machine->sleep_for(node.chunk_transfer_time);
  if (range.chunk.id.segment != SegmentId{file_version_}) co_return ErrorCode::not_found;
  Buffer encoded = Buffer::copy_from(chunks_[range.chunk.id.offset].view());
  if (node.corrupts_chunks) encoded.mutable_data()[encoded.size() - 1] ^= 1;
  co_return chunk::slice_chunk(encoded, range);
}

Task<Result<LeaseRecalls>> ScriptedCluster::handle_recall_poll(Node& node,
                                                               WaitForRecallsRequest request) {
  const MonotonicTime deadline = simulation.get_time() + request.timeout;
  while ((recalled_directories.empty() || txid <= request.after_txid) &&
         simulation.get_time() < deadline) {
    co_await node.machine->sleep_for(1ms);
  }
  co_return LeaseRecalls{txid, recalled_directories};
}

// It reports no changes. The tests in tests/simulation/view_test.cc use real nodes.
Task<Result<SubscriptionUpdate>> ScriptedCluster::handle_subscription(
    Node& node, UpdateSubscriptionRequest request) {
  if (node.refusal) co_return *node.refusal;
  if (node.frozen_txid.value_or(txid) < request.minimum_txid) co_return ErrorCode::unavailable;
  co_await node.machine->sleep_for(request.timeout);
  co_return SubscriptionUpdate{node.frozen_txid.value_or(txid)};
}

Result<Attributes> ScriptedCluster::resolve_location(const Location& location) {
  const std::string& name = location.path;
  const bool is_directory = name.empty() || name.starts_with("directory");
  if (!is_directory && !name.starts_with("file")) return ErrorCode::not_found;
  return Attributes{.inode = name.empty() ? location.base : get_inode(name),
                    .mode = (is_directory ? S_IFDIR : S_IFREG) | permissions,
                    .link_count = link_count,
                    .uid = 1000,
                    .gid = 1000,
                    .size = is_directory ? 0 : file_size_};
}

}  // namespace quorumfs::client
