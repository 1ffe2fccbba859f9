// Passes requests and replies to the MetadataGrants or WindowGrants of a mount, if it has either.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// Call it when a request arrives.
void record_request(Request& request);

// Call one of the first two for each reply with the `attributes` of `node`, and the first if it
// returns an entry.
void record_reference(MountState& mount, const Node& node, const Attributes& attributes);
void record_sent_attributes(MountState& mount, const Node& node, const Attributes& attributes);
void record_forget(MountState& mount, const Node& node, uint64_t reference_count);

// True if the kernel's inode of the request's node is known to have had no other attributes.
bool has_only_version(const Request& request, const Attributes& file);

// Makes the next check of the permissions of the request's node send a GETATTR.
void end_attribute_grant(const Request& request);

// The same for the `parents` of MoveBarriers::prepare_move. Returns its `had_timeout`.
bool prepare_move(MountState& mount, InodeId directory, const MoveBarriers::Parents& parents);

// Gives `reply` the timeouts that `grant` allows.
void apply_grant(MetadataGrants::Grant grant, fuse_entry_out& reply);

// Each gives the reply to a GETATTR or LOOKUP the timeouts that it may have. It must be sent
// without a suspension. The last returns nullopt if the reply must be an error.
void grant_attributes(Request& request, const Attributes& file, fuse_attr_out& reply);
void grant_entry(Request& request, std::string_view name, const Attributes& file,
                 fuse_entry_out& reply);
std::optional<fuse_entry_out> grant_absence(Request& request, std::string_view name);

// Returns the directory that the caller has found at `location` through a granted entry, or zero if
// its `lookups` tell what it has found.
InodeId find_unreported_directory(const Request& request, const LookupHistory::Lookups& lookups,
                                  const Location& location);

}  // namespace quorumfs::mount
