#include "io/socket_table.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <ranges>

namespace quorumfs {
namespace {

constexpr uint64_t kMaxFileReserve = 1024;
constexpr uint64_t kMaxSocketReserve = 1024;

bool is_ordinary_client(const PeerIdentity& peer) {
  return peer.role == CredentialRole::read_write || peer.role == CredentialRole::read_only;
}

}  // namespace

SocketLimits SocketLimits::compute(uint64_t descriptor_limit) {
  const uint64_t socket_count = descriptor_limit - std::min(descriptor_limit / 2, kMaxFileReserve);
  return {socket_count, std::min(socket_count / 2, kMaxSocketReserve)};
}

// An administrator can change the limit of a running process.
SocketLimits SocketLimits::read_current() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return compute(limit.rlim_cur);
}

// Half of the reserve is for masters, and for the handshakes that identify them.
uint64_t SocketLimits::get_peer_limit(CredentialRole role) const {
  switch (role) {
    case CredentialRole::master:
      return max_socket_count;
    case CredentialRole::read_node:
      return max_socket_count - reserved_count / 2;
    case CredentialRole::admin:
      return max_socket_count - reserved_count * 3 / 4;
    default:
      return max_socket_count - reserved_count;
  }
}

SocketTable::Registration::Registration(std::shared_ptr<SocketTable> table, int descriptor,
                                        bool is_accepted)
    : table_(std::move(table)) {
  const std::lock_guard lock(table_->mutex_);
  entry_ = table_->entries_.insert(table_->entries_.end(), {descriptor, is_accepted});
  if (is_accepted) ++table_->accepted_count_;
}

SocketTable::Registration::~Registration() {
  const std::lock_guard lock(table_->mutex_);
  if (entry_->is_accepted) --table_->accepted_count_;
  if (entry_->is_accepted && entry_->peer) --table_->admitted_count_;
  table_->remove_from_count(*entry_);
  table_->entries_.erase(entry_);
  QFS_ASSERT(table_->admitted_count_ <= table_->accepted_count_);
}

bool SocketTable::Registration::admit_peer(const PeerIdentity& peer, WallTime expiry_time) {
  const uint64_t limit = SocketLimits::read_current().get_peer_limit(peer.role);
  const std::lock_guard lock(table_->mutex_);
  QFS_ASSERT(!entry_->peer);
  if (entry_->is_accepted && table_->admitted_count_ >= limit && !table_->evict_for_client(peer)) {
    ++table_->refused_count_;
    return false;
  }
  if (entry_->is_accepted) ++table_->admitted_count_;
  entry_->peer = peer;
  entry_->expiry_time = expiry_time;
  entry_->is_counted = entry_->is_accepted && is_ordinary_client(peer);
  if (entry_->is_counted) ++table_->client_counts_[peer.name];
  return true;
}

// Each eviction makes the counts more even, so two credentials never evict each other in turn.
bool SocketTable::evict_for_client(const PeerIdentity& client) {
  if (!is_ordinary_client(client) || client_counts_.empty()) return false;
  const auto largest =
      std::ranges::max_element(client_counts_, {}, [](const auto& entry) { return entry.second; });
  const auto own = client_counts_.find(client.name);
  if (largest->second <= (own == client_counts_.end() ? 0 : own->second) + 1) return false;
  const auto newest = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.is_counted && entry.peer->name == largest->first;
  });
  shutdown(newest->descriptor, SHUT_RDWR);
  remove_from_count(*newest);
  return true;
}

void SocketTable::remove_from_count(Entry& entry) {
  if (std::exchange(entry.is_counted, false) && --client_counts_.at(entry.peer->name) == 0) {
    client_counts_.erase(entry.peer->name);
  }
}

bool SocketTable::can_accept() const {
  const uint64_t limit = SocketLimits::read_current().max_socket_count;
  const std::lock_guard lock(mutex_);
  return accepted_count_ < limit;
}

void SocketTable::end_invalid_connections(WallTime now,
                                          absl::FunctionRef<bool(const PeerIdentity&)> is_revoked) {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) {
    if (!entry.peer) continue;
    if (entry.was_revoked || now >= entry.expiry_time) shutdown(entry.descriptor, SHUT_RDWR);
    entry.was_revoked = is_revoked(*entry.peer);
  }
}

void SocketTable::end_excess_connections() {
  const SocketLimits limits = SocketLimits::read_current();
  const std::lock_guard lock(mutex_);
  if (admitted_count_ <= limits.max_socket_count) return;
  uint64_t count = admitted_count_;
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (!entry.is_accepted || !entry.peer || entry.peer->role == CredentialRole::master) continue;
    if (count <= limits.get_peer_limit(entry.peer->role)) continue;
    shutdown(entry.descriptor, SHUT_RDWR);
    --count;
  }
}

NetworkStatistics SocketTable::get_statistics() const {
  const uint64_t limit = SocketLimits::read_current().get_peer_limit(CredentialRole::read_write);
  const std::lock_guard lock(mutex_);
  return {.connection_count = admitted_count_,
          .max_client_connection_count = limit,
          .refused_connection_count = refused_count_};
}

}  // namespace quorumfs
