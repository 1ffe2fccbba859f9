#include "replication/chunks/chunk_prover.h"

#include <algorithm>

#include "chunk/chunk_codec.h"
#include "consensus/quorum.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kMaxPendingDiskSize = 256 * kMiB;
constexpr Duration kHedgeDelay = 20ms;

// Once a master lacks the chunk, the proof may depend on one that is paused. A new copy would not.
constexpr Duration kTimeoutAfterDenial = 100ms;

}  // namespace

ChunkProver::ChunkProver(ChunkEnvironment environment, NodeId self, Parts parts,
                         MasterChunkCallbacks callbacks)
    : runtime_(environment.runtime),
      self_(self),
      parts_(std::move(parts)),
      callbacks_(std::move(callbacks)),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxPendingDiskSize) {
  environment.server.add_request_handler<VerifyChunkRequest>(
      kMasterRoles, [this](const PeerIdentity&, VerifyChunkRequest request) {
        return verify_local_copy(request.record);
      });
}

// Asks only a majority, and the other voters after a failure or a delay.
Task<Result<uint64_t>> ChunkProver::prove_chunk(ChunkReference chunk) {
  const auto records = QFS_CO_TRY(co_await parts_.table.find_chunks({&chunk.id, 1}));
  if (records.empty() || records.front().chunk != chunk) co_return ErrorCode::not_found;
  const uint64_t epoch = callbacks_.get_membership().epoch;
  const std::vector<Voter> voters = rank_voters();
  const size_t majority = voters.size() / 2 + 1;
  const MonotonicTime hedge_time = runtime_.get_time() + kHedgeDelay;
  const auto poll = std::make_shared<Poll>(VerifyChunkRequest{records.front()},
                                           runtime_.get_time() + ChunkPeer::kCallTimeout);
  const auto may_succeed = [&] { return poll->proof_count + poll->pending_count >= majority; };
  for (auto next = voters.begin(); poll->proof_count < majority;) {
    const MonotonicTime now = runtime_.get_time();
    for (; next != voters.end() && (now >= hedge_time || !may_succeed()); ++next) {
      ++poll->pending_count;
      tasks_.spawn(ask_voter(*next, poll));
    }
    if (!may_succeed() || now >= poll->deadline) co_return ErrorCode::no_quorum;
    co_await runtime_.wait_until(poll->answered, now < hedge_time ? hedge_time : poll->deadline);
  }
  co_return epoch;
}

// This master comes first, since it reads the chunk anyway. The others take turns.
std::vector<ChunkProver::Voter> ChunkProver::rank_voters() {
  const consensus::Membership& membership = callbacks_.get_membership();
  std::vector<Voter> voters;
  std::vector<NodeDescriptor> others;
  for (const consensus::Member& member : membership.members) {
    if (!member.is_voter) continue;
    if (member.node.id == self_) {
      voters.push_back({nullptr, member.incarnation});
    } else {
      others.push_back(member.node);
    }
  }
  std::ranges::rotate(others, others.begin() + runtime_.get_random().draw_index(others.size()));
  for (const auto& peer : peers_.rank_peers(others, kHedgeDelay)) {
    voters.push_back({peer, consensus::find_member(membership, peer->get_node().id)->incarnation});
  }
  return voters;
}

Task<> ChunkProver::ask_voter(Voter voter, std::shared_ptr<Poll> poll) {
  const auto response = co_await (voter.peer ? voter.peer->send_request(poll->request, /*size=*/0)
                                             : verify_local_copy(poll->request.record));
  if (response && response->incarnation == voter.incarnation) ++poll->proof_count;
  if (response.has_error(ErrorCode::not_found)) {
    poll->deadline = std::min(poll->deadline, runtime_.get_time() + kTimeoutAfterDenial);
  }
  --poll->pending_count;
  poll->answered.notify_all();
}

Task<Result<StoreChunkResponse>> ChunkProver::verify_local_copy(fs::ChunkRecord record) {
  const ChunkReference& chunk = record.chunk;
  QFS_CO_TRY(chunk::check_range({chunk, 0, chunk.logical_size}));
  const consensus::Member* member = consensus::find_member(callbacks_.get_membership(), self_);
  if (member == nullptr || callbacks_.is_stale()) co_return ErrorCode::not_found;
  const StoreChunkResponse response{member->incarnation};
  // A copy that backfill is still writing can be read, but is not durable.
  if (!parts_.inventory.is_held(record)) co_return ErrorCode::not_found;
  const Result<Buffer> copy =
      co_await disk_monitor_.run_request(chunk.stored_size, parts_.store.read_chunk(chunk));
  if (copy.has_value()) co_return response;
  if (copy.has_error(ErrorCode::overloaded)) co_return copy.error();
  parts_.on_local_failure(chunk.id);
  co_return ErrorCode::not_found;
}

}  // namespace quorumfs::replication
