#pragma once

#include "consensus/messages.h"

namespace quorumfs::consensus {

// Where the protocol core puts its messages. No call blocks or calls back.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns false if the message was dropped. If a connection closes and loses messages that were
  // accepted, at least one later call returns false.
  virtual bool send_envelope(const NodeDescriptor& node, const Envelope& envelope) = 0;

  // Has no effect unless `subscriber` has a subscription on this master.
  virtual void send_to_subscriber(SubscriberId subscriber,
                                  const DirectAcknowledgement& acknowledgement) = 0;

  virtual size_t get_queued_size(NodeId id) const = 0;

  // Discards the connection and its queue. The next message starts a new connection.
  virtual void close_connection(NodeId id) = 0;
};

}  // namespace quorumfs::consensus
