// Files are published by a rename into directories that all clients change, as in a build cache.
// They are also appended to, made private, linked and moved, each of which must end their coverage
// by LeaseScope::renamed_files. No change is ever undone, so each read has a lower bound.
#include <sys/stat.h>
#include <unistd.h>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kDirectoryCount = 2;
constexpr size_t kNameCount = 2;
constexpr size_t kCallCount = 12;  // Of one step.
const Caller kOtherUser{.uid = 1000, .gid = 1000};

// What the acknowledged changes of a file imply.
struct KnownState {
  uint64_t min_size = 0;
  bool is_private = false;
};

class RenamedFileWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    while (directories_.size() < kDirectoryCount) {
      const Location location{.path = fmt::format("renamed-{}", directories_.size())};
      directories_.push_back(QFS_CO_TRY(co_await create_directory(actor, location)));
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    if (actor.client.is_lagging()) co_return {};
    Random& random = actor.runtime.get_random();
    for (size_t count = 0; count < kCallCount; ++count) {
      const size_t kind = random.draw_index(20);
      auto call = kind < 2    ? publish_file(actor)
                  : kind < 4  ? change_file(actor)
                  : kind < 12 ? open_file(actor)
                              : read_open_file(actor);
      const Status status = co_await call;
      if (!status.has_error(ErrorCode::not_found) && !status.has_error(ErrorCode::stale_inode)) {
        QFS_CO_TRY(status);
      }
    }
    co_return {};
  }

  Task<Status> verify_final_state(Actor& /*actor*/) override { co_return {}; }

 private:
  Location draw_location(Actor& actor) const {
    Random& random = actor.runtime.get_random();
    return {directories_[random.draw_index(kDirectoryCount)],
            std::to_string(random.draw_index(kNameCount))};
  }

  Location make_unique_location(InodeId directory) {
    return {directory, fmt::format("unique-{}", ++last_name_number_)};
  }

  Task<Status> publish_file(Actor& actor) {
    const Location location = draw_location(actor);
    const Location temporary = make_unique_location(location.base);
    QFS_CO_TRY(co_await run_change(actor, operation::Create{temporary, S_IFREG | 0644}, "x"));
    co_return co_await run_change(actor, operation::Rename{temporary, location});
  }

  // A file that any client has open may have left its directory or lost its last link.
  Task<Status> change_file(Actor& actor) {
    Random& random = actor.runtime.get_random();
    const Location name = draw_location(actor);
    Location file = name;
    if (!handles_.empty() && random.draw_bool(0.7)) {
      file = {std::next(handles_.begin(), random.draw_index(handles_.size()))->second->get_inode()};
    }
    switch (random.draw_index(8)) {
      case 0:
        return run_change(actor, operation::SetAttributes{.location = file, .mode = 0600});
      case 1:
        return run_change(actor, operation::Link{name, make_unique_location(name.base)});
      case 2:
        return run_change(actor, operation::Rename{name, draw_location(actor)});
      case 3:
        return run_change(
            actor, operation::Rename{draw_location(actor), name, operation::RenameMode::exchange});
      default:
        return run_change(actor, operation::Write{.location = file, .appends = true}, "x");
    }
  }

  Task<Status> run_change(Actor& actor, Operation change, std::string_view data = {}) {
    const MutationResult result =
        QFS_CO_TRY(co_await actor.client.mutate({}, std::move(change), Buffer::copy_from(data)));
    KnownState& state = states_[result.attributes->inode];
    state.min_size = std::max(state.min_size, result.attributes->size);
    state.is_private |= (result.attributes->mode & S_IROTH) == 0;
    co_return {};
  }

  Task<Status> open_file(Actor& actor) {
    const Location name = draw_location(actor);
    const InodeId inode = QFS_CO_TRY(co_await actor.client.lookup({}, name.base, name.path)).inode;
    auto handle = QFS_CO_TRY(co_await actor.client.open_file({}, {inode}, R_OK));
    handles_[actor.index] = std::move(handle);
    co_return co_await read_open_file(actor);
  }

  Task<Status> read_open_file(Actor& actor) {
    if (!handles_.contains(actor.index)) co_return {};
    client::FileHandle& handle = *handles_.at(actor.index);
    const InodeId inode = handle.get_inode();
    const KnownState state = states_[inode];
    actor.violations.expect(
        !state.is_private || !actor.client.is_access_certain(kOtherUser, inode, R_OK),
        "P3: a renamed file has an old mode: client={} inode={}", actor.index, inode);
    const uint64_t size =
        get_total_size(QFS_CO_TRY(co_await actor.client.read_file(handle, 0, kMaxChunkSize)));
    actor.violations.expect(
        size >= state.min_size,
        "P3: a renamed file misses a write: client={} inode={} size={} min_size={}", actor.index,
        inode, size, state.min_size);
    co_return {};
  }

  std::vector<InodeId> directories_;
  std::map<InodeId, KnownState> states_;
  std::map<size_t, std::unique_ptr<client::FileHandle>> handles_;  // By actor index.
  uint64_t last_name_number_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_renamed_file_workload() {
  return std::make_unique<RenamedFileWorkload>();
}

}  // namespace quorumfs
