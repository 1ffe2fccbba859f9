#include <sys/stat.h>

#include "cli/copy/file_tree.h"
#include "client/path_access.h"

namespace quorumfs::cli {
namespace {

Location locate_file(const TreeFile& file, std::string name = {}) {
  return {file.attributes.inode, std::move(name)};
}

class ClusterTree final : public FileTree {
 public:
  ClusterTree(client::Client& client, Txid view_txid) : client_(client), view_txid_(view_txid) {}

  Task<Result<TreeFile>> find_file(std::string path) override {
    const Attributes attributes =
        QFS_CO_TRY(co_await run_query(query::GetAttributes{client::make_location(path)}));
    co_return TreeFile{std::move(path), attributes, view_txid_};
  }

  Task<Result<std::vector<TreeFile>>> list_directory(const TreeFile& directory) override {
    const auto entries = QFS_CO_TRY(
        co_await client_.list_directory(caller_, locate_file(directory), true, view_txid_));
    std::vector<TreeFile> files;
    for (const DirectoryEntry& entry : entries) {
      if (!entry.attributes) co_return ErrorCode::access_denied;
      files.push_back({join_path(directory.path, entry.name), *entry.attributes, view_txid_});
    }
    co_return files;
  }

  Task<Result<std::string>> read_symlink(const TreeFile& file) override {
    return run_query(query::ReadSymlink{locate_file(file)});
  }

  Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) override {
    const BufferChain pieces = QFS_CO_TRY(co_await client_.read_file(
        caller_, locate_file(file), range.begin, range.end - range.begin, view_txid_));
    co_return flatten_chain(pieces);
  }

  Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) override {
    return client_.read_xattrs(caller_, locate_file(file), view_txid_);
  }

  Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) override {
    const uint64_t begin =
        QFS_CO_TRY(co_await run_query(query::SeekExtent{locate_file(file), offset}));
    const uint64_t end =
        QFS_CO_TRY(co_await run_query(query::SeekExtent{locate_file(file), begin, true}));
    co_return ByteRange{begin, end};
  }

  Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                     const Attributes& original, Buffer data) override {
    operation::Create create{
        .location = locate_file(directory, name),
        .mode = (original.mode & S_IFMT) | (S_ISDIR(original.mode) ? 0700 : 0600),
        .device = original.device};
    if (S_ISLNK(original.mode)) {
      create.mode |= ACCESSPERMS;
      create.symlink_target = std::exchange(data, {}).view();
    }
    return add_file(join_path(directory.path, name), std::move(create), std::move(data));
  }

  Task<Result<TreeFile>> create_link(const TreeFile& directory, const std::string& name,
                                     const TreeFile& target) override {
    return add_file(join_path(directory.path, name),
                    operation::Link{locate_file(target), locate_file(directory, name)}, {});
  }

  Task<Status> unlink_file(const TreeFile& directory, const std::string& name) override {
    return run_mutation(operation::Unlink{locate_file(directory, name)});
  }

  Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) override {
    return run_mutation(operation::Write{locate_file(file), offset}, std::move(data));
  }

  Task<Status> set_size(const TreeFile& file, uint64_t size) override {
    return run_mutation(operation::SetAttributes{.location = locate_file(file), .size = size});
  }

  Task<Status> copy_attributes(const TreeFile& file, const Attributes& original,
                               const std::vector<Xattr>& xattrs) override {
    operation::SetAttributes update{.location = locate_file(file),
                                    .mode = original.mode & ALLPERMS,
                                    .access_time = original.access_time,
                                    .modify_time = original.modify_time};
    if (file.attributes.uid != original.uid || file.attributes.gid != original.gid) {
      const Status status = co_await run_mutation(operation::SetAttributes{
          .location = update.location, .uid = original.uid, .gid = original.gid});
      if (!status && !status.has_error(ErrorCode::not_permitted)) co_return status;
      if (!status) *update.mode &= ~(S_ISUID | S_ISGID);
    }
    for (const auto& [name, value] : xattrs) {
      const Status status =
          co_await run_mutation(operation::SetXattr{update.location, name, value});
      if (!is_xattr_refused(status)) QFS_CO_TRY(status);
    }
    if (S_ISLNK(original.mode)) update.mode.reset();
    co_return co_await run_mutation(std::move(update));
  }

 private:
  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(TypedQuery typed_query) {
    return client_.query(caller_, std::move(typed_query), view_txid_);
  }

  Task<Status> run_mutation(Operation operation, Buffer data = {}) {
    return client::discard_result(client_.mutate(caller_, std::move(operation), std::move(data)));
  }

  Task<Result<TreeFile>> add_file(std::string path, Operation operation, Buffer data) {
    const Attributes attributes = QFS_CO_TRY(client::get_result_attributes(
        co_await client_.mutate(caller_, std::move(operation), std::move(data))));
    co_return TreeFile{std::move(path), attributes};
  }

  client::Client& client_;
  const Txid view_txid_;
  const Caller caller_ = client::get_process_caller();
};

}  // namespace

std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, Txid view_txid) {
  return std::make_unique<ClusterTree>(client, view_txid);
}

}  // namespace quorumfs::cli
