#include "replication/chunks/chunk_replicator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "chunk/chunk_codec.h"
#include "chunk/part_sender.h"
#include "consensus/quorum.h"

namespace quorumfs::replication {
namespace {

constexpr uint64_t kMaxPendingDiskSize = 5 * ChunkPeer::kMaxPendingSize;

// With more chunks in progress, the disks and links are busy without a pipeline.
constexpr size_t kMaxPipelinedCount = 2;
constexpr Duration kMinHedgeDelay = 5ms;

constexpr Duration kRetransmitInterval = 25ms;
// A store fails before its deadline once a majority cannot do without members that failed this
// often.
constexpr size_t kMaxFailureCount = 40;

}  // namespace

ChunkReplicator::ChunkReplicator(ChunkEnvironment environment, NodeId self,
                                 MasterChunkCallbacks callbacks, WriteChunk write_chunk)
    : runtime_(environment.runtime),
      network_(environment.network),
      server_(environment.server),
      self_(self),
      callbacks_(std::move(callbacks)),
      write_chunk_(std::move(write_chunk)),
      receiver_(runtime_, environment.server),
      peers_(runtime_, environment.network),
      disk_monitor_(runtime_, kMaxPendingDiskSize) {
  environment.server.add_request_handler<StoreChunkRequest>(
      kMasterRoles, std::bind_front(&ChunkReplicator::handle_store_request, this));
}

Task<Result<fs::StoredChunk>> ChunkReplicator::store_chunk(
    std::shared_ptr<chunk::ArrivingChunk> data, Duration timeout) {
  ChunkReference chunk = QFS_CO_TRY(chunk::describe_prefix(data->get_prefix().view()));
  QFS_CO_TRY(chunk::check_size(chunk.stored_size, data->get_size()));
  const MonotonicTime start_time = runtime_.get_time();
  const bool is_pipelined = data->is_split() && active_store_count_ < kMaxPipelinedCount;
  // Slow clients must not use up the window.
  if (!is_pipelined) QFS_CO_TRY(co_await data->wait_for_all_parts());
  const auto permit = co_await window_.acquire_space(chunk.stored_size);
  const MonotonicTime admission_time = runtime_.get_time();
  const auto segment = allocator_.assign_id(chunk);
  ++active_store_count_;
  ++segment->active_store_count;
  const absl::Cleanup release_segment = [&] {
    --active_store_count_;
    --segment->active_store_count;
    segment->last_use_time = runtime_.get_time();
  };
  std::shared_ptr<Transfer> transfer = create_transfer(chunk, data);
  if (is_pipelined) QFS_CO_TRY(co_await run_pipeline(transfer));
  for (;; transfer = create_transfer(chunk, data)) {
    auto stored = co_await replicate_chunk(
        transfer, std::max(start_time, data->get_last_part_time()), timeout);
    if (stored) {
      progress_time_ = runtime_.get_time();
      window_.record_store(chunk.stored_size,
                           progress_time_ - std::max(admission_time, data->get_last_part_time()));
    }
    if (!stored.has_error(ErrorCode::retry)) co_return stored;
  }
}

MonotonicTime ChunkReplicator::get_stall_time() {
  absl::InlinedVector<MonotonicTime, 8> times;
  for (const consensus::Member& member : callbacks_.get_membership().members) {
    if (!member.is_voter) continue;
    const auto peer = member.node.id == self_ ? nullptr : peers_.get_peer(member.node);
    if ((peer ? peer->get_monitor() : disk_monitor_).is_idle()) {
      times.push_back(runtime_.get_time());
    } else {
      times.push_back(peer ? peer->get_stall_time() : disk_monitor_.get_stall_time());
    }
  }
  std::ranges::sort(times, std::greater());
  return times.empty() ? MonotonicTime() : times[times.size() / 2];
}

bool ChunkReplicator::Transfer::has_majority(bool (*predicate)(const Copy&)) const {
  int margin = 0;
  for (const Copy& copy : copies) {
    if (copy.is_voter) margin += predicate(copy) ? 1 : -1;
  }
  return margin > 0;
}

std::shared_ptr<ChunkReplicator::Transfer> ChunkReplicator::create_transfer(
    const ChunkReference& chunk, std::shared_ptr<chunk::ArrivingChunk> data) {
  auto transfer = std::make_shared<Transfer>();
  transfer->chunk = chunk;
  transfer->data = std::move(data);
  transfer->membership_epoch = callbacks_.get_membership().epoch;
  for (const consensus::Member& member : callbacks_.get_membership().members) {
    transfer->copies.push_back(
        {.peer = member.node.id == self_ ? nullptr : peers_.get_peer(member.node),
         .incarnation = member.incarnation,
         .is_voter = member.is_voter});
  }
  return transfer;
}

// Fails with `retry` if the epoch changes. `timeout` restarts while a majority stores other chunks.
Task<Result<fs::StoredChunk>> ChunkReplicator::replicate_chunk(std::shared_ptr<Transfer> transfer,
                                                               MonotonicTime start_time,
                                                               Duration timeout) {
  const auto has_space = [](const Copy& copy) { return !copy.is_disk_full; };
  const auto is_available = [](const Copy& copy) {
    return !copy.is_disk_full && copy.failure_count < kMaxFailureCount;
  };
  while (callbacks_.get_membership().epoch == transfer->membership_epoch) {
    const MonotonicTime now = runtime_.get_time();
    for (Copy& copy : transfer->copies) {
      // The peer may have restarted without the chunk. No transaction lists it yet, so the peer
      // cannot notice that.
      if (copy.peer && Copy::is_durable(copy) &&
          copy.close_count != copy.get_channel().get_close_count()) {
        copy.state = CopyState::absent;
      }
    }
    if (now > start_time + timeout / 2) {
      progress_time_ = std::max(progress_time_, std::min(now, get_stall_time()));
    }
    const MonotonicTime deadline = std::max(start_time, progress_time_) + timeout;
    const bool is_stored = transfer->has_majority(Copy::is_durable);
    if (!transfer->copies.empty() && !transfer->has_majority(has_space))
      co_return ErrorCode::no_space;
    if (!is_stored && (now >= deadline || !transfer->has_majority(is_available))) {
      co_return make_error(
          ErrorCode::no_quorum, "no majority stored the chunk: durable_count={} member_count={}",
          std::ranges::count_if(transfer->copies, Copy::is_durable), transfer->copies.size());
    }
    for (Copy& copy : transfer->copies) {
      if (copy.state == CopyState::absent && !copy.is_disk_full && now >= copy.retry_time)
        start_copy(transfer, copy, /*sends_parts=*/false);
    }
    if (is_stored) co_return fs::StoredChunk{transfer->chunk, transfer->membership_epoch};
    co_await runtime_.wait_until(transfer->copy_finished,
                                 std::min(deadline, now + kRetransmitInterval));
  }
  co_return ErrorCode::retry;
}

// Returns when the whole chunk has arrived, and the fastest majority holds it, has failed or is
// late.
Task<Status> ChunkReplicator::run_pipeline(const std::shared_ptr<Transfer>& transfer) {
  std::ranges::sort(transfer->copies, {}, [this](const Copy& copy) {
    const RequestMonitor& monitor = get_monitor(copy);
    const bool is_usable = copy.is_voter &&
                           (!copy.peer || copy.peer->get_channel().is_connected()) &&
                           monitor.get_hedge_delay(kMinHedgeDelay) > Duration::zero();
    return std::pair(!is_usable, monitor.get_average_latency());
  });
  const size_t voter_count = std::ranges::count_if(transfer->copies, &Copy::is_voter);
  Duration hedge_delay = Duration::max();
  // A master whose tree is still empty knows no members.
  for (Copy& copy : transfer->copies | std::views::take(voter_count / 2 + 1)) {
    hedge_delay = std::min(hedge_delay, get_monitor(copy).get_hedge_delay(kMinHedgeDelay));
    start_copy(transfer, copy, /*sends_parts=*/true);
  }
  QFS_CO_TRY(co_await transfer->data->wait_for_all_parts());
  const MonotonicTime hedge_time = runtime_.get_time() + std::min(hedge_delay, kRetransmitInterval);
  const auto is_started = [](const Copy& copy) { return copy.state != CopyState::absent; };
  while (transfer->has_majority(is_started) && !transfer->has_majority(Copy::is_durable) &&
         runtime_.get_time() < hedge_time) {
    co_await runtime_.wait_until(transfer->copy_finished, hedge_time);
  }
  co_return {};
}

const RequestMonitor& ChunkReplicator::get_monitor(const Copy& copy) const {
  return copy.peer ? copy.peer->get_monitor() : disk_monitor_;
}

// Returns null if the chunk takes the peer's bulk connection.
std::shared_ptr<ChunkReplicator::PriorityChannel> ChunkReplicator::acquire_priority_channel(
    const ChunkPeer& peer, uint64_t size) {
  const RequestMonitor& monitor = peer.get_monitor();
  if (monitor.get_pending_size() == 0 ||
      !StoreWindow::should_overtake(size, monitor.get_average_latency())) {
    return nullptr;
  }
  std::shared_ptr<PriorityChannel>& channel = priority_channels_[peer.get_node().id];
  if (channel == nullptr || channel->rpc.get_node() != peer.get_node()) {
    channel = std::make_shared<PriorityChannel>(runtime_, network_, peer.get_node());
  }
  return std::exchange(channel->is_busy, true) ? nullptr : channel;
}

void ChunkReplicator::start_copy(const std::shared_ptr<Transfer>& transfer, Copy& copy,
                                 bool sends_parts) {
  if (!get_monitor(copy).has_capacity()) return;
  if (copy.peer) {
    copy.priority_channel = acquire_priority_channel(*copy.peer, transfer->chunk.stored_size);
    if (!copy.priority_channel &&
        get_monitor(copy).get_pending_size() >= window_.get_max_peer_size())
      return;
  }
  copy.state = CopyState::in_transit;
  if (copy.peer) copy.close_count = copy.get_channel().get_close_count();
  tasks_.spawn(send_copy(transfer, copy, sends_parts));
}

Task<> ChunkReplicator::send_copy(std::shared_ptr<Transfer> transfer, Copy& copy,
                                  bool sends_parts) {
  const auto response = co_await (copy.peer ? store_remote_copy(*transfer, copy, sends_parts)
                                            : store_local_copy(transfer->chunk, *transfer->data));
  if (copy.priority_channel) copy.priority_channel->is_busy = false;
  if (response && response->incarnation == copy.incarnation) {
    copy.state = CopyState::durable;
    copy.failure_count = 0;
  } else {
    copy.state = CopyState::absent;
    copy.retry_time = runtime_.get_time() + kRetransmitInterval / 2;
    copy.is_disk_full = response.has_error(ErrorCode::no_space);
    if (!response.has_error(ErrorCode::overloaded)) ++copy.failure_count;
  }
  if (sends_parts || Copy::is_durable(copy)) transfer->copy_finished.notify_all();
}

Task<Result<StoreChunkResponse>> ChunkReplicator::store_remote_copy(const Transfer& transfer,
                                                                    const Copy& copy,
                                                                    bool sends_parts) {
  const ChunkReference& chunk = transfer.chunk;
  ChunkPeer& peer = *copy.peer;
  StoreChunkRequest request{chunk};
  TaskScope sender;
  if (sends_parts && peer.get_channel().is_connected()) {
    request.encoded = transfer.data->get_prefix().slice(0, chunk::kPartSize);
    sender.spawn(chunk::send_remaining_parts(peer.get_channel(), chunk, *transfer.data));
  } else {
    request.encoded = QFS_CO_TRY(co_await transfer.data->wait_for_all_parts());
  }
  if (copy.priority_channel)
    co_return co_await copy.get_channel().call(request, ChunkPeer::kCallTimeout);
  co_return co_await peer.send_request(request, chunk.stored_size);
}

Task<Result<StoreChunkResponse>> ChunkReplicator::handle_store_request(const PeerIdentity& peer,
                                                                       StoreChunkRequest request) {
  const auto data = receiver_.receive_chunk(peer, request.chunk.id, std::move(request.encoded));
  TaskScope reporter;
  reporter.spawn(
      server_.report_queue_progress(peer, [this] { return disk_monitor_.get_stall_time(); }));
  co_return co_await store_local_copy(request.chunk, *data);
}

Task<Result<StoreChunkResponse>> ChunkReplicator::store_local_copy(ChunkReference chunk,
                                                                   chunk::ArrivingChunk& data) {
  // A stale master keeps the chunk too, which saves it a fetch.
  QFS_CO_TRY(co_await disk_monitor_.run_request(data.get_size(), write_chunk_(chunk, data)));
  const consensus::Member* member = consensus::find_member(callbacks_.get_membership(), self_);
  if (member != nullptr && !callbacks_.is_stale()) {
    co_return StoreChunkResponse{member->incarnation};
  }
  co_return make_error(ErrorCode::unavailable, "master is stale or not a member: node_id={}",
                       self_);
}

}  // namespace quorumfs::replication
