#pragma once

#include <memory>

#include "base/checksum.h"
#include "base/ids.h"

namespace quorumfs::btree {

using PageNumber = uint64_t;

// A local counter that orders page versions and retained roots. It is unrelated to txids.
using Generation = uint64_t;

// Refers to one version of a page and summarizes the key range below it.
struct PagePointer {
  PageNumber page_number = 0;
  Generation birth_generation = 0;
  Txid max_txid = 0;       // No record in the range was written or deleted after this txid.
  Txid deletion_txid = 0;  // No record in the range was deleted after this txid.
  Digest digest;           // The sum of the hashes of the records in the range.

  bool operator==(const PagePointer&) const = default;
};

// One version of the whole tree.
struct Root {
  Txid get_txid() const { return txid; }
  Digest get_digest() const { return pointer.digest; }

  PagePointer pointer;
  Txid txid = 0;
  Generation generation = 0;  // No page of a retained root was born after this generation.
};

// Keeps an immutable version readable. Pinning is O(1), but each page that changes afterwards is
// copied once. A handle may be destroyed after its Tree.
using PinnedRoot = std::shared_ptr<const Root>;

}  // namespace quorumfs::btree
