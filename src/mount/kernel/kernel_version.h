// Differences between kernels that the FUSE protocol does not announce.
#pragma once

namespace quorumfs::mount {

// False if every failure of a lookup but EINTR and ENOMEM makes the kernel drop its entry of that
// name, which detaches the mounts below it and breaks getcwd for the processes in it.
bool keeps_entry_after_error();

}  // namespace quorumfs::mount
