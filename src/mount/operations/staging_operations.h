// What MountOptions::stages_changes adds to the operations. None of it has an effect on other
// mounts.
#pragma once

#include "mount/operations/request.h"

namespace quorumfs::mount {

// It exists while check_staged_changes fails, and has the cause.
constexpr std::string_view kLostChangesXattrName = "quorumfs.lost_changes";

// Fails if a change that the mount has acknowledged was lost.
Status check_staged_changes(const MountState& mount);

// Returns once all changes and writes that the mount has acknowledged are durable.
Task<Status> wait_for_staged_changes(MountState& mount);

// Precedes a rename, which may publish files whose writes are buffered.
Task<Status> flush_before_rename(MountState& mount, InodeId old_parent, InodeId new_parent);

Task<Status> sync_directory(Request& request, int syncs_only_data, fuse_file_info info);

// These read and remove the xattr kLostChangesXattrName.
Result<std::string> describe_lost_changes(const MountState& mount);
Task<Status> clear_lost_changes(Request& request);

}  // namespace quorumfs::mount
