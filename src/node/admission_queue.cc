#include "node/admission_queue.h"

namespace quorumfs::node {

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, const PeerIdentity& peer, size_t size)
    : queue_(queue), connection_(queue.connections_[peer.connection_number]), size_(size) {
  connection_.number = peer.connection_number;
  connection_.AutoUnlinkHook::unlink();
  if (connection_.waiting_tickets.empty()) {
    connection_.virtual_time = std::clamp(
        connection_.virtual_time, queue_.virtual_time_ - kBurstCount, queue_.virtual_time_ + 1);
  }
  ++connection_.request_count;
  ++queue_.request_count_;
  queue_.request_bytes_ += size_;
  connection_.waiting_tickets.push_back(*this);
  if (connection_.request_count == 1) {
    queue_.admit_ticket(*this);
    return;
  }
  if (!connection_.SetHook::is_linked()) queue_.waiting_connections_.insert(connection_);
  queue_.fill_free_slots();
  if (is_linked()) wait_start_time_ = queue_.runtime_.get_time();
}

AdmissionQueue::Ticket::~Ticket() {
  if (!is_linked()) --connection_.running_count;
  if (holds_slot_) --queue_.used_slot_count_;
  unlink();
  if (connection_.waiting_tickets.empty()) {
    queue_.remove_from_waiting(connection_);
  } else if (connection_.running_count == 0) {
    // All slots may be held by requests that wait for long.
    queue_.admit_ticket(connection_.waiting_tickets.front());
  }
  queue_.fill_free_slots();
  --queue_.request_count_;
  queue_.request_bytes_ -= size_;
  if (--connection_.request_count == 0) queue_.idle_connections_.push_back(connection_);
  queue_.erase_idle_connections();
}

void AdmissionQueue::Ticket::skip_queue() {
  if (is_linked()) queue_.admit_ticket(*this);
}

Status AdmissionQueue::check_capacity(const PeerIdentity& peer, size_t size) const {
  const size_t total_bytes = request_bytes_ + size;
  const bool is_half_full =
      request_count_ >= kMaxRequestCount / 2 || total_bytes >= kMaxRequestBytes / 2;
  const size_t share =
      is_half_full ? 0 : kMaxRequestCount / 2 / std::max<size_t>(waiting_connections_.size(), 1);
  if (request_count_ < share) return {};
  const auto entry = connections_.find(peer.connection_number);
  const bool is_below_share = entry == connections_.end() ||
                              entry->second.request_count < std::max(share, kFairRequestCount);
  if (is_below_share && request_count_ < kMaxRequestCount && total_bytes <= kMaxRequestBytes) {
    return {};
  }
  return make_error(ErrorCode::overloaded, "too many requests in progress: count={} bytes={}",
                    request_count_, request_bytes_);
}

Duration AdmissionQueue::get_congestion_duration() const {
  if (runtime_.get_time() - last_congestion_time_ > kMaxCongestionGap) return {};
  return last_congestion_time_ - congestion_start_time_;
}

void AdmissionQueue::fill_free_slots() {
  while (used_slot_count_ < kSlotCount && !waiting_connections_.empty()) {
    ConnectionState& connection = *waiting_connections_.begin();
    virtual_time_ = std::max(virtual_time_, connection.virtual_time);
    Ticket& ticket = connection.waiting_tickets.front();
    ticket.holds_slot_ = true;
    ++used_slot_count_;
    admit_ticket(ticket);
  }
}

void AdmissionQueue::admit_ticket(Ticket& ticket) {
  ConnectionState& connection = ticket.connection_;
  ++connection.running_count;
  ticket.unlink();
  remove_from_waiting(connection);
  ++connection.virtual_time;
  if (!connection.waiting_tickets.empty()) waiting_connections_.insert(connection);
  ticket.is_congested_ =
      ticket.wait_start_time_ && runtime_.get_time() - *ticket.wait_start_time_ > kCongestionDelay;
  if (ticket.is_congested_) record_congestion();
  if (ticket.waiter_.coroutine) ticket.waiter_.wake();
}

void AdmissionQueue::record_congestion() {
  const MonotonicTime now = runtime_.get_time();
  if (now - last_congestion_time_ > kMaxCongestionGap) congestion_start_time_ = now;
  last_congestion_time_ = now;
}

void AdmissionQueue::remove_from_waiting(ConnectionState& connection) {
  if (!connection.SetHook::is_linked()) return;
  waiting_connections_.erase(waiting_connections_.iterator_to(connection));
}

void AdmissionQueue::erase_idle_connections() {
  while (!idle_connections_.empty() &&
         (waiting_connections_.empty() ||
          idle_connections_.front().virtual_time + kBurstCount <= virtual_time_)) {
    connections_.erase(connections_.find(idle_connections_.front().number));
  }
}

}  // namespace quorumfs::node
