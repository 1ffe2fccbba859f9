#pragma once

#include "io/event_loop.h"
#include "io/tls_stream.h"

namespace quorumfs {

// Returns a connection that belongs to `owner_loop`, but does its socket I/O and TLS on `io_loop`
// while `should_offload` returns true. That function is called on `owner_loop` before each batch of
// frames is sent. Frames keep their order when the socket moves.
std::unique_ptr<Connection> create_movable_connection(EventLoop& owner_loop,
                                                      std::shared_ptr<EventLoop> io_loop,
                                                      std::unique_ptr<TlsStream> stream,
                                                      absl::AnyInvocable<bool()> should_offload);

}  // namespace quorumfs
