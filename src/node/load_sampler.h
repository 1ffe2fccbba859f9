#pragma once

#include <list>

#include "protocol/client_messages.h"
#include "protocol/load_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::node {

// Serves SampleLoadRequest. It records nothing while none is in progress.
class LoadSampler {
 public:
  LoadSampler(Runtime& runtime, RpcServer& server);

  void record_query(const PeerIdentity& peer, const QueryRequest& request);
  void record_mutation(const MutateRequest& request, uint64_t written_size);

 private:
  Task<Result<LoadSamples>> sample_load(const PeerIdentity& peer, SampleLoadRequest request);
  void record_sample(const LoadSample& sample);

  Runtime& runtime_;
  std::list<LoadSamples> reservoirs_;  // One for each request in progress.
};

}  // namespace quorumfs::node
