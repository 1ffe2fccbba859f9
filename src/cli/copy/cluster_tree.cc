#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include "base/print.h"
#include "base/text.h"
#include "cli/copy/file_tree.h"
#include "client/data/attached_data.h"
#include "client/path_access.h"
#include "client/path_resolver.h"
#include "protocol/plain_name.h"

namespace quorumfs::cli {
namespace {

constexpr uint32_t kPageEntryCount = 2048;

Location locate_file(const TreeFile& file, std::string name = {}) {
  return {file.attributes.inode, std::move(name)};
}

TreeFile make_child(const TreeFile& directory, std::string_view name,
                    const Attributes& attributes) {
  return {.path = join_path(directory.path, name),
          .attributes = attributes,
          .view_txid = directory.view_txid,
          .is_in_volume = directory.is_in_volume,
          .is_in_snapshot = directory.is_in_snapshot,
          .root = directory.root};
}

// Appends those that keep a change of the entries of `directory` within its root.
Preconditions require_within_root(const TreeFile& directory, Preconditions preconditions = {}) {
  if (directory.root) {
    preconditions.emplace_back(*directory.root);
    preconditions.emplace_back(
        precondition::IsAtOrBelow{directory.attributes.inode, directory.root->inode});
  }
  return preconditions;
}

precondition::NameMapsTo require_entry(const TreeFile& directory, const TreeFile& file) {
  return {locate_file(directory, std::string(file.get_name())), file.attributes.inode};
}

class ClusterTree final : public FileTree {
 public:
  ClusterTree(client::Client& client, const client::TreePin* pin)
      : client_(client),
        view_txid_(pin != nullptr ? pin->get_txid() : 0),
        is_view_snapshot_(pin != nullptr && pin->is_replicated()) {}

  bool is_cluster() const override { return true; }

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
    if (!directory.attributes.is_case_insensitive() || !is_plain_name(name)) {
      co_return make_child(directory, name, attributes);
    }
    const std::string stored_name = QFS_CO_TRY(
        co_await run_query(directory, query::FindRealName{locate_file(directory), name}));
    co_return make_child(directory, stored_name, attributes);
  }

  Task<Result<std::vector<TreeFile>>> read_directory(const TreeFile& directory,
                                                     ListingCursor& cursor) override {
    if (cursor.includes_contents) {
      auto files = co_await fetch_entries(directory, cursor);
      if (!files.has_error(ErrorCode::io_error)) co_return files;
      co_return co_await find_intact_entries(directory, cursor);
    }
    const DirectoryPage page = QFS_CO_TRY(co_await run_query(
        directory, query::ListDirectory{locate_file(directory), cursor.offset, kPageEntryCount,
                                        /*includes_attributes=*/true}));
    std::vector<TreeFile> files;
    files.reserve(page.entries.size());
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.attributes) {
        files.push_back(make_child(directory, entry.name, *entry.attributes));
      } else {
        // The lookup tells a missing search permission from a damaged inode.
        TreeFile file = QFS_CO_TRY(co_await find_child(directory, entry.name));
        files.push_back(std::move(file));
      }
      cursor.offset = entry.offset;
    }
    cursor.is_finished = page.is_last;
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

  Task<Status> create_directory(const TreeFile& directory, const std::string& name) override {
    return run_mutation(operation::Create{.location = locate_file(directory, name),
                                          .mode = S_IFDIR | ACCESSPERMS,
                                          .umask = client::get_process_umask()});
  }

