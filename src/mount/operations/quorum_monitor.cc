#include "mount/operations/quorum_monitor.h"

#include "client/view/view.h"

namespace quorumfs::mount {
namespace {

constexpr Duration kProbeInterval = 100ms;
constexpr Duration kMaxProbeTimeout = 5s;

}  // namespace

bool QuorumMonitor::has_outage() const {
  return probe_deadline_ && client_.get_runtime().get_time() >= *probe_deadline_;
}

// The outage begins before the waiting call reaches its own timeout.
Task<> QuorumMonitor::wait_for_outage() {
  Runtime& runtime = client_.get_runtime();
  while (!has_outage()) {
    co_await runtime.sleep_for(kProbeInterval);
    if (probe_deadline_) continue;
    probe_deadline_ = runtime.get_time() + std::min(client_.get_timeout() / 2, kMaxProbeTimeout);
    tasks_.spawn(probe_masters());
  }
}

// It does not wait for the view, so a stalled read node is no outage.
Task<> QuorumMonitor::probe_masters() {
  while (!co_await client_.get_view().fetch_answer({.query = query::GetAttributes{}},
                                                   client::Destination::master)) {
    co_await client_.get_runtime().sleep_for(kProbeInterval);
  }
  probe_deadline_.reset();
}

}  // namespace quorumfs::mount
