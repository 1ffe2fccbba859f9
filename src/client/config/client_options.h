#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "protocol/topology.h"

namespace quorumfs::chunk {
class SliceCache;
}

namespace quorumfs::client {

struct ClientOptions {
  // The nodes known from the configuration. The client learns of later changes from them.
  std::vector<NodeDescriptor> nodes;
  uint64_t cluster_id = 0;  // A checksum of the certificate authority.
  // The name of the node to use while it answers. Empty selects a master at random. A slave or
  // cache makes the client lagging. Both change with `is_strict`.
  std::string preferred_node;
  // Keeps the client strict while it reads through slaves and caches: through `preferred_node`, or
  // through one that it selects if that is empty. It has no effect if that names a master.
  bool is_strict = false;
  std::string rack;  // Of this machine, or empty. The read nodes there are preferred.
  // Lets a lagging client change files, through the masters. A strict client always can.
  bool is_writable = false;
  // Reads the last committed state of `preferred_node`, a master or slave, which needs no quorum.
  // The client is lagging and read-only, has no session, and contacts no other node.
  bool is_offline = false;
  // The name of a slave or cache from which a strict client fetches chunks, or empty.
  std::string chunk_node;
  std::string client_name = "client";  // Shown to administrators.
  Duration timeout = 10s;              // For one request, over all its attempts.
  uint64_t memory_limit = 256 * kMiB;  // For all caches and file data in flight.
  // Leases, and a lagging client's stream of changes, serve only calls that name an inode or one
  // name in a directory. A client that uses longer paths should turn them off.
  bool uses_leases = true;
  // Refuses all changes once a session has expired, for a host whose work another takes over after
  // that time. Its delayed changes would overwrite those of its successor.
  bool is_fail_stop = false;
  // Makes test_lock report only this client's locks, with no request. Acquiring a lock still meets
  // those of all clients. Off, because POSIX requires F_GETLK to report any lock. Turn it on for
  // Samba, which tests before each read and write. See journal/samba-gateways.md.
  bool tests_locks_locally = false;
  Txid minimum_txid =
      0;  // What an earlier process has shown, so that the view does not go backward.
  // If set, it learns the ID of each session before the session takes a lock or a lease.
  std::function<void(SessionId)> on_session_opened;
  chunk::SliceCache* disk_cache =
      nullptr;  // If set, it keeps fetched data and outlives the client.
};

}  // namespace quorumfs::client
