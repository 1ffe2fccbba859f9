// Clients race to create the same names, move directories into each other, and rename one directory
// through numbered names while others resolve it under leases, or as a part of a path.
#include <sys/stat.h>

#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kMovedDirectoryCount = 4;

class NamespaceWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    race_directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "race"}));
    move_directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "move"}));
    version_directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "version"}));
    QFS_CO_TRY(co_await create_directory(actor, {version_directory_, "0"}));
    for (size_t index = 0; index < kMovedDirectoryCount; ++index) {
      moved_directories_.push_back(
          QFS_CO_TRY(co_await create_directory(actor, {move_directory_, std::to_string(index)})));
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    const uint64_t choice = actor.runtime.get_random().draw_index(10);
    if (choice < 2 || !actor.client.is_writable()) return list_version(actor);
    if (choice < 4) return look_up_version(actor);
    if (choice < 5) return resolve_version_path(actor);
    if (choice < 6) return advance_version(actor);
    if (choice < 8) return race_to_create(actor);
    return move_directory(actor);
  }

  Task<Status> verify_final_state(Actor& actor) override {
    std::vector<InodeId> reached{move_directory_};
    for (size_t index = 0; index < reached.size() && index <= kMovedDirectoryCount; ++index) {
      const auto entries = QFS_CO_TRY(co_await actor.client.list_directory({}, {reached[index]}));
      for (const DirectoryEntry& entry : entries) reached.push_back(entry.inode);
    }
    actor.violations.expect(reached.size() == kMovedDirectoryCount + 1,
                            "P2: directories are unreachable: reached_count={}", reached.size());

    std::map<std::string, InodeId> listed;
    const auto entries = QFS_CO_TRY(co_await actor.client.list_directory({}, {race_directory_}));
    for (const DirectoryEntry& entry : entries) listed[entry.name] = entry.inode;
    for (const auto& [name, inode] : race_winners_) {
      actor.violations.expect(listed[name] == inode, "P2: created file is gone: name={}", name);
    }
    co_return co_await list_version(actor);
  }

 private:
  Task<Status> race_to_create(Actor& actor) {
    const std::string name = std::to_string(race_attempt_count_++ / 3);
    const auto result = co_await actor.client.mutate(
        {}, operation::Create{{race_directory_, name}, S_IFREG | 0644});
    if (result.has_error(ErrorCode::already_exists)) {
      QFS_CO_TRY(co_await actor.client.lookup({}, race_directory_, name));
      co_return {};
    }
    const InodeId inode = QFS_CO_TRY(result).attributes->inode;
    actor.violations.expect(race_winners_.emplace(name, inode).second,
                            "P2: two exclusive creates succeeded: name={}", name);
    co_return {};
  }

  Task<Status> move_directory(Actor& actor) {
    Random& random = actor.runtime.get_random();
    const size_t index = random.draw_index(kMovedDirectoryCount);
    const InodeId destination = random.draw_bool(0.2)
                                    ? move_directory_
                                    : moved_directories_[random.draw_index(kMovedDirectoryCount)];
    const InodeId parent = QFS_CO_TRY(co_await actor.client.query(
                                          {}, query::ListDirectory{{moved_directories_[index]}}))
                               .parent;
    const std::string name = std::to_string(index);
    const auto result =
        co_await actor.client.mutate({}, operation::Rename{{parent, name}, {destination, name}});
    if (!result.has_error(ErrorCode::not_found) && !result.has_error(ErrorCode::invalid_argument)) {
      QFS_CO_TRY(result);
    }
    co_return {};
  }

  Task<Status> advance_version(Actor& actor) {
    const uint64_t version = committed_version_;
    const auto result = co_await actor.client.mutate(
        {}, operation::Rename{{version_directory_, std::to_string(version)},
                              {version_directory_, std::to_string(version + 1)}});
    if (!result.has_error(ErrorCode::not_found)) QFS_CO_TRY(result);
    committed_version_ = std::max(committed_version_, version + 1);
    co_return {};
  }

  Task<Status> look_up_version(Actor& actor) {
    const uint64_t version = committed_version_;
    if (!actor.client.is_lagging() && version > 0) {
      const auto result =
          co_await actor.client.lookup({}, version_directory_, std::to_string(version - 1));
      actor.violations.expect(!result, "P2: old name still resolves: version={}", version - 1);
    }
    // Repeated use makes the client acquire a lease.
    for (int count = 0; count < 8; ++count) {
      const auto result =
          co_await actor.client.lookup({}, version_directory_, std::to_string(version));
      if (result.has_error(ErrorCode::not_found)) break;
      QFS_CO_TRY(result);
    }
    co_return {};
  }

  // A master resolves the inner components of a path through a cache for queries, and another for
  // mutations. Using the current name fills the former.
  Task<Status> resolve_version_path(Actor& actor) {
    const uint64_t version = committed_version_;
    const auto locate_version = [this](uint64_t number) {
      return Location{version_directory_, fmt::format("{}/.", number)};
    };
    const auto current =
        co_await actor.client.query({}, query::GetAttributes{locate_version(version)});
    if (!current.has_error(ErrorCode::not_found)) QFS_CO_TRY(current);
    if (version == 0) co_return {};
    const Location old_path = locate_version(version - 1);
    if (!actor.client.is_lagging()) {
      actor.violations.expect(!co_await actor.client.query({}, query::GetAttributes{old_path}),
                              "P2: a query resolves an old path: version={}", version - 1);
    }
    actor.violations.expect(
        !co_await actor.client.mutate({}, operation::SetAttributes{old_path, 0755}),
        "P2: a mutation resolves an old path: version={}", version - 1);
    co_return {};
  }

  Task<Status> list_version(Actor& actor) {
    uint64_t& version = observed_versions_[actor.index];
    const uint64_t minimum_version = actor.client.is_lagging() ? version : committed_version_;
    const auto entries = QFS_CO_TRY(co_await actor.client.list_directory({}, {version_directory_}));
    if (actor.violations.expect(entries.size() == 1, "P4: partial rename: entry_count={}",
                                entries.size())) {
      version = std::stoull(entries.front().name);
      actor.violations.expect(version >= minimum_version,
                              "stale listing: version={} minimum_version={}", version,
                              minimum_version);
      committed_version_ = std::max(committed_version_, version);
    }
    co_return {};
  }

  InodeId race_directory_{};
  InodeId move_directory_{};
  InodeId version_directory_{};
  std::vector<InodeId> moved_directories_;
  std::map<std::string, InodeId> race_winners_;
  uint64_t race_attempt_count_ = 0;
  uint64_t committed_version_ = 0;
  std::map<size_t, uint64_t> observed_versions_;  // By actor.
};

}  // namespace

std::unique_ptr<Workload> create_namespace_workload() {
  return std::make_unique<NamespaceWorkload>();
}

}  // namespace quorumfs
