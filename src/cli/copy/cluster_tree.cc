#include <sys/stat.h>

#include "cli/copy/file_tree.h"
#include "client/path_access.h"
#include "client/path_resolver.h"

namespace quorumfs::cli {
namespace {

Location locate_file(const TreeFile& file, std::string name = {}) {
  return {file.attributes.inode, std::move(name)};
}

TreeFile make_child(const TreeFile& directory, std::string_view name,
                    const Attributes& attributes) {
  return {.path = join_path(directory.path, name),
          .attributes = attributes,
          .view_txid = directory.view_txid,
          .is_in_volume = directory.is_in_volume};
}

class ClusterTree final : public FileTree {
 public:
  ClusterTree(client::Client& client, Txid view_txid) : client_(client), view_txid_(view_txid) {}

  Task<Result<TreeFile>> find_file(std::string path) override {
    TreeFile file = QFS_CO_TRY(co_await resolve_file(path, client::FinalLink::follow_if_slash));
    file.path = std::move(path);
    co_return file;
  }

  Task<Result<TreeFile>> find_target(std::string path) override {
    return resolve_file(std::move(path), client::FinalLink::follow);
  }

  Task<Result<TreeFile>> find_child(const TreeFile& directory, const std::string& name) override {
    const Attributes attributes = QFS_CO_TRY(
        co_await run_query(directory, query::GetAttributes{locate_file(directory, name)}));
    co_return make_child(directory, name, attributes);
  }

  Task<Result<std::vector<TreeFile>>> list_directory(const TreeFile& directory) override {
    const auto entries = QFS_CO_TRY(co_await client_.list_directory(caller_, locate_file(directory),
                                                                    true, directory.view_txid));
    std::vector<TreeFile> files;
    for (const DirectoryEntry& entry : entries) {
      if (!entry.attributes) co_return ErrorCode::access_denied;
      files.push_back(make_child(directory, entry.name, *entry.attributes));
    }
    co_return files;
  }

  Task<Result<std::string>> read_symlink(const TreeFile& file) override {
    return run_query(file, query::ReadSymlink{locate_file(file)});
  }

  Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) override {
    if (!file.attributes.has_xattrs) co_return {};
    co_return co_await client_.read_xattrs(caller_, locate_file(file), file.view_txid);
  }

  Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) override {
    const uint64_t size = range.end - range.begin;
    const BufferChain pieces = QFS_CO_TRY(
        co_await client_.read_file(caller_, locate_file(file), range.begin, size, file.view_txid));
    if (get_total_size(pieces) == size) co_return flatten_chain(pieces);
    co_return make_error(ErrorCode::io_error, "the file ends early: offset={}",
                         range.begin + get_total_size(pieces));
  }

  Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) override {
    const uint64_t begin =
        QFS_CO_TRY(co_await run_query(file, query::SeekExtent{locate_file(file), offset}));
    const uint64_t end =
        QFS_CO_TRY(co_await run_query(file, query::SeekExtent{locate_file(file), begin, true}));
    co_return ByteRange{begin, end};
  }

  uint64_t get_max_atomic_size() const override { return kMaxChunkSize; }

  Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                     const Attributes& original, Buffer data) override {
    return run_create(directory, name, original, std::move(data), /*is_unnamed=*/false);
  }

  Task<Result<TreeFile>> create_unnamed_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) override {
    if (!supports_replacement_) co_return ErrorCode::not_supported;
    auto file =
        co_await run_create(directory, name, original, std::move(data), /*is_unnamed=*/true);
    if (file.has_error(ErrorCode::not_supported)) supports_replacement_ = false;
    co_return file;
  }

  Task<Status> link_file(const TreeFile& file, const TreeFile& directory,
                         const std::string& name) override {
    operation::Link link{locate_file(file), locate_file(directory, name), supports_replacement_};
    const Status status = co_await run_mutation(link);
    if (!link.replaces || !status.has_error(ErrorCode::not_supported)) co_return status;
    link.replaces = supports_replacement_ = false;
    co_return co_await run_mutation(link);
  }

  Task<Status> rename_file(const TreeFile& directory, const std::string& name,
                           const std::string& new_name) override {
    return run_mutation(
        operation::Rename{locate_file(directory, name), locate_file(directory, new_name)});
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

  Task<Status> set_owner(const TreeFile& file, uint32_t uid, uint32_t gid) override {
    return run_mutation(
        operation::SetAttributes{.location = locate_file(file), .uid = uid, .gid = gid});
  }

  Task<Status> set_xattr(const TreeFile& file, const Xattr& xattr) override {
    return run_mutation(operation::SetXattr{locate_file(file), xattr.name, xattr.value});
  }

  Task<Status> remove_xattr(const TreeFile& file, const std::string& name) override {
    return run_mutation(operation::RemoveXattr{locate_file(file), name});
  }

  Task<Result<uint32_t>> set_mode_and_times(const TreeFile& file,
                                            const Attributes& model) override {
    operation::SetAttributes update{.location = locate_file(file),
                                    .access_time = model.access_time,
                                    .modify_time = model.modify_time};
    if (!S_ISLNK(model.mode)) update.mode = model.mode & ALLPERMS;
    const auto result = co_await client_.mutate(caller_, std::move(update));
    co_return QFS_CO_TRY(client::get_result_attributes(result)).mode;
  }

 private:
  Task<Result<TreeFile>> resolve_file(std::string path, client::FinalLink final_link) {
    const client::ResolvedPath resolved = QFS_CO_TRY(co_await client::resolve_existing_path(
        client::make_path_context(client_, caller_, view_txid_), std::move(path), final_link));
    co_return TreeFile{.path = resolved.path,
                       .attributes = *resolved.attributes,
                       .view_txid = resolved.view_txid,
                       .is_in_volume = resolved.snapshot_name.empty()};
  }

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(const TreeFile& file,
                                                      TypedQuery typed_query) {
    return client_.query(caller_, std::move(typed_query), file.view_txid);
  }

  Task<Status> run_mutation(Operation operation, Buffer data = {}) {
    return client::discard_result(client_.mutate(caller_, std::move(operation), std::move(data)));
  }

  Task<Result<TreeFile>> run_create(const TreeFile& directory, const std::string& name,
                                    const Attributes& original, Buffer data, bool is_unnamed) {
    operation::Create create{
        .location = locate_file(directory, name),
        .mode = (original.mode & S_IFMT) | (S_ISDIR(original.mode) ? 0700 : 0600),
        .device = original.device,
        .is_unnamed = is_unnamed,
        .expected_size = is_unnamed && S_ISREG(original.mode) ? original.size : 0};
    if (S_ISLNK(original.mode)) {
      create.mode |= ACCESSPERMS;
      create.symlink_target = std::exchange(data, {}).view();
    }
    const auto result = co_await client_.mutate(caller_, std::move(create), std::move(data));
    co_return make_child(directory, name, QFS_CO_TRY(client::get_result_attributes(result)));
  }

  client::Client& client_;
  const Txid view_txid_;
  const Caller caller_ = client::get_process_caller();
  bool supports_replacement_ = true;  // False on a cluster whose upgrade is not finalized.
};

}  // namespace

std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, Txid view_txid) {
  return std::make_unique<ClusterTree>(client, view_txid);
}

}  // namespace quorumfs::cli
