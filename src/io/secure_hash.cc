#include "io/secure_hash.h"

#include <openssl/evp.h>

#include <cstring>

#include "base/assert.h"

namespace quorumfs {

uint64_t compute_secure_hash(std::string_view bytes) {
  // An implicit fetch in each call would cost more than the hash.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  unsigned char digest[EVP_MAX_MD_SIZE];
  QFS_ASSERT(EVP_Digest(bytes.data(), bytes.size(), digest, nullptr, algorithm, nullptr) == 1);
  uint64_t hash = 0;
  std::memcpy(&hash, digest, sizeof(hash));
  return hash;
}

}  // namespace quorumfs
