#pragma once

#include "base/result.h"
#include "io/peer_identity.h"

namespace quorumfs::cli {

// Converts the values of --path and --uid-range into the limits of `identity`.
Result<Confinement> parse_confinement(const PeerIdentity& identity,
                                      const std::optional<std::string>& path,
                                      const std::optional<std::string>& uid_range);

}  // namespace quorumfs::cli
