#include "mount/coherence/space_budget.h"

#include "client/view/view.h"
#include "mount/coherence/run_until.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kEstimateLifetime = 1s;
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kRetryInterval = 10s;

Task<> wait_for_query_timeout(Runtime& runtime) { co_await runtime.sleep_for(kQueryTimeout); }

}  // namespace

Task<> SpaceBudget::update_estimate(uint64_t size) {
  if (client_.get_runtime().get_time() < expiry_time_ && check_space(size)) co_return;
  if (!std::exchange(is_fetching_, true)) tasks_.spawn(fetch_estimate());
  if (is_fetching_) co_await fetch_finished_.wait();
}

Status SpaceBudget::check_space(uint64_t size) const {
  const uint64_t free_size = max_taken_size_ - std::min(max_taken_size_, taken_size_);
  if (size <= free_size) return {};
  return make_error(ErrorCode::no_space, "no space to fill a hole: size={} free_size={}", size,
                    free_size);
}

Status SpaceBudget::take_space(uint64_t size) {
  QFS_TRY(check_space(size));
  taken_size_ += size;
  return {};
}

// Without an answer nothing is refused, since a lagging mount serves pages without a quorum too.
Task<> SpaceBudget::fetch_estimate() {
  Runtime& runtime = client_.get_runtime();
  const uint64_t taken_size = taken_size_;
  const uint64_t pending_size = served_pages_.get_zero_size() + write_back_size_;
  auto response =
      co_await run_until(client_.get_view().fetch_answer({.query = query::GetVolumeUsage{}}),
                         wait_for_query_timeout(runtime));
  const Result<VolumeUsage> usage =
      client::take_answer<VolumeUsage>(std::move(response).value_or(ErrorCode::timeout));
  max_taken_size_ = UINT64_MAX;
  if (usage && usage->capacity_bytes != 0) {
    const uint64_t used_size =
        usage->live_bytes + usage->snapshot_bytes + usage->reclaimable_bytes + pending_size;
    max_taken_size_ =
        taken_size + (usage->capacity_bytes - std::min(usage->capacity_bytes, used_size));
  }
  expiry_time_ = runtime.get_time() + (usage ? kEstimateLifetime : kRetryInterval);
  is_fetching_ = false;
  fetch_finished_.notify_all();
}

}  // namespace quorumfs::mount
