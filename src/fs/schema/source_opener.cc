#include "fs/schema/source_opener.h"

#include "btree/tree_reader.h"

namespace quorumfs::fs {

SourceOpener make_source_opener(btree::Tree& tree) {
  return [&tree](Txid snapshot) -> std::unique_ptr<btree::RecordSource> {
    if (snapshot == kNewestRoot) return std::make_unique<btree::TreeReader>(tree);
    btree::PinnedRoot root = tree.pin_snapshot(snapshot);
    return root ? std::make_unique<btree::TreeReader>(tree, std::move(root)) : nullptr;
  };
}

}  // namespace quorumfs::fs
