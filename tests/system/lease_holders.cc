// Opens many strict sessions that each walk a tree until they have leased it, for
// benchmarks/leased_build.py. It then prints a line, and keeps the sessions until stdin ends.
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <cstdio>

#include "base/task_scope.h"
#include "client/client.h"
#include "client/client_config.h"
#include "client/client_thread.h"
#include "support/tree_walk.h"

namespace quorumfs {
namespace {

using client::Client;

// Only a session that uses its leases keeps renewing them.
Task<> use_lease(Client& client, InodeId file) {
  while (true) {
    std::ignore = client.find_cached_attributes({}, {file}, F_OK, 0);
    co_await client.get_runtime().sleep_for(500ms);
  }
}

class LeaseHolders {
 public:
  Task<Status> open_sessions(client::ClientThread& thread, const client::ClientOptions& options,
                             InodeId root, size_t session_count) {
    std::vector<Task<Status>> walks;
    while (clients_.size() < session_count) {
      clients_.push_back(
          QFS_CO_TRY(Client::create(thread.get_runtime(), thread.get_network(), options)));
      walks.push_back(lease_tree(*clients_.back(), root));
    }
    co_return co_await run_concurrently(std::move(walks));
  }

  Task<Status> close_sessions() {
    tasks_.cancel_all();
    for (const auto& client : clients_) co_await client->close_session();
    clients_.clear();
    co_return {};
  }

 private:
  Task<Status> lease_tree(Client& client, InodeId root) {
    QFS_CO_TRY(co_await client.connect());
    InodeId file{};
    do {
      file = QFS_CO_TRY(co_await walk_tree(client, root));
    } while (!client.find_cached_attributes({}, {file}, F_OK, 0));
    tasks_.spawn(use_lease(client, file));
    co_return {};
  }

  std::vector<std::unique_ptr<Client>> clients_;
  TaskScope tasks_;
};

Status hold_leases(const std::string& config_path, InodeId root, size_t session_count) {
  const client::ClientConfig config = QFS_TRY(client::load_client_config(config_path));
  const auto thread = QFS_TRY(client::ClientThread::start(config.credential_directory));
  LeaseHolders holders;
  Status status =
      thread->submit_task(holders.open_sessions(*thread, config.options, root, session_count))
          .get();
  if (status) {
    fmt::print("leased\n");
    std::fflush(stdout);
    std::ignore = std::getchar();
  }
  QFS_TRY(thread->submit_task(holders.close_sessions()).get());
  return status;
}

}  // namespace
}  // namespace quorumfs

int main(int argc, char** argv) {
  uint64_t root = 0;
  size_t session_count = 0;
  if (argc != 4 || !absl::SimpleAtoi(argv[2], &root) ||
      !absl::SimpleAtoi(argv[3], &session_count)) {
    fmt::print(stderr, "usage: lease_holders CONFIG DIRECTORY_INODE SESSION_COUNT\n");
    return 2;
  }
  const auto status = quorumfs::hold_leases(argv[1], quorumfs::InodeId{root}, session_count);
  if (!status) fmt::print(stderr, "lease_holders: {}\n", status.error());
  return status ? 0 : 1;
}
