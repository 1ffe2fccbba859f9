// The asynchronous client library.
#pragma once

#include <memory>

#include "client/config/client_options.h"
#include "client/routing/query_answer.h"
#include "client/session/file_handle.h"
#include "client/view/call_barrier.h"
#include "client/view/external_cache.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/piece_messages.h"

namespace quorumfs::client {

struct StagedData {
  Buffer encoded_chunk;
  std::optional<StagingTicket> ticket;
};

struct ClientComponents;
class DirectoryWatcher;
struct ReadOptions;
class Session;
class View;

// Keeps the pages of one directory listing on one transaction. Use one for each open directory.
struct ListingView {
  Txid snapshot_txid = 0;  // Zero selects the live tree.
  // Maintained by the client.
  Txid retained_txid = 0;
  std::optional<WallTime> change_time;  // Of the first page.
};

// The state of the contents lease on one file, at one moment.
struct ContentsLease {
  SessionId session{};
  uint64_t epoch = 0;     // Zero if the ExternalCache may lack a change that was not recalled.
  bool is_valid = false;  // It cannot have been revoked, so no writer has stopped waiting for it.
};

// One session with the cluster. It belongs to the thread of its Runtime and must outlive its tasks.
// Any number of calls may run at once. They fail over between nodes by themselves, and after
// ClientOptions::timeout they fail with:
// - no_quorum (EROFS) if a mutation did not run and never will;
// - timeout (EIO) if a mutation may have run, or a query got no answer.
//
// Destroying a Task cancels the call; a cancelled mutation may or may not run. If the session
// expires, the handles that relied on a lock fail with session_expired, and all else continues in a
// new session. A `view_txid` is zero for the live tree, or the txid of a snapshot.
//
// StagingClient overrides each call that shows or changes the live tree.
class Client {
 public:
  // Does no I/O. Fails with invalid_argument if `options` has no master or names an unknown node.
  static Result<std::unique_ptr<Client>> create(Runtime& runtime, Network& network,
                                                ClientOptions options);

  // Without close_session, this is equivalent to a crash: the session is left to expire.
  virtual ~Client();

  // Waits until a node answers and, on a strict client, the session is open. Optional: every call
  // connects on demand.
  Task<Status> connect();

  // Releases the session's locks, leases and open files. Gives up after at most a second.
  virtual Task<> close_session();

  // Does the same for a dead process that had this client's credential. Nothing may rely on its
  // leases any more. Fails with session_expired if the session has already ended.
  Task<Status> close_abandoned_session(SessionId session);

  // Waits for a session, then fails with read_only if ClientOptions::is_fail_stop has stopped the
  // changes. Fails with no_attribute without that option.
  Task<Status> check_fail_stop();

  // Makes later calls wait for a quorum, however long that takes.
  void disable_timeout();

  Runtime& get_runtime() const;
  Duration get_timeout() const;
  uint64_t get_cluster_id() const;
  // kNoVolume until a serving node, or the node of an offline client, has answered.
  VolumeId get_volume_id() const;
  bool is_lagging() const;
  bool is_writable() const;

  // Returns the highest txid that a call has shown. No later call shows a lower one.
  Txid get_observed_txid() const;

  // Makes the client keep `cache` current for each live file that is opened with R_OK. A strict
  // client then leases those files, which takes a transaction unless the file's directory is
  // leased. Call it before the first open, and with null before `cache` is destroyed.
  virtual void set_external_cache(ExternalCache* cache);

  // Makes the client cache the snapshot at `txid` and fetch ahead in it, with the memory that is
  // meant for the live tree. Call it at most once, on a client that reads only that snapshot.
  // Cached answers end within a second after its nodes have learned of its deletion.
  void cache_snapshot(Txid txid);

  DirectoryWatcher& get_directory_watcher();
  View& get_view();  // For an InodeHolder or an ExternalCache.

  // A mutation of a lagging client does not wait until the ExternalCache shows its transaction, as
  // reads do. wait_for_view does, and need not be called while is_view_current. Given the
  // `own_txid` of a mutation that is acknowledged only afterwards, it waits for no later one, and
  // the reads of other inodes need not wait for that mutation.
  bool is_view_current() const;
  Task<Status> wait_for_view(Txid own_txid = 0);

