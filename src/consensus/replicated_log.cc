// Connects the protocol core to the clock, the network, the log store and the state machine. Each
// of them has its own task, so none waits for another.
#include "consensus/replicated_log.h"

#include <absl/cleanup/cleanup.h>

#include <array>

#include "consensus/entry_pipeline.h"
#include "consensus/log_store.h"
#include "consensus/replica.h"
#include "consensus/rpc_transport.h"

namespace quorumfs::consensus {
namespace {

constexpr size_t kRoundNotifierCount = 64;

class LogDriver final : public ReplicatedLog {
 public:
  LogDriver(const LogEnvironment& environment, const LogOptions& options,
            std::unique_ptr<LogStore> store, RecoveredLog recovered)
      : runtime_(environment.runtime),
        state_machine_(environment.state_machine),
        store_(std::move(store)),
        transport_(runtime_, environment.network, environment.server,
                   std::bind_front(&LogDriver::handle_envelope, this)),
        replica_(options, std::move(recovered), state_machine_.get_applied_state(), transport_,
                 environment.network.get_process_identity(), Random(runtime_.get_random()()),
                 runtime_.get_time()) {
    tasks_.spawn(run_steps());
    tasks_.spawn(run_writes());
    tasks_.spawn(release_readers());
    tasks_.spawn(track_data_epoch());
    tasks_.spawn(secure_acknowledged_data());
  }

  Status propose_for_subscriber(Buffer command, SubscriberId subscriber) override {
    request_step();
    return replica_.propose({std::move(command), subscriber});
  }

  Notifier& get_loss_notifier() override { return loss_notifier_; }
  uint64_t get_loss_count() const override { return replica_.get_loss_count(); }

  Task<Status> wait_for_read_barrier(MonotonicTime deadline) override {
    const AvailabilityTracker& tracker = replica_.get_availability_tracker();
    ReadBarrier& barrier = replica_.get_read_barrier();
    const uint64_t round = barrier.request_round();
    request_step();
    while (tracker.can_read()) {
      if (barrier.get_completed_round() >= round) co_return {};
      if (!co_await runtime_.wait_until(round_notifiers_[round % kRoundNotifierCount], deadline)) {
        co_return make_error(ErrorCode::timeout, "read barrier timed out: applied_txid={} term={}",
                             state_.applied.txid, state_.get_term());
      }
    }
    co_return tracker.make_refusal();
  }

  void report_checkpoint(Txid txid) override {
    checkpoint_txid_ = txid;
    write_needed_.notify_all();
  }

  Task<> wait_until_checkpoint_needed() override {
    while (!is_checkpoint_needed()) co_await checkpoint_needed_.wait();
  }

  Task<> record_end(MonotonicTime deadline) override {
    needs_superblock_ = true;
    write_needed_.notify_all();
    co_await runtime_.wait_until(end_recorded_, deadline);
  }

  Task<uint64_t> repair_superblocks() override { return store_->repair_superblocks(); }
  Task<bool> find_damaged_batch() override { return store_->find_damaged_batch(); }

  void request_resync() override {
    replica_.report_damage();
    run_step();  // No further request may be served.
    request_step();
  }

  Task<Status> add_member(NodeDescriptor node, MonotonicTime deadline) override {
    return change_membership(AddMember{std::move(node)}, deadline);
  }

  Task<Status> remove_member(std::string name, MonotonicTime deadline) override {
    return change_membership(RemoveMember{std::move(name)}, deadline);
  }

  Task<Status> assign_volume_id(MonotonicTime deadline) override {
    return change_membership(AssignVolumeId{}, deadline);
  }

  Task<Status> trust_disk() override {
    QFS_CO_TRY(replica_.trust_disk());
    request_step();
    while (state_.durable_hard_state.disk_state != DiskState::verified) {
      co_await step_finished_.wait();
    }
    co_return {};
  }

  const Membership& get_membership() const override { return state_.log.get_membership(); }
  bool contains_position(const LogPosition& position) const override {
    return state_.log.contains(position);
  }
  std::shared_ptr<const LogEntry> find_entry(Txid txid) const override {
    const MemoryLog& log = state_.log;
    if (txid <= log.get_base().txid || txid > log.get_last().txid) return nullptr;
    return log.get_entry(txid);
  }
  Availability get_availability() const override {
    return replica_.get_availability_tracker().get_availability();
  }
  bool is_sequencer() const override { return state_.is_sequencer(); }
  SequencerLoad get_sequencer_load() const override {
    return {state_.sequencer, state_.sequencer_utilization_percent};
  }
  WallTime get_cluster_time() const override {
    return replica_.get_clock().get_time(runtime_.get_time());
  }
  LogStatus get_status() const override { return replica_.get_status(); }

 private:
  void request_step() { step_needed_.notify_all(); }

  void handle_envelope(const PeerIdentity& peer, Envelope envelope) {
    replica_.set_time(runtime_.get_time());
    replica_.handle_envelope(peer, std::move(envelope));
    request_step();
  }

  Task<> run_steps() {
    while (true) {
      run_step();
      co_await runtime_.wait_until(step_needed_, state_.next_step_time);
      // One step serves all the events of this event loop iteration.
      co_await runtime_.wait_for_batch_end();
    }
  }

  void run_step() {
    replica_.set_time(runtime_.get_time());
    replica_.set_load(runtime_.get_utilization(), runtime_.measure_cpu_share());
    replica_.run_step(runtime_.get_wall_time());

    if (std::exchange(notified_loss_count_, get_loss_count()) != get_loss_count()) {
      loss_notifier_.notify_all();
      for (Notifier& notifier : round_notifiers_) notifier.notify_all();
    }
    const MemoryLog& log = state_.log;
    if (!store_->has_space() && log.is_durable(log.get_durable_txid())) {
      store_->record_commit(std::min(log.get_commit_txid(), log.get_durable_txid()));
    }
    if (state_.write_wait_time) write_needed_.notify_all();
    if (is_checkpoint_needed()) checkpoint_needed_.notify_all();
    if (state_.has_unsecured_data()) data_check_needed_.notify_all();
    step_finished_.notify_all();
    pipeline_.run_step();
  }

