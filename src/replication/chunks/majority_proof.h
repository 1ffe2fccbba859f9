#pragma once

#include "replication/chunks/chunk_inventory.h"
#include "replication/chunks/chunk_peers.h"

namespace quorumfs::replication {

// Learns whether the other masters can do without this one's chunks, from what their own stamps
// prove. Sends and serves GetProvenTxidRequest.
class MajorityProof {
 public:
  using GetMembership = std::function<const consensus::Membership&()>;

  MajorityProof(ChunkEnvironment environment, const ChunkInventory& inventory,
                chunk::ChunkStore& store, NodeId self, GetMembership get_membership);

  // Returns once a majority of the voters, without this master, each holds every chunk that was
  // born at or before `txid`.
  Task<> wait_for_proof(Txid txid);

 private:
  Task<bool> ask_voters(Txid txid);

  Runtime& runtime_;
  const NodeId self_;
  const GetMembership get_membership_;
  ChunkPeers peers_;
  TaskScope tasks_;
};

}  // namespace quorumfs::replication
