#pragma once

#include "protocol/admin_messages.h"
#include "protocol/barrier_messages.h"
#include "protocol/health/health_monitor.h"
#include "protocol/health/hedge_timer.h"

namespace quorumfs::node {

// Gets a read node's barriers from the masters. All callers that wait share the next round, and
// only one round is in flight, so the masters' load does not grow with the number of queries. A
// round asks one master, and a second one if that is slow. See journal/read-barriers.md.
class BarrierClient {
 public:
  BarrierClient(Runtime& runtime, Network& network);

  // `nodes` are ordered best first. Only the masters among them are used.
  void set_masters(const std::vector<NodeDescriptor>& nodes);

  // Returns the result of a round that began after this call. Fails with `unavailable` if no master
  // has answered that round.
  Task<Result<BarrierPosition>> fetch_barrier();

  // Sends the proposals of `request` with the next one.
  void add_proposals(ReadBarrierRequest request) { next_request_ = std::move(request); }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Round {
    std::vector<NodeLink*> asked_masters;
    std::vector<NodeLink*> pending_masters;
    std::optional<BarrierPosition> position;
    Error error{ErrorCode::unreachable, "no master responds"};
    Notifier request_finished;
  };

  Task<> run_rounds();
  Task<Result<BarrierPosition>> run_round();
  NodeLink* select_master(const Round& round, NodeLink* preferred);
  Task<> ask_master(Round& round, NodeLink& master);

  Runtime& runtime_;
  HealthMonitor health_;
  std::vector<NodeLink*> masters_;
  NodeLink* fastest_master_ = nullptr;  // The last to answer a hedge in half of the usual time.
  HedgeTimer hedge_timer_;
  ReadBarrierRequest next_request_;
  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  uint64_t finished_round_ = 0;
  Result<BarrierPosition> result_;  // Of finished_round_.
  Notifier round_requested_;
  Notifier round_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::node
