#pragma once

#include "base/task_scope.h"
#include "client/client.h"

namespace quorumfs::mount {

// Tells a lagging mount when to stop waiting for the masters in a call that must also work without
// a quorum. It sends nothing while such calls are answered quickly.
class QuorumMonitor {
 public:
  explicit QuorumMonitor(client::Client& client) : client_(client) {}

  // True while a probe of the masters has been unanswered for longer than any takeover lasts.
  bool has_outage() const;

  // Probes the masters until has_outage.
  Task<> wait_for_outage();

 private:
  Task<> probe_masters();

  client::Client& client_;
  std::optional<MonotonicTime> probe_deadline_;  // While a probe is unanswered.
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
