#include "io/tcp_socket.h"

#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <cstring>

#include "base/text.h"

namespace quorumfs {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

// Accepted sockets inherit these. The timeouts only free the resources of a peer that vanished;
// failover uses the much shorter timeouts of the layers above.
constexpr SocketOption kSocketOptions[] = {
    {SOL_SOCKET, SO_REUSEADDR, 1},    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_NODELAY, 1},    {IPPROTO_TCP, TCP_KEEPIDLE, 30},
    {IPPROTO_TCP, TCP_KEEPINTVL, 10}, {IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000},
};

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor result(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.is_open()) return make_system_error(errno, "socket failed");
  for (const auto& [level, name, value] : kSocketOptions) {
    if (setsockopt(result.get(), level, name, &value, sizeof(value)) != 0) {
      return make_system_error(errno, "setsockopt failed");
    }
  }
  return result;
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_address(const std::string& address) {
  const auto [host, port] = QFS_TRY(parse_address(address));
  const std::string service = std::to_string(port);

  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = getaddrinfo(host.c_str(), service.c_str(), &hints, &entries); code != 0) {
    return make_error(ErrorCode::unreachable, "getaddrinfo failed: {}", gai_strerror(code));
  }
  std::vector<SocketAddress> results;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    results.push_back({.size = entry->ai_addrlen});
    std::memcpy(&results.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return results;
}

Result<FileDescriptor> open_listening_socket(SocketAddress address) {
  FileDescriptor socket = QFS_TRY(create_socket(address));
  if (bind(socket.get(), address.get(), address.size) != 0) {
    return make_system_error(errno, "bind failed");
  }
  // The kernel caps the backlog at net.core.somaxconn.
  if (listen(socket.get(), UINT16_MAX) != 0) return make_system_error(errno, "listen failed");
  return socket;
}

Result<FileDescriptor> accept_socket(const FileDescriptor& listening_socket) {
  FileDescriptor socket(
      accept4(listening_socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) return make_system_error(errno, "accept failed");
  return socket;
}

Result<FileDescriptor> start_connecting(SocketAddress address) {
  FileDescriptor socket = QFS_TRY(create_socket(address));
  if (connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    return make_system_error(errno, "connect failed");
  }
  return socket;
}

Status get_socket_status(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) return make_system_error(error_number, "connect failed");
  return {};
}

std::string get_peer_host(const FileDescriptor& socket) {
  SocketAddress address;
  std::array<char, NI_MAXHOST> host{};
  if (getpeername(socket.get(), address.get(), &address.size) == 0) {
    getnameinfo(address.get(), address.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  }
  return host.data();
}

Duration get_min_round_trip(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) != 0) return {};
  // Without a sample, the minimum is UINT32_MAX and the average is zero.
  return std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

void delay_acknowledgements(const FileDescriptor& socket) {
  const int is_quick = 0;
  std::ignore = setsockopt(socket.get(), IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof(is_quick));
}

}  // namespace quorumfs
