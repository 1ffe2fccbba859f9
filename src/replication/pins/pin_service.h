#pragma once

#include "base/result.h"
#include "btree/pinned_root.h"

namespace quorumfs::replication {

// Each has limits of its own, so that the pins of one never evict those of another.
enum class PinPurpose : uint8_t { reader, history, resync };

// Keeps past roots of a full copy readable, with their chunks, for readers that hold no reference.
// A pin ends a stated time after its last use. Past that, a reader gets txid_not_covered.
class PinService {
 public:
  virtual ~PinService() = default;

  // Pins `root`, or renews its pin.
  virtual Status pin_root(btree::PinnedRoot root, PinPurpose purpose) = 0;

  // Returns a snapshot or a pinned root, and renews the pin. Fails with txid_not_covered.
  virtual Result<btree::PinnedRoot> find_root(Txid txid) = 0;

  // Chunks that were freed after this txid must keep their bytes.
  virtual Txid get_oldest_txid() const = 0;
};

}  // namespace quorumfs::replication
