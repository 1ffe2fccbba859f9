#pragma once

#include <map>

#include "base/semaphore.h"
#include "replication/cache/fill_messages.h"
#include "replication/feed/change_feed.h"
#include "replication/pins/pin_service.h"
#include "replication/resync/diff_messages.h"
#include "replication/resync/history_check.h"

namespace quorumfs::replication {

// Serves diffs and cache fills from the tree of a master or a slave. `feed` must publish each
// transaction of `tree`.
class TreeService {
 public:
  TreeService(Runtime& runtime, RpcServer& server, btree::Tree& tree, ChangeFeed& feed,
              PinService& pins);
  ~TreeService() { feed_.set_publish_observer({}); }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  template <typename Request>
  void add_handler(RpcServer& server, RoleSet roles);
  Task<Result<TreeSummary>> handle_request(PinRootRequest request);
  Task<Result<DiffResponse>> handle_request(DiffRequest request);
  Task<Result<std::vector<btree::RangeDigest>>> handle_request(SplitRangeRequest request);
  Task<Result<FillResponse>> handle_request(FillRequest request);
  Task<Result<HistoryId>> handle_request(GetHistoryIdRequest request);
  Result<TreeSummary> pin_newest_root();
  void complete_pending_pins();

  Runtime& runtime_;
  btree::Tree& tree_;
  ChangeFeed& feed_;
  PinService& pins_;
  std::multimap<Txid, Future<Result<TreeSummary>>> pending_pins_;
  Semaphore diff_turn_{1};
  uint64_t diff_bytes_ = 0;
  uint64_t fill_count_ = 0;
};

}  // namespace quorumfs::replication
