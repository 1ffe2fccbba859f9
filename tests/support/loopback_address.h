#pragma once

#include <netinet/in.h>

#include "base/assert.h"
#include "io/tcp_socket.h"

namespace quorumfs {

// Reserves a loopback port without listening on it. A Listener can still use the address, because
// both sockets set SO_REUSEADDR, but the kernel assigns the port to no other program.
class LoopbackAddress {
 public:
  LoopbackAddress() {
    const int is_enabled = 1;
    setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    SocketAddress address;
    auto& ipv4_address = *reinterpret_cast<sockaddr_in*>(address.get());
    ipv4_address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    QFS_ASSERT(bind(socket_.get(), address.get(), address.size) == 0, "errno={}", errno);
    getsockname(socket_.get(), address.get(), &address.size);
    port_ = ntohs(ipv4_address.sin_port);
  }

  std::string to_string() const { return fmt::format("127.0.0.1:{}", port_); }

 private:
  FileDescriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
};

}  // namespace quorumfs
