// Each client changes mostly its own tree, with overlapping and cancelled mutations, and walks any
// tree under leases. If two queries around a leased answer agree, it must agree with them. Nor
// may a strict client ever hold a version that any client has seen replaced.
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "base/task_scope.h"
#include "client/routing/query_answer.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kTreeCount = 8;
constexpr size_t kMaxDepth = 3;
constexpr size_t kMaxConcurrentChangeCount = 3;
constexpr size_t kVisitedDirectoryCount = 32;
constexpr std::string_view kFileNames[] = {"0", "1", "2"};
constexpr std::string_view kDirectoryNames[] = {"a", "b"};

using OptionalAttributes = std::optional<Attributes>;
using VersionMap = std::map<Txid, Attributes>;

class LeaseWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    for (InodeId& tree : trees_) tree = QFS_CO_TRY(co_await create_tree(actor));
    visited_directories_.fill(trees_[0]);
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    TaskScope checks;
    if (!actor.client.is_lagging()) checks.spawn(check_replaced_versions(actor));
    const bool is_own = random.draw_bool(0.75);
    InodeId& tree = trees_[(is_own ? actor.index : random()) % kTreeCount];
    // After a recall, a tree is not leased again for much of the run.
    if (is_own && actor.client.is_writable() && random.draw_bool(0.1)) {
      tree = QFS_CO_TRY(co_await create_tree(actor));
    }
    std::vector<InodeId> path{tree};
    while (path.size() <= kMaxDepth) {
      const auto children = QFS_CO_TRY(co_await list_subdirectories(actor, path.back()));
      if (children.empty()) break;
      path.push_back(children[random.draw_index(children.size())]);
    }
    const InodeId directory = path[std::max(random() % path.size(), random() % path.size())];
    draw_visited_directory(random) = directory;

    TaskScope changes;
    const bool has_changes = is_own || random.draw_bool(0.5);
    for (size_t count = has_changes ? random.draw_index(kMaxConcurrentChangeCount + 1) : 0;
         count > 0; --count) {
      const InodeId target = random.draw_bool(0.95) ? directory : draw_visited_directory(random);
      changes.spawn(random.draw_bool(0.7) ? change_file(actor, target)
                                          : change_directory(actor, target));
    }
    if (random.draw_bool(0.02)) {
      co_await actor.runtime.sleep_for(random.draw_duration(0ms, 1ms));
      co_return {};  // Cancels the changes.
    }
    if (random.draw_bool(0.5)) co_await changes.join_all();
    Status status = co_await check_directory(actor, directory);
    co_await changes.join_all();
    // It may since have moved out of the subtree through which this client has cached it.
    if (status) status = co_await check_inode(actor, draw_visited_directory(random));
    co_return status;
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (const InodeId tree : trees_) QFS_CO_TRY(co_await check_directory(actor, tree));
    co_return {};
  }

 private:
  template <size_t kCount>
  static Location draw_name(Random& random, InodeId directory,
                            const std::string_view (&names)[kCount]) {
    return {directory, std::string(names[random.draw_index(kCount)])};
  }

  InodeId& draw_visited_directory(Random& random) {
    return visited_directories_[random.draw_index(kVisitedDirectoryCount)];
  }

  Task<Result<InodeId>> create_tree(Actor& actor) {
    const Location location{.path = fmt::format("leased-{}", tree_number_++)};
    const InodeId tree = QFS_CO_TRY(co_await create_directory(actor, location));
    for (const std::string_view name : kDirectoryNames) {
      QFS_CO_TRY(co_await create_directory(actor, {tree, std::string(name)}));
    }
    co_return tree;
  }

  // A listing and the lookups of two subdirectories make a strict client lease the subtree.
  static Task<Result<std::vector<InodeId>>> list_subdirectories(Actor& actor, InodeId directory) {
    if (actor.runtime.get_random().draw_bool(0.3)) {
      client::ListingView view;
      std::ignore = co_await actor.client.read_directory({}, {.location = {directory}}, view);
    }
    std::vector<InodeId> children;
    for (const std::string_view name : kDirectoryNames) {
      const OptionalAttributes child =
          QFS_CO_TRY(allow_absence(co_await actor.client.lookup({}, directory, std::string(name))));
      if (child) children.push_back(child->inode);
    }
    co_return children;
  }

  // In both, any outcome is acceptable, because the checks use no model of the tree.
  Task<> change_file(Actor& actor, InodeId directory) {
    Random& random = actor.runtime.get_random();
    const Location name = draw_name(random, directory, kFileNames);
    const Location other_name = draw_name(
        random, random.draw_bool(0.9) ? directory : draw_visited_directory(random), kFileNames);
    const auto found = co_await actor.client.lookup({}, directory, name.path);
    const Location file = found && random.draw_bool(0.7) ? Location{found->inode} : name;
    // A change of the attributes by name ends the trust in all leases.
    const Location inode = found && random.draw_bool(0.97) ? Location{found->inode} : name;
    const Operation choices[] = {
        operation::Create{name, S_IFREG | 0644, /*is_exclusive=*/false, /*truncates=*/true},
        operation::InstallFile{.location = name, .mode = S_IFREG | 0644, .replaces = true},
        operation::Write{.location = file, .appends = true},
        operation::Allocate{.location = file, .size = 1},
        operation::CloneRange{.source = other_name, .destination = file, .size = 1},
        operation::SetAttributes{.location = inode, .modify_time = operation::CurrentTime{}},
        operation::SetXattr{inode, "user.name"},
        operation::RemoveXattr{inode, "user.name"},
        operation::Link{file, other_name},
        operation::Unlink{name},
        operation::Rename{name, other_name},
        operation::Rename{name, other_name, operation::RenameMode::exchange}};
    const Operation& change = choices[found ? random.draw_index(std::size(choices)) : 0];
    const size_t data_size = std::holds_alternative<operation::Write>(change) ? 1 : 0;
    std::ignore = co_await actor.client.mutate({}, change, generate_content(0, data_size));
  }

  Task<> change_directory(Actor& actor, InodeId directory) {
    Random& random = actor.runtime.get_random();
    const Location name = draw_name(random, directory, kDirectoryNames);
    const Location other_name =
        draw_name(random, random.draw_bool(0.7) ? directory : draw_visited_directory(random),
                  kDirectoryNames);
    const Operation choices[] = {
        operation::Create{name, S_IFDIR | 0755},
        operation::Create{other_name, S_IFDIR | 0755},
        operation::SetAttributes{{directory}, random.draw_bool(0.5) ? 0755 : 0775},
        operation::SetAttributes{.location = {directory}, .modify_time = operation::CurrentTime{}},
        operation::SetXattr{{directory}, "user.name"},
        operation::RemoveDirectory{name},
        operation::Rename{name, other_name},
        operation::Rename{name, other_name, operation::RenameMode::exchange}};
    std::ignore = co_await actor.client.mutate({}, choices[random.draw_index(std::size(choices))]);
  }

  Task<Status> check_directory(Actor& actor, InodeId directory) {
    QFS_CO_TRY(co_await check_inode(actor, directory));
    for (const std::string_view name : kFileNames) {
      QFS_CO_TRY(co_await check_name(actor, {directory, std::string(name)}));
    }
    const Location name = draw_name(actor.runtime.get_random(), directory, kDirectoryNames);
    co_return co_await check_name(actor, name);
  }

  Task<Status> check_inode(Actor& actor, InodeId inode) {
    const OptionalAttributes before = QFS_CO_TRY(co_await query_attributes(actor, {inode}));
    const auto cached = QFS_CO_TRY(allow_absence(co_await actor.client.get_attributes({}, inode)));
    if (cached == before) co_return {};
    actor.violations.expect(QFS_CO_TRY(co_await query_attributes(actor, {inode})) != before,
                            "P3: stale leased attributes: client={} inode={}", actor.index, inode);
    co_return {};
  }

  Task<Status> check_name(Actor& actor, Location name) {
    client::Client& client = actor.client;
    const OptionalAttributes directory = QFS_CO_TRY(co_await query_attributes(actor, {name.base}));
    const OptionalAttributes before = QFS_CO_TRY(co_await query_attributes(actor, name));
    auto by_name = QFS_CO_TRY(allow_absence(co_await client.lookup({}, name.base, name.path)));
    // The lookup of a directory promises only its inode and permissions.
    if (by_name && before && S_ISDIR(before->mode) && by_name->inode == before->inode &&
        by_name->get_permissions() == before->get_permissions()) {
      by_name = before;
    }
    auto by_inode = before;
    if (before) {
      by_inode = QFS_CO_TRY(allow_absence(co_await client.get_attributes({}, before->inode)));
    }
    if (by_name == before && by_inode == before) co_return {};

    const bool has_changed = QFS_CO_TRY(co_await query_attributes(actor, name)) != before ||
                             QFS_CO_TRY(co_await query_attributes(actor, {name.base})) != directory;
    actor.violations.expect(has_changed, "P3: stale leased answer: client={} directory={} name={}",
                            actor.index, name.base, name.path);
    co_return {};
  }

  // It needs no node, so it also runs while the step waits for one, and at once after a pause.
  Task<> check_replaced_versions(Actor& actor) {
    while (true) {
      for (const auto& [inode, versions] : versions_) {
        const auto cached = actor.client.find_cached_attributes({}, {inode}, F_OK, 0);
        if (!cached || *cached == versions.rbegin()->second) continue;
        actor.violations.expect(
            std::ranges::count(versions, *cached, &VersionMap::value_type::second) == 0,
            "P3: a replaced version is still leased: client={} inode={}", actor.index, inode);
      }
      co_await actor.runtime.sleep_for(100ms);
    }
  }

  Task<Result<OptionalAttributes>> query_attributes(Actor& actor, Location location) {
    auto response = co_await actor.client.send_query({.query = query::GetAttributes{location}});
    const Txid txid = response ? response->txid : 0;
    const Result<Attributes> file = client::take_answer<Attributes>(std::move(response));
    if (file) versions_[file->inode][txid] = *file;
    co_return allow_absence(file);
  }

  static Result<OptionalAttributes> allow_absence(const Result<Attributes>& result) {
    if (result.has_error(ErrorCode::not_found) || result.has_error(ErrorCode::stale_inode)) {
      return OptionalAttributes();
    }
    return std::optional(QFS_TRY(result));
  }

  std::array<InodeId, kTreeCount> trees_{};
  std::array<InodeId, kVisitedDirectoryCount> visited_directories_{};
  size_t tree_number_ = 0;
  std::map<InodeId, VersionMap> versions_;  // All that queries have shown.
};

}  // namespace

std::unique_ptr<Workload> create_lease_workload() { return std::make_unique<LeaseWorkload>(); }

}  // namespace quorumfs
