#include "cli/local/port_allocator.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <random>

#include "io/file_descriptor.h"

namespace quorumfs::cli {
namespace {

constexpr int kFirstPort = 17400;
constexpr int kFirstEphemeralPort = 32768;

bool is_port_free(const std::string& host, uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return probe.is_open() &&
         bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

std::string choose_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

Result<uint16_t> find_free_port(const std::string& host, uint16_t previous_port) {
  for (int port = std::max(kFirstPort, previous_port + 1); port < kFirstEphemeralPort; ++port) {
    if (is_port_free(host, port)) return static_cast<uint16_t>(port);
  }
  return make_error(ErrorCode::busy, "no free port below {}: host={}", kFirstEphemeralPort, host);
}

}  // namespace quorumfs::cli
