#include "io/credentials.h"

#include <gmock/gmock.h>

#include "io/tls_network.h"
#include "support/temporary_directory.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxCredentialNameSize = 64;  // The X.509 limit for a common name.

TEST(CredentialsTest, SavesAndLoadsAnIdentity) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "clients/artist";
  const Credential authority = create_authority("studio", 24h).value();
  const PeerIdentity identity{"artist", CredentialRole::read_write, /*allows_root=*/true};
  ASSERT_TRUE(save_credential(issue_credential(authority, identity, 1h).value(), path));

  const CertificateInfo info = inspect_credential(load_credential(path).value()).value();
  EXPECT_EQ(info.identity.name, "artist");
  EXPECT_EQ(info.identity.role, CredentialRole::read_write);
  EXPECT_TRUE(info.identity.allows_root);
  EXPECT_NE(info.identity.serial_number, 0);
  EXPECT_LE(info.expiry_time, std::chrono::system_clock::now() + 1h);
  EXPECT_EQ(static_cast<int>(std::filesystem::status(path / "key.pem").permissions()), 0600);
}

TEST(CredentialsTest, ReportsInvalidInput) {
  const Credential authority = create_authority("studio", 24h).value();
  EXPECT_FALSE(issue_credential(authority, {std::string(kMaxCredentialNameSize + 1, 'a')}, 1h));
  EXPECT_FALSE(issue_credential(authority, {""}, 1h));
  EXPECT_FALSE(inspect_credential({.certificate = "not PEM"}));
  EXPECT_THAT(load_credential(TemporaryDirectory().get_path()).error().message,
              testing::HasSubstr("ca.pem"));

  Credential mismatched = issue_credential(authority, {"artist"}, 1h).value();
  mismatched.private_key = authority.private_key;
  EventLoop loop;
  EXPECT_TRUE(create_tls_network(loop, mismatched).has_error(ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace quorumfs