  // Returns a txid that includes every change that was acknowledged before this call, once all
  // calls and the ExternalCache show it. It needs a quorum. An offline client fails with
  // not_supported.
  Task<Result<Txid>> wait_for_newest_txid();

  // Returns a metric of any master, or zero if that has none of this name.
  Task<Result<double>> fetch_master_metric(std::string name);

  // Like wait_for_newest_txid, but only makes the reads that start later show that txid.
  virtual Task<Result<Txid>> require_newest_txid();

  // A lagging client leases an open file between these calls, unless the request fails or the lease
  // is revoked. Other sessions' changes of the file then wait for its view. A strict client needs
  // the call only while a directory's lease covers the file, since that records no Replacements.
  virtual bool needs_mapping_lease(InodeId file) const;
  virtual Task<> acquire_mapping_lease(InodeId file);
  void release_mapping_lease(InodeId file);

  // A release takes effect after a delay, during which this call cancels it.
  void retain_mapping_lease(InodeId file);

  // False until the view has passed the last revocation, so that a stalled view does not delay the
  // writers again.
  bool can_restore_mapping_leases() const;

  // The second returns true if `lease`, an earlier result of the first, has never been revoked.
  ContentsLease get_contents_lease(InodeId file) const;
  Task<bool> confirm_contents_lease(InodeId file, ContentsLease lease);

  // Runs `operation` exactly once. `data` is the plain contents for a Write or Create, of at most
  // kMaxChunkSize bytes. Sessions, leases and locks are not managed through this call.
  // `preconditions` are ignored until the upgrade to semantics version 3 is finalized.
  virtual Task<Result<MutationResult>> mutate(Caller caller, Operation operation, Buffer data = {},
                                              Preconditions preconditions = {});

  // Like mutate, for an operation through a descriptor, which must fail if `file` was fenced.
  virtual Task<Result<MutationResult>> mutate_file(FileHandle& file, Operation operation,
                                                   Buffer data = {},
                                                   Preconditions preconditions = {});

  // Sends `data`, of at most kMaxChunkSize bytes, to the masters ahead of its write. If that fails,
  // write_staged_data sends it. So several transfers can overlap, and their writes still be
  // ordered.
  Task<StagedData> stage_data(const FileHandle& file, operation::Write write, Buffer data);
  Task<StagedData> stage_data(Caller caller, operation::Write write, Buffer data);
  virtual Task<Result<MutationResult>> write_staged_data(FileHandle& file, operation::Write write,
                                                         StagedData data);

  // Like mutate_file, for the stores to the shared mappings of a file. They can be of any of its
  // handles, so it fails if one was fenced.
  Task<Result<MutationResult>> write_back(FileHandle& file, operation::Write write, Buffer data,
                                          Preconditions preconditions);

  // Like mutate_file of `destination`, but also fails if `source` was fenced.
  virtual Task<Result<MutationResult>> clone_range(FileHandle& source, FileHandle& destination,
                                                   operation::CloneRange clone);

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> query(Caller caller, TypedQuery typed_query,
                                                  Txid view_txid = 0) {
    return extract_answer<typename TypedQuery::Answer>(send_query(
        {.caller = std::move(caller), .query = std::move(typed_query), .view_txid = view_txid}));
  }

  // The untyped form of query, which also returns the txid. It raises `request.minimum_txid`.
  virtual Task<Result<QueryResponse>> send_query(QueryRequest request);

  // Resolves one name, with no round trip if it is cached. For a directory, only `inode`,
  // `mode`, `uid` and `gid` are certain to be current.
  virtual Task<Result<Attributes>> lookup(Caller caller, InodeId parent, std::string name,
                                          Txid view_txid = 0, CallBarrier* barrier = nullptr);

  // Like lookup, but also on a lagging client it shows every earlier change of that name. It
  // returns once the view shows the answer.
  virtual Task<Result<Attributes>> look_up_current_name(Caller caller, Location location,
                                                        CallBarrier* barrier = nullptr);

