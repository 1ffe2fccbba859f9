#include "replication/chunks/chunk_replicator.h"

#include <absl/cleanup/cleanup.h>

#include "chunk/chunk_codec.h"
#include "chunk/segment.h"
#include "consensus/quorum.h"

namespace quorumfs::replication {
namespace {

// The bytes that wait for a majority. A peer can lag that majority by the rest of its queue before
// it is skipped and has to backfill.
constexpr uint64_t kMaxStoringSize = 24 * kMiB;
constexpr uint64_t kMaxPendingDiskSize = 5 * ChunkPeer::kMaxPendingSize;

constexpr Duration kRetransmitInterval = 25ms;
// A store fails before its deadline once a majority cannot do without members that failed this
// often.
constexpr size_t kMaxFailureCount = 40;

// The delay after a segment's last store lets the reference to that chunk commit before the seal.
constexpr Duration kClosedSegmentSealDelay = 1s;
constexpr Duration kSegmentIdleTimeout = 10s;

}  // namespace

ChunkReplicator::ChunkReplicator(ChunkEnvironment environment, NodeId self,
                                 MasterChunkCallbacks callbacks, WriteChunk write_chunk)
    : runtime_(environment.runtime),
      self_(self),
      callbacks_(std::move(callbacks)),
      write_chunk_(std::move(write_chunk)),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxPendingDiskSize),
      store_budget_(kMaxStoringSize) {
  environment.server.add_request_handler<StoreChunkRequest>(
      kMasterRoles, [this](const PeerIdentity&, StoreChunkRequest request) {
        return store_local_copy(std::move(request));
      });
  tasks_.spawn(seal_segments());
}

Task<Result<fs::StoredChunk>> ChunkReplicator::store_chunk(Buffer encoded, MonotonicTime deadline) {
  ChunkReference chunk = QFS_CO_TRY(chunk::describe_chunk(encoded.view()));
  const auto permit = co_await store_budget_.acquire(encoded.size());
  const std::shared_ptr<Segment> segment = assign_id(chunk);
  ++segment->active_store_count;
  const absl::Cleanup release_segment = [&] {
    --segment->active_store_count;
    segment->last_use_time = runtime_.get_time();
  };
  while (true) {
    auto stored = co_await replicate_chunk({chunk, encoded}, deadline);
    if (!stored.has_error(ErrorCode::retry)) co_return stored;
  }
}

bool ChunkReplicator::Transfer::has_majority(bool (*predicate)(const Copy&)) const {
  int margin = 0;
  for (const Copy& copy : copies) {
    if (copy.is_voter) margin += predicate(copy) ? 1 : -1;
  }
  return margin > 0;
}

std::shared_ptr<ChunkReplicator::Segment> ChunkReplicator::assign_id(ChunkReference& chunk) {
  if (!open_segment_ || open_segment_->size + chunk.stored_size > chunk::kAlignedSegmentSize) {
    // A random ID depends on no counter that an old or empty disk could set back.
    const SegmentId id{runtime_.get_random()() | chunk::kAlignedSegmentBit};
    open_segment_ = unsealed_segments_.emplace_back(std::make_shared<Segment>(id));
    segment_opened_.notify_all();
  }
  chunk.id = {open_segment_->id, open_segment_->size};
  open_segment_->size = chunk::get_next_id(chunk).offset;
  return open_segment_;
}

// Proposes each seal once. If it is lost, ChunkReclaimer finds the segment abandoned.
Task<> ChunkReplicator::seal_segments() {
  while (true) {
    while (unsealed_segments_.empty()) co_await segment_opened_.wait();
    co_await runtime_.sleep_for(kClosedSegmentSealDelay);
    for (auto& segment : std::exchange(unsealed_segments_, {})) {
      const bool is_open = segment == open_segment_;
      const Duration delay = is_open ? kSegmentIdleTimeout : kClosedSegmentSealDelay;
      if (segment->active_store_count > 0 || runtime_.get_time() < segment->last_use_time + delay) {
        unsealed_segments_.push_back(std::move(segment));
        continue;
      }
      if (is_open) close_segment();
      callbacks_.propose_command(fs::SealSegment{segment->id});
    }
  }
}

