#include "mount/operations/own_thread_operations.h"

#include <absl/strings/numbers.h>

#include "mount/operations/replies.h"

namespace quorumfs::mount {
namespace {

// The name is the node ID: see FuseKernel.
Result<std::string> look_up_node(Request& request, const char* name) {
  MountState& mount = request.mount;
  if (request.upcall.node_id == FUSE_ROOT_ID) {
    const fuse_entry_out directory{.nodeid = kNodeDirectoryId, .attr = {.mode = S_IFDIR | 0111}};
    return std::string(get_reply_bytes(directory));
  }
  uint64_t node_id = 0;
  if (!absl::SimpleAtoi(name, &node_id) || !mount.cache.discard_replies(node_id)) {
    return ErrorCode::not_found;
  }
  const Node node = mount.nodes.get_node(node_id);
  mount.assigned_entries.add_reference(node);
  mount.permissions.add_reference(node_id);
  if (mount.grants != nullptr && node.has_own_id()) mount.grants->add_reference({node.inode});
  const fuse_entry_out entry{.nodeid = mount.nodes.acquire_id(node), .attr = {.mode = S_IFREG}};
  return std::string(get_reply_bytes(entry));
}

}  // namespace

Task<Result<std::string>> answer_own_request(Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  const char* const arguments = request.message.data() + sizeof(fuse_in_header);
  CacheOwner& cache = request.mount.cache;
  if (opcode == FUSE_LOOKUP) co_return look_up_node(request, arguments);
  if (opcode != FUSE_GETATTR) {
    // It asks for an ACL, and is then judged by the mode alone.
    cache.discard_replies(request.upcall.node_id);
    co_return ErrorCode::no_attribute;
  }
  const Attributes attributes =
      QFS_CO_TRY(co_await cache.answer_own_thread(request.upcall, request.is_seeking_end()));
  co_return std::string(get_reply_bytes(make_attribute_reply(request, attributes)));
}

}  // namespace quorumfs::mount
