// Resolves the paths that people type, as the kernel does in a mount. A Location alone cannot pass
// through a symbolic link or a snapshot.
#pragma once

#include <functional>

#include "client/client.h"

namespace quorumfs::client {

// Whether a symbolic link in the last component is followed. One in any other component always is.
enum class FinalLink : uint8_t {
  follow,           // As in open(2).
  follow_if_slash,  // Only before a trailing slash, as in lstat(2) and `cp -a`.
  keep,             // As in unlink(2) and rename(2).
};

struct ResolvedPath {
  // Returns the attributes, or not_found.
  Result<Attributes> get_attributes() const;

  // Fails with read_only if the path lies in a snapshot.
  Status check_writable() const;

  std::string path;  // Absolute, without symbolic links, ".", ".." and ".snapshots/NAME".
  Location location;
  Txid view_txid = 0;                    // The view in which `location` applies.
  std::string snapshot_name;             // Empty unless the path passes through .snapshots.
  std::optional<Attributes> attributes;  // Absent if the file or its parent does not exist.
  bool has_trailing_slash = false;
  bool has_followed_link = false;
};

// The tree in which a path is resolved, and the user whose permissions apply.
struct PathContext {
  using SendQuery = std::function<Task<Result<QueryResponse>>(QueryRequest)>;

  SendQuery send_query;
  Caller caller;
  Txid view_txid = 0;
};

PathContext make_path_context(Client& client, Caller caller, Txid view_txid = 0);

// `path` and the absolute targets of symbolic links start at the root of the volume.
// "DIRECTORY/.snapshots/NAME" selects that snapshot for the rest of the path. A path without
// either takes one query. Fails with symlink_loop after 40 links, as Linux does.
Task<Result<ResolvedPath>> resolve_path(PathContext context, std::string path,
                                        FinalLink final_link);

// Like resolve_path, but fails with not_found unless the file exists.
Task<Result<ResolvedPath>> resolve_existing_path(PathContext context, std::string path,
                                                 FinalLink final_link);

}  // namespace quorumfs::client
