#pragma once

#include <vector>

#include "io/credentials.h"
#include "io/revocation_list.h"

namespace quorumfs::cli {

constexpr Duration kDefaultValidity = std::chrono::days(5 * 365);

Status write_revocation_list(const std::filesystem::path& directory,
                             const std::vector<uint64_t>& serial_numbers);

// A cluster's certificate authority on disk. It keeps a copy of each certificate that it issues, so
// that a name can be renewed or revoked after its credential has left this machine.
class Authority {
 public:
  explicit Authority(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Status create_key() const;

  Status issue_into_directory(const PeerIdentity& identity, Duration validity,
                              const std::filesystem::path& credential_directory) const;

  // Sorted by name, then by expiry time.
  Result<std::vector<CertificateInfo>> list_certificates() const;
  Result<std::vector<CertificateInfo>> find_certificates(const std::string& name) const;

  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
};

}  // namespace quorumfs::cli
