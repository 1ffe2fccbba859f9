// CREATE, committed at once or as a DeferredCreate.
#include "mount/operations/create_operation.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "mount/operations/operations.h"

namespace quorumfs::mount {
namespace {

using HandleResult = Result<std::unique_ptr<client::FileHandle>>;

Task<HandleResult> commit_create(client::Client& client, Caller caller, operation::Create create) {
  const bool is_exclusive = create.is_exclusive;
  HandleResult result = co_await client.create_file(std::move(caller), std::move(create));
  // Another mount created a symbolic link or FIFO since the lookup. ESTALE repeats the lookup.
  if (!is_exclusive && result.has_error(ErrorCode::already_exists)) {
    co_return ErrorCode::stale_inode;
  }
  co_return convert_stale_directory(std::move(result));
}

Task<Result<CreateReply>> create_at_once(Request& request, operation::Create create) {
  MountState& mount = request.mount;
  const uint32_t access_mask = create.access_mask;
  auto handle =
      QFS_CO_TRY(co_await commit_create(mount.client, request.get_caller(), std::move(create)));
  const client::FileHandle& file = *handle;
  const Node node{file.get_inode()};
  const fuse_open_out open = register_file(mount, node, std::move(handle), access_mask);
  request.upcall.node_id = to_underlying(node.inode);
  absl::Cleanup undo_open = [&] { mount.files.take_object(open.fh); };
  QFS_CO_TRY(mount.cache.add_created_handle(request.upcall, file, access_mask, open.fh));
  std::move(undo_open).Cancel();
  co_return CreateReply{make_entry_reply(request, node, file.get_attributes_at_open()), open};
}

// No call shows these attributes, because they have no timeout and a GETATTR waits for the commit.
CreateReply defer_create(Request& request, operation::Create create) {
  const Node node{create.reserved_inode};
  const Attributes attributes{.inode = node.inode,
                              .mode = create.mode,
                              .link_count = 1,
                              .uid = request.context.uid,
                              .gid = request.context.gid};
  const fuse_open_out open = register_file(request.mount, node, nullptr, create.access_mask);
  request.mount.creates.add_create(std::make_shared<DeferredCreate>(
      request.get_caller(), std::move(create), request.context.pid, open.fh));
  request.upcall.node_id = to_underlying(node.inode);
  request.upcall.has_waited_for_view = true;  // It shows nothing.
  return {make_entry_reply(request, node, attributes), open};
}

// Another host has created the name first, or the session has changed. The kernel's inode becomes
// an alias of `file`, and later lookups of the name return it.
void redirect_node(MountState& mount, const operation::Create& create, InodeId file) {
  const Node alias{.inode = file, .alias_number = mount.cached_directories.allocate_alias_number()};
  mount.nodes.redirect_id(to_underlying(create.reserved_inode), alias);
  if (mount.grants != nullptr) mount.grants->remove_references(create.reserved_inode, 1);
  mount.assigned_entries.assign_node({create.location.base}, create.location.path, alias);
  mount.assigned_entries.add_reference(alias);
}

Task<Result<Attributes>> open_deferred_file(MountState& mount, const DeferredCreate& create) {
  const operation::Create& operation = create.operation;
  OpenFile& open_file = mount.files.get_object(create.handle_id);
  auto handle = QFS_CO_TRY(co_await commit_create(mount.client, create.caller, operation));
  const client::FileHandle& file = *handle;
  if (file.get_inode() != operation.reserved_inode)
    redirect_node(mount, operation, file.get_inode());
  Upcall upcall{to_underlying(operation.reserved_inode), create.thread_id,
                std::make_shared<WriteFlag>(true)};
  // The kernel's inode is empty, as the reply to the CREATE has said.
  if (file.get_attributes_at_open().size == 0) {
    QFS_CO_TRY(
        mount.cache.add_created_handle(upcall, file, operation.access_mask, create.handle_id));
    open_file.handle = std::move(handle);
  } else {
    QFS_CO_TRY(mount.cache.add_opened_handle(upcall, file, operation.access_mask));
    open_file.handle = std::move(handle);
    // Its caller has the handle already, so this cannot fail.
    while (!co_await mount.cache.finish_open(upcall.node_id)) {
    }
  }
  co_return file.get_attributes_at_open();
}

// No interrupt cancels it, because other requests wait for it too.
Task<> run_deferred_create(MountState& mount, DeferredCreates::Pointer create) {
  mount.creates.finish_create(*create, co_await open_deferred_file(mount, *create));
}

Task<> wait_until_finished(DeferredCreate& create) {
  while (!create.result) co_await create.finished.wait();
}

// A request about the file proves that the kernel has applied the reply to the CREATE.
Task<Result<Attributes>> complete_create(Request& request, DeferredCreates::Pointer create) {
  MountState& mount = request.mount;
  if (!create->result && !std::exchange(create->has_started, true)) {
    mount.creates.start_commit(run_deferred_create(mount, create));
  }
  co_await wait_until_finished(*create);
  request.node = mount.nodes.get_node(request.upcall.node_id);
  co_return *create->result;
}

// The open has failed. If it has not started the commit, it leaves no file.
Task<Status> prepare_release(Request& request, DeferredCreates::Pointer create) {
  MountState& mount = request.mount;
  if (!create->has_started) mount.creates.finish_create(*create, ErrorCode::not_found);
  if (co_await complete_create(request, create)) co_return {};
  mount.creates.remove_failed_create(request.upcall.node_id);
  mount.files.take_object(create->handle_id);
  co_return ErrorCode::not_found;  // The kernel ignores it.
}

// Returns zero unless `request` is a RELEASE.
uint64_t get_released_handle(const Request& request) {
  if (request.get_header().opcode != FUSE_RELEASE) return 0;
  fuse_release_in input{};
  std::memcpy(&input, request.message.data() + sizeof(fuse_in_header), sizeof(input));
  return input.fh;
}

// inotify has already reported the names of these.
std::vector<DeferredCreates::Pointer> list_visible_creates(const Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  if (opcode != FUSE_LOOKUP && opcode != FUSE_READDIR && opcode != FUSE_READDIRPLUS) return {};
  const char* name = opcode == FUSE_LOOKUP ? request.message.data() + sizeof(fuse_in_header) : "";
  return request.mount.creates.list_unfinished(request.node.inode, name);
}

}  // namespace

Task<Result<CreateReply>> create_file(Request& request, const char* name, mode_t mode,
                                      fuse_file_info info) {
  if (!request.node.is_live()) co_return ErrorCode::read_only;
  MountState& mount = request.mount;
  const pid_t thread_id = request.context.pid;
  const bool is_contended =
      mount.kernel_checks_permissions && thread_id != kAnonymousThreadId &&
      mount.creates.record_create(request.node.inode, thread_id, mount.runtime.get_time());
  operation::Create create{.location = {request.node.inode, name},
                           .mode = mode,
                           .is_exclusive = (info.flags & O_EXCL) != 0,
                           .truncates = (info.flags & O_TRUNC) != 0,
                           .access_mask = to_access_mask(info.flags),
                           .umask = request.context.umask,
                           .protected_regular = mount.protected_regular.read_value(),
                           .reserves_inodes = is_contended};
  // CacheOwner::record_appender needs the open file.
  const bool appends = (info.flags & O_APPEND) != 0;
  if (const auto inode =
          is_contended && !appends ? mount.client.take_reserved_inode() : std::nullopt) {
    create.reserved_inode = *inode;
    co_return defer_create(request, std::move(create));
  }
  const MonotonicTime start_time = mount.runtime.get_time();
  const CreateReply reply = QFS_CO_TRY(co_await create_at_once(request, std::move(create)));
  mount.creates.record_commit_time(mount.runtime.get_time() - start_time);
  if (appends) mount.cache.record_appender(request.upcall);
  co_return reply;
}

DeferredCreates::Pointer find_deferred_open(const Request& request) {
  const auto create = request.mount.creates.find_create(request.upcall.node_id);
  const bool is_open = create && create->thread_id == request.context.pid &&
                       request.get_header().opcode == FUSE_GETATTR;
  return is_open ? create : nullptr;
}

Task<Result<fuse_attr_out>> finish_deferred_open(Request& request,
                                                 DeferredCreates::Pointer create) {
  MountState& mount = request.mount;
  const uint64_t node_id = request.upcall.node_id;
  Attributes file = QFS_CO_TRY(co_await complete_create(request, std::move(create)));
  request.upcall.has_waited_for_view = file.size == 0;  // In the client's create.
  QFS_CO_TRY(co_await mount.cache.wait_for_view(request.upcall));
  file.size = mount.cache.record_size_reply(request.upcall, node_id, file.size,
                                            /*returns_entry=*/false);
  co_return make_attribute_reply(request, file);
}

bool must_wait_for_creates(const Request& request) {
  const DeferredCreates& creates = request.mount.creates;
  return !creates.is_empty() &&
         (creates.find_create(request.upcall.node_id) || !list_visible_creates(request).empty());
}

Task<Status> wait_for_creates(Request& request) {
  for (const auto& create : list_visible_creates(request)) co_await wait_until_finished(*create);
  DeferredCreates& creates = request.mount.creates;
  const auto create = creates.find_create(request.upcall.node_id);
  request.node = request.mount.nodes.get_node(request.upcall.node_id);  // It may be redirected.
  if (!create) co_return {};
  if (get_released_handle(request) == create->handle_id) {
    co_return co_await prepare_release(request, create);
  }
  const uint32_t opcode = request.get_header().opcode;
  if ((opcode == FUSE_WRITE || opcode == FUSE_FLUSH) && request.context.pid == create->thread_id) {
    QFS_LOG(error, "open(2) has returned before its create was committed; no more are deferred");
    creates.disable();
  }
  QFS_CO_TRY(co_await complete_create(request, create));
  co_return {};
}

}  // namespace quorumfs::mount
