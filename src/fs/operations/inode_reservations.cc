#include "fs/operations/inode_reservations.h"

#include <limits>

#include "protocol/operations.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxReservationCount = 8;

static_assert(kReservedInodeCount ==
              std::numeric_limits<decltype(InodeReservation::unused_mask)>::digits);

}  // namespace

InodeId reserve_inodes(Transaction& transaction, SessionId session) {
  std::optional<Session> record = transaction.find_session(session);
  if (!record || !transaction.has_semantics(2)) return {};
  std::vector<InodeReservation>& reservations = record->inode_reservations;
  if (reservations.size() == kMaxReservationCount) reservations.erase(reservations.begin());
  const uint64_t first_inode = transaction.get_volume().reserve_inodes(kReservedInodeCount);
  reservations.push_back({first_inode, UINT64_MAX});
  transaction.put_session(session, *record);
  return InodeId{first_inode};
}

bool claim_reserved_inode(Transaction& transaction, SessionId session, InodeId inode) {
  std::optional<Session> record =
      inode != InodeId{} ? transaction.find_session(session) : std::nullopt;
  if (!record) return false;
  for (InodeReservation& reservation : record->inode_reservations) {
    const uint64_t index = to_underlying(inode) - reservation.first_inode;
    if (index >= kReservedInodeCount || (reservation.unused_mask >> index & 1) == 0) continue;
    reservation.unused_mask &= ~(uint64_t{1} << index);
    std::erase_if(record->inode_reservations,
                  [](const InodeReservation& each) { return each.unused_mask == 0; });
    transaction.put_session(session, *record);
    return true;
  }
  return false;
}

}  // namespace quorumfs::fs
