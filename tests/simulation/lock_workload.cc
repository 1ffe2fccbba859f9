// Clients lock a file, read its counter and write the next value. If two of them ever held the lock
// at once, or one wrote after its session had expired, a value would be acknowledged twice.
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <set>

#include "base/codec.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 3;

class LockWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    for (size_t index = 0; index < kFileCount; ++index) {
      QFS_CO_TRY(
          co_await actor.client.mutate({}, operation::Create{get_location(index), S_IFREG | 0644},
                                       encode_to_buffer(uint64_t{0})));
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    if (!actor.client.is_writable()) co_return {};
    const size_t index = actor.runtime.get_random().draw_index(kFileCount);
    const auto file =
        QFS_CO_TRY(co_await actor.client.open_file({}, get_location(index), R_OK | W_OK));
    const FileLock lock{.type = LockType::exclusive, .owner = ++last_owner_};
    const Status status = co_await actor.client.set_lock(*file, lock, /*waits=*/false);
    if (status.has_error(ErrorCode::would_block)) co_return {};
    QFS_CO_TRY(status);
    const Status increment = co_await increment_counter(actor, *file, index);
    const Status release = co_await actor.client.release_locks(*file, lock.family, lock.owner);
    co_return increment ? release : increment;
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (size_t index = 0; index < kFileCount; ++index) {
      const Buffer contents = QFS_CO_TRY(co_await read_whole_file(actor, get_location(index)));
      check_counter(actor, index, QFS_CO_TRY(decode<uint64_t>(contents)));
    }
    co_return {};
  }

 private:
  static Location get_location(size_t index) { return {.path = fmt::format("locked-{}", index)}; }

  Task<Status> increment_counter(Actor& actor, client::FileHandle& file, size_t index) {
    const Buffer contents =
        flatten_chain(QFS_CO_TRY(co_await actor.client.read_file(file, 0, kMaxChunkSize)));
    const uint64_t value = QFS_CO_TRY(decode<uint64_t>(contents));
    // Lets faults strike while the lock is held.
    co_await actor.runtime.sleep_for(actor.runtime.get_random().draw_duration(0ms, 50ms));
    QFS_CO_TRY(co_await actor.client.write_file(file, 0, encode_to_buffer(value + 1)));
    actor.violations.expect(acknowledged_values_[index].insert(value + 1).second,
                            "two clients held a lock: file={} client={} value={}", index,
                            actor.index, value + 1);
    co_return {};
  }

  void check_counter(Actor& actor, size_t index, uint64_t value) const {
    const std::set<uint64_t>& values = acknowledged_values_[index];
    actor.violations.expect(values.upper_bound(value) == values.end(),
                            "P1: a locked counter fell: file={} value={}", index, value);
  }

  std::array<std::set<uint64_t>, kFileCount> acknowledged_values_;
  uint64_t last_owner_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_lock_workload() { return std::make_unique<LockWorkload>(); }

}  // namespace quorumfs
