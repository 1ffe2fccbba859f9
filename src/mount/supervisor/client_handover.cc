#include "mount/supervisor/client_handover.h"

#include "base/log.h"
#include "client/staging/staging_client.h"
#include "io/process_identity.h"

namespace quorumfs::mount {
namespace {

std::atomic<SessionId>& get_own_session(SharedState& state) {
  return state.sessions[state.generation % state.sessions.size()];
}

}  // namespace

Result<std::unique_ptr<client::Client>> create_client(Runtime& runtime, Network& network,
                                                      client::ClientOptions options,
                                                      bool stages_changes, SharedState& state) {
  if (!state.is_supervised) state.cluster_id = options.cluster_id;
  QFS_TRY(network.get_process_identity().bind_volume(state.volume_id));
  if (!is_named_volume(state.volume_id) && options.cluster_id != state.cluster_id) {
    return make_error(ErrorCode::volume_mismatch,
                      "the configuration names another cluster than when {} was mounted",
                      state.mount_point.data());
  }
  options.minimum_txid = state.view_txid;
  options.on_session_opened = [&state](SessionId session) { get_own_session(state) = session; };
  if (!stages_changes) return client::Client::create(runtime, network, std::move(options));
  return QFS_TRY(client::StagingClient::create(runtime, network, std::move(options),
                                               state.has_unsaved_changes));
}

Task<> close_dead_sessions(client::Client& client, SharedState& state) {
  // Closing a session ends its leases, on which the kernel may rely for this long.
  co_await client.get_runtime().sleep_for(kLeaseTerm);
  for (std::atomic<SessionId>& slot : state.sessions) {
    const SessionId session = slot;
    if (&slot == &get_own_session(state) || session == SessionId{}) continue;
    // After a failure the session expires, if it has not already.
    const Status status = co_await client.close_abandoned_session(session);
    if (status) QFS_LOG(info, "closed the session of a dead daemon: session={}", session);
    slot = SessionId{};
  }
}

}  // namespace quorumfs::mount
