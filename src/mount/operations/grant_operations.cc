#include "mount/operations/grant_operations.h"

#include <sys/stat.h>

namespace quorumfs::mount {
namespace {

MetadataGrants::RequestKind classify_request(uint32_t opcode) {
  switch (opcode) {
    // The kernel can queue these behind the thread's later requests. A page fault or a security
    // module can also send them in the middle of a READDIRPLUS or LOOKUP.
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_GETXATTR:
      return MetadataGrants::RequestKind::background;
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return MetadataGrants::RequestKind::mutation;
    default:
      return MetadataGrants::RequestKind::ordinary;
  }
}

// With granted attributes, a walk omits the GETATTR that shows where its system call begins.
void end_unproven_chains(Request& request, WindowGrants& grants) {
  const bool has_invalidated = grants.take_invalidation();
  if (has_invalidated) request.mount.barrier_chains.clear_links();
  if (has_invalidated ||
      (request.previous_link && grants.has_attribute_grant(request.node.inode))) {
    request.previous_link.reset();
  }
}

}  // namespace

void record_request(Request& request) {
  const uint32_t opcode = request.get_header().opcode;
  const MetadataGrants::RequestKind kind = classify_request(opcode);
  std::optional<WindowGrants>& window_grants = request.mount.window_grants;
  if (kind != MetadataGrants::RequestKind::background) {
    request.mount.moves.record_request(request.context.pid);
    request.mount.link_removals.record_request(request.context.pid);
    request.mount.move_attempts.record_request(
        request.context.pid, request.node.inode,
        opcode == FUSE_LOOKUP || opcode == FUSE_GETATTR || opcode == FUSE_READLINK);
    if (window_grants) window_grants->record_request(request.context.pid);
  }
  if (window_grants) end_unproven_chains(request, *window_grants);
  if (request.mount.grants == nullptr) return;
  request.activity.thread_id = request.context.pid;
  // The root's node ID need not be its inode number, by which the grants know it.
  request.activity.node_id =
      request.node.has_own_id() ? to_underlying(request.node.inode) : request.upcall.node_id;
  request.activity.reads_entries =
      (opcode == FUSE_LOOKUP || opcode == FUSE_READDIR || opcode == FUSE_READDIRPLUS) &&
      !request.mount.walker.is_walking_thread(request.context.pid);
  request.mount.grants->record_request(request.activity, kind);
}

void record_reference(MountState& mount, const Node& node, const Attributes& attributes) {
  if (!node.has_own_id()) return;
  if (mount.grants != nullptr) mount.grants->add_reference(attributes);
  if (mount.window_grants) mount.window_grants->add_reference(attributes);
}

void record_sent_attributes(MountState& mount, const Node& node, const Attributes& attributes) {
  if (!node.has_own_id()) return;
  if (mount.grants != nullptr) mount.grants->record_attributes(attributes);
  if (mount.window_grants) mount.window_grants->record_attributes(attributes);
}

void record_forget(MountState& mount, const Node& node, uint64_t reference_count) {
  if (!node.has_own_id()) return;
  if (mount.grants != nullptr) mount.grants->remove_references(node.inode, reference_count);
  if (mount.window_grants) mount.window_grants->remove_references(node.inode, reference_count);
}

bool has_only_version(const Request& request, const Attributes& file) {
  if (const auto* grants = request.find_grants()) return grants->is_only_version(file);
  const WindowGrants* grants = request.find_window_grants();
  return grants != nullptr && grants->has_only_granted_version(file);
}

void end_attribute_grant(const Request& request) {
  if (auto* grants = request.find_grants()) grants->end_attribute_grant(request.node.inode);
  if (auto* grants = request.find_window_grants()) grants->end_attribute_grant(request.node.inode);
}

bool prepare_move(MountState& mount, InodeId directory, const MoveBarriers::Parents& parents) {
  if (mount.grants != nullptr) return mount.grants->prepare_move(directory, parents);
  return mount.window_grants && mount.window_grants->prepare_move(parents);
}

void apply_grant(MetadataGrants::Grant grant, fuse_entry_out& reply) {
  if (grant.has_entry) reply.entry_valid = kGrantSeconds;
  if (grant.has_attributes) reply.attr_valid = kGrantSeconds;
}

void grant_attributes(Request& request, const Attributes& file, fuse_attr_out& reply) {
  if (MetadataGrants* grants = request.find_grants()) {
    if (grants->grant_attributes(request.upcall, file)) reply.attr_valid = kGrantSeconds;
  } else if (WindowGrants* window_grants = request.find_window_grants()) {
    if (request.mount.cache.may_cache_size(request.upcall.node_id, file.size) &&
        window_grants->grant_attributes(request.upcall, file)) {
      request.attribute_timeout = window_grants->get_attribute_timeout();
    }
  }
}

void grant_entry(Request& request, std::string_view name, const Attributes& file,
                 fuse_entry_out& reply) {
  const InodeId parent = request.node.inode;
  if (MetadataGrants* grants = request.find_grants()) {
    apply_grant(grants->grant_entry(request.upcall, parent, name, file), reply);
  } else if (WindowGrants* window_grants = request.find_window_grants()) {
    if (S_ISDIR(file.mode) && window_grants->grant_entry(request.upcall, parent, name, file.inode))
      reply.entry_valid_nsec = kWindowGrantNanoseconds;
  }
}

std::optional<fuse_entry_out> grant_absence(Request& request, std::string_view name) {
  const InodeId parent = request.node.inode;
  fuse_entry_out reply{.entry_valid = CacheOwner::get_entry_seconds(request.node)};
  if (MetadataGrants* grants = request.find_grants()) {
    if (grants->grant_absence(request.get_minimal_caller(), parent, name)) {
      reply.entry_valid = kGrantSeconds;
    }
  } else if (WindowGrants* window_grants = request.find_window_grants()) {
    if (window_grants->grant_absence(request.upcall, parent, name)) {
      reply.entry_valid_nsec = kWindowGrantNanoseconds;
    }
  }
  if (reply.entry_valid == 0 && reply.entry_valid_nsec == 0) return std::nullopt;
  return reply;
}

InodeId find_unreported_directory(const Request& request, const LookupHistory::Lookups& lookups,
                                  const Location& location) {
  const auto granted =
      request.mount.cached_directories.find_granted_entry(location.base, location.path);
  if (!granted) return {};
  for (const LookupHistory::Lookup* lookup : {&lookups.previous, &lookups.current}) {
    if (lookup->entry.parent == location.base && lookup->entry.name == location.path &&
        lookup->time > granted->time) {
      return {};
    }
  }
  return granted->directory;
}

}  // namespace quorumfs::mount
