// The private state of Client, shared by the files that implement it.
#pragma once

#include "client/data/file_reader.h"
#include "client/session/lease_manager.h"
#include "client/session/lock_manager.h"
#include "client/view/recent_lookups.h"

namespace quorumfs::client {

struct ClientComponents {
  ClientComponents(Runtime& client_runtime, Network& network, ClientOptions client_options);

  // Returns the current session, which may still be opening. Replaces one that has ended.
  const std::shared_ptr<Session>& get_session();

  // Replaces `leases`, which cancels its background work.
  void reset_leases();

  // Returns a confirmed session. A mutation is never moved to another session once it was sent, so
  // a client that was paused must learn the fate of its session before it sends any.
  Task<Result<std::shared_ptr<Session>>> confirm_session();

  // Runs a mutation in `owner`, or in the current session if that is null.
  Task<Result<MutationResult>> run_mutation(std::shared_ptr<Session> owner, MutateRequest request,
                                            Buffer data);

  // Returns the leases of the current session, or null if they do not apply to `view_txid`. The
  // pointer is valid until that session ends.
  LeaseManager* get_leases(Txid view_txid);

  Status check_writable() const;

  Runtime& runtime;
  const ClientOptions options;
  Router router;
  QuerySender queries;
  FileReader reader;
  Semaphore write_memory;
  LockManager locks;
  RecentLookups recent_lookups{queries.get_recent_changes()};
  ContentsCache* contents_cache = nullptr;  // Null unless open files are leased.
  std::shared_ptr<Session> session;
  std::unique_ptr<LeaseManager> leases;  // Of `session`. Null if the client uses no leases.
  TaskScope heartbeats;
};

}  // namespace quorumfs::client
