#include "node/admission_queue.h"

namespace quorumfs::node {

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, const PeerIdentity& peer, size_t size)
    : queue_(queue), peer_(peer), connection_(queue.connections_[&peer]), size_(size) {
  ++connection_.request_count;
  ++queue_.request_count_;
  queue_.request_bytes_ += size_;
  connection_.waiting_tickets.push_back(*this);
  if (connection_.running_count == 0 || queue_.running_count_ < kMaxRunningCount) {
    queue_.admit_ticket(*this);
  } else if (!connection_.is_linked()) {
    queue_.waiting_connections_.push_back(connection_);
  }
}

AdmissionQueue::Ticket::~Ticket() {
  if (!is_linked()) {
    --connection_.running_count;
    --queue_.running_count_;
  }
  unlink();
  if (connection_.waiting_tickets.empty()) {
    connection_.unlink();
  } else if (connection_.running_count == 0) {
    queue_.admit_ticket(connection_.waiting_tickets.front());
  }
  if (queue_.running_count_ < kMaxRunningCount && !queue_.waiting_connections_.empty()) {
    queue_.admit_ticket(queue_.waiting_connections_.front().waiting_tickets.front());
  }
  --queue_.request_count_;
  queue_.request_bytes_ -= size_;
  if (--connection_.request_count == 0) queue_.connections_.erase(&peer_);
}

void AdmissionQueue::Ticket::skip_queue() {
  if (is_linked()) queue_.admit_ticket(*this);
}

Status AdmissionQueue::check_capacity(const PeerIdentity& peer, size_t size) const {
  const size_t total_bytes = request_bytes_ + size;
  if (request_count_ < kMaxRequestCount / 2 && total_bytes < kMaxRequestBytes / 2) return {};
  const auto entry = connections_.find(&peer);
  const bool is_below_share =
      entry == connections_.end() || entry->second.request_count < kFairRequestCount;
  if (is_below_share && request_count_ < kMaxRequestCount && total_bytes <= kMaxRequestBytes) {
    return {};
  }
  return make_error(ErrorCode::overloaded, "too many requests in progress: count={} bytes={}",
                    request_count_, request_bytes_);
}

void AdmissionQueue::admit_ticket(Ticket& ticket) {
  ConnectionState& connection = ticket.connection_;
  ++connection.running_count;
  ++running_count_;
  ticket.unlink();
  connection.unlink();
  if (!connection.waiting_tickets.empty()) waiting_connections_.push_back(connection);
  if (ticket.waiter_.coroutine) ticket.waiter_.wake();
}

}  // namespace quorumfs::node
