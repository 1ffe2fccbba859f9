#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace quorumfs {

using Checksum = uint64_t;

// XXH3, 64 bits.
Checksum compute_checksum(std::string_view bytes, uint64_t seed = 0);

// A 128-bit hash, or a sum of such hashes modulo 2^128.
struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  Digest& operator+=(Digest other) {
    high += other.high + static_cast<uint64_t>(__builtin_add_overflow(low, other.low, &low));
    return *this;
  }
  Digest& operator-=(Digest other) {
    high -= other.high + static_cast<uint64_t>(__builtin_sub_overflow(low, other.low, &low));
    return *this;
  }
  bool operator==(const Digest&) const = default;
};

// XXH3, 128 bits.
Digest compute_digest(std::string_view bytes, uint64_t seed = 0);

// Returns 32 hexadecimal digits.
std::string to_string(Digest digest);

}  // namespace quorumfs
