#pragma once

#include <memory>

#include "consensus/log_limits.h"
#include "consensus/log_options.h"
#include "consensus/log_status.h"
#include "consensus/state_machine.h"
#include "io/disk.h"
#include "protocol/client_messages.h"
#include "protocol/rpc_server.h"

namespace quorumfs::consensus {

// Everything in it outlives the log, and `server` is stopped before the log is destroyed.
struct LogEnvironment {
  Runtime& runtime;
  Network& network;
  RpcServer& server;
  Disk& disk;
  RuntimeCounter& runtime_counter;
  StateMachine& state_machine;
};

struct SequencerLoad {
  NodeId sequencer{};               // Zero if unknown.
  uint8_t utilization_percent = 0;  // Of its event loop.
};

// One master's part in ordering and committing commands. It applies each committed entry to the
// state machine, in order. Destroying it is equivalent to a process crash.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // Forwards `command` to the sequencer at the end of this event loop iteration. Success does not
  // mean that it commits: see get_loss_notifier. Fails, having sent nothing, with:
  // - no_quorum if this master cannot reach a majority;
  // - retry during a takeover, whose end the loss notifier reports;
  // - unavailable while this master is catching up;
  // - overloaded if too many bytes are queued; invalid_argument above kMaxCommandSize.
  Status propose(Buffer command) { return propose_for_subscriber(std::move(command), {}); }

  // The masters also acknowledge the command's entry to the client `subscriber`, unless it is zero.
  virtual Status propose_for_subscriber(Buffer command, SubscriberId subscriber) = 0;

  // Notified, after get_loss_count has risen, when proposed commands may have been lost or the
  // availability has changed. The caller then proposes its pending commands again. A command that
  // is proposed twice may be applied twice.
  virtual Notifier& get_loss_notifier() = 0;
  virtual uint64_t get_loss_count() const = 0;

  // Returns once the state machine has applied every entry that a quorum held durably before this
  // call. Waits through a takeover. Fails with no_quorum, unavailable or timeout.
  virtual Task<Status> wait_for_read_barrier(MonotonicTime deadline) = 0;

  // Reports that the state up to `txid` and the data embedded in its entries are durable.
  virtual void report_checkpoint(Txid txid) = 0;

  // Returns once the log needs a checkpoint of the current applied state to release space.
  virtual Task<> wait_until_checkpoint_needed() = 0;

  // Stores the last txid outside its batch, so that the next start can tell whether a checkpoint
  // replaces that batch if it is damaged. Call it before a shutdown.
  virtual Task<> record_end(MonotonicTime deadline) = 0;

  // Reports that the local state is damaged. The master stops serving until resync_state succeeds.
  virtual void request_resync() = 0;

  // Both read the log from the disk. The first returns the number of superblocks that it rewrote.
  // A damaged batch is harmless after a checkpoint of the durable entries and record_end.
  virtual Task<uint64_t> repair_superblocks() = 0;
  virtual Task<bool> find_damaged_batch() = 0;

  // Both work on any serving master, are idempotent, and return once the change is complete. After
  // `timeout` the change may still complete. A new member votes once it holds the tree and the
  // data. A removal is complete when a majority of the remaining members holds every earlier chunk.
  virtual Task<Status> add_member(NodeDescriptor node, MonotonicTime deadline) = 0;
  virtual Task<Status> remove_member(std::string name, MonotonicTime deadline) = 0;

  // Gives a volume from the first release its random ID. Works like add_member, and has no effect
  // on a volume that has one.
  virtual Task<Status> assign_volume_id(MonotonicTime deadline) = 0;

  // Makes an unverified disk verified, durably. Fails with invalid_argument if it is stale.
  virtual Task<Status> trust_disk() = 0;

  // The newest membership in the log, which may not be committed yet. It has no members while it is
  // unknown: on an empty disk and during a resync.
  virtual const Membership& get_membership() const = 0;
  virtual bool contains_position(const LogPosition& position) const = 0;
  // Returns nullptr unless the entry is in memory. It may not be committed.
  virtual std::shared_ptr<const LogEntry> find_entry(Txid txid) const = 0;
  virtual Availability get_availability() const = 0;
  virtual bool is_sequencer() const = 0;
  virtual SequencerLoad get_sequencer_load() const = 0;
  // Returns the timestamp that an entry would get now.
  virtual WallTime get_cluster_time() const = 0;
  virtual LogStatus get_status() const = 0;
};

// Recovers the log and registers its message handlers. The state machine must be open at its last
// checkpoint, which may lie before the log's start or after its end. Fails with
// volume_mismatch if the log, the state and the ProcessIdentity do not hold one volume.
Task<Result<std::unique_ptr<ReplicatedLog>>> open_replicated_log(LogEnvironment environment,
                                                                 LogOptions options);

}  // namespace quorumfs::consensus
