// The private state of Client, shared by the files that implement it.
#pragma once

#include "client/data/file_reader.h"
#include "client/data/write_encoder.h"
#include "client/fetch/cached_tree.h"
#include "client/session/directory_watcher.h"
#include "client/session/inode_pool.h"
#include "client/session/lease_manager.h"
#include "client/session/lock_manager.h"
#include "client/view/snapshot_view.h"

namespace quorumfs::client {

struct ClientComponents;

// The snapshot that Client::cache_snapshot has selected. It is read like the live tree of a lagging
// client.
struct CachedSnapshot final : CachedTree::LeaseSource {
  CachedSnapshot(ClientComponents& owner, Txid txid);

  const std::shared_ptr<Session>& get_session() override { return lease_source.get_session(); }
  LeaseManager* get_leases(Txid /*view_txid*/) override { return nullptr; }

  CachedTree::LeaseSource& lease_source;
  SnapshotView view;
  FileReader reader;
  CachedTree tree;
};

struct ClientComponents final : DirectoryWatcher::SessionSource, CachedTree::LeaseSource {
  ClientComponents(Runtime& client_runtime, Network& network, ClientOptions client_options);

  // Returns the current session, which may still be opening. Replaces one that has ended.
  const std::shared_ptr<Session>& get_session() override;

  // Returns a confirmed session. A mutation moves to another session only if it cannot have run, so
  // a client that was paused should learn the fate of its session before it sends any.
  Task<Result<std::shared_ptr<Session>>> confirm_session() override;

  // Of the session that get_session has just returned.
  void start_lease_maintenance() override { leases->start_maintenance(); }

  // For a lagging reader, which must work without a quorum: waits for a confirmed session only
  // while the masters seem able to commit. Returns whether there is one.
  Task<bool> try_to_confirm_session();

  // Runs a mutation in the current session, unless it was fenced. `file` is null unless the
  // mutation goes through a handle, and `source` unless it reads through a second one.
  Task<Result<MutationResult>> run_mutation(const OpenSet::Reference* file, MutateRequest request,
                                            Buffer data,
                                            const OpenSet::Reference* source = nullptr);

  LeaseManager* get_leases(Txid view_txid) override;

  Status check_writable() const;
  Status check_not_stopped() const;  // See ClientOptions::is_fail_stop.

  // Both return null if the client caches nothing of that view.
  CachedSnapshot* find_snapshot(Txid view_txid);
  CachedTree* find_tree(Txid view_txid);

  Runtime& runtime;
  const ProcessIdentity& identity;
  const ClientOptions options;
  Router router;
  ReaderTable readers;
  View view;
  Semaphore write_memory;
  WriteEncoder encoder{runtime};
  FileCoverage coverage{router, view, readers, [this] { record_coverage_change(); }};
  ChunkCache chunks;
  FileReader reader;
  const std::shared_ptr<OpenSet> open_set = std::make_shared<OpenSet>();
  LockManager locks;
  InodePool reserved_inodes;
  std::shared_ptr<Session> session;
  std::unique_ptr<LeaseManager> leases;  // Of `session`. Null if the client uses no leases.
  bool is_session_overdue = false;       // Since try_to_confirm_session gave up.
  bool has_session_expired = false;      // Any session so far.
  DirectoryWatcher directories{router, view, readers, *this, options.uses_leases};
  CachedTree tree{runtime, view, reader, *this};
  std::unique_ptr<CachedSnapshot> snapshot;
  TaskScope heartbeats;

 private:
  uint64_t compute_spare_size();
  Task<> run_session(std::shared_ptr<Session> started_session);
  void record_session_end(const Session& ended_session);
  void release_file(InodeId inode);
  void record_coverage_change();
};

}  // namespace quorumfs::client
