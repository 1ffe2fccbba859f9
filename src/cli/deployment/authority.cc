#include "cli/deployment/authority.h"

#include <algorithm>

#include "base/text.h"
#include "cli/deployment/text_file.h"
#include "cli/posix_file.h"
#include "io/blocking_io.h"

namespace quorumfs::cli {
namespace {

constexpr Duration kAuthorityValidity = std::chrono::years(50);

}  // namespace

Status write_revocation_list(const std::filesystem::path& directory,
                             const std::vector<uint64_t>& serial_numbers) {
  return write_text_file(directory / kRevocationListName,
                         fmt::format("{:016x}\n", fmt::join(serial_numbers, "\n")));
}

Status Authority::create_key() const {
  QFS_TRY(create_durable_directory(directory_ / "issued"));
  return save_credential(QFS_TRY(create_authority("QuorumFS", kAuthorityValidity)), directory_);
}

Status Authority::issue_into_directory(const PeerIdentity& identity, Duration validity,
                                       const std::filesystem::path& credential_directory) const {
  const Credential authority = QFS_TRY(load_credential(directory_));
  const Credential credential = QFS_TRY(issue_credential(authority, identity, validity));
  const uint64_t serial_number = QFS_TRY(inspect_credential(credential)).identity.serial_number;
  QFS_TRY(save_credential(credential, credential_directory));
  // The record comes last, so that a repeated command does not skip a credential that is missing.
  return write_text_file(directory_ / fmt::format("issued/{:016x}.pem", serial_number),
                         credential.certificate);
}

Result<std::vector<CertificateInfo>> Authority::list_certificates() const {
  std::vector<CertificateInfo> certificates;
  for (const DirectoryEntry& entry : QFS_TRY(list_posix_directory(directory_ / "issued"))) {
    if (!entry.name.ends_with(".pem")) continue;
    const std::string text = QFS_TRY(read_text_file(directory_ / "issued" / entry.name));
    certificates.push_back(QFS_TRY(inspect_credential({.certificate = text})));
  }
  std::ranges::sort(certificates, {}, [](const CertificateInfo& certificate) {
    return std::tie(certificate.identity.name, certificate.expiry_time);
  });
  return certificates;
}

Result<std::vector<CertificateInfo>> Authority::find_certificates(const std::string& name) const {
  std::vector<CertificateInfo> certificates = QFS_TRY(list_certificates());
  std::erase_if(certificates,
                [&](const CertificateInfo& info) { return info.identity.name != name; });
  return certificates;
}

}  // namespace quorumfs::cli
