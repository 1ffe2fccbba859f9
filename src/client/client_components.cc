#include "client/client_components.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "client/routing/query_answer.h"
#include "client/routing/wait_timer.h"
#include "protocol/plain_name.h"
#include "protocol/position_lease.h"

namespace quorumfs::client {
namespace {

// How long the open of a lagging reader waits for masters that respond, but do not commit.
constexpr Duration kMaxSessionWait = 2s;
constexpr Duration kMasterCheckInterval = 10ms;

bool reveals_file_state(ErrorCode code) {
  return code == ErrorCode::already_exists || code == ErrorCode::not_found ||
         code == ErrorCode::not_empty || code == ErrorCode::stale_inode ||
         code == ErrorCode::is_directory || code == ErrorCode::not_directory ||
         code == ErrorCode::no_attribute || code == ErrorCode::access_denied ||
         code == ErrorCode::not_permitted;
}

// Returns the IDs of the leases that `change` may have recalled when it ran on `file`.
std::vector<InodeId> list_recalled_leases(const Operation& change, InodeId file,
                                          InodeId replaced_file) {
  const auto* rename = std::get_if<operation::Rename>(&change);
  if (rename == nullptr) return {file};
  if (rename->mode != operation::RenameMode::exchange) return {to_position_id(file)};
  return {to_position_id(file), to_position_id(replaced_file)};
}

// The change has run, so a failure must not look like a refusal.
Task<Status> wait_for_confirmations(Session& session, const Operation& change,
                                    const MutationResult& result) {
  const InodeId file = QFS_CO_TRY(get_result_attributes(result)).inode;
  for (const InodeId id : list_recalled_leases(change, file, result.replaced_inode)) {
    const auto check =
        co_await session.submit({.operation = operation::CheckConfirmations{id, result.txid}});
    if (check) continue;
    co_return make_error(ErrorCode::timeout,
                         "the change ran, but the file's readers have not confirmed it: {}",
                         check.error());
  }
  co_return {};
}

}  // namespace

CachedSnapshot::CachedSnapshot(ClientComponents& owner, Txid txid)
    : lease_source(owner),
      view(owner.runtime, owner.view, txid, owner.view.get_cache().get_capacity()),
      reader(owner.router, view, owner.chunks, owner.options),
      tree(owner.runtime, view, reader, *this) {}

ClientComponents::ClientComponents(Runtime& client_runtime, Network& network,
                                   ClientOptions client_options)
    : runtime(client_runtime),
      identity(network.get_process_identity()),
      options(std::move(client_options)),
      router(runtime, network, options),
      readers(runtime, [this](InodeId inode) { release_file(inode); }),
      view(router, options, readers),
      write_memory(std::min(options.memory_limit / 4, RpcChannel::kMaxQueuedSize)),
      chunks(router, options.disk_cache, options.memory_limit / 8 * 3,
             [this] { return compute_spare_size(); }),
      reader(router, view, chunks, options),
      locks(router, view, *open_set) {
  view.set_session_source([this] { return session ? session->get_id() : SessionId{}; });
}

// File data has three eighths of `memory_limit`, and borrows most of the half that is meant for
// names and writes. Those count twice, so nothing is borrowed once either has its whole quarter.
uint64_t ClientComponents::compute_spare_size() {
  const uint64_t max_size = options.memory_limit / 16 * 7;
  const uint64_t used_size = view.get_cache().get_size() + write_memory.get_used_count() +
                             (snapshot ? snapshot->view.get_cache().get_size() : 0);
  return max_size - std::min(max_size, 2 * used_size);
}

CachedSnapshot* ClientComponents::find_snapshot(Txid view_txid) {
  return snapshot && snapshot->view.get_txid() == view_txid ? snapshot.get() : nullptr;
}

CachedTree* ClientComponents::find_tree(Txid view_txid) {
  if (view_txid == 0) return &tree;
  return find_snapshot(view_txid) != nullptr ? &snapshot->tree : nullptr;
}

const std::shared_ptr<Session>& ClientComponents::get_session() {
  if (session && !session->has_ended()) return session;
  leases.reset();
  session = std::make_shared<Session>(router, options, view, readers, *open_set, coverage,
                                      std::bind_front(&ClientComponents::record_session_end, this));
  if (session->get_leases() != nullptr) {
    leases = std::make_unique<LeaseManager>(router, view, *session, directories,
                                            std::bind_front(&CachedTree::record_coverage, &tree));
    if (session->get_file_leases().is_in_use()) leases->start_maintenance();
  }
  heartbeats.spawn(run_session(session));
  return session;
}

Task<> ClientComponents::run_session(std::shared_ptr<Session> started_session) {
  co_await started_session->run_heartbeats();
  // The open files need a session whether or not a call follows.
  if (started_session->has_expired() && started_session == session && !open_set->is_empty()) {
    get_session();
  }
}

void ClientComponents::record_session_end(const Session& ended_session) {
  view.get_sender().record_ended_session(ended_session.get_id());
  locks.fence_handles(ended_session);
  has_session_expired |= ended_session.has_expired();
  reserved_inodes.clear();
  if (!router.is_lagging() && readers.has_exposed_files() && readers.get_cache() != nullptr) {
    readers.get_cache()->set_lease_deadline({});
  }
}

void ClientComponents::release_file(InodeId inode) {
  coverage.remove_file(inode);
  view.release_inode(inode);
  if (session) session->get_file_leases().release_file(inode);
}

void ClientComponents::record_coverage_change() {
  if (!session || session->has_ended()) return;
  if (!coverage.get_unstable_files().empty()) leases->start_maintenance();
  session->get_file_leases().update_deadline();
}

Task<bool> ClientComponents::try_to_confirm_session() {
  const auto may_commit = [&](const NodeLink* master) {
    return !master->is_silent() && !master->is_demoted(runtime.get_time());
  };
  WaitTimer timer(runtime);
  while (!get_session()->is_confirmed()) {
    is_session_overdue |= timer.update_elapsed() >= kMaxSessionWait;
    if (is_session_overdue || session->is_refused() ||
        std::ranges::none_of(router.get_links(Destination::master), may_commit)) {
      co_return false;
    }
    const std::shared_ptr<Session> candidate = session;
    co_await timer.wait_until(candidate->get_state_notifier(),
                              runtime.get_time() + kMasterCheckInterval);
  }
  is_session_overdue = false;
  co_return true;
}

Task<Result<std::shared_ptr<Session>>> ClientComponents::confirm_session() {
  while (!get_session()->is_confirmed()) {
    const std::shared_ptr<Session> candidate = session;
    const Status status = co_await candidate->wait_until_confirmed();
    if (!status && !candidate->has_ended()) co_return status.error();
  }
  co_return session;
}

Task<Result<MutationResult>> ClientComponents::run_mutation(const OpenSet::Reference* file,
                                                            MutateRequest request, Buffer data,
                                                            const OpenSet::Reference* source) {
  // A pin changes no file, so a read-only client may hold one.
  const bool is_pin = std::holds_alternative<operation::PinTree>(request.operation) ||
                      std::holds_alternative<operation::RenewPins>(request.operation);
  if (!is_pin || options.is_offline) QFS_CO_TRY(check_writable());
  if (data.size() > kMaxChunkSize) {
    co_return make_error(ErrorCode::invalid_argument,
                         "too much data for one mutation: size={} limit={}", data.size(),
                         kMaxChunkSize);
  }
  std::optional<Semaphore::Permit> permit;
  if (data.size() > WriteEncoder::kMaxInlineSize) {
    permit.emplace(co_await write_memory.acquire(data.size()));
    chunks.evict_entries();  // They may have borrowed that memory.
  }
  if (!data.empty()) request.encoded_chunk = co_await encoder.encode_data(std::move(data));

  std::shared_ptr<Session> owner;
  Result<MutationResult> result;
  // No recall reports an own change. This also runs if the call is cancelled.
  absl::Cleanup record_unknown_outcome = [&] {
    if (owner) owner->get_file_leases().record_unknown_outcome();
  };
  do {
    owner = QFS_CO_TRY(co_await confirm_session());
    QFS_CO_TRY(check_not_stopped());
    QFS_CO_TRY(file != nullptr ? LockManager::check_fence(*file)
                               : locks.check_fence(request.operation));
    if (source != nullptr) QFS_CO_TRY(LockManager::check_fence(*source));
    auto* create = std::get_if<operation::Create>(&request.operation);
    // With a ChangeHandler each mutation waits for the view, which then has all that a lease would.
    if (create != nullptr && S_ISDIR(create->mode) && leases && !view.has_change_handler() &&
        !view.is_strict_with_windows()) {
      create->lease_scope = leases->prepare_new_directory(create->location);
    }
    result = co_await owner->submit(request);
  } while (result.has_error(ErrorCode::session_expired) && owner->has_expired());

  if (const auto* create = std::get_if<operation::Create>(&request.operation);
      create != nullptr && result && result->was_created && result->attributes) {
    const Location& location = create->location;
    view.record_new_file(*result->attributes,
                         is_plain_name(location.path) ? location.base : InodeId{}, result->txid);
  }
  if (result) {
    view.record_own_change(result->txid,
                           result->attributes ? result->attributes->inode : InodeId{});
    if (leases) leases->record_own_change(*result);
    if (result->needs_confirmations) {
      QFS_CO_TRY(co_await wait_for_confirmations(*owner, request.operation, *result));
    }
  } else if (router.is_lagging() && reveals_file_state(result.error().code)) {
    // An error carries no txid. After EEXIST, for example, the caller must be able to see the file.
    const auto response =
        co_await view.fetch_answer({.query = query::GetAttributes{}}, Destination::strict_reader);
    if (response) view.record_own_change(response->txid);
  }
  if (!result.has_error(ErrorCode::timeout)) std::move(record_unknown_outcome).Cancel();
  co_return result;
}

LeaseManager* ClientComponents::get_leases(Txid view_txid) {
  if (!options.uses_leases || view_txid != 0 || !check_writable() || view.is_strict_with_windows())
    return nullptr;
  get_session();
  return leases.get();
}

Status ClientComponents::check_not_stopped() const {
  if (!options.is_fail_stop || !has_session_expired) return {};
  return make_error(ErrorCode::read_only,
                    "a session of this fail-stop client has expired, so it makes no more changes");
}

Status ClientComponents::check_writable() const {
  if (!router.is_lagging() || options.is_writable) return {};
  return make_error(ErrorCode::read_only, "the client is read-only: preferred_node={}",
                    options.preferred_node);
}

}  // namespace quorumfs::client
