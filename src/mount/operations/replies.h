// Conversions to the kernel's reply structures.
#pragma once

#include "mount/operations/request.h"
#include "protocol/permissions.h"

namespace quorumfs::mount {

// True if st_blksize of the regular `file` is only the unit of a fetch, because a program refills
// its whole buffer after each seek. A large buffer is better if the data is cached already, or if a
// call may cost a round trip, as on a mount that can write.
bool needs_small_buffer(const MountState& mount, const Node& node, const Attributes& file);

// Returns the node of the file with `attributes` in the view of `relative`.
Node make_node(const Node& relative, const Attributes& attributes);

// Describes the request's node.
fuse_attr_out make_attribute_reply(Request& request, const Attributes& attributes);

// Describes `child`, an entry of the request's directory, and counts the kernel's reference to it.
// Only a live directory needs its `name`.
fuse_entry_out make_entry_reply(Request& request, const Node& child, const Attributes& attributes,
                                std::string_view name = {});

// The same for a `child` whose reference the MetadataGrants have counted, or need not count.
fuse_entry_out make_counted_entry_reply(Request& request, const Node& child,
                                        const Attributes& attributes, std::string_view name);

// Returns the bytes of a reply structure.
template <typename T>
std::string_view get_reply_bytes(const T& reply) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&reply), sizeof(reply)};
}

// As on a local filesystem, a name in a directory that was removed gives ENOENT.
template <typename T>
Result<T> convert_stale_directory(Result<T> result) {
  if (result.has_error(ErrorCode::stale_inode)) return ErrorCode::not_found;
  return result;
}

}  // namespace quorumfs::mount