  // Returns the answer of lookup if leases or the view determine it. `caller` may omit any of its
  // groups.
  virtual std::optional<Result<Attributes>> find_cached_entry(const Caller& caller, InodeId parent,
                                                              std::string_view name);

  // Likewise for the attributes of `location.base`, if the path is empty and `access_mask` is
  // granted.
  virtual std::optional<Attributes> find_cached_attributes(const Caller& caller,
                                                           const Location& location,
                                                           uint32_t access_mask, Txid view_txid);

  // A hint: true if reading the nonempty live `file` would probably fetch nothing.
  bool has_cached_data(const Attributes& file);

  // Returns true if the caches prove that `caller` has `access_mask`, whatever its other groups.
  virtual bool is_access_certain(const Caller& caller, InodeId inode, uint32_t access_mask,
                                 Txid view_txid = 0);

  // For a strict client, and a directory that is changing too often for a lease on all its
  // attributes, or a renamed file in one: returns attributes of which only the Permissions and the
  // size are certain to be current, if a lease determines those.
  virtual std::optional<Attributes> find_only_permissions(InodeId inode);

  // Returns true if a lease proves that `caller` may create a file in `directory`. The caller then
  // omits the lookup before that, which still counts toward a lease on the names.
  virtual bool skip_lookup(const Caller& caller, InodeId directory);

  // Returns current attributes after checking `access_mask`, with no round trip if they are cached.
  virtual Task<Result<Attributes>> get_attributes(Caller caller, InodeId inode,
                                                  uint32_t access_mask = 0, Txid view_txid = 0,
                                                  CallBarrier* barrier = nullptr);

  // The same check, for which a lease on a directory's binding suffices too.
  virtual Task<Status> check_access(Caller caller, InodeId inode, uint32_t access_mask,
                                    Txid view_txid = 0);

  // Returns one page. A listing starts at `after_offset` zero and stays on that page's transaction
  // while the node retains it. Otherwise a strict client continues on the newest, where each entry
  // that was neither added nor removed still appears exactly once. A lagging client does so only if
  // the directory is unchanged, and else fails with txid_not_covered.
  virtual Task<Result<DirectoryPage>> read_directory(Caller caller, query::ListDirectory page_query,
                                                     ListingView& view);

  // Returns all entries, always from one transaction.
  Task<Result<std::vector<DirectoryEntry>>> list_directory(Caller caller, Location location,
                                                           bool includes_attributes = false,
                                                           Txid view_txid = 0);

  // Returns the xattrs that `caller` can list.
  Task<Result<std::vector<Xattr>>> read_xattrs(Caller caller, Location location,
                                               Txid view_txid = 0);

  // Checks `access_mask` (R_OK, W_OK, X_OK) with at most one query. Any other access through the
  // handle fails with bad_descriptor. See also set_external_cache.
  virtual Task<Result<std::unique_ptr<FileHandle>>> open_file(Caller caller, Location location,
                                                              uint32_t access_mask,
                                                              Txid view_txid = 0);

  // Returns a number for Create::reserved_inode, if an earlier create_file has reserved enough.
  std::optional<InodeId> take_reserved_inode();

  // Runs `create` and opens the resulting file. It `reserves_inodes` only while few are left.
  virtual Task<Result<std::unique_ptr<FileHandle>>> create_file(Caller caller,
                                                                operation::Create create);

  // Both return verified bytes, fewer than `size` only at the end of the file. The first reads
  // ahead. The second needs no open, and takes one round trip for up to 256 KiB.
  Task<Result<BufferChain>> read_file(FileHandle& file, uint64_t offset, uint64_t size);
  virtual Task<Result<BufferChain>> read_file(Caller caller, Location location, uint64_t offset,
                                              uint64_t size, Txid view_txid = 0);

  // Like the first read_file. A read of up to kMaxChunkSize shows one version of the file.
  virtual Task<Result<FileData>> read_file_data(FileHandle& file, uint64_t offset, uint64_t size);

