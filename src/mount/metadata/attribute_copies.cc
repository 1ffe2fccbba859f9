#include "mount/metadata/attribute_copies.h"

#include <algorithm>

#include "base/random.h"

namespace quorumfs::mount {
namespace {

// Consecutive inodes take consecutive slots, so a small tree touches few pages of the table.
constexpr uint64_t kRunLength = 512;

// Each change sets the change time, except the follow-up transactions of a large truncation.
uint32_t compute_short_fingerprint(const Attributes& attributes) {
  uint64_t hash = to_underlying(attributes.inode);
  for (const uint64_t field :
       {static_cast<uint64_t>(attributes.change_time.time_since_epoch().count()), attributes.size,
        attributes.allocated_size}) {
    hash = Random(hash)() + field;
  }
  return static_cast<uint32_t>(Random(hash)()) | 1;
}

}  // namespace

void AttributeCopies::add_reference(const Attributes& attributes) {
  SavedCopies& slot = get_slot(attributes.inode);
  if (slot.reference_count == 0) slot.fingerprint = compute_short_fingerprint(attributes);
  if (slot.reference_count < UINT32_MAX) ++slot.reference_count;
  record_attributes(attributes);
}

void AttributeCopies::record_attributes(const Attributes& attributes) {
  if (!is_only_version(attributes)) get_slot(attributes.inode).fingerprint = 0;
}

// A count that has overflowed stays.
void AttributeCopies::remove_references(InodeId inode, uint64_t reference_count) {
  uint32_t& remaining_count = get_slot(inode).reference_count;
  if (remaining_count == UINT32_MAX) return;
  remaining_count -= std::min<uint64_t>(reference_count, remaining_count);
}

bool AttributeCopies::is_only_version(const Attributes& attributes) const {
  const SavedCopies& slot = get_slot(attributes.inode);
  return slot.reference_count > 0 && slot.fingerprint == compute_short_fingerprint(attributes);
}

SavedCopies& AttributeCopies::get_slot(InodeId inode) const {
  const uint64_t number = to_underlying(inode);
  return slots_[(Random(number / kRunLength)() + number % kRunLength) % slots_.size()];
}

}  // namespace quorumfs::mount
