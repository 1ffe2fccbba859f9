#include "replication/chunks/majority_proof.h"

#include "consensus/quorum.h"
#include "replication/chunks/chunk_messages.h"

namespace quorumfs::replication {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kCallTimeout = 1s;

struct Poll {
  size_t pending_count = 0;
  size_t proof_count = 0;
  Notifier answered;
};

Task<> ask_voter(std::shared_ptr<ChunkPeer> peer, Txid txid, std::shared_ptr<Poll> poll) {
  const auto proven_txid =
      co_await peer->send_request(GetProvenTxidRequest(), /*size=*/0, kCallTimeout);
  if (proven_txid && *proven_txid >= txid) ++poll->proof_count;
  --poll->pending_count;
  poll->answered.notify_all();
}

}  // namespace

MajorityProof::MajorityProof(ChunkEnvironment environment, const ChunkInventory& inventory,
                             chunk::ChunkStore& store, NodeId self, GetMembership get_membership)
    : runtime_(environment.runtime),
      self_(self),
      get_membership_(std::move(get_membership)),
      peers_(runtime_, environment.network) {
  environment.server.add_request_handler<GetProvenTxidRequest>(
      kMasterRoles,
      [&inventory, &store](const PeerIdentity&, GetProvenTxidRequest) -> Task<Result<Txid>> {
        const Txid txid =
            inventory.get_unproven_segments().empty() ? inventory.get_complete_txid() : 0;
        co_await store.sync_buffered_chunks();
        co_return txid;
      });
}

Task<> MajorityProof::wait_for_proof(Txid txid) {
  while (!co_await ask_voters(txid)) co_await runtime_.sleep_for(kPollInterval);
}

Task<bool> MajorityProof::ask_voters(Txid txid) {
  const consensus::Membership& membership = get_membership_();
  const size_t majority = consensus::count_voters(membership) / 2 + 1;
  const auto poll = std::make_shared<Poll>();
  for (const consensus::Member& member : membership.members) {
    if (!member.is_voter || member.node.id == self_) continue;
    ++poll->pending_count;
    tasks_.spawn(ask_voter(peers_.get_peer(member.node), txid, poll));
  }
  while (poll->proof_count < majority && poll->pending_count > 0) co_await poll->answered.wait();
  co_return poll->proof_count >= majority;
}

}  // namespace quorumfs::replication
