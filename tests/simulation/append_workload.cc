// All clients append unique records to one file. Its final contents give the order of all appends,
// against which every result and every read is checked.
#include <sys/stat.h>

#include <cstring>
#include <deque>
#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

using RecordId = uint64_t;

class AppendWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::Create{location_, S_IFREG | 0644}));
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    const uint64_t choice = actor.runtime.get_random().draw_index(100);
    if (choice < 40) return read_records(actor);
    if (choice < 50) return read_random_snapshot(actor);
    if (!actor.client.is_writable()) return read_records(actor);
    if (choice < 53) return create_snapshot(actor);
    if (choice < 55) return delete_snapshot(actor);
    return append_record(actor);
  }

  Task<Status> verify_final_state(Actor& actor) override {
    QFS_CO_TRY(co_await read_records(actor));
    actor.violations.expect(observed_counts_[actor.index] == committed_count_,
                            "P1: records are missing: count={} expected_count={}",
                            observed_counts_[actor.index], committed_count_);
    for (Snapshot& snapshot : snapshots_) QFS_CO_TRY(co_await read_snapshot(actor, snapshot));
    for (RecordId id = 0; id < appends_.size(); ++id) check_append(actor, id);
    co_return {};
  }

 private:
  struct Append {
    size_t minimum_index = 0;  // The number of records known to be committed when it began.
    bool was_refused = false;
    std::optional<size_t> index;
    Txid txid = 0;
  };

  struct Snapshot {
    std::string name;
    Txid txid = 0;
    bool may_be_deleted = false;
    std::optional<size_t> record_count;
  };

  Task<Status> append_record(Actor& actor) {
    const RecordId id = appends_.size();
    Append& append = appends_.emplace_back(committed_count_);
    const auto result = co_await actor.client.mutate(
        {}, operation::Write{.location = location_, .appends = true},
        Buffer::copy_from({reinterpret_cast<const char*>(&id), sizeof id}));
    append.was_refused = !result && !has_unknown_outcome(result);
    append.txid = QFS_CO_TRY(result).txid;
    const size_t index = result->offset / sizeof id;
    observe_record(actor, id, index);
    observed_counts_[actor.index] = index + 1;
    co_return {};
  }

  Task<Status> read_records(Actor& actor) {
    size_t& observed_count = observed_counts_[actor.index];
    const size_t minimum_count = actor.client.is_lagging() ? observed_count : committed_count_;
    observed_count = QFS_CO_TRY(co_await observe_file(actor, 0));
    actor.violations.expect(
        observed_count >= minimum_count, "{}: stale read: client={} count={} minimum_count={}",
        actor.client.is_lagging() ? "P4" : "P3", actor.index, observed_count, minimum_count);
    co_return {};
  }

  Task<Status> create_snapshot(Actor& actor) {
    const std::string name = fmt::format("snapshot-{}", next_snapshot_number_++);
    const Txid txid =
        QFS_CO_TRY(co_await actor.client.mutate({}, operation::CreateSnapshot{name})).txid;
    snapshots_.push_back({name, txid});
    co_return {};
  }

  Task<Status> delete_snapshot(Actor& actor) {
    Snapshot* snapshot = draw_snapshot(actor);
    if (snapshot == nullptr || std::exchange(snapshot->may_be_deleted, true)) co_return {};
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::DeleteSnapshot{snapshot->name}));
    co_return {};
  }

  Task<Status> read_random_snapshot(Actor& actor) {
    Snapshot* snapshot = draw_snapshot(actor);
    if (snapshot == nullptr || snapshot->txid > actor.client.get_observed_txid()) co_return {};
    co_return co_await read_snapshot(actor, *snapshot);
  }

  Task<Status> read_snapshot(Actor& actor, Snapshot& snapshot) {
    const Result<size_t> result = co_await observe_file(actor, snapshot.txid);
    if (snapshot.may_be_deleted && result.has_error(ErrorCode::txid_not_covered)) co_return {};
    const size_t count = QFS_CO_TRY(result);
    actor.violations.expect(snapshot.record_count.value_or(count) == count,
                            "P6: snapshot changed: name={}", snapshot.name);
    snapshot.record_count = count;
    co_return {};
  }

  Snapshot* draw_snapshot(Actor& actor) {
    if (snapshots_.empty()) return nullptr;
    return &snapshots_[actor.runtime.get_random().draw_index(snapshots_.size())];
  }

  // Returns the number of records.
  Task<Result<size_t>> observe_file(Actor& actor, Txid view_txid) {
    const Buffer contents = QFS_CO_TRY(co_await read_whole_file(actor, location_, view_txid));
    const size_t count = contents.size() / sizeof(RecordId);
    for (size_t index = 0; index < count; ++index) {
      RecordId id = 0;
      std::memcpy(&id, contents.data() + index * sizeof id, sizeof id);
      observe_record(actor, id, index);
    }
    co_return count;
  }

  void observe_record(Actor& actor, RecordId id, size_t index) {
    if (!actor.violations.expect(id < appends_.size(), "unknown record: id={}", id)) return;
    committed_count_ = std::max(committed_count_, index + 1);
    records_.resize(committed_count_);
    actor.violations.expect(records_[index].value_or(id) == id,
                            "P1: record was replaced: index={} id={}", index, id);
    actor.violations.expect(appends_[id].index.value_or(index) == index,
                            "append ran twice: id={} index={}", id, index);
    records_[index] = id;
    appends_[id].index = index;
  }

  void check_append(Actor& actor, RecordId id) const {
    const Append& append = appends_[id];
    if (!append.index) return;
    actor.violations.expect(!append.was_refused, "P5: refused append appeared: id={}", id);
    actor.violations.expect(*append.index >= append.minimum_index,
                            "append precedes an earlier one: id={}", id);
    for (const Snapshot& snapshot : snapshots_) {
      if (append.txid == 0 || !snapshot.record_count) continue;
      actor.violations.expect(
          (append.txid <= snapshot.txid) == (append.index < snapshot.record_count),
          "P6: snapshot differs from its transaction: name={} id={}", snapshot.name, id);
    }
  }

  const Location location_{.path = "records"};
  std::deque<Append> appends_;  // By RecordId.
  std::deque<Snapshot> snapshots_;
  std::vector<std::optional<RecordId>> records_;
  std::map<size_t, size_t> observed_counts_;  // By actor.
  size_t committed_count_ = 0;
  size_t next_snapshot_number_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_append_workload() { return std::make_unique<AppendWorkload>(); }

}  // namespace quorumfs
