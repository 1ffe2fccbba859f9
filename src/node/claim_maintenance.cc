#include "node/claim_maintenance.h"

#include "fs/operations/claim_check.h"

namespace quorumfs::node {
namespace {

constexpr Duration kReleasePeriod = 10s;  // In which each claim is examined.
constexpr Duration kCheckInterval = 500ms;
constexpr Duration kProbeTimeout = 500ms;

}  // namespace

ClaimMaintenance::ClaimMaintenance(Runtime& runtime, ClaimWaiter& waiter, const fs::Volume& volume,
                                   std::function<void(fs::CommandBody)> propose)
    : runtime_(runtime), waiter_(waiter), volume_(volume), propose_(std::move(propose)) {
  tasks_.spawn(release_claims());
  tasks_.spawn(check_nodes());
}

Task<> ClaimMaintenance::release_claims() {
  while (true) {
    co_await runtime_.sleep_for(kReleasePeriod / (1 + volume_.claim_count / fs::kClaimsPerRelease));
    if (volume_.claim_count != 0) propose_(fs::ReleaseClaims{});
  }
}

Task<> ClaimMaintenance::check_nodes() {
  while (true) {
    co_await runtime_.sleep_for(kCheckInterval);
    if (volume_.window_node_count == 0) continue;
    const auto records = co_await waiter_.list_nodes();
    if (!records) continue;
    TaskScope checks;
    for (const fs::WindowNodeRecord& record : *records) checks.spawn(check_node(record));
    co_await checks.join_all();
  }
}

Task<> ClaimMaintenance::check_node(fs::WindowNodeRecord record) {
  using Step = fs::UpdateWindowNode::Step;
  if (record.retirement_txid != 0) {
    co_await runtime_.sleep_for(fs::get_full_wait(record.node.window_length));
    co_return propose_(fs::UpdateWindowNode{Step::remove, record});
  }
  const auto response = co_await waiter_.ask_node(record.node, /*txid=*/0, kProbeTimeout);
  if (!response || response->is_idle) propose_(fs::UpdateWindowNode{Step::retire, record});
}

}  // namespace quorumfs::node
