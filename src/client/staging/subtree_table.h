#pragma once

#include "client/client_components.h"
#include "client/staging/change_stream.h"
#include "client/staging/limited_cache.h"
#include "client/staging/subtree_policy.h"

namespace quorumfs::client {

// One exclusive lease, and the records that it covers.
struct Subtree {
  enum class State : uint8_t {
    acquiring,
    active,
    draining,  // It takes no more changes.
    closed,    // Nor does it answer, and the cluster shows all its changes.
    released,
  };

  explicit Subtree(InodeId root_directory) : root(root_directory), store(root_directory) {}

  const InodeId root;
  SubtreeStore store;
  State state = State::acquiring;
  std::shared_ptr<Session> session;
  uint64_t lease_epoch = 0;
  // Of the grant. Each local result has it, so change times order the versions of a created file.
  Txid txid = 0;
  std::optional<Location> binding_entry;
  bool is_root_allowed = false;  // By the client's credential.
  bool takes_only_removals = false;
  bool has_unknown_directories = true;

  bool must_end = false;
  uint64_t change_count = 0;
  uint64_t last_change_number = 0;
  MonotonicTime change_time;
  // The created files that have been opened for reading behind the ExternalCache.
  absl::flat_hash_map<InodeId, std::weak_ptr<ReaderTable::File>> readers;
  size_t kept_reader_count = 0;  // By the last removal of the closed ones.
  Notifier end_requested;
};

// Acquires, renews and releases the exclusive leases of a StagingClient, and fetches their records.
class SubtreeTable {
 public:
  using Pointer = std::shared_ptr<Subtree>;

  // Makes the client's other leases keep an open file current. Returns its version.
  using ExposeFunction = std::function<Task<Result<FileVersion>>(FileVersion)>;

  SubtreeTable(ClientComponents& components, ChangeStream& stream, SubtreePolicy& policy,
               LimitedCache& cache, Notifier& state_changed, ExposeFunction expose_file);

  bool is_empty() const { return subtrees_.empty(); }
  uint64_t get_closed_count() const { return closed_count_; }

  // Returns the subtree that has records of `inode` and is not closed, or null.
  Pointer find_subtree(InodeId inode) const;

  // True if `subtree` may answer now.
  bool is_valid(const Subtree& subtree) const;

  // Waits until that is so, or it is closed. Fails with timeout.
  Task<Status> wait_until_valid(const Subtree& subtree);

  // Makes the client's view show the committed changes. That must precede each use of the view for
  // an inode that has been staged.
  void show_commits();

  // Returns the subtree of the directory `base`, for which find_subtree has none. It acquires one
  // if the policy selects that for `change`. Fails with timeout, or returns null.
  Task<Result<Pointer>> adopt_directory(const Caller& caller, const Operation& change,
                                        InodeId base);

  // Returns false if no query can supply the records of `miss`. Fails with timeout.
  Task<Result<bool>> load_records(Subtree& subtree, const SubtreeStore::Miss& miss);

  // Keeps a created file in the ReaderTable, and the ExternalCache within the lease's term.
  std::shared_ptr<void> add_reader(Subtree& subtree, InodeId file);

  // Returns the subtrees that `change` certainly touches. The masters recall any other.
  std::vector<Pointer> list_touched_subtrees(const Operation& change) const;

  // Drains and releases `subtree`. Fails with timeout, after which that continues.
  Task<Status> end_subtree(Subtree& subtree);

 private:
  Task<> hold_lease(Pointer subtree, MutateRequest request, InodeId base);
  Task<bool> acquire_lease(Subtree& subtree, MutateRequest request);
  Task<> renew_lease(Subtree& subtree);
  Task<> wait_for_end(Subtree& subtree);
  Task<> close_subtree(Subtree& subtree);
  Task<Status> expose_reader(std::shared_ptr<ReaderTable::File> reader, FileVersion version);
  Task<Result<Pointer>> fetch_records(query::ReadSubtree query);
  void record_recall(InodeId root);
  void request_end(Subtree& subtree);
  void update_cache_limit();
  Task<Status> wait_until(absl::FunctionRef<bool()> condition);

  ClientComponents& components_;
  Runtime& runtime_;
  ChangeStream& stream_;
  SubtreePolicy& policy_;
  LimitedCache& cache_;
  Notifier& state_changed_;
  const ExposeFunction expose_file_;
  absl::btree_map<InodeId, Pointer> subtrees_;  // By root.
  uint64_t closed_count_ = 0;
  Txid shown_txid_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs::client
