#include "cli/copy/dry_run_tree.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include "base/print.h"
#include "base/text.h"

namespace quorumfs::cli {
namespace {

class DryRunTree final : public FileTree {
 public:
  explicit DryRunTree(FileTree& tree) : tree_(tree) {}

  bool is_cluster() const override { return tree_.is_cluster(); }
  uint64_t get_max_atomic_size() const override { return tree_.get_max_atomic_size(); }

  Task<Result<TreeFile>> find_file(std::string path) override {
    return tree_.find_file(std::move(path));
  }
  Task<Result<TreeFile>> find_target(std::string path) override {
    return tree_.find_target(std::move(path));
  }
  Task<Result<TreeFile>> find_child(const TreeFile& directory, const std::string& name) override {
    if (planned_paths_.contains(join_path(directory.path, name)))
      co_return make_planned_directory(directory, name);
    if (is_planned_directory(directory)) co_return ErrorCode::not_found;
    co_return co_await tree_.find_child(directory, name);
  }
  Task<Result<std::vector<TreeFile>>> read_directory(const TreeFile& directory,
                                                     ListingCursor& cursor) override {
    return tree_.read_directory(directory, cursor);
  }
  Task<Result<std::string>> read_symlink(const TreeFile& file) override {
    return tree_.read_symlink(file);
  }
  Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) override {
    return tree_.read_xattrs(file);
  }
  Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) override {
    return tree_.read_range(file, range);
  }
  Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) override {
    return tree_.find_data(file, offset);
  }

  Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                     const Attributes& original, Buffer) override {
    if (!S_ISDIR(original.mode)) co_return ErrorCode::read_only;
    // The top directory of a `sync` is its own entry ".".
    if (name == ".") co_return ErrorCode::already_exists;
    TreeFile planned = make_planned_directory(directory, name);
    report_planned_change("create", planned);
    co_return planned;
  }
  Task<Status> create_directory(const TreeFile& directory, const std::string& name) override {
    const TreeFile planned = make_planned_directory(directory, name);
    report_planned_change("create", planned);
    planned_paths_.insert(planned.path);
    co_return {};
  }

  Task<Status> unlink_file(const TreeFile& directory, const std::string& name) override {
    report_planned_change("delete", {.path = join_path(directory.path, name)});
    co_return {};
  }
  Task<Status> remove_tree(const TreeFile& directory, const TreeFile& file,
                           client::RemovalTotals& totals) override {
    visited_paths_.insert(directory.path);
    if (file.is_mount_root) {
      report_removal_failure(file.path, make_error(ErrorCode::busy, "it is a mount point"));
      ++totals.failure_count;
      co_return {};
    }
    const bool is_directory = S_ISDIR(file.attributes.mode);
    if (is_directory && !visited_paths_.contains(file.path)) {
      for (ListingCursor cursor; !cursor.is_finished;) {
        for (const TreeFile& entry : QFS_CO_TRY(co_await tree_.read_directory(file, cursor))) {
          QFS_CO_TRY(co_await remove_tree(file, entry, totals));
        }
      }
    }
    visited_paths_.erase(file.path);
    report_planned_change("delete", file);
    ++(is_directory ? totals.directory_count : totals.file_count);
    co_return {};
  }

  Task<Status> rename_file(const TreeFile&, const std::string&, const std::string&,
                           operation::RenameMode) override {
    co_return {};
  }
  Task<Status> set_owner(const TreeFile&, uint32_t, uint32_t) override { co_return {}; }
  Task<Status> set_xattr(const TreeFile&, const Xattr&) override { co_return {}; }
  Task<Status> remove_xattr(const TreeFile&, const std::string&) override { co_return {}; }
  Task<Result<uint32_t>> set_mode_and_times(const TreeFile&, const Attributes& model) override {
    co_return model.mode;
  }

  Task<Result<TreeFile>> create_unnamed_file(const TreeFile&, const std::string&, const Attributes&,
                                             Buffer) override {
    co_return ErrorCode::read_only;
  }
  Task<Result<TreeFile>> install_file(const TreeFile&, const std::string&, const Attributes&,
                                      SmallContents, bool) override {
    co_return ErrorCode::read_only;
  }
  Task<Status> link_file(const TreeFile&, const TreeFile&, const std::string&) override {
    co_return ErrorCode::read_only;
  }
  Task<Status> move_entry(const TreeFile&, const TreeFile&, MoveTarget,
                          operation::RenameMode) override {
    co_return ErrorCode::read_only;
  }
  Task<Status> remove_entry(const TreeFile&, const TreeFile&) override {
    co_return ErrorCode::read_only;
  }
  Task<Result<uint64_t>> clone_data(const TreeFile&, ByteRange, const TreeFile&,
                                    uint64_t) override {
    co_return ErrorCode::read_only;
  }
  Task<Status> write_data(const TreeFile&, uint64_t, Buffer) override {
    co_return ErrorCode::read_only;
  }
  Task<Status> set_size(const TreeFile&, uint64_t) override { co_return ErrorCode::read_only; }
  Task<Status> sync_data(const TreeFile&) override { co_return ErrorCode::read_only; }

 private:
  static TreeFile make_planned_directory(const TreeFile& parent, const std::string& name) {
    return {.path = join_path(parent.path, name), .attributes = {.mode = S_IFDIR | S_IRWXU}};
  }

  FileTree& tree_;
  absl::flat_hash_set<std::string> planned_paths_;  // From create_directory.
  // The directories whose entries the caller removes itself.
  absl::flat_hash_set<std::string> visited_paths_;
};

}  // namespace

std::unique_ptr<FileTree> make_dry_run_tree(FileTree& tree) {
  return std::make_unique<DryRunTree>(tree);
}

void report_planned_change(std::string_view action, const TreeFile& file) {
  std::string path = file.path;
  for (size_t index = 0; (index = path.find("/./", index)) != std::string::npos;) {
    path.erase(index, 2);
  }
  if (path.ends_with("/.")) path.pop_back();
  if (S_ISDIR(file.attributes.mode)) path = join_path(path, "");
  print_to(stdout, "{} {}\n", action, escape_bytes(path));
}

}  // namespace quorumfs::cli