std::shared_ptr<ChunkReplicator::Transfer> ChunkReplicator::create_transfer(
    const StoreChunkRequest& request) {
  auto transfer = std::make_shared<Transfer>();
  transfer->request = request;
  for (const consensus::Member& member : callbacks_.get_membership().members) {
    transfer->copies.push_back(
        {.peer = member.node.id == self_ ? nullptr : peers_.get_peer(member.node),
         .incarnation = member.incarnation,
         .is_voter = member.is_voter});
  }
  return transfer;
}

// Fails with `retry` if the epoch changes.
Task<Result<fs::StoredChunk>> ChunkReplicator::replicate_chunk(StoreChunkRequest request,
                                                               MonotonicTime deadline) {
  const uint64_t epoch = callbacks_.get_membership().epoch;
  const auto transfer = create_transfer(request);
  const auto is_durable = [](const Copy& copy) { return copy.state == CopyState::durable; };
  const auto is_available = [](const Copy& copy) { return copy.failure_count < kMaxFailureCount; };
  while (callbacks_.get_membership().epoch == epoch) {
    if (transfer->has_majority(is_durable)) co_return fs::StoredChunk{request.chunk, epoch};
    const MonotonicTime now = runtime_.get_time();
    if (now >= deadline || !transfer->has_majority(is_available)) {
      co_return make_error(
          ErrorCode::no_quorum, "no majority stored the chunk: durable_count={} member_count={}",
          std::ranges::count_if(transfer->copies, is_durable), transfer->copies.size());
    }
    send_absent_copies(transfer);
    co_await runtime_.wait_until(transfer->copy_finished,
                                 std::min(deadline, now + kRetransmitInterval));
  }
  co_return ErrorCode::retry;
}

void ChunkReplicator::send_absent_copies(const std::shared_ptr<Transfer>& transfer) {
  for (Copy& copy : transfer->copies) {
    if (copy.state != CopyState::absent || runtime_.get_time() < copy.retry_time) continue;
    if (!(copy.peer ? copy.peer->get_monitor() : disk_monitor_).has_capacity()) continue;
    copy.state = CopyState::in_transit;
    tasks_.spawn(send_copy(transfer, copy));
  }
}

Task<> ChunkReplicator::send_copy(std::shared_ptr<Transfer> transfer, Copy& copy) {
  const StoreChunkRequest& request = transfer->request;
  const auto response =
      co_await (copy.peer ? copy.peer->send_request(request, request.encoded.size())
                          : store_local_copy(request));
  if (response && response->incarnation == copy.incarnation) {
    copy.state = CopyState::durable;
    copy.failure_count = 0;
    transfer->copy_finished.notify_all();
    co_return;
  }
  copy.state = CopyState::absent;
  copy.retry_time = runtime_.get_time() + kRetransmitInterval / 2;
  if (!response.has_error(ErrorCode::overloaded)) ++copy.failure_count;
}

Task<Result<StoreChunkResponse>> ChunkReplicator::store_local_copy(StoreChunkRequest request) {
  // A stale master keeps the chunk too, which saves it a fetch.
  QFS_CO_TRY(co_await disk_monitor_.run_request(request.encoded.size(),
                                                write_chunk_(request.chunk, request.encoded)));
  const consensus::Member* member = consensus::find_member(callbacks_.get_membership(), self_);
  if (member != nullptr && !callbacks_.is_stale()) {
    co_return StoreChunkResponse{member->incarnation};
  }
  co_return make_error(ErrorCode::unavailable, "master is stale or not a member: node_id={}",
                       self_);
}

}  // namespace quorumfs::replication
