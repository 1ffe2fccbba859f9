// Carries the client's side of a mount from a dead daemon to the next.
#pragma once

#include "client/client.h"
#include "mount/supervisor/shared_state.h"

namespace quorumfs::mount {

// Creates the client of the current generation. It continues its predecessor's view, and records
// its sessions in `state`, which must outlive it. Fails if `options` names another cluster than the
// first daemon's, in which the kernel's node IDs would be other files.
Result<std::unique_ptr<client::Client>> create_client(Runtime& runtime, Network& network,
                                                      client::ClientOptions options,
                                                      bool stages_changes, SharedState& state);

// Releases the locks and open files of dead daemons long before their sessions would expire.
Task<> close_dead_sessions(client::Client& client, SharedState& state);

}  // namespace quorumfs::mount
