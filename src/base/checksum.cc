#include "base/checksum.h"

#include <fmt/format.h>
#include <xxhash.h>

#if defined(__x86_64__)
// Redirects the XXH3 functions to versions that select SSE2, AVX2 or AVX-512 at run time.
#include <xxh_x86dispatch.h>
#endif

namespace quorumfs {
namespace {

// The library selects its implementation without synchronization on the first input above 240
// bytes, so that call is made before any thread starts.
[[maybe_unused]] const Checksum kFirstChecksum = compute_checksum(std::string(256, '\0'));

}  // namespace

Checksum compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Digest compute_digest(std::string_view bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {.low = hash.low64, .high = hash.high64};
}

std::string to_string(Digest digest) {
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

}  // namespace quorumfs
