#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/confinement.h"
#include "base/ids.h"

namespace quorumfs {

// The role that the cluster's certificate authority wrote into a certificate.
enum class CredentialRole : uint8_t { master, read_node, admin, read_write, read_only };

// The authenticated other end of a connection.
struct PeerIdentity {
  std::string name;
  CredentialRole role = CredentialRole::read_only;
  bool allows_root = false;  // If false, servers map uid 0 and gid 0 to nobody.
  uint64_t serial_number = 0;
  std::string host;  // The remote IP address, for display only.
  // Set by RpcServer, which never reuses one. The key for state that outlives a connection.
  uint64_t connection_number = 0;
  uint32_t wire_version = 0;               // The newest that the peer knows. Set by RpcServer.
  std::optional<Confinement> confinement;  // Only with the roles read_write and read_only.
};

// What the sender of a frame says about itself, beyond its certificate.
struct SenderStamp {
  VolumeId volume{};
  bool is_volume_confirmed = false;  // A quorum has served `volume` since the sender started.
  uint64_t incarnation = 0;          // Of a master.
};

}  // namespace quorumfs