  // Fails as a read through `file` would if the locks that it relies on may have been lost.
  Task<Status> check_file_locks(FileHandle& file, bool may_wait = true);

  // Like read_file_data, but never waits for the ExternalCache. Returns the bytes of `version`, the
  // one that this cache holds, for as long as the nodes keep it and the cache may show it.
  // Otherwise, or if its txid is zero, returns the newest, of which the cache then learns.
  virtual Task<Result<FileData>> read_version(FileHandle& file, FileVersion version,
                                              uint64_t offset, uint64_t size);

  // Reads a file that `caller` has opened, without its handle and with no wait for the
  // ExternalCache.
  virtual Task<Result<BufferChain>> read_open_file(Caller caller, InodeId file, uint64_t offset,
                                                   uint64_t size, Txid view_txid);

  // Both fail with not_supported on nodes of 0.3.0. The second returns the decoded bytes.
  Task<Result<std::vector<Piece>>> hash_pieces(HashPiecesRequest request);
  Task<Result<Buffer>> read_ranges(ReadRangesRequest request);

  // Both return once all of `data` is durable, and may have written parts of it if they fail. Each
  // piece of kMaxChunkSize bytes is atomic. append_file returns the offset of the first piece.
  Task<Status> write_file(FileHandle& file, uint64_t offset, Buffer data);
  Task<Result<uint64_t>> append_file(FileHandle& file, Buffer data);

  // Acquires, changes or releases a lock. On a conflict it fails with would_block or, if `waits`,
  // waits without a time limit. A cancelled call leaves no new lock behind.
  virtual Task<Status> set_lock(FileHandle& file, FileLock lock, bool waits);

  // Returns a lock that conflicts with `lock`, or one of type `unlocked`. See also
  // ClientOptions::tests_locks_locally.
  virtual Task<Result<FileLock>> test_lock(FileHandle& file, FileLock lock);

  // Releases all locks of `owner` on the file, as close(2) must. Sends nothing if there are none.
  Task<Status> release_locks(FileHandle& file, LockFamily family, uint64_t owner);

 protected:
  explicit Client(std::unique_ptr<ClientComponents> components);

  static Result<std::unique_ptr<ClientComponents>> create_components(Runtime& runtime,
                                                                     Network& network,
                                                                     ClientOptions options);
  Status check_mutation_access(const FileHandle& file, const Operation& operation) const;

  template <typename Answer>
  static Task<Result<Answer>> extract_answer(Task<Result<QueryResponse>> exchange) {
    co_return take_answer<Answer>(co_await exchange);
  }

  Task<Result<DirectoryPage>> read_retained_page(const Caller& caller,
                                                 const query::ListDirectory& page_query,
                                                 ListingView& view);
  // Joins pages of one transaction until they hold `entry_count` entries or the directory ends.
  Task<Result<DirectoryPage>> read_first_pages(const Caller& caller,
                                               query::ListDirectory page_query, ListingView& view,
                                               size_t entry_count);
  Task<Result<std::unique_ptr<FileHandle>>> open_live_file(Caller caller,
                                                           query::GetAttributes check);
  Task<Result<FileVersion>> check_open(const Caller& caller, query::GetAttributes check,
                                       bool needs_lease, Txid minimum_txid);
  bool needs_external_cache(uint32_t access_mask) const;
  Task<Status> expose_file(FileHandle& file);
  Task<Result<FileData>> read_through_handle(FileHandle& file, uint64_t offset, uint64_t size,
                                             const ReadOptions& options);
  Task<Status> acquire_queued_lock(std::shared_ptr<Session> session, FileHandle& file,
                                   FileLock lock);
  Task<Result<FileLock>> query_lock_conflict(FileHandle& file, FileLock lock);
  Task<Status> wait_until_lockable(const Session& session, FileHandle& file, const FileLock& lock);
  Task<Status> write_pieces(FileHandle& file, uint64_t offset, const Buffer& data,
                            uint64_t& started_size);

  std::unique_ptr<ClientComponents> components_;
};

}  // namespace quorumfs::client
