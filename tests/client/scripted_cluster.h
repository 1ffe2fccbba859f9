#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <map>

#include "base/semaphore.h"
#include "client/client.h"
#include "protocol/rpc_server.h"
#include "protocol/subscription_messages.h"
#include "support/simulation.h"

namespace quorumfs::client {

// A task that runs while the test advances the simulation. Destroying it cancels the task.
template <typename T>
class BackgroundCall {
 public:
  explicit BackgroundCall(Task<T> task) { scope_.spawn(store_result(std::move(task))); }
  std::optional<T>& get_result() { return result_; }

 private:
  Task<> store_result(Task<T> task) { result_.emplace(co_await task); }

  std::optional<T> result_;
  TaskScope scope_;
};

// Five masters and two caches that share a minimal model of a filesystem and record each request.
// A name that starts with "directory" or "file" exists in every directory, and no other does.
class ScriptedCluster : public testing::Test {
 public:
  struct Node {
    NodeDescriptor descriptor;
    SimulatedMachine* machine = nullptr;
    std::unique_ptr<RpcServer> server;
    Duration delay{};                  // Before each response, except to probes.
    std::optional<ErrorCode> refusal;  // Of mutations and queries.
    bool is_congested = false;         // Reported with each answer to a query.
    std::optional<Txid> frozen_txid;
    bool corrupts_chunks = false;
    Duration chunk_transfer_time{};  // The node sends one chunk at a time.
    Semaphore chunk_transfer_slot{1};
    size_t request_count = 0;  // Mutations and queries.
    size_t chunk_read_count = 0;
  };

  ScriptedCluster();

  // Creates `client` from `options`, and waits until its connections are open.
  void start_client();
  void add_node(const std::string& name, NodeRole role);
  void kill_node(size_t index);

  template <typename T>
  T run_task(Task<T> task) {
    return simulation.run_task(std::move(task));
  }

  Task<Result<MutationResult>> unlink_file();
  Task<Result<Attributes>> stat_root();
  std::unique_ptr<FileHandle> open_file(const std::string& name = "file",
                                        uint32_t access_mask = R_OK);
  InodeId get_inode(const std::string& name);

  // Replaces the contents of every file, and frees the previous chunks.
  void set_contents(std::string_view bytes);

  // Returns the distinct mutations of type T that were run.
  template <typename T>
  std::vector<T> list_operations() const {
    std::vector<T> matches;
    for (const MutateRequest& request : mutations) {
      if (const T* match = std::get_if<T>(&request.operation)) matches.push_back(*match);
    }
    return matches;
  }

  Simulation simulation;
  std::deque<Node> nodes;
  SimulatedMachine& client_machine;
  ClientOptions options{.preferred_node = "master-1", .timeout = 2s};
  std::unique_ptr<Client> client;

  Txid txid = 1;
  uint64_t session_count = 0;
  uint64_t expired_session_count = 0;
  uint64_t lease_epoch = 0;
  uint32_t link_count = 1;
  uint32_t permissions = 0755;
  std::optional<ErrorCode> unlink_error;
  bool has_lock_conflict = false;
  Duration query_delay{};
  Duration grant_delay{};
  Duration chunk_delay{};
  std::vector<std::string> listed_names;  // If not empty, the only page of every listing.
  std::vector<InodeId> recalled_directories;
  std::vector<MutateRequest> mutations;
  size_t query_count = 0;
  size_t chunk_read_count = 0;
  uint64_t chunk_read_size = 0;

 private:
  Task<Result<MutationResult>> handle_mutation(Node& node, MutateRequest request);
  Result<MutationResult> apply_mutation(const MutateRequest& request);
  Task<Result<QueryResponse>> handle_query(Node& node, QueryRequest request);
  Result<QueryAnswer> answer_query(const Query& query);
  Task<Result<ChunkSlice>> handle_chunk_read(Node& node, ChunkRange range);
  Task<Result<LeaseRecalls>> handle_recall_poll(Node& node, WaitForRecallsRequest request);
  Task<Result<SubscriptionUpdate>> handle_subscription(Node& node,
                                                       UpdateSubscriptionRequest request);
  Result<Attributes> resolve_location(const Location& location);

  std::map<std::string, InodeId> inodes_;
  std::map<std::pair<SessionId, uint64_t>, Result<MutationResult>> results_;
  std::vector<Buffer> chunks_;
  uint64_t file_size_ = 0;
  uint64_t file_version_ = 0;
};

}  // namespace quorumfs::client
