// Non-blocking TCP sockets with keepalive and without Nagle's algorithm.
#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "io/file_descriptor.h"

namespace quorumfs {

struct SocketAddress {
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Resolves "host:port" or "[IPv6 address]:port" to at least one address. This call blocks.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address);

Result<FileDescriptor> open_listening_socket(SocketAddress address);

// Fails with would_block if no connection is waiting.
Result<FileDescriptor> accept_socket(const FileDescriptor& listening_socket);

// Once the socket is writable, get_socket_status gives the outcome.
Result<FileDescriptor> start_connecting(SocketAddress address);
Status get_socket_status(const FileDescriptor& socket);

// Returns the numeric address of the other end, or an empty string if the socket is disconnected.
std::string get_peer_host(const FileDescriptor& socket);

// Returns the shortest round trip that the kernel has measured, or zero.
Duration get_min_round_trip(int descriptor);

// On a connection that carries data one way, Linux answers each message with a packet of its own,
// inside recv. This halves those packets. The kernel reverts it after an idle period, so call it
// after each recv.
void delay_acknowledgements(const FileDescriptor& socket);

}  // namespace quorumfs
