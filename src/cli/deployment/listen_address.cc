#include "cli/deployment/listen_address.h"

#include <arpa/inet.h>

#include "base/text.h"
#include "io/tcp_socket.h"

namespace quorumfs::cli {
namespace {

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
  }
  const in_addr host = reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr;
  return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// True for a numeric address and for the names that RFC 6761 reserves for loopback.
bool is_explicit_host(const std::string& host) {
  in6_addr ignored{};
  return inet_pton(AF_INET, host.c_str(), &ignored) == 1 || host.find(':') != std::string::npos ||
         host == "localhost" || host.ends_with(".localhost");
}

}  // namespace

std::string choose_listen_address(const NodeDescriptor& self,
                                  std::span<const NodeDescriptor> nodes) {
  const auto [host, port] = *parse_address(self.address);
  if (is_explicit_host(host)) return self.address;
  const auto own_addresses = resolve_address(self.address);
  if (!own_addresses || !is_loopback(own_addresses->front())) return self.address;
  // The clients of a single node may be anywhere.
  if (nodes.size() == 1) return fmt::format("0.0.0.0:{}", port);
  for (const NodeDescriptor& node : nodes) {
    const auto addresses = resolve_address(node.address);
    if (addresses && is_loopback(addresses->front())) continue;
    const bool uses_ipv6 = addresses && addresses->front().storage.ss_family == AF_INET6;
    return fmt::format("{}:{}", uses_ipv6 ? "[::]" : "0.0.0.0", port);
  }
  return self.address;
}

}  // namespace quorumfs::cli
