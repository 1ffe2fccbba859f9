#pragma once

#include "btree/tree.h"
#include "node/node.h"

namespace quorumfs::node {

// Opens the tree of a master or a slave. Returns an empty tree if the manifest or an interior page
// above the applied state is damaged. A damaged leaf stays, so reading that state may fail, unless
// a master's log holds every entry of the tree.
Task<Result<std::unique_ptr<btree::Tree>>> open_tree(const Environment& environment,
                                                     const NodeOptions& options);

}  // namespace quorumfs::node
