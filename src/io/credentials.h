// The cluster's certificate authority and the credentials that it issues. All calls block.
#pragma once

#include <filesystem>
#include <string>

#include "io/network.h"

namespace quorumfs {

// The strings are in PEM format. `authority_certificate` may hold several certificates, all of
// which are trusted. The authority's own credential is self-signed.
struct Credential {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
  std::filesystem::path directory;  // Absolute. Set by load_credential.
};

struct CertificateInfo {
  PeerIdentity identity;
  WallTime expiry_time;
};

Result<Credential> create_authority(const std::string& cluster_name, Duration validity);

// Certifies the name, role, allows_root and confinement of `identity`, with a new key and a random
// serial number.
Result<Credential> issue_credential(const Credential& authority, const PeerIdentity& identity,
                                    Duration validity);

// Decodes the certificate of an issued credential without verifying it.
Result<CertificateInfo> inspect_credential(const Credential& credential);

// A credential directory holds ca.pem, certificate.pem and key.pem (mode 0600). Saving creates the
// directory, and replaces each file atomically and durably.
Status save_credential(const Credential& credential, const std::filesystem::path& directory);
Result<Credential> load_credential(const std::filesystem::path& directory);

}  // namespace quorumfs
