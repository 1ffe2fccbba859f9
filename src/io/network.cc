#include "io/network.h"

#include "io/process_identity.h"

namespace quorumfs {

Network::Network() : process_identity_(std::make_unique<ProcessIdentity>()) {}

Network::~Network() = default;

}  // namespace quorumfs
