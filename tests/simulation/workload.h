#pragma once

#include "client/client.h"
#include "support/simulated_machine.h"

namespace quorumfs {

// The violations of a promise that one run has found.
class ViolationLog {
 public:
  template <typename... Arguments>
  bool expect(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition) add_violation(fmt::format(format, std::forward<Arguments>(arguments)...));
    return condition;
  }

  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  void add_violation(std::string violation);

  std::vector<std::string> violations_;
};

// A client that runs one step at a time.
struct Actor {
  size_t index = 0;
  client::Client& client;
  SimulatedMachine& runtime;
  ViolationLog& violations;
  // A client has one ExternalCache. That of a mount is a CacheOwner.
  bool is_mount = !client.is_lagging() || runtime.get_random().draw_bool(0.5);
  SessionId last_session{};  // The newest that the client has opened.
};

// Issues operations and checks their results using only what clients can observe. It knows nothing
// of the faults. An error that a step returns must be one that a fault can cause.
class Workload {
 public:
  virtual ~Workload() = default;

  // Runs before the first call of `actor`.
  virtual void prepare_client(Actor& /*actor*/) {}

  virtual Task<Status> create_files(Actor& actor) = 0;
  virtual Task<Status> run_step(Actor& actor) = 0;

  // Ends the faults that the workload injects into its own model of the kernel.
  virtual void remove_faults() {}

  // Runs after the faults and the steps have ended: first with a strict client, then through every
  // other node.
  virtual Task<Status> verify_final_state(Actor& actor) = 0;
};

// Appends, reads and snapshots of one file: P1, P3, P4, P5 and P6.
std::unique_ptr<Workload> create_append_workload();
// Racing creates, crossing directory renames and leased lookups: P2.
std::unique_ptr<Workload> create_namespace_workload();
// The names of case-insensitive directories, in random spellings: P2, P3 and P4.
std::unique_ptr<Workload> create_case_folding_workload();
// Files of all sizes that are replaced and deleted: the chunk path, reclamation and the diff.
std::unique_ptr<Workload> create_file_workload();
// Files that are punched and partly overwritten: compaction.
std::unique_ptr<Workload> create_overwrite_workload();
// Files that repeat most of an earlier one: matching.
std::unique_ptr<Workload> create_matching_workload();
// Names and attributes that are answered under leases: P3 and P4.
std::unique_ptr<Workload> create_lease_workload();
// Opens and reads of files that were renamed into changing directories: P3.
std::unique_ptr<Workload> create_renamed_file_workload();
// The calls that the kernel answers from the sizes and pages of open files: P3 and P4.
std::unique_ptr<Workload> create_open_file_workload();
// The entries and attributes that the kernel of a lagging mount caches: P4. Unless the run
// `has_faults`, no call may fail.
std::unique_ptr<Workload> create_path_workload(bool has_faults = true);
// The entries and attributes that the kernel of a strict or writable mount caches: P2 and P3.
// Unless other faults pause the clients, it `pauses_daemons` itself.
std::unique_ptr<Workload> create_granted_path_workload(bool pauses_daemons = false);
// The view of lagging clients, in their own caches and in an ExternalCache: P4.
std::unique_ptr<Workload> create_view_workload();
// The lookups of lagging clients under windows, beside renames: P2.
std::unique_ptr<Workload> create_window_workload();
// Listings, names and data that are cached and fetched ahead during a walk: P3 and P4.
std::unique_ptr<Workload> create_walk_workload();
// A counter that is incremented under a lock: mutual exclusion, and the fencing of expired
// sessions.
std::unique_ptr<Workload> create_lock_workload();
// Callers other than root under a quota: permissions, limits and file times.
std::unique_ptr<Workload> create_user_workload();
// Recursive removals that race with renames and with lookups under leases: P2.
std::unique_ptr<Workload> create_removal_workload();

// True for the errors with which a call may end while nodes are failing.
bool is_fault_error(const Error& error);

// True if the mutation that returned `result` may or may not have run.
bool has_unknown_outcome(const Result<MutationResult>& result);

// Returns incompressible bytes that depend only on `seed`.
Buffer generate_content(uint64_t seed, size_t size);

Task<Result<InodeId>> create_directory(Actor& actor, Location location);
Task<Result<Buffer>> read_whole_file(Actor& actor, Location location, Txid view_txid = 0);

}  // namespace quorumfs
