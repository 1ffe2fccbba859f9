#include "simulation/workload.h"

#include <sys/stat.h>

#include "base/log.h"
#include "support/random_bytes.h"

namespace quorumfs {

void ViolationLog::add_violation(std::string violation) {
  QFS_LOG(error, "violation: {}", violation);
  violations_.push_back(std::move(violation));
}

bool is_fault_error(const Error& error) {
  return error.code == ErrorCode::no_quorum || error.code == ErrorCode::timeout ||
         error.code == ErrorCode::session_expired;
}

bool has_unknown_outcome(const Result<MutationResult>& result) {
  return result.has_error(ErrorCode::timeout) || result.has_error(ErrorCode::session_expired);
}

Buffer generate_content(uint64_t seed, size_t size) {
  return Buffer::copy_from(make_random_bytes(size, seed));
}

Task<Result<InodeId>> create_directory(Actor& actor, Location location) {
  co_return QFS_CO_TRY(
      co_await actor.client.mutate({}, operation::Create{location, S_IFDIR | 0755}))
      .attributes->inode;
}

Task<Result<Buffer>> read_whole_file(Actor& actor, Location location, Txid view_txid) {
  co_return flatten_chain(
      QFS_CO_TRY(co_await actor.client.read_file({}, location, 0, kMaxChunkSize, view_txid)));
}

}  // namespace quorumfs
