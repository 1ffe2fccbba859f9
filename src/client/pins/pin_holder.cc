#include "client/pins/pin_holder.h"

namespace quorumfs::client {
namespace {

constexpr Duration kMinThrottleDelay = 250ms;
constexpr Duration kMaxThrottleDelay = 750ms;

Error explain_error(const Error& error) {
  const auto add_cause = [&](std::string_view cause) {
    return make_error(error.code, "cannot pin the tree: {}", cause);
  };
  switch (error.code) {
    case ErrorCode::busy:
      return add_cause(
          "this credential has reached its limit of concurrent watch, diff and cp commands");
    case ErrorCode::no_space:
      return add_cause("the volume is too full for a snapshot, or has reached its limit of them");
    case ErrorCode::version_mismatch:
      return add_cause("run `quorumfs upgrade finalize` first");
    default:
      return add_cause(to_string(error));
  }
}

}  // namespace

PinHolder::PinHolder(Client& client, Duration lifetime, uint64_t label, Txid resumed_txid)
    : client_(client),
      pin_{.holder = client.get_runtime().get_random()(),
           .lifetime = lifetime,
           .label = label,
           .resumed_txid = resumed_txid} {}

Task<Result<Txid>> PinHolder::pin_tree(Txid minimum_txid) {
  Runtime& runtime = client_.get_runtime();
  pin_.minimum_txid = minimum_txid;
  while (true) {
    const Result<MutationResult> result = co_await client_.mutate({}, pin_);
    // The holder does not belong to the session, and a second pin would do no harm.
    if (result.has_error(ErrorCode::session_expired)) continue;
    if (!result) co_return explain_error(result.error());
    if (result->pinned_txid != 0) co_return result->pinned_txid;
    pin_.minimum_txid = std::min(pin_.minimum_txid, result->txid);
    co_await runtime.sleep_for(
        runtime.get_random().draw_duration(kMinThrottleDelay, kMaxThrottleDelay));
  }
}

Task<Status> PinHolder::renew_pins(uint32_t keep_count, Txid last_txid) {
  QFS_CO_TRY(co_await client_.mutate(
      {}, operation::RenewPins{pin_.holder, pin_.lifetime, keep_count, last_txid}));
  co_return {};
}

}  // namespace quorumfs::client
