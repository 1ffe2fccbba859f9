#include "node/window_service.h"

namespace quorumfs::node {
namespace {

constexpr Duration kWindowLength = 100ms;
constexpr Duration kMaxBarrierAge = 25ms;
// The update that carries a window also moves the view, which needs no quorum.
constexpr Duration kMaxRefreshWait = 25ms;
constexpr Duration kIdleTime = 10s;

}  // namespace

WindowService::WindowService(Runtime& runtime, RpcServer& server, const WatchIndex& index,
                             Options options)
    : runtime_(runtime),
      index_(index),
      options_(std::move(options)),
      node_{runtime.get_random()(), options_.self, kWindowLength} {
  server.add_request_handler<ConfirmClaimsRequest>(
      {CredentialRole::master}, [this](const PeerIdentity&, ConfirmClaimsRequest request) {
        return handle_request(request);
      });
}

Task<> WindowService::prepare_window() {
  request_time_ = runtime_.get_time();
  const bool is_registered = table_ && table_->is_registered();
  if (!is_registered) options_.request_registration(node_);
  if (is_registered && barrier_time_ && request_time_ < *barrier_time_ + kMaxBarrierAge) co_return;
  if (!std::exchange(is_refreshing_, true)) tasks_.spawn(refresh_state());
  if (is_refreshing_ && is_registered)
    co_await runtime_.wait_for(refresh_finished_, kMaxRefreshWait);
}

// The table is usable if no transaction arrives while it is read. That rarely takes a second try.
Task<> WindowService::refresh_state() {
  const MonotonicTime start_time = runtime_.get_time();
  if (co_await options_.pass_barrier()) {
    const std::unique_ptr<btree::RecordSource> source = options_.open_source();
    barrier_time_ = start_time;
    barrier_txid_ = source->get_txid();
    if (!table_) {
      auto table = co_await btree::run_read(
          *source, [&] { return ClaimTable::read_table(*source, node_.instance); });
      if (table) table_ = table.take_value();
    }
  }
  is_refreshing_ = false;
  refresh_finished_.notify_all();
}

Duration WindowService::grant_window(Subscriber& subscriber, Txid txid) {
  if (table_ && table_->get_txid() < txid) table_.reset();  // The feed had a gap.
  if (!table_ || table_->get_txid() != txid || !table_->is_registered() || !barrier_time_ ||
      txid < std::max(barrier_txid_, confirmed_txid_)) {
    return {};
  }
  const MonotonicTime now = runtime_.get_time();
  const Duration length = *barrier_time_ + kWindowLength - now;
  if (length <= 0s) return {};
  const auto [holder, is_new] = holders_.try_emplace(&subscriber);
  if (is_new) {
    for (const InodeId inode : subscriber.get_inodes()) add_current_claim(holder->second, inode);
  }
  holder->second.window_end = *barrier_time_ + fs::get_full_wait(node_);
  ++window_count_;
  return length;
}

std::vector<InodeClaim> WindowService::list_claims(const Subscriber& subscriber) const {
  std::vector<InodeClaim> claims;
  if (!has_claims_to_report(subscriber)) return claims;
  for (const auto& [inode, notice] : holders_.at(&subscriber).notices) {
    claims.push_back({inode, table_->get_scope(inode)});
  }
  return claims;
}

bool WindowService::has_claims_to_report(const Subscriber& subscriber) const {
  const auto holder = holders_.find(&subscriber);
  return holder != holders_.end() && !holder->second.notices.empty();
}

void WindowService::acknowledge_claims(const Subscriber& subscriber, Txid txid) {
  if (!has_claims_to_report(subscriber)) return;
  auto& notices = holders_.at(&subscriber).notices;
  absl::erase_if(notices, [&](const auto& notice) { return notice.second.last_txid <= txid; });
  for (auto& [inode, notice] : notices) notice.first_txid = std::max(notice.first_txid, txid + 1);
  holders_changed_.notify_all();
}

void WindowService::add_watch(const Subscriber& subscriber, InodeId inode) {
  const auto holder = holders_.find(&subscriber);
  if (holder != holders_.end()) add_current_claim(holder->second, inode);
}

// The subscriber cannot use the inode before it has this notice, so no writer waits for that.
void WindowService::add_current_claim(Holder& holder, InodeId inode) {
  if (table_->get_scope(inode) == ClaimScope::none) return;
  const Txid txid = table_->get_txid();
  holder.notices.try_emplace(inode, Notice{txid + 1}).first->second.last_txid = txid;
}

void WindowService::remove_subscriber(const Subscriber& subscriber) {
  if (const auto holder = holders_.extract(&subscriber)) {
    orphan_window_end_ = std::max(orphan_window_end_, holder.mapped().window_end);
  }
}

void WindowService::apply_changes(const btree::ChangeSet& change_set) {
  if (!table_ || table_->get_txid() >= change_set.txid) return;
  if (table_->get_txid() + 1 != change_set.txid) {
    QFS_ASSERT(holders_.empty(), "txid={} table_txid={}", change_set.txid, table_->get_txid());
    return table_.reset();
  }
  for (const fs::ClaimTarget target : table_->apply_changes(change_set)) {
    for (uint64_t index = 0; index < target.get_inode_count() && !holders_.empty(); ++index) {
      const InodeId inode{to_underlying(target.first_inode) + index};
      for (Subscriber* subscriber : index_.list_subscribers(inode)) {
        const auto holder = holders_.find(subscriber);
        if (holder == holders_.end()) continue;
        Notice& notice = holder->second.notices.try_emplace(inode, change_set.txid).first->second;
        notice.last_txid = change_set.txid;
        subscriber->get_notifier().notify_all();
      }
    }
  }
  holders_changed_.notify_all();
}

void WindowService::append_metrics(std::vector<Metric>& metrics) const {
  metrics.emplace_back("windows_total", window_count_);
}

Task<Result<ClaimConfirmation>> WindowService::handle_request(ConfirmClaimsRequest request) {
  if (request.instance != node_.instance) {
    co_return make_error(ErrorCode::not_found, "the node has restarted: instance={}",
                         request.instance);
  }
  // No later window lacks the txid, so the wait ends with the present ones at the latest.
  confirmed_txid_ = std::max(confirmed_txid_, request.txid);
  while (request.txid != 0) {
    const MonotonicTime confirmation_time = get_confirmation_time(request.txid);
    if (runtime_.get_time() >= confirmation_time) break;
    co_await runtime_.wait_until(holders_changed_, confirmation_time);
  }
  co_return ClaimConfirmation{.is_idle = runtime_.get_time() > request_time_ + kIdleTime};
}

// Returns the end of the last window under which a claim up to `txid` may be unknown.
MonotonicTime WindowService::get_confirmation_time(Txid txid) const {
  MonotonicTime time = orphan_window_end_;
  const auto is_awaited = [&](const auto& notice) { return notice.second.first_txid <= txid; };
  for (const auto& [subscriber, holder] : holders_) {
    if (holder.window_end > std::max(time, runtime_.get_time()) &&
        (table_->get_txid() < txid || std::ranges::any_of(holder.notices, is_awaited))) {
      time = holder.window_end;
    }
  }
  return time;
}

}  // namespace quorumfs::node
