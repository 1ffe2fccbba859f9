#include "client/client_components.h"

#include <sys/stat.h>

#include "chunk/chunk_codec.h"
#include "client/routing/query_answer.h"

namespace quorumfs::client {
namespace {

// Up to this size, encoding takes less time than the hand-off to another thread.
constexpr size_t kMaxInlineEncodeSize = 128 * kKiB;

Task<> run_session(std::shared_ptr<Session> session) { co_await session->run_heartbeats(); }

bool reveals_file_state(ErrorCode code) {
  return code == ErrorCode::already_exists || code == ErrorCode::not_found ||
         code == ErrorCode::not_empty || code == ErrorCode::stale_inode ||
         code == ErrorCode::is_directory || code == ErrorCode::not_directory ||
         code == ErrorCode::no_attribute || code == ErrorCode::access_denied ||
         code == ErrorCode::not_permitted;
}

// The change has run, so a failure must not look like a refusal.
Task<Status> wait_for_confirmations(Session& session, const MutationResult& change) {
  const InodeId file = QFS_CO_TRY(get_result_attributes(change)).inode;
  const auto result =
      co_await session.submit({.operation = operation::CheckConfirmations{file, change.txid}});
  if (result) co_return {};
  co_return make_error(ErrorCode::timeout,
                       "the change ran, but the file's readers have not confirmed it: {}",
                       result.error());
}

}  // namespace

ClientComponents::ClientComponents(Runtime& client_runtime, Network& network,
                                   ClientOptions client_options)
    : runtime(client_runtime),
      options(std::move(client_options)),
      router(runtime, network, options),
      queries(router),
      reader(router, queries, options),
      write_memory(std::min(options.memory_limit / 4, RpcChannel::kMaxQueuedSize)),
      locks(router, queries) {
  queries.set_session_source([this] { return session ? session->get_id() : SessionId{}; });
}

const std::shared_ptr<Session>& ClientComponents::get_session() {
  if (session && !session->has_ended()) return session;
  leases.reset();
  session = std::make_shared<Session>(router, options);
  reset_leases();
  heartbeats.spawn(run_session(session));
  return session;
}

void ClientComponents::reset_leases() {
  if (!session || !options.uses_leases) return;
  leases = std::make_unique<LeaseManager>(router, queries, *session, contents_cache);
}

Task<Result<std::shared_ptr<Session>>> ClientComponents::confirm_session() {
  while (!get_session()->is_confirmed()) {
    const std::shared_ptr<Session> candidate = session;
    const Status status = co_await candidate->wait_until_confirmed();
    if (!status && !candidate->has_ended()) co_return status.error();
  }
  co_return session;
}

Task<Result<MutationResult>> ClientComponents::run_mutation(std::shared_ptr<Session> owner,
                                                            MutateRequest request, Buffer data) {
  QFS_CO_TRY(check_writable());
  if (data.size() > kMaxChunkSize) {
    co_return make_error(ErrorCode::invalid_argument,
                         "too much data for one mutation: size={} limit={}", data.size(),
                         kMaxChunkSize);
  }
  std::optional<Semaphore::Permit> permit;
  if (data.size() > kMaxInlineEncodeSize) {
    permit.emplace(co_await write_memory.acquire(data.size()));
    request.encoded_chunk = co_await runtime.offload(
        [bytes = std::move(data)] { return chunk::encode_chunk(bytes.view()); });
  } else {
    request.encoded_chunk = chunk::encode_chunk(data.view());
  }

  if (!owner) {
    owner = QFS_CO_TRY(co_await confirm_session());
  } else if (!owner->is_confirmed()) {
    QFS_CO_TRY(co_await owner->wait_until_confirmed());
  }
  auto* create = std::get_if<operation::Create>(&request.operation);
  if (create != nullptr && S_ISDIR(create->mode) && leases && owner == session) {
    create->lease_scope = leases->prepare_new_directory(create->location);
  }
  request.summary_after_txid = queries.get_summary_after_txid();
  auto result = co_await owner->submit(std::move(request));
  if (result) {
    queries.observe_txid(result->txid);
    queries.record_summary(result->change_summary);
    if (result->needs_confirmations) QFS_CO_TRY(co_await wait_for_confirmations(*owner, *result));
  } else if (router.is_lagging() && reveals_file_state(result.error().code)) {
    // An error carries no txid. After EEXIST, for example, the caller must be able to see the file.
    std::ignore =
        co_await queries.send_query({.query = query::GetAttributes{}}, Destination::master);
  }
  co_return result;
}

LeaseManager* ClientComponents::get_leases(Txid view_txid) {
  if (!options.uses_leases || view_txid != 0) return nullptr;
  get_session();
  return leases.get();
}

Status ClientComponents::check_writable() const {
  if (!router.is_lagging() || options.is_writable) return {};
  return make_error(ErrorCode::read_only, "the client is read-only: preferred_node={}",
                    options.preferred_node);
}

}  // namespace quorumfs::client
