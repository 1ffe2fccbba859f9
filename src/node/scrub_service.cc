#include "node/scrub_service.h"

#include <algorithm>

#include "base/log.h"

namespace quorumfs::node {
namespace {

constexpr size_t kMaxScrubCount = 8;

}  // namespace

ScrubService::ScrubService(Runtime& runtime, RpcServer& server, RunScrub run_scrub)
    : runtime_(runtime), run_scrub_(std::move(run_scrub)) {
  server.add_request_handler<ScrubRequest>(
      kAdminRoles,
      [this](const PeerIdentity&, ScrubRequest request) { return handle_request(request); });
}

Task<Result<ScrubProgress>> ScrubService::handle_request(ScrubRequest request) {
  if (request.scrub_id != 0) {
    const auto scrub = std::ranges::find(scrubs_, request.scrub_id, &ScrubProgress::scrub_id);
    if (scrub != scrubs_.end()) co_return *scrub;
    co_return make_error(ErrorCode::not_found, "the node restarted during the scrub: scrub_id={}",
                         request.scrub_id);
  }
  if (scrubs_.empty() || scrubs_.back().is_finished) {
    if (scrubs_.size() == kMaxScrubCount) scrubs_.pop_front();
    scrubs_.push_back({.scrub_id = runtime_.get_random()() | 1});
    tasks_.spawn(run_to_completion(scrubs_.back()));
  }
  co_return scrubs_.back();
}

Task<> ScrubService::run_to_completion(ScrubProgress& progress) {
  if (const Status status = co_await run_scrub_(progress); !status) {
    progress.problems.push_back(to_string(status.error()));
  }
  progress.is_finished = true;
  QFS_LOG(info, "scrub finished: page_count={} chunk_count={} repaired_count={} problem_count={}",
          progress.page_count, progress.chunk_count, progress.repaired_count,
          progress.problems.size());
}

}  // namespace quorumfs::node