  Task<Result<TreeFile>> create_unnamed_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) override {
    if (!supports_replacement_) co_return ErrorCode::not_supported;
    auto file =
        co_await run_create(directory, name, original, std::move(data), /*is_unnamed=*/true);
    if (file.has_error(ErrorCode::not_supported)) supports_replacement_ = false;
    co_return file;
  }

  Task<Result<TreeFile>> install_file(const TreeFile& directory, const std::string& name,
                                      const Attributes& model, SmallContents contents,
                                      bool replaces) override {
    const TreeFile* source = contents.clone_source;
    if (!supports_replacement_ || (source != nullptr && !source->is_in_snapshot)) {
      co_return ErrorCode::not_supported;
    }
    operation::InstallFile install{.location = locate_file(directory, name),
                                   .mode = model.mode,
                                   .uid = model.uid,
                                   .access_time = model.access_time,
                                   .modify_time = model.modify_time,
                                   .replaces = replaces,
                                   .device = model.device};
    if (model.gid != kAnyGroup) install.gid = model.gid;
    if (S_ISLNK(model.mode)) install.symlink_target = std::exchange(contents.data, {}).view();
    if (source != nullptr) {
      install.clone_size = source->attributes.size;
      install.clone_source = source->attributes.inode;
      install.clone_snapshot = source->view_txid;
    }
    const auto result = co_await client_.mutate(
        caller_, std::move(install), std::move(contents.data), require_within_root(directory));
    if (result.has_error(ErrorCode::not_supported)) supports_replacement_ = false;
    co_return make_child(directory, name, QFS_CO_TRY(client::get_result_attributes(result)));
  }

  Task<Status> link_file(const TreeFile& file, const TreeFile& directory,
                         const std::string& name) override {
    operation::Link link{locate_file(file), locate_file(directory, name), supports_replacement_};
    const Status status = co_await run_mutation(link, {}, require_within_root(directory));
    if (!link.replaces || !status.has_error(ErrorCode::not_supported)) co_return status;
    link.replaces = supports_replacement_ = false;
    co_return co_await run_mutation(link, {}, require_within_root(directory));
  }

  Task<Status> rename_file(const TreeFile& directory, const std::string& name,
                           const std::string& new_name, operation::RenameMode mode) override {
    return run_mutation(
        operation::Rename{locate_file(directory, name), locate_file(directory, new_name), mode}, {},
        require_within_root(directory));
  }

  Task<Status> unlink_file(const TreeFile& directory, const std::string& name) override {
    return run_mutation(operation::Unlink{locate_file(directory, name)}, {},
                        require_within_root(directory));
  }

  Task<Status> move_entry(const TreeFile& directory, const TreeFile& file, MoveTarget target,
                          operation::RenameMode mode) override {
    const precondition::NameMapsTo source = require_entry(directory, file);
    const precondition::NameMapsTo destination{
        locate_file(target.directory, target.name),
        target.existing ? target.existing->attributes.inode : InodeId{}};
    Preconditions preconditions = require_within_root(directory, {source, destination});
    if (target.existing && mode == operation::RenameMode::replace) {
      const Attributes& replaced = target.existing->attributes;
      preconditions.emplace_back(
          precondition::InodeUnchanged{replaced.inode, replaced.change_time});
    }
    return run_mutation(operation::Rename{source.location, destination.location, mode}, {},
                        std::move(preconditions));
  }

  Task<Status> remove_entry(const TreeFile& directory, const TreeFile& file) override {
    const Attributes& listed = file.attributes;
    const precondition::NameMapsTo entry = require_entry(directory, file);
    Preconditions preconditions = require_within_root(directory, {entry});
    if (S_ISDIR(listed.mode)) {
      return run_mutation(operation::RemoveDirectory{entry.location}, {}, std::move(preconditions));
    }
    if (listed.link_count == 1) {  // The removal of another link changes the inode too.
      preconditions.emplace_back(precondition::InodeUnchanged{listed.inode, listed.change_time});
    }
    return run_mutation(operation::Unlink{entry.location}, {}, std::move(preconditions));
  }

  Task<Status> remove_tree(const TreeFile& directory, const TreeFile& file,
                           client::RemovalTotals& totals) override {
    return client::remove_tree(client_,
                               {.caller = caller_,
                                .root = locate_file(directory, std::string(file.get_name())),
                                .root_inode = file.attributes.inode,
                                .root_path = file.path,
                                .overrides_own_modes = true,
                                .report_failure = report_removal_failure,
                                .preconditions = require_within_root(directory)},
                               totals);
  }

  // A master can clone only from a snapshot or the live tree. If `source.view_txid` is neither, the
  // live file must still be the one in that view.
  Task<Result<uint64_t>> clone_data(const TreeFile& source, ByteRange range, const TreeFile& copy,
                                    uint64_t offset) override {
    const operation::CloneRange clone{
        .source = locate_file(source),
        .source_snapshot = source.is_in_snapshot ? source.view_txid : 0,
        .source_offset = range.begin,
        .destination = locate_file(copy),
        .destination_offset = offset,
        .size = range.get_size()};
    const uint64_t size = QFS_CO_TRY(co_await client_.mutate(caller_, clone)).size;
    if (!source.is_in_snapshot &&
        QFS_CO_TRY(co_await client_.query(caller_, query::GetAttributes{clone.source})) !=
            source.attributes) {
      co_return make_error(ErrorCode::io_error, "the file changed during the copy");
    }
    co_return size;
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

  Task<Status> sync_data(const TreeFile&) override { co_return {}; }

 private:
  Task<Result<std::vector<TreeFile>>> fetch_entries(const TreeFile& directory,
                                                    ListingCursor& cursor) {
    std::vector<FetchedInode> inodes = QFS_CO_TRY(co_await run_query(
        directory, query::FetchInodes{.directories = {{directory.attributes.inode, cursor.offset}},
                                      .includes_data = true}));
    if (inodes.empty()) co_return ErrorCode::stale_inode;
    if (!inodes.front().entries) co_return ErrorCode::access_denied;
    absl::flat_hash_map<InodeId, FetchedInode*> inodes_by_id;
    for (FetchedInode& inode : inodes) inodes_by_id[inode.attributes.inode] = &inode;

    const EntryRange& range = *inodes.front().entries;
    std::vector<TreeFile> files;
    files.reserve(range.entries.size());
    for (const DirectoryEntry& entry : range.entries) {
      FetchedInode* inode = inodes_by_id[entry.inode];
      if (inode == nullptr) co_return ErrorCode::access_denied;
      TreeFile& file = files.emplace_back(make_child(directory, entry.name, inode->attributes));
      if (!inode->symlink_target.empty()) {
        file.contents = Buffer::copy_from(inode->symlink_target);
      } else if (S_ISREG(file.attributes.mode) && file.attributes.link_count == 1 &&
                 file.attributes.allocated_size >= file.attributes.size) {
        if (auto pieces = client::take_whole_contents(*inode))
          file.contents = flatten_chain(*pieces);
      }
    }
    cursor.offset = range.end_offset;
    cursor.is_finished = range.end_offset == kEndOfDirectory;
    co_return files;
  }

  // Looks up each entry by itself, so that a damaged page of an offline node costs only its files.
  Task<Result<std::vector<TreeFile>>> find_intact_entries(const TreeFile& directory,
                                                          ListingCursor& cursor) {
    const DirectoryPage page = QFS_CO_TRY(
        co_await run_query(directory, query::ListDirectory{locate_file(directory), cursor.offset}));
    std::vector<TreeFile> files;
    for (const DirectoryEntry& entry : page.entries) {
      if (Result<TreeFile> file = co_await find_child(directory, entry.name)) {
        files.push_back(file.take_value());
      } else if (file.has_error(ErrorCode::io_error)) {
        cursor.damaged_entries.emplace_back(join_path(directory.path, entry.name), file.error());
      } else {
        co_return file.error();
      }
      cursor.offset = entry.offset;
    }
    cursor.is_finished = page.is_last;
    co_return files;
  }

  Task<Result<TreeFile>> resolve_file(std::string path, client::FinalLink final_link) {
    const client::ResolvedPath resolved = QFS_CO_TRY(co_await client::resolve_existing_path(
        client::make_path_context(client_, caller_, view_txid_), std::move(path), final_link));
    co_return TreeFile{.path = resolved.path,
                       .attributes = *resolved.attributes,
                       .view_txid = resolved.view_txid,
                       .is_in_volume = resolved.snapshot_name.empty(),
                       .is_in_snapshot = is_view_snapshot_ || !resolved.snapshot_name.empty()};
  }

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> run_query(const TreeFile& file,
                                                      TypedQuery typed_query) {
    return client_.query(caller_, std::move(typed_query), file.view_txid);
  }

  Task<Status> run_mutation(Operation operation, Buffer data = {},
                            Preconditions preconditions = {}) {
    return client::discard_result(
        client_.mutate(caller_, std::move(operation), std::move(data), std::move(preconditions)));
  }

  Task<Result<TreeFile>> run_create(const TreeFile& directory, const std::string& name,
                                    const Attributes& original, Buffer data, bool is_unnamed) {
    operation::Create create{
        .location = locate_file(directory, name),
        .mode = (original.mode & S_IFMT) |
                (S_ISDIR(original.mode) ? 0700 | (original.mode & S_ISVTX) : 0600),
        .device = original.device,
        .is_unnamed = is_unnamed,
        .expected_size = is_unnamed && S_ISREG(original.mode) ? original.size : 0};
    if (S_ISLNK(original.mode)) {
      create.mode |= ACCESSPERMS;
      create.symlink_target = std::exchange(data, {}).view();
    }
    const auto result = co_await client_.mutate(caller_, std::move(create), std::move(data),
                                                require_within_root(directory));
    co_return make_child(directory, name, QFS_CO_TRY(client::get_result_attributes(result)));
  }

  client::Client& client_;
  const Txid view_txid_;
  const bool is_view_snapshot_;
  const Caller caller_ = client::get_process_caller();
  bool supports_replacement_ = true;  // False on a cluster whose upgrade is not finalized.
};

}  // namespace

std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, const client::TreePin* pin) {
  return std::make_unique<ClusterTree>(client, pin);
}

void report_removal_failure(const std::string& path, const Error& error) {
  print_to(stderr, "quorumfs: cannot remove {}: {}\n", escape_bytes(path), error);
}

}  // namespace quorumfs::cli
