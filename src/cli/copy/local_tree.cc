#include <sys/stat.h>

#include <map>
#include <set>

#include "cli/copy/call_batcher.h"
#include "cli/copy/local_files.h"
#include "io/volume_id.h"

namespace quorumfs::cli {
namespace {

// Runs each call on a worker thread.
class LocalTree final : public FileTree {
 public:
  explicit LocalTree(client::Client& client) : runtime_(client.get_runtime()), client_(client) {}

  bool is_cluster() const override { return false; }

  Task<Result<TreeFile>> find_file(std::string path) override {
    return identify_result(run_blocking(local::find_file, std::move(path)));
  }
  Task<Result<TreeFile>> find_target(std::string path) override {
    return identify_result(run_blocking(local::find_target, std::move(path)));
  }
  Task<Result<TreeFile>> find_child(const TreeFile& directory, const std::string& name) override {
    return identify_result(run_blocking(local::find_child, directory, name));
  }
  Task<Result<std::vector<TreeFile>>> read_directory(const TreeFile& directory,
                                                     ListingCursor& cursor) override {
    local::DirectoryPage page =
        QFS_CO_TRY(co_await run_blocking(local::read_directory, directory, cursor.stream));
    cursor.stream = std::move(page.stream);
    cursor.is_finished = cursor.stream == nullptr;
    for (TreeFile& file : page.files) co_await identify_file(file);
    co_return std::move(page.files);
  }
  Task<Result<std::string>> read_symlink(const TreeFile& file) override {
    return run_blocking(local::read_symlink, file.path);
  }
  Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) override {
    if (!file.attributes.has_xattrs) co_return {};
    co_return co_await run_blocking(local::read_xattrs, file.path);
  }
  Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) override {
    const std::string_view directory_path =
        std::string_view(file.path).substr(0, file.path.rfind('/'));
    co_return co_await reads_.submit_call(directory_path, range.end - range.begin,
                                          std::bind_front(local::read_range, file, range));
  }
  Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) override {
    return run_blocking(local::find_data, file, offset);
  }

  uint64_t get_max_atomic_size() const override { return 0; }
  Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                     const Attributes& original, Buffer data) override {
    return identify_result(
        run_blocking(local::create_file, directory, name, original, std::move(data)));
  }
  Task<Status> create_directory(const TreeFile& directory, const std::string& name) override {
    return run_blocking(local::create_directory, directory, name);
  }
  Task<Result<TreeFile>> create_unnamed_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) override {
    if (!S_ISREG(original.mode) || devices_without_unnamed_files_.contains(directory.device)) {
      co_return ErrorCode::not_supported;
    }
    auto file = co_await run_blocking(local::create_unnamed_file, directory, name, data);
    if (file.has_error(ErrorCode::not_supported)) {
      devices_without_unnamed_files_.insert(directory.device);
    }
    co_return file;
  }
  Task<Result<TreeFile>> install_file(const TreeFile& directory, const std::string& name,
                                      const Attributes& model, SmallContents contents,
                                      bool replaces) override {
    if (replaces || !S_ISREG(model.mode) ||
        devices_without_unnamed_files_.contains(directory.device)) {
      co_return ErrorCode::not_supported;
    }
    co_return co_await installations_.submit_call(
        directory.path, contents.data.size(),
        std::bind_front(local::install_file, directory, name, model, contents.data));
  }
  Task<Status> link_file(const TreeFile& file, const TreeFile& directory,
                         const std::string& name) override {
    return run_blocking(local::link_file, file, directory, name);
  }
  Task<Status> rename_file(const TreeFile& directory, const std::string& name,
                           const std::string& new_name, operation::RenameMode mode) override {
    return run_blocking(local::rename_file, directory, name, MoveTarget{directory, new_name}, mode);
  }
  Task<Status> unlink_file(const TreeFile& directory, const std::string& name) override {
    return run_blocking(local::unlink_file, directory, name);
  }
  Task<Status> move_entry(const TreeFile& directory, const TreeFile& file, MoveTarget target,
                          operation::RenameMode mode) override {
    return run_blocking(local::move_entry, directory, file, std::move(target), mode);
  }
  Task<Status> remove_entry(const TreeFile& directory, const TreeFile& file) override {
    return run_blocking(local::remove_entry, directory, file);
  }
  Task<Status> remove_tree(const TreeFile& directory, const TreeFile& file,
                           client::RemovalTotals& totals) override {
    const client::RemovalTotals removed = QFS_CO_TRY(
        co_await run_blocking(local::remove_tree, directory, std::string(file.get_name())));
    totals.file_count += removed.file_count;
    totals.directory_count += removed.directory_count;
    totals.failure_count += removed.failure_count;
    co_return {};
  }

  Task<Result<uint64_t>> clone_data(const TreeFile&, ByteRange, const TreeFile&,
                                    uint64_t) override {
    co_return ErrorCode::not_supported;
  }
  Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) override {
    return run_blocking(local::write_data, file, offset, std::move(data));
  }
  Task<Status> set_size(const TreeFile& file, uint64_t size) override {
    return run_blocking(local::set_size, file, size);
  }
  Task<Status> set_owner(const TreeFile& file, uint32_t uid, uint32_t gid) override {
    return run_blocking(local::set_owner, file, uid, gid);
  }
  Task<Status> set_xattr(const TreeFile& file, const Xattr& xattr) override {
    return run_blocking(local::set_xattr, file, xattr);
  }
  Task<Status> remove_xattr(const TreeFile& file, const std::string& name) override {
    return run_blocking(local::remove_xattr, file, name);
  }
  Task<Result<uint32_t>> set_mode_and_times(const TreeFile& file,
                                            const Attributes& model) override {
    return run_blocking(local::set_mode_and_times, file, model);
  }
  Task<Status> sync_data(const TreeFile& file) override {
    return run_blocking(local::sync_data, file);
  }

 private:
  template <typename Function, typename... Arguments>
  Task<std::invoke_result_t<Function, Arguments...>> run_blocking(Function function,
                                                                  Arguments... arguments) {
    co_return co_await runtime_.offload(std::bind_front(function, std::move(arguments)...));
  }

  // Sets `is_in_volume`, and the flag of a case-insensitive directory there. A mount reports the
  // cluster's inode numbers, and its bind mounts share its device. If this file cannot be asked,
  // the next one on the device is.
  Task<> identify_file(TreeFile& file) {
    if (!is_volume_device_.contains(file.device)) {
      const Result<bool> is_in_volume = co_await is_volume_mount(file.path);
      if (!is_in_volume) co_return;
      is_volume_device_[file.device] = *is_in_volume;
    }
    file.is_in_volume = is_volume_device_[file.device];
    if (file.is_in_volume && S_ISDIR(file.attributes.mode) &&
        co_await run_blocking(local::is_case_insensitive, file)) {
      file.attributes.device = kCaseInsensitiveFlag;
    }
  }

  Task<Result<bool>> is_volume_mount(std::string path) {
    const uint64_t cluster_id =
        QFS_CO_TRY(co_await run_blocking(local::read_mount_identity, path, kClusterIdXattrName));
    if (cluster_id == 0) co_return false;
    const VolumeId volume_id{
        (co_await run_blocking(local::read_mount_identity, path, kVolumeIdXattrName)).value_or(0)};
    if (!is_named_volume(volume_id)) co_return cluster_id == client_.get_cluster_id();
    // While the client's own volume is unknown, the checks for overlaps apply to every mount.
    if (client_.get_volume_id() == kNoVolume)
      std::ignore = co_await client_.query({}, query::GetAttributes{});
    co_return can_be_same_volume(volume_id, client_.get_volume_id());
  }

  Task<Result<TreeFile>> identify_result(Task<Result<TreeFile>> task) {
    TreeFile file = QFS_CO_TRY(co_await task);
    co_await identify_file(file);
    co_return file;
  }

  Runtime& runtime_;
  client::Client& client_;
  std::map<uint64_t, bool> is_volume_device_;
  std::set<uint64_t> devices_without_unnamed_files_;
  CallBatcher<Result<Buffer>> reads_{runtime_};
  CallBatcher<Result<TreeFile>> installations_{runtime_};
};

}  // namespace

std::unique_ptr<FileTree> make_local_tree(client::Client& client) {
  return std::make_unique<LocalTree>(client);
}

}  // namespace quorumfs::cli
