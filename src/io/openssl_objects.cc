#include "io/openssl_objects.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <ctime>

namespace quorumfs {
namespace {

// Indexed by CredentialRole.
constexpr std::array<std::string_view, 5> kRoleNames = {"master", "read_node", "admin",
                                                        "read_write", "read_only"};
constexpr std::string_view kAllowsRootTitle = "allows_root";
// Precedes the role of a confined credential. A node that would ignore the limits knows no such
// role.
constexpr std::string_view kConfinedRolePrefix = "confined_";

OpenSslPointer<BIO> open_memory_input(std::string_view bytes) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

// Returns an empty string if the field is missing.
std::string_view get_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

// A path is arbitrary bytes, and a field of the subject is UTF-8.
std::string encode_confinement(const Confinement& confinement) {
  return fmt::format("{} {} {}", confinement.first_uid, confinement.last_uid,
                     absl::Base64Escape(confinement.path));
}

std::optional<Confinement> decode_confinement(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  Confinement confinement;
  const bool is_valid = fields.size() == 3 && absl::SimpleAtoi(fields[0], &confinement.first_uid) &&
                        absl::SimpleAtoi(fields[1], &confinement.last_uid) &&
                        absl::Base64Unescape(fields[2], &confinement.path) &&
                        confinement.path.starts_with('/');
  return is_valid ? std::optional(confinement) : std::nullopt;
}

}  // namespace

Error take_openssl_error(ErrorCode code, std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", context, reason != nullptr ? reason : "unknown cause");
}

Result<OpenSslPointer<X509>> parse_certificate(std::string_view pem) {
  OpenSslPointer<X509> certificate(
      PEM_read_bio_X509(open_memory_input(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) return take_openssl_error(ErrorCode::invalid_argument, "invalid certificate");
  return certificate;
}

Result<std::vector<OpenSslPointer<X509>>> parse_certificates(std::string_view pem) {
  const OpenSslPointer<BIO> input = open_memory_input(pem);
  std::vector<OpenSslPointer<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  Error error = take_openssl_error(ErrorCode::invalid_argument, "invalid certificate");
  if (!is_at_end || certificates.empty()) return error;
  return certificates;
}

Result<OpenSslPointer<EVP_PKEY>> parse_private_key(std::string_view pem) {
  OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_memory_input(pem).get(), nullptr, nullptr, nullptr));
  if (!key) return take_openssl_error(ErrorCode::invalid_argument, "invalid private key");
  return key;
}

bool add_subject_field(X509& certificate, int field_id, std::string_view value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

bool write_identity(X509& certificate, const PeerIdentity& identity) {
  const std::string role = fmt::format("{}{}", identity.confinement ? kConfinedRolePrefix : "",
                                       kRoleNames.at(static_cast<size_t>(identity.role)));
  return add_subject_field(certificate, NID_commonName, identity.name) &&
         add_subject_field(certificate, NID_organizationalUnitName, role) &&
         (!identity.confinement || add_subject_field(certificate, NID_description,
                                                     encode_confinement(*identity.confinement))) &&
         (!identity.allows_root || add_subject_field(certificate, NID_title, kAllowsRootTitle));
}

Result<PeerIdentity> read_identity(const X509& certificate) {
  PeerIdentity identity{
      .name = std::string(get_subject_field(certificate, NID_commonName)),
      .allows_root = get_subject_field(certificate, NID_title) == kAllowsRootTitle};
  std::string_view role_name = get_subject_field(certificate, NID_organizationalUnitName);
  const bool is_confined = role_name.starts_with(kConfinedRolePrefix);
  if (is_confined) role_name.remove_prefix(kConfinedRolePrefix.size());
  const auto* role = std::ranges::find(kRoleNames, role_name);
  if (role == kRoleNames.end()) {
    return make_error(ErrorCode::unauthorized, "the certificate has no known role: name={}",
                      identity.name);
  }
  identity.role = static_cast<CredentialRole>(role - kRoleNames.begin());
  if (is_confined) {
    identity.confinement =
        decode_confinement(std::string(get_subject_field(certificate, NID_description)));
    if (!identity.confinement || identity.role < CredentialRole::read_write) {
      return make_error(ErrorCode::unauthorized, "the certificate has invalid limits: name={}",
                        identity.name);
    }
  }
  if (!ASN1_INTEGER_get_uint64(&identity.serial_number, X509_get0_serialNumber(&certificate))) {
    return take_openssl_error(ErrorCode::unauthorized, "invalid certificate serial number");
  }
  return identity;
}

// WallTime ends in 2262, and a certificate may last until 9999.
Result<WallTime> read_expiry_time(const X509& certificate) {
  tm expiry_time{};
  if (!ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry_time)) {
    return take_openssl_error(ErrorCode::invalid_argument, "invalid certificate expiry time");
  }
  const time_t seconds = std::min<time_t>(timegm(&expiry_time), Duration::max() / 1s);
  return WallTime(std::chrono::seconds(seconds));
}

}  // namespace quorumfs
