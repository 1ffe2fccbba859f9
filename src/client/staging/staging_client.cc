// The changes and barriers of a StagingClient.
#include "client/staging/staging_client.h"

#include <sys/stat.h>

#include "base/log.h"
#include "fs/operations/mutation_checks.h"
#include "protocol/permissions.h"
#include "protocol/plain_name.h"

namespace quorumfs::client {
namespace {

constexpr Duration kMaxExitStall = 60s;  // A hard mount has no timeout.

bool is_removal(const Operation& change) {
  return std::holds_alternative<operation::Unlink>(change) ||
         std::holds_alternative<operation::RemoveDirectory>(change);
}

bool is_local(const Location& location) {
  return location.path.empty() || is_plain_name(location.path);
}

// A step that can be predicted, and the location whose base selects its subtree.
struct Candidate {
  operation::StepOperation operation;
  const Location* location = nullptr;
};

template <typename T>
std::optional<Candidate> make_candidate(const T& change, bool has_data) {
  if constexpr (!std::is_constructible_v<operation::StepOperation, T>) {
    return std::nullopt;
  } else if constexpr (requires { change.source; }) {
    if (has_data || !is_local(change.source) || !is_local(change.destination)) return std::nullopt;
    return Candidate{change, &change.destination};
  } else {
    if (!is_local(change.location)) return std::nullopt;
    if constexpr (std::same_as<T, operation::Write>) {
      if (!change.location.path.empty() || change.unchanged_since_txid != 0) return std::nullopt;
    } else if (has_data) {
      return std::nullopt;
    }
    if constexpr (std::same_as<T, operation::Create>) {
      if (!fs::is_plain_create(change)) return std::nullopt;
    }
    return Candidate{change, &change.location};
  }
}

bool is_local_precondition(const Precondition& expected) {
  const auto* name = std::get_if<precondition::NameMapsTo>(&expected);
  return name != nullptr && is_local(name->location);
}

// The cluster may reclaim an inode without links at any time. And the versions of a file that the
// subtree has not created have other txids, so its contents must not change here.
bool is_predictable(Subtree& subtree, const operation::BatchStep& step,
                    const Prediction& prediction) {
  const auto is_created = [&](InodeId inode) {
    const SubtreeStore::KnownInode* known = subtree.store.find_inode(inode);
    return known == nullptr || known->is_created;
  };
  const Attributes& file = *prediction.result.attributes;
  if (std::holds_alternative<operation::Unlink>(step.operation) ||
      std::holds_alternative<operation::RemoveDirectory>(step.operation)) {
    return true;
  }
  const bool needs_contents = std::holds_alternative<operation::Create>(step.operation) ||
                              std::ranges::count(prediction.recalled_leases, file.inode) > 0;
  return file.link_count > 0 && (!needs_contents || is_created(file.inode));
}

// Programs publish a tree by such a rename, and cannot know where the subtree ends.
bool is_barrier(const Operation& change, const MutationResult& result) {
  const auto* rename = std::get_if<operation::Rename>(&change);
  return rename != nullptr &&
         (S_ISDIR(result.attributes->mode) || rename->source.base != rename->destination.base ||
          rename->mode == operation::RenameMode::exchange);
}

// A wait that precedes a change has failed, so the change is certain not to run.
template <typename T>
Result<T> refuse_on_timeout(Result<T> result) {
  if (!result.has_error(ErrorCode::timeout)) return result;
  return make_error(ErrorCode::no_quorum, "the change was not sent: {}", result.error());
}

// Returns an upper bound of what a change outside the stream has taken from any quota. A moved
// directory can take everything.
SpaceCost estimate_cost(const Operation& change, const MutationResult& result) {
  constexpr uint64_t kMaxMetadataSize = 64 * kKiB;
  if (is_removal(change)) return {};
  const bool is_rename = std::holds_alternative<operation::Rename>(change);
  if (!result.attributes || (is_rename && S_ISDIR(result.attributes->mode))) {
    return {.byte_count = UINT64_MAX, .file_count = UINT64_MAX};
  }
  const bool adds_name =
      is_rename || result.was_created || std::holds_alternative<operation::Link>(change);
  return {.byte_count = result.attributes->size + kMaxMetadataSize,
          .file_count = adds_name ? 1U : 0U};
}

}  // namespace

Result<std::unique_ptr<StagingClient>> StagingClient::create(
    Runtime& runtime, Network& network, ClientOptions options,
    std::atomic<bool>& has_unsaved_changes) {
  auto components = QFS_TRY(create_components(runtime, network, std::move(options)));
  if (components->router.is_lagging() || !components->options.uses_leases) {
    return make_error(ErrorCode::invalid_argument,
                      "--writeback-metadata needs a strict mount: add --strict, or omit --node");
  }
  return std::unique_ptr<StagingClient>(
      new StagingClient(std::move(components), has_unsaved_changes));
}

StagingClient::StagingClient(std::unique_ptr<ClientComponents> components,
                             std::atomic<bool>& has_unsaved_changes)
    : Client(std::move(components)),
      stream_(*this, components_->options.memory_limit / 8, has_unsaved_changes, state_changed_),
      subtrees_(*components_, stream_, policy_, cache_, state_changed_,
                std::bind_front(&StagingClient::expose_version, this)) {
  components_->locks.set_barrier(std::bind_front(&StagingClient::wait_before_lock_change, this));
  components_->directories.set_barrier(std::bind_front(&StagingClient::wait_for_commits, this));
}

Task<> StagingClient::close_session() {
  stream_.expedite_changes(stream_.get_last_number());
  if (!co_await stream_.wait_until([&] { return stream_.is_empty(); },
                                   std::min(get_timeout(), kMaxExitStall))) {
    QFS_LOG(error, "the client ends with changes that no quorum has committed");
  }
  co_await Client::close_session();
}

void StagingClient::set_external_cache(ExternalCache* cache) {
  cache_.set_target(cache);
  Client::set_external_cache(cache != nullptr ? &cache_ : nullptr);
}

Caller StagingClient::get_effective_caller(const Subtree& subtree, Caller caller) {
  if (!subtree.is_root_allowed) squash_root(caller);
  return caller;
}

Task<Status> StagingClient::wait_for_change(uint64_t number, Milestone milestone) {
  if (!stream_.has_reached(number, milestone)) {
    stream_.expedite_changes(number);
    if (!co_await stream_.wait_until([&] { return stream_.has_reached(number, milestone); },
                                     get_timeout())) {
      co_return make_error(ErrorCode::timeout, "no quorum has committed the earlier changes yet");
    }
  }
  subtrees_.show_commits();
  co_return {};
}

Task<Status> StagingClient::wait_for_changes() {
  QFS_CO_TRY(co_await wait_for_change(stream_.get_last_number(), Milestone::confirmed));
  co_return stream_.get_status();
}

Task<> StagingClient::wait_before_lock_change() {
  const uint64_t number = stream_.get_last_number();
  while (!co_await wait_for_change(number, Milestone::confirmed)) {
  }
}

// The records of each subtree may show lost changes, so none may answer again.
Task<Status> StagingClient::clear_failure() {
  if (!co_await stream_.wait_until([&] { return stream_.get_status() || subtrees_.is_empty(); },
                                   get_timeout())) {
    co_return make_error(ErrorCode::no_quorum, "no quorum has released the leased subtrees");
  }
  stream_.clear_failure();
  co_return {};
}

Task<StagingClient::StagedResult> StagingClient::try_staging(const ChangeRequest& request) {
  QFS_CO_TRY(stream_.get_status());
  QFS_CO_TRY(components_->check_not_stopped());
  const Operation& change = request.operation;
  if (is_removal(change)) policy_.record_removal(get_runtime().get_time());
  std::optional<Candidate> candidate = std::visit(
      [&](const auto& each) { return make_candidate(each, !request.data.empty()); }, change);
  if (candidate && request.data.size() <= kMaxChunkSize &&
      std::ranges::all_of(request.preconditions, is_local_precondition) &&
      components_->locks.check_fence(change)) {
    const Location& location = *candidate->location;
    SubtreeTable::Pointer subtree = subtrees_.find_subtree(location.base);
    if (!subtree && !location.path.empty() && subtrees_.list_touched_subtrees(change).empty()) {
      subtree = QFS_CO_TRY(refuse_on_timeout(
          co_await subtrees_.adopt_directory(request.caller, change, location.base)));
    }
    if (subtree && (is_removal(change) || !subtree->takes_only_removals)) {
      const std::optional<MutationResult> result = QFS_CO_TRY(refuse_on_timeout(
          co_await stage_change(*subtree, request, {std::move(candidate->operation)})));
      if (result && is_barrier(change, *result)) QFS_CO_TRY(co_await wait_for_changes());
      if (result) co_return result;
    }
  }
  QFS_CO_TRY(co_await prepare_sending(change));
  co_return std::nullopt;
}

Task<StagingClient::StagedResult> StagingClient::stage_change(Subtree& subtree,
                                                              const ChangeRequest& request,
                                                              operation::BatchStep step) {
  const bool creates = std::holds_alternative<operation::Create>(step.operation);
  const auto is_ready = [&] {
    return subtree.must_end || subtree.state > Subtree::State::active ||
           (subtrees_.is_valid(subtree) && stream_.accepts_changes());
  };
  while (true) {
    if (!is_ready() && !co_await stream_.wait_until(is_ready, get_timeout())) {
      co_return make_error(ErrorCode::timeout, "no quorum renews the lease or commits the changes");
    }
    if (subtree.must_end || subtree.state != Subtree::State::active) co_return std::nullopt;
    step.time = stream_.take_time();
    step.new_inode = creates ? stream_.get_next_inode() : InodeId{};
    if (!creates || step.new_inode != InodeId{}) {
      Result<Prediction> prediction =
          predictor_.predict_step(subtree.store, get_effective_caller(subtree, request.caller),
                                  step, request.data.size(), request.preconditions);
      if (const std::optional<SubtreeStore::Miss> miss = subtree.store.take_miss()) {
        if (QFS_CO_TRY(co_await subtrees_.load_records(subtree, *miss))) continue;
        co_return std::nullopt;
      }
      if (!prediction) co_return prediction.error();
      if (!is_predictable(subtree, step, *prediction)) co_return std::nullopt;
      if (stream_.has_room(subtree.root, prediction->cost)) {
        co_return record_change(subtree, request, std::move(step), std::move(*prediction));
      }
    }
    // A commit renews the room and the inode numbers. Near a limit, the masters must decide.
    if (stream_.is_empty()) co_return std::nullopt;
    QFS_CO_TRY(co_await wait_for_commits());
  }
}

MutationResult StagingClient::record_change(Subtree& subtree, const ChangeRequest& request,
                                            operation::BatchStep step, Prediction prediction) {
  MutationResult& result = prediction.result;
  result.txid = subtree.txid;
  if (!prediction.changes_inodes) return std::move(result);
  if (auto* write = std::get_if<operation::Write>(&step.operation)) {
    write->offset = result.offset;
    write->appends = false;
  }
  step.result_checksum = prediction.result_checksum;
  ChangeStream::Change change{
      subtree.root, std::move(step), {}, prediction.cost, std::move(prediction.recalled_leases)};
  if (!request.data.empty()) change.data = {request.data};
  subtree.last_change_number = stream_.append_change(request.caller, std::move(change));
  subtree.store.apply_changes(prediction.changes.change_set, subtree.last_change_number);
  ++subtree.change_count;
  subtree.change_time = get_runtime().get_time();
  if (result.was_created && S_ISDIR(result.attributes->mode)) {
    policy_.record_own_directory(result.attributes->inode, subtree.change_time);
  }
  return std::move(result);
}

Task<Status> StagingClient::prepare_sending(const Operation& change) {
  for (const SubtreeTable::Pointer& subtree : subtrees_.list_touched_subtrees(change)) {
    // The removal of its root is the regular end of a subtree that is being deleted.
    if (!subtree->must_end && subtree->state == Subtree::State::active &&
        !std::holds_alternative<operation::RemoveDirectory>(change)) {
      policy_.record_disturbance(subtree->change_count, get_runtime().get_time());
    }
    QFS_CO_TRY(refuse_on_timeout(co_await subtrees_.end_subtree(*subtree)));
  }
  co_return refuse_on_timeout(co_await wait_for_changes());
}

void StagingClient::record_sent_change(const Operation& change,
                                       const Result<MutationResult>& result) {
  if (result) stream_.reduce_rooms(estimate_cost(change, *result));
  if (!result || !result->attributes) return;
  const Attributes& file = *result->attributes;
  stream_.record_time(file.change_time);
  if (result->was_created && S_ISDIR(file.mode)) {
    policy_.record_own_directory(file.inode, get_runtime().get_time());
  }
  const auto* removal = std::get_if<operation::RemoveDirectory>(&change);
  if (removal != nullptr && is_plain_name(removal->location.path)) {
    policy_.record_removed_directory(removal->location.base);
  }
}

Task<Result<MutationResult>> StagingClient::mutate(Caller caller, Operation operation, Buffer data,
                                                   Preconditions preconditions) {
  if (auto staged = QFS_CO_TRY(co_await try_staging({caller, operation, data, preconditions}))) {
    co_return std::move(*staged);
  }
  auto result = co_await Client::mutate(std::move(caller), operation, std::move(data),
                                        std::move(preconditions));
  record_sent_change(operation, result);
  co_return result;
}

Task<Result<MutationResult>> StagingClient::mutate_file(FileHandle& file, Operation operation,
                                                        Buffer data, Preconditions preconditions) {
  QFS_CO_TRY(check_mutation_access(file, operation));
  if (auto staged =
          QFS_CO_TRY(co_await try_staging({file.get_caller(), operation, data, preconditions}))) {
    co_return std::move(*staged);
  }
  auto result =
      co_await Client::mutate_file(file, operation, std::move(data), std::move(preconditions));
  record_sent_change(operation, result);
  co_return result;
}

Task<Result<MutationResult>> StagingClient::write_staged_data(FileHandle& file,
                                                              operation::Write write,
                                                              StagedData data) {
  QFS_CO_TRY(co_await prepare_sending(write));
  auto result = co_await Client::write_staged_data(file, write, std::move(data));
  record_sent_change(write, result);
  co_return result;
}

Task<Result<MutationResult>> StagingClient::clone_range(FileHandle& source, FileHandle& destination,
                                                        operation::CloneRange clone) {
  QFS_CO_TRY(co_await prepare_sending(clone));
  auto result = co_await Client::clone_range(source, destination, clone);
  record_sent_change(clone, result);
  co_return result;
}

// After a loss the lock is still released, but its next holder lacks changes that were made under
// it.
Task<Status> StagingClient::set_lock(FileHandle& file, FileLock lock, bool waits) {
  const std::shared_ptr<Session> session = components_->session;
  const bool unlocks = lock.type == LockType::unlocked && session &&
                       components_->locks.has_locks(*session, file.get_inode(), lock);
  QFS_CO_TRY(co_await Client::set_lock(file, lock, waits));
  co_return unlocks ? stream_.get_status() : Status();
}

}  // namespace quorumfs::client