  // Queries are long, so they start after the messages and the write of a step.
  Task<> release_readers() {
    const ReadBarrier& barrier = replica_.get_read_barrier();
    uint64_t released_round = 0;
    while (true) {
      while (released_round == barrier.get_completed_round()) co_await step_finished_.wait();
      co_await runtime_.yield();
      while (released_round < barrier.get_completed_round()) {
        round_notifiers_[++released_round % kRoundNotifierCount].notify_all();
      }
    }
  }

  bool is_checkpoint_needed() const {
    return store_->is_half_full() && !store_->can_release_space(checkpoint_txid_) &&
           store_->can_release_space(state_.applied.txid) && !state_.needs_resync();
  }

  // Each write takes all the entries that arrived during the previous one.
  Task<> run_writes() {
    while (true) {
      const bool is_requested = std::exchange(needs_superblock_, false);
      if (is_requested || replica_.has_unwritten_hard_state() ||
          store_->can_release_space(checkpoint_txid_)) {
        const HardState hard_state = replica_.prepare_hard_state();
        co_await store_->write_superblock(hard_state, state_.log.get_commit_history(),
                                          checkpoint_txid_);
        replica_.set_time(runtime_.get_time());
        replica_.report_hard_state_written(hard_state, store_->get_write_sequence());
        if (is_requested) end_recorded_.notify_all();
      } else if (replica_.has_unwritten_entries() && store_->has_space()) {
        const EntryBatch batch = replica_.get_unwritten_batch();
        const LogPosition last = state_.log.get_position(batch.get_last_txid());
        co_await store_->write_batch(batch);
        replica_.set_time(runtime_.get_time());
        replica_.report_batch_written(last, store_->get_write_sequence());
      } else {
        co_await write_needed_.wait();
        continue;
      }
      request_step();
    }
  }

  Task<> track_data_epoch() {
    while (true) {
      const AppliedState& applied = state_machine_.get_applied_state();
      const uint64_t epoch = applied.membership.epoch;
      if (epoch <= state_.data_epoch) {
        co_await pipeline_.get_epoch_notifier().wait();
        continue;
      }
      co_await state_machine_.wait_for_data(applied.position.txid);
      replica_.report_data_epoch(epoch);
      request_step();
    }
  }

  Task<> secure_acknowledged_data() {
    while (true) {
      while (!state_.has_unsecured_data()) co_await data_check_needed_.wait();
      const Txid txid = std::min(state_.log.get_commit_txid(), state_.acknowledged_txid);
      co_await state_machine_.wait_for_acknowledged_data(txid);
      replica_.report_secured_data(txid);
      request_step();
    }
  }

  Task<Status> change_membership(MembershipChange change, MonotonicTime deadline) {
    const AvailabilityTracker& tracker = replica_.get_availability_tracker();
    if (tracker.get_availability() == Availability::no_quorum) co_return tracker.make_refusal();
    MembershipManager& manager = replica_.get_membership_manager();
    const uint64_t change_id = manager.start_change(std::move(change));
    const absl::Cleanup forget_change = [&] { manager.forget_change(change_id); };
    request_step();
    while (!manager.get_result(change_id)) {
      if (!co_await runtime_.wait_until(step_finished_, deadline)) {
        co_return make_error(ErrorCode::timeout,
                             "the membership change is not complete yet: epoch={} voter_count={}",
                             get_membership().epoch, count_voters(get_membership()));
      }
    }
    co_return *manager.get_result(change_id);
  }

  Runtime& runtime_;
  StateMachine& state_machine_;
  const std::unique_ptr<LogStore> store_;
  RpcTransport transport_;
  Replica replica_;
  const ReplicaState& state_ = replica_.get_state();
  Txid checkpoint_txid_ = 0;
  uint64_t notified_loss_count_ = 0;
  bool needs_superblock_ = false;
  Notifier end_recorded_;
  Notifier step_needed_;
  Notifier step_finished_;
  Notifier write_needed_;
  Notifier checkpoint_needed_;
  Notifier data_check_needed_;
  Notifier loss_notifier_;
  // Indexed by barrier round, so that a completed round wakes only its own readers.
  std::array<Notifier, kRoundNotifierCount> round_notifiers_;
  EntryPipeline pipeline_{
      runtime_,
      replica_,
      state_machine_,
      {.request_step = [this] { request_step(); }, .request_resync = [this] { request_resync(); }}};
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<ReplicatedLog>>> open_replicated_log(LogEnvironment environment,
                                                                 LogOptions options) {
  auto store = std::make_unique<LogStore>(environment.runtime, environment.runtime_counter);
  ProcessIdentity& identity = environment.network.get_process_identity();
  QFS_CO_TRY(
      identity.bind_volume(get_volume(environment.state_machine.get_applied_state().membership)));
  const bool bootstraps = options.bootstraps && identity.get_volume() == kNoVolume;
  RecoveredLog recovered = QFS_CO_TRY(
      co_await store->recover_log(environment.disk, options.log_size, bootstraps,
                                  environment.state_machine.get_applied_state().position));
  QFS_CO_TRY(identity.bind_volume(get_volume(recovered.log.get_committed_membership())));
  co_return std::make_unique<LogDriver>(environment, options, std::move(store),
                                        std::move(recovered));
}

}  // namespace quorumfs::consensus
