#pragma once

#include <thread>

#include "cli/admin/admin_client.h"
#include "io/event_loop.h"

namespace httplib {
class Server;
}

namespace quorumfs::cli {

// Serves /metrics, /health, /status.json and the status page over plain HTTP. Its own threads do
// all socket I/O and formatting, and ask the event loop only for statuses.
class StatusServer {
 public:
  // `get_local_status` is called on the loop's thread.
  StatusServer(EventLoop& loop, Network& network, std::vector<NodeDescriptor> nodes,
               std::function<NodeStatus()> get_local_status);
  ~StatusServer();

  Status listen(const std::string& address);

 private:
  void add_routes();
  Task<NodeStatus> fetch_local_status();
  Task<ClusterStatus> fetch_cluster_status();

  // Blocks an HTTP thread until `fetch` has run on the loop. Returns nullopt if the loop is stuck
  // or the server is stopping.
  template <typename T>
  std::optional<T> run_on_loop(Task<T> (StatusServer::*fetch)());

  EventLoop& loop_;
  AdminClient admin_;
  std::function<NodeStatus()> get_local_status_;
  const std::string node_name_;
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
  std::atomic<bool> is_stopping_ = false;
  // Shared so that a posted callback can detect that the server was destroyed.
  std::shared_ptr<TaskScope> tasks_ = std::make_shared<TaskScope>();
};

}  // namespace quorumfs::cli
