#pragma once

#include "base/semaphore.h"
#include "btree/tree_state.h"

namespace quorumfs::btree {

// Makes the visible root durable. `permit` is that of TreeState::checkpoint_mutex.
Task<Status> run_checkpoint(TreeState& state, Semaphore::Permit permit, CheckpointHooks hooks);

}  // namespace quorumfs::btree
