#include "mount/operations/replies.h"

#include <bit>

#include "chunk/chunk_codec.h"
#include "io/posix_time.h"
#include "mount/operations/grant_operations.h"

namespace quorumfs::mount {
namespace {

constexpr uint64_t kStatBlockSize = 512;
constexpr uint64_t kMinFileBlockSize = 128 * kKiB;  // cp and cat use no smaller buffer.

// Programs size their buffers by st_blksize. Each write is a commit, so an empty file gets the
// largest. But a read faults in and pins the whole buffer, however few bytes it returns.
// See journal/host-data-cache.md.
uint64_t get_block_size(const MountState& mount, const Node& node, const Attributes& file) {
  if (!S_ISREG(file.mode)) return kDiskBlockSize;
  if (needs_small_buffer(mount, node, file)) return chunk::kBlockSize;
  if (file.size == 0 || file.size >= kMaxChunkSize) return kMaxChunkSize;
  return std::max(std::bit_ceil(file.size), kMinFileBlockSize);
}

void split_time(WallTime time, uint64_t& seconds, uint32_t& nanoseconds) {
  const timespec parts = to_timespec(time);
  seconds = parts.tv_sec;
  nanoseconds = parts.tv_nsec;
}

fuse_attr convert_attributes(const MountState& mount, const Node& node,
                             const Attributes& attributes) {
  const uint64_t allocated_size =
      node.is_live() ? mount.cache.get_allocated_size(attributes) : attributes.allocated_size;
  fuse_attr result{.ino = node.get_inode_number(),
                   .size = attributes.size,
                   .blocks = align_up(allocated_size, kStatBlockSize) / kStatBlockSize,
                   .mode = attributes.mode,
                   .nlink = attributes.link_count,
                   .uid = attributes.uid,
                   .gid = attributes.gid,
                   .rdev = static_cast<uint32_t>(attributes.device),
                   .blksize = static_cast<uint32_t>(get_block_size(mount, node, attributes))};
  split_time(attributes.access_time, result.atime, result.atimensec);
  split_time(attributes.modify_time, result.mtime, result.mtimensec);
  split_time(attributes.change_time, result.ctime, result.ctimensec);
  return result;
}

}  // namespace

bool needs_small_buffer(const MountState& mount, const Node& node, const Attributes& file) {
  if (file.size < kMaxChunkSize) return false;
  return !node.is_live() || (!mount.client.is_writable() && !mount.client.has_cached_data(file));
}

Node make_node(const Node& relative, const Attributes& attributes) {
  Node node = relative.with_inode(attributes.inode);
  node.has_cacheable_entries = node.is_in_snapshot() && S_ISDIR(attributes.mode) &&
                               is_searchable_by_all(attributes.get_permissions());
  return node;
}

fuse_attr_out make_attribute_reply(Request& request, const Attributes& attributes) {
  record_sent_attributes(request.mount, request.node, attributes);
  // A reply without an inode number is a placeholder for an own thread, and is discarded.
  if (request.node.is_live() && attributes.inode != InodeId{}) {
    request.mount.permissions.record_reply(request.upcall.node_id, attributes);
    request.mount.special_files.record_reply(attributes, /*reference_count=*/0);
    if (S_ISDIR(attributes.mode)) request.mount.cached_directories.record_case_folding(attributes);
  }
  return {.attr_valid = CacheOwner::get_attribute_seconds(request.node),
          .attr = convert_attributes(request.mount, request.node, attributes)};
}

fuse_entry_out make_entry_reply(Request& request, const Node& child, const Attributes& attributes,
                                std::string_view name) {
  record_reference(request.mount, child, attributes);
  return make_counted_entry_reply(request, child, attributes, name);
}

fuse_entry_out make_counted_entry_reply(Request& request, const Node& child,
                                        const Attributes& attributes, std::string_view name) {
  if (S_ISDIR(attributes.mode) && child.is_live() && child.alias_number == 0) {
    request.mount.cached_directories.add_reference(child.inode, request.node, name);
    request.mount.cached_directories.record_move_count(child.inode, attributes.move_count);
    request.mount.cached_directories.record_case_folding(attributes);
  }
  request.mount.assigned_entries.add_reference(child);
  const uint64_t node_id = request.mount.nodes.acquire_id(child);
  if (child.is_live()) request.mount.special_files.record_reply(attributes, /*reference_count=*/1);
  if (request.get_header().opcode == FUSE_LOOKUP)
    request.mount.link_removals.prepare_reply(node_id);
  const bool is_live_file = S_ISREG(attributes.mode) && child.is_live();
  CacheOwner& cache = request.mount.cache;
  Attributes sent = attributes;
  if (is_live_file) {
    request.mount.permissions.record_reply(node_id, attributes);
    request.mount.permissions.add_reference(node_id);
    sent.size =
        cache.record_size_reply(request.upcall, node_id, attributes.size, /*returns_entry=*/true);
  }
  if (sent.size != attributes.size) record_sent_attributes(request.mount, child, sent);
  return {.nodeid = node_id,
          .entry_valid = CacheOwner::get_entry_seconds(request.node),
          .attr_valid = CacheOwner::get_attribute_seconds(child),
          .attr = convert_attributes(request.mount, child, sent)};
}

}  // namespace quorumfs::mount
