#pragma once

#include "client/leases/file_lease_table.h"
#include "client/leases/lease_cache.h"
#include "client/routing/call_window.h"
#include "client/routing/mutation_sender.h"
#include "client/session/open_set.h"

namespace quorumfs::client {

// One session, from the request that opens it until it is closed or expires. It numbers the
// mutations and sends the heartbeats.
class Session final : public FileLeaseTable::Sender {
 public:
  // `on_end` runs at the moment when the session is known to have ended.
  Session(Router& router, const ClientOptions& options, View& view, ReaderTable& readers,
          OpenSet& open_set, FileCoverage& coverage, std::function<void(const Session&)> on_end);

  // Opens the session and renews it. Returns when it has ended.
  Task<> run_heartbeats();

  Task<> close();

  SessionId get_id() const { return id_; }
  bool has_ended() const override { return state_ == State::closed || has_expired(); }
  bool has_expired() const { return state_ == State::expired; }
  bool is_refused() const { return state_ == State::refused; }

  // Returns true if the session cannot have expired yet.
  bool is_confirmed() const {
    return state_ == State::open && runtime_.get_time() < renewal_time_ + timeout_ * 3 / 4;
  }

  // Waits until is_confirmed. Fails with session_expired, with read_only if the credential may not
  // open a session, or with no_quorum after the client's timeout.
  Task<Status> wait_until_confirmed() { return wait_for_heartbeat(0); }

  // Reports the open set without delay, and waits until that is committed.
  Task<Status> report_open_set() override;

  // Returns once no request that has failed or was cancelled so far can run any more.
  Task<Status> end_abandoned_requests() override;

  // Gives `request` its ID and runs it at most once. See Route for `has_timeout`. If the session
  // ends meanwhile, it fails with session_expired, or with timeout if `request` may have run.
  Task<Result<MutationResult>> submit(MutateRequest request, bool has_timeout) override;
  Task<Result<MutationResult>> submit(MutateRequest request) {
    return submit(std::move(request), /*has_timeout=*/true);
  }

  // Like submit, for a request that another waits for while it holds a slot of the window.
  Task<Result<MutationResult>> submit_nested(MutateRequest request) override {
    return send_mutation(std::move(request), /*has_timeout=*/true);
  }

  // Notified when the session is renewed, and when its state changes.
  Notifier& get_state_notifier() { return state_changed_; }

  // Returns the txid of the last heartbeat or lease check but one, or zero.
  Txid get_recent_txid() const { return renewal_txids_[0]; }

  // Returns the txid of the first renewal in the current lease epoch.
  Txid get_lease_epoch_txid() const { return lease_epoch_txid_; }

  FileLeaseTable& get_file_leases() { return file_leases_; }

  // Returns null if the client uses no leases.
  LeaseCache* get_leases() { return leases_.get(); }

  // Keeps the leases valid for a short while, by lease checks or by frequent heartbeats.
  void record_lease_use(MonotonicTime now);

  // These concern the leases that were granted in `lease_epoch`.
  MonotonicTime get_term_end_time(uint64_t lease_epoch) const {
    return !has_ended() && lease_epoch_ == lease_epoch ? extension_time_ + kLeaseTerm
                                                       : MonotonicTime();
  }
  bool has_lost_leases(uint64_t lease_epoch) const {
    return has_ended() || lease_epoch_ > lease_epoch;
  }

  // The handler gets the root of each recalled exclusive lease, and must release it.
  void set_exclusive_recall_handler(std::function<void(InodeId)> handler) {
    on_exclusive_recall_ = std::move(handler);
  }
  void record_exclusive_recall(InodeId root) {
    if (on_exclusive_recall_) on_exclusive_recall_(root);
  }

 private:
  enum class State : uint8_t { opening, refused, open, closed, expired };

  struct PendingSequence : AutoUnlinkHook {
    uint64_t sequence = 0;
  };

  Task<Result<MutationResult>> send_mutation(MutateRequest request, bool has_timeout,
                                             CallWindow::Slot* slot = nullptr);
  Task<> open();
  Task<> send_heartbeat();
  void record_renewal(const MutationResult& result, MonotonicTime send_time);
  Task<bool> try_lease_check();
  void extend_term(Txid txid, uint64_t lease_epoch, MonotonicTime send_time);
  MonotonicTime get_next_heartbeat_time() const;
  MonotonicTime get_next_extension_time() const;
  Task<Status> wait_for_heartbeat(uint64_t heartbeat_number);
  void set_state(State state);
  Error make_expiry_error() const;

  Router& router_;
  Runtime& runtime_;
  View& view_;
  OpenSet& open_set_;
  const std::function<void(const Session&)> on_end_;
  const std::function<void(SessionId)> on_open_;
  std::function<void(InodeId)> on_exclusive_recall_;
  const std::string client_name_;
  State state_ = State::opening;
  Error refusal_;
  SessionId id_{};
  Duration timeout_{};
  Notifier state_changed_;
  Notifier open_finished_;

  CallWindow window_{runtime_};
  MutationSender sender_{router_};
  uint64_t next_sequence_ = 1;
  AutoUnlinkList<PendingSequence> pending_sequences_;  // Ascending.

  MonotonicTime renewal_time_;    // When the last successful heartbeat was first sent.
  MonotonicTime extension_time_;  // The same, or when a later lease check was.
  MonotonicTime next_check_time_;
  std::array<Txid, 2> renewal_txids_{};
  std::optional<uint64_t> lease_epoch_;  // Of the last renewal.
  Txid lease_epoch_txid_ = 0;
  MonotonicTime lease_use_end_time_;
  uint64_t started_heartbeat_count_ = 0;
  uint64_t finished_heartbeat_count_ = 0;
  bool is_heartbeat_requested_ = false;
  Notifier schedule_changed_;

  std::unique_ptr<LeaseCache> leases_;
  FileLeaseTable file_leases_;
};

}  // namespace quorumfs::client
