// Decodes every type of request and response, and the commands of the log.
#include "consensus/messages.h"
#include "fs/schema/command.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/requests.h"

namespace quorumfs {
namespace {

template <typename Request>
struct Call {
  Request request;
  Result<typename Request::Response> response;
};

template <typename... Requests>
std::variant<consensus::Envelope, fs::Command, Call<Requests>...> deduce_message_type(
    const std::variant<Requests...>&);

using Message = decltype(deduce_message_type(AnyRequest()));

void check_round_trip(const Message& message) {
  const Buffer bytes = encode_to_buffer(message);
  QFS_ASSERT(encode_to_buffer(decode<Message>(bytes).value()) == bytes);
}

}  // namespace

FuzzTarget create_fuzz_target() { return make_fuzz_target(check_round_trip, {Message()}); }

}  // namespace quorumfs
