// Ownership of OpenSSL objects, and the certificate encoding that issuing and TLS share.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <vector>

#include "io/network.h"

namespace quorumfs {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Describes and clears the calling thread's OpenSSL error queue.
Error take_openssl_error(ErrorCode code, std::string_view context);

Result<OpenSslPointer<X509>> parse_certificate(std::string_view pem);
Result<std::vector<OpenSslPointer<X509>>> parse_certificates(
    std::string_view pem);  // At least one.
Result<OpenSslPointer<EVP_PKEY>> parse_private_key(std::string_view pem);

// See docs/formats/transport.md. write_identity returns false after an OpenSSL error.
bool write_identity(X509& certificate, const PeerIdentity& identity);
Result<PeerIdentity> read_identity(const X509& certificate);
Result<WallTime> read_expiry_time(const X509& certificate);

bool add_subject_field(X509& certificate, int field_id, std::string_view value);

}  // namespace quorumfs
