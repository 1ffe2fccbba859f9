#pragma once

namespace quorumfs {

// The top directory of an unfinished removal by `rm` or `sync` has this empty xattr. From semantics
// version 3 on, a full volume accepts it too.
constexpr const char* kUnfinishedRemovalXattrName = "user.quorumfs.unfinished_removal";

}  // namespace quorumfs
