#pragma once

#include <functional>
#include <memory>

#include "btree/record_source.h"

namespace quorumfs::btree {
class Tree;
}

namespace quorumfs::fs {

// Selects the live tree, which may advance at each suspension.
constexpr Txid kNewestRoot = 0;

// Opens the snapshot with the given txid, or kNewestRoot. Returns nullptr for an unknown snapshot.
using SourceOpener = std::function<std::unique_ptr<btree::RecordSource>(Txid)>;

SourceOpener make_source_opener(btree::Tree& tree);

}  // namespace quorumfs::fs
