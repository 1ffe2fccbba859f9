// Each directory has one file, whose name is the number of its renames. Clients poll the
// names of one directory under windows, while another client renames its file.
#include <sys/stat.h>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kDirectoryCount = 24;  // Most stay unchanged for longer than a claim lasts.
constexpr size_t kPollCount = 12;       // Of one step.

struct Directory {
  InodeId inode{};
  uint64_t started_count = 1;
  uint64_t acknowledged_count = 1;
};

class WindowWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const Location location{.path = fmt::format("window-{}", index)};
      const InodeId inode = QFS_CO_TRY(co_await create_directory(actor, location));
      QFS_CO_TRY(co_await actor.client.mutate({}, operation::Create{{inode, "1"}, S_IFREG | 0644}));
      directories_[index].inode = inode;
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    if (actor.client.is_lagging() || actor.runtime.get_random().draw_bool(0.3)) {
      return poll_names(actor);
    }
    return rename_file(actor, directories_[polled_index_]);
  }

  Task<Status> verify_final_state(Actor& /*actor*/) override { co_return {}; }

 private:
  static Task<Status> rename_file(Actor& actor, Directory& directory) {
    const uint64_t count = directory.acknowledged_count + 1;
    directory.started_count = count;
    const auto result = co_await actor.client.mutate(
        {}, operation::Rename{{directory.inode, std::to_string(count - 1)},
                              {directory.inode, std::to_string(count)}});
    // An earlier attempt may have run.
    if (!result && !result.has_error(ErrorCode::not_found)) co_return result.error();
    directory.acknowledged_count = std::max(directory.acknowledged_count, count);
    co_return {};
  }

  Task<Status> poll_names(Actor& actor) {
    Random& random = actor.runtime.get_random();
    const size_t index = random.draw_index(kDirectoryCount);
    for (size_t poll = 0; poll < kPollCount; ++poll) {
      if (poll == kPollCount / 3) polled_index_ = index;
      for (const int offset : {-1, 0, 1}) {
        QFS_CO_TRY(co_await check_name(actor, directories_[index], offset));
      }
      co_await actor.runtime.sleep_for(random.draw_duration(0ms, 20ms));
    }
    co_return {};
  }

  static Task<Status> check_name(Actor& actor, const Directory& directory, int offset) {
    const uint64_t min_count = directory.acknowledged_count;
    const uint64_t number = min_count + offset;
    const auto file =
        co_await actor.client.look_up_current_name({}, {directory.inode, std::to_string(number)});
    if (!file && !file.has_error(ErrorCode::not_found)) co_return file.error();
    const uint64_t max_count = directory.started_count;
    actor.violations.expect(
        file ? number >= min_count && number <= max_count
             : number != min_count || number != max_count,
        "P2: a lookup missed a rename: client={} name={} exists={} min_count={} max_count={}",
        actor.index, number, file.has_value(), min_count, max_count);
    co_return {};
  }

  std::array<Directory, kDirectoryCount> directories_;
  size_t polled_index_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_window_workload() { return std::make_unique<WindowWorkload>(); }

}  // namespace quorumfs
