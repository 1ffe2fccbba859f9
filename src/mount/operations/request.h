#pragma once

#include <cstring>

#include "mount/kernel/libfuse.h"
#include "mount/operations/mount_state.h"

namespace quorumfs::mount {

// One call from the kernel, about `node`.
struct Request {
  fuse_in_header get_header() const {
    fuse_in_header header{};
    std::memcpy(&header, message.data(), sizeof(header));
    return header;
  }

  Caller get_caller() const {
    return mount.callers.read_caller(context.pid, context.uid, context.gid);
  }

  // Returns the caller without its groups and capabilities, which cost system calls to read.
  Caller get_minimal_caller() const {
    return {.uid = context.uid, .gid = context.gid, .capabilities = Capabilities()};
  }

  // Returns true if the cached attributes of `node` grant `access_mask`, whatever groups and
  // capabilities the caller has.
  bool is_access_certain(uint32_t access_mask) const {
    return !node.is_snapshot_list() &&
           mount.client.is_access_certain(get_minimal_caller(), node.inode, access_mask,
                                          node.view_txid);
  }

  // Runs a query in the view of `node`.
  template <typename TypedQuery>
  auto run_query(TypedQuery query) const {
    return mount.client.query(get_caller(), std::move(query), node.view_txid);
  }

  // Like run_query, for a query whose answer does not depend on groups or capabilities.
  template <typename TypedQuery>
  auto run_unrestricted_query(TypedQuery query) const {
    return mount.client.query(get_minimal_caller(), std::move(query), node.view_txid);
  }

  // Fails with read_only unless `node` is live.
  Task<Result<MutationResult>> run_mutation(Operation operation, Preconditions preconditions = {}) {
    if (!node.is_live()) co_return ErrorCode::read_only;
    auto result = co_await mount.client.mutate(get_caller(), std::move(operation), {},
                                               std::move(preconditions));
    if (result) upcall.own_txid = result->txid;
    co_return result;
  }

  // Each returns null unless it may let the kernel cache the attributes of `node` and its entries.
  MetadataGrants* find_grants() const { return node.has_own_id() ? mount.grants : nullptr; }
  WindowGrants* find_window_grants() const {
    return node.has_own_id() && mount.window_grants ? &*mount.window_grants : nullptr;
  }

  client::FileHandle& get_file_handle(const fuse_file_info& info) const {
    return *mount.files.get_object(info.fh).handle;
  }

  // True for the GETATTR of an lseek(SEEK_END). The only other one with a handle is that of a read
  // through the page cache.
  bool is_seeking_end() const {
    fuse_getattr_in input{};
    if (get_header().opcode != FUSE_GETATTR) return false;
    std::memcpy(&input, message.data() + sizeof(fuse_in_header), sizeof(input));
    return (input.getattr_flags & FUSE_GETATTR_FH) != 0 && node.is_live() &&
           (input.fh == kFenceHandle || !mount.files.get_object(input.fh).is_program);
  }

  // From now on any signal interrupts the request at once.
  void start_lock_wait() {
    waits_for_lock = true;
    activity.is_deferred = true;
    state_changed.notify_all();
  }

  MountState& mount;
  Node node;
  fuse_ctx context;
  Buffer message;               // Owns the names and data that the operation's arguments point to.
  fuse_req_t handle = nullptr;  // Null once the request has been answered.
  Upcall upcall;                // It starts with the kernel's ID of `node`.
  bool is_interrupted = false;
  bool waits_for_lock = false;
  bool checks_created_file = false;  // See follows_create.
  std::optional<BarrierChains::Link> previous_link;
  const uint32_t* attribute_timeout = nullptr;  // See Reply.
  Notifier state_changed;
  ActiveRequest activity;
};

}  // namespace quorumfs::mount
