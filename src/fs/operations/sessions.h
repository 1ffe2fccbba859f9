// The end of a session or of a lease epoch takes effect at once. Follow-up work removes the
// records.
#pragma once

#include "fs/operations/transaction.h"
#include "fs/schema/command.h"

namespace quorumfs::fs {

void expire_leases(Transaction& transaction, const ExpireLeases& expiry);
void expire_session(Transaction& transaction, const ExpireSession& expiry);

// One step of JobKind::clean_session. Returns whether the job is finished.
bool continue_cleaning_session(Transaction& transaction, SessionId session);

}  // namespace quorumfs::fs
