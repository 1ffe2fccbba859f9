#pragma once

#include "consensus/replicated_log.h"
#include "protocol/admin_messages.h"

namespace quorumfs::node {

// Serves FinalizeUpgradeRequest on a master.
class UpgradeService {
 public:
  // `semantics_version` is that of the applied state, and outlives this object.
  UpgradeService(Runtime& runtime, RpcServer& server, consensus::ReplicatedLog& log,
                 const uint32_t& semantics_version);

 private:
  Task<Result<EmptyResponse>> finalize_upgrade(FinalizeUpgradeRequest request);

  Runtime& runtime_;
  consensus::ReplicatedLog& log_;
  const uint32_t& semantics_version_;
};

}  // namespace quorumfs::node
