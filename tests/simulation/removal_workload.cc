// Clients build small trees and remove them recursively. Meanwhile others move a subdirectory out,
// create a file in it, and resolve the tree's names under leases.
#include <sys/stat.h>

#include "base/task_scope.h"
#include "client/tree_remover.h"
#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kLookupCount = 8;  // Repeated use makes a client acquire a lease.

// It holds `file` and `outer/inner/file`.
struct Tree {
  std::string name;
  InodeId root{};
  InodeId outer{};
  InodeId inner{};
  bool is_removed = false;
};

class RemovalWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "removal"}));
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    if (!actor.client.is_writable()) co_return {};
    if (!tree_) co_return co_await create_tree(actor);
    const std::shared_ptr<Tree> tree = tree_;
    if (actor.runtime.get_random().draw_bool(0.6)) {
      co_return co_await look_up_file(actor, previous_tree_ ? previous_tree_ : tree, tree);
    }
    previous_tree_ = std::exchange(tree_, nullptr);
    std::vector<Task<Status>> tasks;
    tasks.push_back(remove_tree(actor, *tree));
    tasks.push_back(move_subdirectory_out(actor, *tree));
    QFS_CO_TRY(co_await run_concurrently(std::move(tasks)));
    co_return co_await look_up_file(actor, tree, tree);
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (const Location& location : kept_files_) {
      const auto file = co_await actor.client.query({}, query::GetAttributes{location});
      if (!file && is_fault_error(file.error())) co_return file.error();
      actor.violations.expect(file.has_value(), "a removal reached a file outside its tree: {}",
                              location.path);
    }
    co_return {};
  }

 private:
  static Task<Status> install_file(Actor& actor, Location location) {
    const operation::InstallFile install{.location = std::move(location), .mode = S_IFREG | 0644};
    QFS_CO_TRY(co_await actor.client.mutate({}, install, generate_content(actor.index, 100)));
    co_return {};
  }

  Task<Status> create_tree(Actor& actor) {
    Tree tree{.name = std::to_string(tree_count_++)};
    tree.root = QFS_CO_TRY(co_await create_directory(actor, {directory_, tree.name}));
    tree.outer = QFS_CO_TRY(co_await create_directory(actor, {tree.root, "outer"}));
    tree.inner = QFS_CO_TRY(co_await create_directory(actor, {tree.outer, "inner"}));
    QFS_CO_TRY(co_await install_file(actor, {tree.root, "file"}));
    QFS_CO_TRY(co_await install_file(actor, {tree.inner, "file"}));
    tree_ = std::make_shared<Tree>(std::move(tree));
    co_return {};
  }

  Task<Status> remove_tree(Actor& actor, Tree& tree) {
    const auto report_failure = [&](const std::string& path, const Error& error) {
      actor.violations.expect(false, "root cannot remove {}: {}", path, error);
    };
    client::RemovalTotals totals;
    QFS_CO_TRY(co_await client::remove_tree(actor.client,
                                            {.root = {directory_, tree.name},
                                             .root_inode = tree.root,
                                             .report_failure = report_failure},
                                            totals));
    tree.is_removed = true;
    co_return {};
  }

  // From the rename on, the removal must change nothing in the moved directory.
  Task<Status> move_subdirectory_out(Actor& actor, const Tree& tree) {
    for (uint64_t count = actor.runtime.get_random().draw_index(4); count > 0; --count) {
      QFS_CO_TRY(co_await actor.client.mutate({}, operation::SetAttributes{{directory_}}));
    }
    const std::string name = tree.name + "-moved";
    const auto moved = co_await actor.client.mutate(
        {}, operation::Rename{{tree.root, "outer"}, {directory_, name}});
    if (is_absent(moved)) co_return {};
    if (QFS_CO_TRY(moved).attributes->link_count > 2) {
      kept_files_.push_back({directory_, name + "/inner"});
    }
    co_return {};
  }

  // Checks that no lease shows a file of `old_tree` after its removal, and leases `new_tree`.
  static Task<Status> look_up_file(Actor& actor, std::shared_ptr<Tree> old_tree,
                                   std::shared_ptr<Tree> new_tree) {
    for (size_t count = 0; count < kLookupCount; ++count) {
      const Tree& tree = count == 0 ? *old_tree : *new_tree;
      const bool must_be_absent = tree.is_removed && !actor.client.is_lagging();
      const auto file = co_await actor.client.lookup({}, tree.root, "file");
      if (is_absent(file)) continue;
      QFS_CO_TRY(file);
      actor.violations.expect(!must_be_absent, "P2: a removed file resolves: tree={}", tree.name);
    }
    co_return {};
  }

  static bool is_absent(const auto& result) {
    return result.has_error(ErrorCode::not_found) || result.has_error(ErrorCode::stale_inode);
  }

  InodeId directory_{};
  uint64_t tree_count_ = 0;
  std::shared_ptr<Tree> tree_;  // Complete, and nobody has begun to remove it.
  std::shared_ptr<Tree> previous_tree_;
  std::vector<Location> kept_files_;
};

}  // namespace

std::unique_ptr<Workload> create_removal_workload() { return std::make_unique<RemovalWorkload>(); }

}  // namespace quorumfs
