#include "cli/backup/record_applier.h"

#include <sys/stat.h>

#include <ranges>

#include "base/print.h"
#include "base/task_scope.h"
#include "base/text.h"
#include "client/path_access.h"
#include "protocol/abbreviated_path.h"

namespace quorumfs::cli {
namespace {

// Only root has access to a file until it gets its metadata.
constexpr uint32_t kInitialMode = 0700;

Status check_name(std::string_view name) {
  if (!name.empty() && name != "." && name != ".." && get_file_name(name) == name) return {};
  return make_error(ErrorCode::corruption, R"(the backup stream has an invalid name: name="{}")",
                    escape_bytes(name));
}

Result<InodeId> find_declared_directory(const absl::flat_hash_map<InodeId, InodeId>& directories,
                                        InodeId sender_inode) {
  const auto directory = directories.find(sender_inode);
  if (directory != directories.end()) return directory->second;
  return make_error(ErrorCode::corruption,
                    "the backup stream uses an undeclared directory: inode={}", sender_inode);
}

}  // namespace

Task<Result<ReceiveLock>> ReceiveLock::lock_directory(client::Client& client, InodeId root) {
  auto directory = QFS_CO_TRY(co_await client.open_file({}, {root}, R_OK));
  const FileLock lock{.family = LockFamily::flock, .type = LockType::exclusive};
  Status status = co_await client.set_lock(*directory, lock, false);
  if (status.has_error(ErrorCode::would_block)) {
    print_to(stderr, "Waiting for another receive to finish, or for its session to expire\n");
    status = co_await client.set_lock(*directory, lock, true);
  }
  QFS_CO_TRY(status);
  co_return ReceiveLock(client, root, std::move(directory));
}

Task<Result<MutationResult>> ReceiveLock::run_mutation(Operation operation, Buffer data) const {
  return client_->mutate_file(*directory_, std::move(operation), std::move(data),
                              {precondition::LockHeld{root_, LockFamily::flock}});
}

RecordApplier::RecordApplier(client::Client& client, const ReceiveLock& lock, Options options)
    : client_(client),
      lock_(lock),
      options_(std::move(options)),
      staging_location_{options_.root, options_.staging_name},
      directories_{{kRootInode, options_.root}} {}

Task<Status> RecordApplier::create_staging_directory() {
  // The sender's root is case-sensitive, and new directories must not inherit anything else.
  const Location root{options_.root};
  if (QFS_CO_TRY(co_await client_.query({}, query::GetAttributes{root})).is_case_insensitive()) {
    QFS_CO_TRY(co_await run_mutation(
        operation::SetAttributes{.location = root, .is_case_insensitive = false}));
  }
  staging_directory_ =
      QFS_CO_TRY(co_await create_file({staging_location_, S_IFDIR | kInitialMode})).inode;
  co_return {};
}

Task<Status> RecordApplier::remove_staging_directory() {
  for (DirectoryPage page; !page.is_last;) {
    page = QFS_CO_TRY(co_await client_.query({}, query::ListDirectory{{staging_directory_}}));
    std::vector<Task<Status>> removals;
    removals.reserve(page.entries.size());
    for (const DirectoryEntry& entry : page.entries) {
      removals.push_back(
          run_mutation(operation::RemoveDirectory{{staging_directory_, entry.name}}));
    }
    QFS_CO_TRY(co_await run_concurrently(std::move(removals)));
  }
  co_return co_await run_mutation(operation::RemoveDirectory{staging_location_});
}

Task<Status> RecordApplier::change_case_foldings() {
  for (const operation::SetAttributes& change : std::exchange(case_folding_changes_, {})) {
    QFS_CO_TRY(co_await run_mutation(change));
  }
  co_return {};
}

Task<Status> RecordApplier::declare_base_directory(
    const backup::DeclareBaseDirectory& declaration) {
  const InodeId inode = QFS_CO_TRY(
      co_await find_base_inode(abbreviate_path("", declaration.parent, declaration.name)));
  base_directories_.emplace(declaration.inode, inode);
  co_return {};
}

Task<Status> RecordApplier::apply_record(const backup::Record& record, Selection& selection) {
  const auto run_alternative = [&](const auto& alternative) -> Task<Status> {
    if constexpr (requires { this->run_record(alternative, selection); }) {
      co_return co_await run_record(alternative, selection);
    } else if constexpr (requires { this->run_record(alternative); }) {
      co_return co_await run_record(alternative);
    } else {
      co_return make_error(ErrorCode::corruption,
                           "the backup stream has an unexpected record: type={}", record.index());
    }
  };
  co_return co_await std::visit(run_alternative, record);
}

Task<Status> RecordApplier::run_record(const backup::DeclareDirectory& declaration) {
  InodeId inode{};
  if (!declaration.base_path.empty()) {
    const Attributes base = QFS_CO_TRY(co_await find_base_file(declaration.base_path));
    inode = base.inode;
    if (base.is_case_insensitive() != declaration.is_case_insensitive) {
      case_folding_changes_.push_back(
          {.location = {inode}, .is_case_insensitive = declaration.is_case_insensitive});
    }
  } else if (const Location location = locate_staged_directory(declaration.inode);
             options_.staged_txid == 0) {
    const operation::Create create{.location = location,
                                   .mode = S_IFDIR | kInitialMode,
                                   .is_case_insensitive = declaration.is_case_insensitive};
    inode = QFS_CO_TRY(co_await create_file(create)).inode;
  } else {
    const query::GetAttributes lookup{client::join_location(staging_location_, location.path)};
    inode = QFS_CO_TRY(co_await client_.query({}, lookup, options_.staged_txid)).inode;
  }
  directories_.emplace(declaration.inode, inode);
  co_return {};
}

Task<Status> RecordApplier::run_record(const backup::RemoveLink& removal) {
  if (options_.staged_txid != 0) co_return {};  // Another file may have the name by now.
  const Location location = QFS_CO_TRY(co_await locate_base_link(removal.base_path));
  co_return co_await run_mutation_once(operation::Unlink{location}, ErrorCode::not_found);
}

Task<Status> RecordApplier::run_record(const backup::DetachLink& detachment) {
  if (options_.staged_txid != 0) co_return {};
  const Location location = QFS_CO_TRY(co_await locate_base_link(detachment.base_path));
  co_return co_await run_mutation_once(
      operation::Rename{location, locate_staged_link(detachment.base_path),
                        operation::RenameMode::no_replace},
      ErrorCode::not_found);
}

Task<Status> RecordApplier::run_record(const backup::MoveLink& link) {
  const Location location = QFS_CO_TRY(locate_link(link.directory, link.name));
  co_return co_await attach_link(locate_staged_link(link.base_path), location);
}

Task<Status> RecordApplier::run_record(const backup::SelectFile& file, Selection& selection) {
  selection = {file};
  if (S_ISDIR(file.attributes.mode)) {
    selection.inode = QFS_CO_TRY(find_directory(file.attributes.inode));
  } else if (!file.base_path.empty()) {
    selection.inode = QFS_CO_TRY(co_await find_base_inode(file.base_path));
  }
  co_return {};
}

Task<Status> RecordApplier::run_record(const backup::AddLink& link, Selection& selection) {
  const Location location = QFS_CO_TRY(locate_link(link.directory, link.name));
  const Attributes& model = selection.file.attributes;
  if (S_ISDIR(model.mode)) {
    co_return co_await attach_link(locate_staged_directory(model.inode), location);
  }
  if (selection.inode != InodeId{}) {
    co_return co_await run_mutation_once(operation::Link{{selection.inode}, location},
                                         ErrorCode::already_exists);
  }
  co_return co_await create_selected_file(link, {}, selection);
}

// An earlier attempt may have created the file without its data.
bool RecordApplier::can_create_with_data(const Selection& selection,
                                         const backup::WriteData& write) const {
  return !options_.is_resumed && selection.inode == InodeId{} &&
         S_ISREG(selection.file.attributes.mode) && write.offset == 0;
}

Task<Status> RecordApplier::create_selected_file(const backup::AddLink& link, Buffer data,
                                                 Selection& selection) {
  const Location location = QFS_CO_TRY(locate_link(link.directory, link.name));
  const Attributes& model = selection.file.attributes;
  const Attributes file =
      QFS_CO_TRY(co_await create_file({.location = location,
                                       .mode = (model.mode & S_IFMT) | kInitialMode,
                                       .symlink_target = selection.file.symlink_target,
                                       .device = model.device},
                                      std::move(data)));
  selection.inode = file.inode;
  // Only SetMetadata, which follows all writes, gives a new file the sender's modification time.
  selection.has_contents =
      options_.is_resumed && file.size == model.size && file.modify_time == model.modify_time;
  co_return {};
}

Task<Status> RecordApplier::run_record(const backup::WriteData& write, Selection& selection) {
  if (selection.has_contents) co_return {};
  co_return co_await run_mutation(operation::Write{{selection.inode}, write.offset}, write.data);
}

Task<Status> RecordApplier::run_record(const backup::CloneData& clone, Selection& selection) {
  if (selection.has_contents) co_return {};
  const Location source = QFS_CO_TRY(co_await locate_source(clone.source));
  for (uint64_t cloned_size = 0; cloned_size < clone.size;) {
    const operation::CloneRange step{
        .source = source,
        .source_snapshot = clone.source.is_base ? options_.base_txid : 0,
        .source_offset = clone.source_offset + cloned_size,
        .destination = {selection.inode},
        .destination_offset = clone.offset + cloned_size,
        .size = clone.size - cloned_size};
    const MutationResult result = QFS_CO_TRY(co_await lock_.run_mutation(step));
    if (result.size == 0) {
      co_return make_error(ErrorCode::corruption,
                           "the backup stream clones past the end of a file: source_offset={}",
                           step.source_offset);
    }
    cloned_size += result.size;
  }
  co_return {};
}

Task<Status> RecordApplier::run_record(const backup::PunchHole& hole, Selection& selection) {
  return run_mutation(operation::Allocate{.location = {selection.inode},
                                          .offset = hole.offset,
                                          .size = hole.size,
                                          .keeps_size = true,
                                          .punches_hole = true});
}

// The xattrs come last, because a change of the owner or size removes security.capability.
Task<Status> RecordApplier::run_record(const backup::SetMetadata& metadata, Selection& selection) {
  const Location location{selection.inode};
  const Attributes& model = selection.file.attributes;
  operation::SetAttributes update{.location = location,
                                  .uid = model.uid,
                                  .gid = model.gid,
                                  .access_time = model.access_time,
                                  .modify_time = model.modify_time};
  if (!S_ISLNK(model.mode)) update.mode = model.mode & ALLPERMS;
  if (S_ISREG(model.mode)) update.size = model.size;
  const Attributes file =
      QFS_CO_TRY(client::get_result_attributes(co_await lock_.run_mutation(std::move(update))));

  // Even a new file can have some: the ACLs that it has inherited.
  if (file.has_xattrs) {
    const auto names = QFS_CO_TRY(co_await client_.query({}, query::ListXattrs{location}));
    for (const std::string& name : names) {
      QFS_CO_TRY(co_await run_mutation(operation::RemoveXattr{location, name}));
    }
  }
  for (const Xattr& xattr : metadata.xattrs) {
    QFS_CO_TRY(co_await run_mutation(operation::SetXattr{location, xattr.name, xattr.value}));
  }
  co_return {};
}

Result<InodeId> RecordApplier::find_directory(InodeId sender_inode) const {
  return find_declared_directory(directories_, sender_inode);
}

Result<Location> RecordApplier::locate_link(InodeId sender_directory,
                                            const std::string& name) const {
  QFS_TRY(check_name(name));
  return Location{QFS_TRY(find_directory(sender_directory)), name};
}

Task<Result<Location>> RecordApplier::locate_base_link(std::string_view base_path) {
  const std::string name(get_file_name(base_path));
  QFS_CO_TRY(check_name(name));
  base_path.remove_suffix(name.size());
  const InodeId directory = QFS_CO_TRY(co_await find_base_inode(base_path));
  co_return Location{directory, name};
}

Task<Result<Location>> RecordApplier::locate_source(const backup::CloneSource& source) {
  if (source.base_path.empty()) co_return locate_link(source.directory, source.name);
  co_return Location{QFS_CO_TRY(co_await find_base_inode(source.base_path))};
}

Task<Result<InodeId>> RecordApplier::find_base_inode(std::string_view base_path) {
  co_return QFS_CO_TRY(co_await find_base_file(base_path)).inode;
}

// A path can exceed kMaxPathSize, so it may take several queries.
Task<Result<Attributes>> RecordApplier::find_base_file(std::string_view base_path) {
  query::GetAttributes lookup{{options_.root}};
  if (const auto link = parse_abbreviated_path(base_path)) {
    lookup.location.base = QFS_CO_TRY(find_declared_directory(base_directories_, link->base));
    base_path = get_file_name(base_path);
  }
  for (const auto component : std::views::split(base_path, '/')) {
    const std::string_view name(component.begin(), component.end());
    if (name.empty()) continue;
    QFS_CO_TRY(check_name(name));
    if (lookup.location.path.size() + name.size() >= kMaxPathSize) {
      const Attributes directory =
          QFS_CO_TRY(co_await client_.query({}, lookup, options_.base_txid));
      lookup.location = {directory.inode};
    }
    lookup.location = client::join_location(std::move(lookup.location), name);
  }
  co_return co_await client_.query({}, lookup, options_.base_txid);
}

Location RecordApplier::locate_staged_link(std::string_view base_path) const {
  return {staging_directory_, to_string(compute_digest(base_path))};
}

Location RecordApplier::locate_staged_directory(InodeId sender_inode) const {
  return {staging_directory_, std::to_string(to_underlying(sender_inode))};
}

Task<Result<Attributes>> RecordApplier::create_file(operation::Create create, Buffer data) {
  const auto result = co_await lock_.run_mutation(create, std::move(data));
  if (options_.is_resumed && result.has_error(ErrorCode::already_exists)) {
    co_return co_await client_.query({}, query::GetAttributes{create.location});
  }
  co_return client::get_result_attributes(result);
}

Task<Status> RecordApplier::attach_link(Location staged_location, Location location) {
  return run_mutation_once(operation::Rename{std::move(staged_location), std::move(location),
                                             operation::RenameMode::no_replace},
                           ErrorCode::not_found);
}

Task<Status> RecordApplier::run_mutation_once(Operation operation, ErrorCode repeat_error) {
  const Status status = co_await run_mutation(std::move(operation));
  co_return options_.is_resumed&& status.has_error(repeat_error) ? Status() : status;
}

Task<Status> RecordApplier::run_mutation(Operation operation, Buffer data) {
  return client::discard_result(lock_.run_mutation(std::move(operation), std::move(data)));
}

}  // namespace quorumfs::cli
