#include "node/claim_waiter.h"

namespace quorumfs::node {
namespace {

// After this time the next round starts beside a slow one, so that nobody waits for two in full.
constexpr Duration kMaxRoundDelay = 20ms;

}  // namespace

ClaimWaiter::ClaimWaiter(Runtime& runtime, Network& network, fs::SourceOpener open_source,
                         replication::ChangeFeed& feed)
    : runtime_(runtime), network_(network), open_source_(std::move(open_source)), feed_(feed) {
  tasks_.spawn(start_rounds());
}

Task<bool> ClaimWaiter::wait_until_ready(Txid txid, MonotonicTime deadline) {
  ++wait_count_;
  requested_txid_ = std::max(requested_txid_, txid);
  round_requested_.notify_all();
  while (ready_txid_ < txid) {
    if (!co_await runtime_.wait_until(round_finished_, deadline)) co_return false;
  }
  co_return true;
}

Task<Result<std::vector<fs::WindowNodeRecord>>> ClaimWaiter::list_nodes() {
  const auto source = open_source_(fs::kNewestRoot);
  using RecordList = std::vector<fs::WindowNodeRecord>;
  RecordList records = QFS_CO_TRY(co_await btree::run_read(*source, [&]() -> Result<RecordList> {
    fs::Reader reader(*source);
    RecordList values = reader.list_values<fs::WindowNodeRecord>(fs::KeySpace::window_node);
    QFS_TRY(reader.get_status());
    return values;
  }));
  std::erase_if(channels_, [&](const auto& channel) {
    return std::ranges::none_of(
        records, [&](const auto& record) { return record.node.instance == channel.first; });
  });
  co_return records;
}

Task<Result<ClaimConfirmation>> ClaimWaiter::ask_node(WindowNode node, Txid txid,
                                                      Duration timeout) {
  std::shared_ptr<RpcChannel>& stored = channels_[node.instance];
  if (!stored) {
    stored = std::make_shared<RpcChannel>(runtime_, network_, node.node, TrafficClass::control);
  }
  const std::shared_ptr<RpcChannel> channel = stored;
  co_return co_await channel->call(ConfirmClaimsRequest{node.instance, txid}, timeout);
}

void ClaimWaiter::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("claim_waits_total", wait_count_);
  metrics.emplace_back("unconfirmed_claim_rounds_total", full_wait_count_);
}

Task<> ClaimWaiter::start_rounds() {
  Txid started_txid = 0;
  MonotonicTime next_time;
  while (true) {
    while (requested_txid_ <= started_txid) co_await round_requested_.wait();
    while (ready_txid_ < started_txid && runtime_.get_time() < next_time) {
      co_await runtime_.wait_until(round_finished_, next_time);
    }
    started_txid = requested_txid_;
    next_time = runtime_.get_time() + kMaxRoundDelay;
    tasks_.spawn(run_round(started_txid));
  }
}

// A node that registers after `txid` shows it in each window. One that was removed since then has
// no window left.
Task<> ClaimWaiter::run_round(Txid txid) {
  Result<std::vector<fs::WindowNodeRecord>> records = ErrorCode::unavailable;
  while (ready_txid_ < txid) {
    if (co_await feed_.wait_for_txid(txid)) records = co_await list_nodes();
    if (records) break;
    if (txid < requested_txid_) co_return;  // A later round covers this one.
    co_await runtime_.sleep_for(kMaxRoundDelay);
  }
  if (!records) co_return;
  TaskScope waits;
  for (const fs::WindowNodeRecord& record : *records) waits.spawn(wait_for_node(record.node, txid));
  co_await waits.join_all();
  ready_txid_ = std::max(ready_txid_, txid);
  round_finished_.notify_all();
}

// The windows of a process outlast it, so a failure ends the wait no sooner.
Task<> ClaimWaiter::wait_for_node(WindowNode node, Txid txid) {
  const Duration full_wait = fs::get_full_wait(node.window_length);
  const MonotonicTime deadline = runtime_.get_time() + full_wait;
  if (co_await ask_node(std::move(node), txid, full_wait)) co_return;
  ++full_wait_count_;
  co_await runtime_.sleep_until(deadline);
}

}  // namespace quorumfs::node
