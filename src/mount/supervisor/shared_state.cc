#include "mount/supervisor/shared_state.h"

#include "base/assert.h"
#include "base/checksum.h"

namespace quorumfs::mount {

SharedRestartState::SharedRestartState(SharedState& state) : state_(state) {
  for (size_t index = 0; index < state_.grant_slot_count; ++index) {
    if (state_.grant_slots[index] == 0) free_indexes_.push_back(index);
  }
}

void SharedRestartState::record_view(Txid txid) {
  if (txid > state_.view_txid) state_.view_txid = txid;
}

InodeId SharedRestartState::record_lookup(pid_t thread_id, InodeId parent, std::string_view name,
                                          InodeId inode) {
  const SavedLookups::Lookup previous = state_.lookups.record_lookup(
      thread_id, {compute_checksum(name, to_underlying(parent)), inode, get_generation()});
  return previous.generation != get_generation() ? previous.inode : InodeId{};
}

Result<size_t> SharedRestartState::add_grant(uint64_t node_id) {
  QFS_ASSERT(node_id != 0);
  if (free_indexes_.empty()) {
    if (state_.grant_slot_count == state_.grant_slots.size()) {
      return make_error(ErrorCode::no_space, "too many grants to the kernel: max_grant_count={}",
                        state_.grant_slots.size());
    }
    free_indexes_.push_back(state_.grant_slot_count++);
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  state_.grant_lock_flags[index] = false;
  state_.grant_slots[index] = node_id;
  return index;
}

void SharedRestartState::remove_grant(size_t index) {
  const uint64_t node_id = state_.grant_slots.at(index).exchange(0);
  QFS_ASSERT(node_id != 0, "index={}", index);
  free_indexes_.push_back(index);
}

std::vector<RestartState::Grant> SharedRestartState::list_grants() const {
  std::vector<Grant> grants;
  for (size_t index = 0; index < state_.grant_slot_count; ++index) {
    if (const uint64_t node_id = state_.grant_slots[index]) {
      grants.push_back({index, node_id, state_.grant_lock_flags[index]});
    }
  }
  return grants;
}

}  // namespace quorumfs::mount
