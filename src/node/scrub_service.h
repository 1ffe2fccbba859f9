#pragma once

#include <deque>

#include "protocol/admin_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Serves ScrubRequest. At most one scrub runs at a time; a request to start another joins it.
class ScrubService {
 public:
  // Adds its findings to the progress as it runs. An error becomes one more problem.
  using RunScrub = std::function<Task<Status>(ScrubProgress&)>;

  ScrubService(Runtime& runtime, RpcServer& server, RunScrub run_scrub);

  void cancel_scrub() { tasks_.cancel_all(); }

 private:
  Task<Result<ScrubProgress>> handle_request(ScrubRequest request);
  Task<> run_to_completion(ScrubProgress& progress);

  Runtime& runtime_;
  const RunScrub run_scrub_;
  std::deque<ScrubProgress> scrubs_;  // The most recent ones, oldest first.
  TaskScope tasks_;
};

}  // namespace quorumfs::node
