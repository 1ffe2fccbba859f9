#pragma once

#include "fs/schema/reader.h"
#include "protocol/client_messages.h"

namespace quorumfs::fs {

Result<SubtreeRecords> read_subtree(Reader& reader, const Caller& caller, const SessionClaim& claim,
                                    const query::ReadSubtree& query);

}  // namespace quorumfs::fs
