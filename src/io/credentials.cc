#include "io/credentials.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "io/blocking_io.h"
#include "io/openssl_objects.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxPemFileSize = 64 * kKiB;

struct CredentialFile {
  const char* name;
  std::string Credential::* contents;
  mode_t mode;
};

constexpr CredentialFile kCredentialFiles[] = {
    {"ca.pem", &Credential::authority_certificate, 0644},
    {"certificate.pem", &Credential::certificate, 0644},
    {"key.pem", &Credential::private_key, 0600},
};

struct CertifiedKey {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

Error take_issuing_error(std::string_view name) {
  return take_openssl_error(ErrorCode::invalid_argument,
                            fmt::format("cannot create a certificate: name={}", name));
}

bool add_extension(X509& certificate, int extension_id, const char* value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_nconf_nid(nullptr, nullptr, extension_id, value));
  return extension && X509_add_ext(&certificate, extension.get(), -1);
}

// The number fits a signed 64-bit integer, which is all that TOML and JSON readers guarantee.
bool set_random_serial_number(X509* certificate) {
  uint64_t value = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof(value)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), value >> 1 | 1);
}

// Validity starts in 1970, so a machine whose clock is behind still accepts the certificate.
Result<CertifiedKey> generate_unsigned_key(std::string_view name, Duration validity) {
  CertifiedKey subject{OpenSslPointer<X509>(X509_new()), OpenSslPointer<EVP_PKEY>(EVP_PKEY_Q_keygen(
                                                             nullptr, nullptr, "EC", "P-256"))};
  X509* certificate = subject.certificate.get();
  const bool is_complete = subject.key && X509_set_version(certificate, X509_VERSION_3) &&
                           set_random_serial_number(certificate) &&
                           ASN1_TIME_set(X509_getm_notBefore(certificate), 0) &&
                           X509_gmtime_adj(X509_getm_notAfter(certificate), validity / 1s) &&
                           X509_set_pubkey(certificate, subject.key.get());
  if (!is_complete) return take_issuing_error(name);
  return subject;
}

bool sign_certificate(X509& certificate, const CertifiedKey& issuer) {
  return X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())) &&
         X509_sign(&certificate, issuer.key.get(), EVP_sha256()) > 0;
}

template <typename Writer>
std::string encode_pem(Writer write_object) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  QFS_ASSERT(write_object(output.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

Credential encode_credential(const CertifiedKey& subject, std::string authority_certificate) {
  return {std::move(authority_certificate), encode_pem([&](BIO* output) {
            return PEM_write_bio_X509(output, subject.certificate.get());
          }),
          encode_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, subject.key.get(), nullptr, nullptr, 0, nullptr,
                                            nullptr);
          })};
}

}  // namespace

Result<Credential> create_authority(const std::string& cluster_name, Duration validity) {
  const CertifiedKey authority = QFS_TRY(generate_unsigned_key(cluster_name, validity));
  X509& certificate = *authority.certificate;
  const bool is_signed =
      add_subject_field(certificate, NID_commonName, cluster_name) &&
      add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0") &&
      add_extension(certificate, NID_key_usage, "critical,keyCertSign") &&
      sign_certificate(certificate, authority);
  if (!is_signed) return take_issuing_error(cluster_name);
  Credential credential = encode_credential(authority, {});
  credential.authority_certificate = credential.certificate;
  return credential;
}

Result<Credential> issue_credential(const Credential& authority, const PeerIdentity& identity,
                                    Duration validity) {
  CertifiedKey issuer;
  issuer.certificate = QFS_TRY(parse_certificate(authority.certificate));
  issuer.key = QFS_TRY(parse_private_key(authority.private_key));
  const CertifiedKey subject = QFS_TRY(generate_unsigned_key(identity.name, validity));
  X509& certificate = *subject.certificate;
  const bool is_signed = write_identity(certificate, identity) &&
                         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
                         add_extension(certificate, NID_key_usage, "critical,digitalSignature") &&
                         sign_certificate(certificate, issuer);
  if (!is_signed) return take_issuing_error(identity.name);
  return encode_credential(subject, authority.authority_certificate);
}

Result<CertificateInfo> inspect_credential(const Credential& credential) {
  const auto certificate = QFS_TRY(parse_certificate(credential.certificate));
  const PeerIdentity identity = QFS_TRY(read_identity(*certificate));
  return CertificateInfo{identity, QFS_TRY(read_expiry_time(*certificate))};
}

Status save_credential(const Credential& credential, const std::filesystem::path& directory) {
  QFS_TRY(create_durable_directory(directory));
  for (const CredentialFile& file : kCredentialFiles) {
    QFS_TRY(replace_file(directory / file.name, credential.*file.contents, file.mode));
  }
  return {};
}

Result<Credential> load_credential(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  Credential credential{.directory = std::filesystem::absolute(directory, ignored_error)};
  for (const CredentialFile& file : kCredentialFiles) {
    credential.*file.contents = QFS_TRY(read_small_file(directory / file.name, kMaxPemFileSize));
  }
  return credential;
}

}  // namespace quorumfs
