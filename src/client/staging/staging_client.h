#pragma once

#include "client/client.h"
#include "client/staging/subtree_table.h"

namespace quorumfs::client {

// A strict client that creates and deletes trees without waiting for the cluster. In a subtree on
// which it holds the exclusive lease, it computes each result with the masters' own code, and
// commits the changes later and in order. See journal/writeback-metadata.md.
//
// Any other change, a lock and wait_for_changes are barriers: they wait for all earlier changes.
// Once a change is lost, each change and wait_for_changes fails until clear_failure.
class StagingClient final : public Client {
 public:
  // `has_unsaved_changes` outlives the client, and tells its successor whether any were lost.
  static Result<std::unique_ptr<StagingClient>> create(Runtime& runtime, Network& network,
                                                       ClientOptions options,
                                                       std::atomic<bool>& has_unsaved_changes);

  // Returns once all earlier changes are durable, and other clients' caches show them.
  Task<Status> wait_for_changes();

  const Status& get_failure() const { return stream_.get_status(); }
  Task<Status> clear_failure();

  // True if the client now has the records of `inode`. For the second, it stages its writes too.
  bool is_staged(InodeId inode) const { return subtrees_.find_subtree(inode) != nullptr; }
  bool is_staged_file(InodeId file) const { return find_creator(file) != nullptr; }

  // staging_client.cc
  Task<> close_session() override;
  void set_external_cache(ExternalCache* cache) override;
  Task<Result<MutationResult>> mutate(Caller caller, Operation operation, Buffer data = {},
                                      Preconditions preconditions = {}) override;
  Task<Result<MutationResult>> mutate_file(FileHandle& file, Operation operation, Buffer data = {},
                                           Preconditions preconditions = {}) override;
  Task<Result<MutationResult>> write_staged_data(FileHandle& file, operation::Write write,
                                                 StagedData data) override;
  Task<Result<MutationResult>> clone_range(FileHandle& source, FileHandle& destination,
                                           operation::CloneRange clone) override;
  Task<Status> set_lock(FileHandle& file, FileLock lock, bool waits) override;

  // staging_client_files.cc
  Task<Result<std::unique_ptr<FileHandle>>> open_file(Caller caller, Location location,
                                                      uint32_t access_mask,
                                                      Txid view_txid = 0) override;
  Task<Result<std::unique_ptr<FileHandle>>> create_file(Caller caller,
                                                        operation::Create create) override;
  using Client::read_file;
  Task<Result<BufferChain>> read_file(Caller caller, Location location, uint64_t offset,
                                      uint64_t size, Txid view_txid = 0) override;
  Task<Result<FileData>> read_file_data(FileHandle& file, uint64_t offset, uint64_t size) override;
  Task<Result<FileData>> read_version(FileHandle& file, FileVersion version, uint64_t offset,
                                      uint64_t size) override;
  Task<Result<BufferChain>> read_open_file(Caller caller, InodeId file, uint64_t offset,
                                           uint64_t size, Txid view_txid) override;
  Task<Result<FileLock>> test_lock(FileHandle& file, FileLock lock) override;
  bool needs_mapping_lease(InodeId file) const override;
  Task<> acquire_mapping_lease(InodeId file) override;

  // staging_client_queries.cc
  Task<Result<Txid>> require_newest_txid() override;
  Task<Result<QueryResponse>> send_query(QueryRequest request) override;
  Task<Result<Attributes>> lookup(Caller caller, InodeId parent, std::string name,
                                  Txid view_txid = 0, CallBarrier* barrier = nullptr) override;
  Task<Result<Attributes>> look_up_current_name(Caller caller, Location location,
                                                CallBarrier* barrier = nullptr) override;
  Task<Result<Attributes>> get_attributes(Caller caller, InodeId inode, uint32_t access_mask = 0,
                                          Txid view_txid = 0,
                                          CallBarrier* barrier = nullptr) override;
  Task<Status> check_access(Caller caller, InodeId inode, uint32_t access_mask,
                            Txid view_txid = 0) override;
  Task<Result<DirectoryPage>> read_directory(Caller caller, query::ListDirectory page_query,
                                             ListingView& view) override;
  std::optional<Result<Attributes>> find_cached_entry(const Caller& caller, InodeId parent,
                                                      std::string_view name) override;
  std::optional<Attributes> find_cached_attributes(const Caller& caller, const Location& location,
                                                   uint32_t access_mask, Txid view_txid) override;
  bool is_access_certain(const Caller& caller, InodeId inode, uint32_t access_mask,
                         Txid view_txid = 0) override;
  std::optional<Attributes> find_only_permissions(InodeId inode) override;
  bool skip_lookup(const Caller& caller, InodeId directory) override;

 private:
  using Milestone = ChangeStream::Milestone;
  using StagedResult = Result<std::optional<MutationResult>>;

  // A mutation, while it is being decided.
  struct ChangeRequest {
    const Caller& caller;
    const Operation& operation;
    const Buffer& data;
    const Preconditions& preconditions;
  };

  StagingClient(std::unique_ptr<ClientComponents> components,
                std::atomic<bool>& has_unsaved_changes);

  static Caller get_effective_caller(const Subtree& subtree, Caller caller);

  // Returns the subtree that has created `file` and is not closed, or null.
  SubtreeTable::Pointer find_creator(InodeId file) const;

  // Returns once the cluster's answers show the changes up to `number`, or those were dropped.
  // Fails with timeout.
  Task<Status> wait_for_change(uint64_t number, Milestone milestone = Milestone::committed);
  Task<Status> wait_for_commits() { return wait_for_change(stream_.get_last_number()); }
  Task<> wait_before_lock_change();

  // Returns the result of a change that it has staged, or nullopt once that may be sent instead.
  Task<StagedResult> try_staging(const ChangeRequest& request);
  Task<StagedResult> stage_change(Subtree& subtree, const ChangeRequest& request,
                                  operation::BatchStep step);
  MutationResult record_change(Subtree& subtree, const ChangeRequest& request,
                               operation::BatchStep step, Prediction prediction);
  Task<Status> prepare_sending(const Operation& change);
  void record_sent_change(const Operation& change, const Result<MutationResult>& result);

  std::unique_ptr<FileHandle> make_handle(Subtree& subtree, Caller caller, const Attributes& file,
                                          uint32_t access_mask);
  Task<Result<FileVersion>> expose_version(FileVersion version);
  Task<Result<std::optional<FileData>>> read_staged_file(FileHandle& file, uint64_t offset,
                                                         uint64_t size, bool waits_for_view);

  // Returns nullopt unless the records of a subtree determine the answer.
  Task<Result<std::optional<QueryResponse>>> answer_locally(const QueryRequest& request);
  Task<Result<Attributes>> update_attributes(std::function<Task<Result<Attributes>>()> look_up);
  std::optional<Attributes> find_attributes(Subtree& subtree, const Caller& caller, InodeId inode,
                                            uint32_t access_mask);

  Notifier state_changed_;
  Predictor predictor_;
  SubtreePolicy policy_;
  LimitedCache cache_;
  ChangeStream stream_;
  SubtreeTable subtrees_;
};

}  // namespace quorumfs::client
