#include "btree/write_retry.h"

#include "base/log.h"

namespace quorumfs::btree {
namespace {

constexpr Duration kRetryInterval = 100ms;

}  // namespace

Task<> write_or_abort(Runtime& runtime, std::function<Future<Status>()> write) {
  Status status = co_await write();
  if (status.has_error(ErrorCode::no_space)) {
    QFS_LOG(warning, "tree write is stalled until the disk has space: {}", status.error());
  }
  while (status.has_error(ErrorCode::no_space)) {
    co_await runtime.sleep_for(kRetryInterval);
    status = co_await write();
  }
  if (!status) co_await runtime.abort_process(status.error());
}

}  // namespace quorumfs::btree
