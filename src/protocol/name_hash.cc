#include "protocol/name_hash.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/case_folding.h"

namespace quorumfs {

uint64_t hash_name(std::string_view name) {
  const FoldedName folded = fold_case(name);
  const Checksum folded_checksum = compute_checksum(
      {reinterpret_cast<const char*>(folded.data()), folded.size() * sizeof(char16_t)});
  // Never zero, which leaves the lowest offsets to "." and "..".
  const uint64_t folded_hash = std::max<uint64_t>(folded_checksum >> (64 - kFoldedHashBits), 1);
  return folded_hash << kExactHashBits | hash_exact_name(name);
}

uint64_t hash_exact_name(std::string_view name) {
  return compute_checksum(name) >> (64 - kExactHashBits);
}

}  // namespace quorumfs
