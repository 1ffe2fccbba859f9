// Each client changes mostly its own directory, with overlapping and cancelled mutations, and reads
// any directory under leases. If two queries around a leased answer agree, it must agree with them.
#include <sys/stat.h>
#include <unistd.h>

#include "base/task_scope.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kDirectoryCount = 8;
constexpr size_t kNameCount = 4;
constexpr size_t kMaxConcurrentChangeCount = 3;

class LeaseWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    while (directories_.size() < kDirectoryCount) {
      const Location location{.path = fmt::format("leased-{}", directories_.size())};
      directories_.push_back(QFS_CO_TRY(co_await create_directory(actor, location)));
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const bool is_own = random.draw_bool(0.95);
    const InodeId directory = directories_[(is_own ? actor.index : random()) % kDirectoryCount];
    TaskScope changes;
    for (size_t count = random.draw_index(kMaxConcurrentChangeCount + 1); count > 0; --count) {
      changes.spawn(change_file(actor, directory));
    }
    if (random.draw_bool(0.02)) {
      co_await actor.runtime.sleep_for(random.draw_duration(0ms, 1ms));
      co_return {};  // Cancels the changes.
    }
    if (random.draw_bool(0.5)) co_await changes.join_all();
    const Status status = co_await check_directory(actor, directory);
    co_await changes.join_all();
    co_return status;
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (const InodeId directory : directories_) {
      QFS_CO_TRY(co_await check_directory(actor, directory));
    }
    co_return {};
  }

 private:
  // Any outcome is acceptable, because the checks use no model of the directory.
  static Task<> change_file(Actor& actor, InodeId directory) {
    Random& random = actor.runtime.get_random();
    const Location name{directory, std::to_string(random.draw_index(kNameCount))};
    const Location other_name{directory, std::to_string(random.draw_index(kNameCount))};
    const auto found = co_await actor.client.lookup({}, directory, name.path);
    const Location file = found && random.draw_bool(0.7) ? Location{found->inode} : name;
    const Operation choices[] = {
        operation::Create{name, S_IFREG | 0644, /*is_exclusive=*/false, /*truncates=*/true},
        operation::Write{.location = file, .appends = true},
        operation::Allocate{.location = file, .size = 1},
        operation::CloneRange{.source = other_name, .destination = file, .size = 1},
        operation::SetAttributes{.location = file, .modify_time = operation::CurrentTime{}},
        operation::SetXattr{file, "user.name"},
        operation::RemoveXattr{file, "user.name"},
        operation::Link{file, other_name},
        operation::Unlink{name},
        operation::Rename{name, other_name},
        operation::Rename{name, other_name, operation::RenameMode::exchange}};
    const Operation& change = choices[found ? random.draw_index(std::size(choices)) : 0];
    const size_t data_size = std::holds_alternative<operation::Write>(change) ? 1 : 0;
    std::ignore = co_await actor.client.mutate({}, change, generate_content(0, data_size));
  }

  static Task<Status> check_directory(Actor& actor, InodeId directory) {
    for (size_t index = 0; index < kNameCount; ++index) {
      QFS_CO_TRY(co_await check_name(actor, {directory, std::to_string(index)}));
    }
    co_return {};
  }

  static Task<Status> check_name(Actor& actor, Location name) {
    client::Client& client = actor.client;
    const query::GetAttributes stat_directory{{name.base}};
    const Attributes directory = QFS_CO_TRY(co_await client.query({}, stat_directory));
    const auto before =
        QFS_CO_TRY(allow_absence(co_await client.query({}, query::GetAttributes{name})));
    const auto by_name =
        QFS_CO_TRY(allow_absence(co_await client.lookup({}, name.base, name.path)));
    auto by_inode = before;
    if (before) {
      by_inode = QFS_CO_TRY(allow_absence(co_await client.get_attributes({}, before->inode)));
    }
    if (by_name == before && by_inode == before) co_return {};

    const auto after =
        QFS_CO_TRY(allow_absence(co_await client.query({}, query::GetAttributes{name})));
    const bool has_changed =
        after != before || QFS_CO_TRY(co_await client.query({}, stat_directory)) != directory;
    actor.violations.expect(has_changed, "P3: stale leased answer: client={} directory={} name={}",
                            actor.index, name.base, name.path);
    co_return {};
  }

  static Result<std::optional<Attributes>> allow_absence(const Result<Attributes>& result) {
    if (result.has_error(ErrorCode::not_found) || result.has_error(ErrorCode::stale_inode)) {
      return std::optional<Attributes>();
    }
    return std::optional(QFS_TRY(result));
  }

  std::vector<InodeId> directories_;
};

}  // namespace

std::unique_ptr<Workload> create_lease_workload() { return std::make_unique<LeaseWorkload>(); }

}  // namespace quorumfs
