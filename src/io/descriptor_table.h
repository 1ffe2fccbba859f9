// The process's table of file descriptors.
#pragma once

namespace quorumfs {

// Raises the soft limit on open files to the hard limit.
void raise_descriptor_limit();

// Enlarges the table in advance. Call it before the process starts a thread: from then on, each
// doubling blocks its open or accept for an RCU grace period, which is tens of milliseconds.
void reserve_descriptors();

}  // namespace quorumfs
