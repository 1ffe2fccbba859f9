// The reads that show how files share chunks.
#pragma once

#include "fs/schema/reader.h"
#include "protocol/chunk_queries.h"

namespace quorumfs::fs {

Result<std::vector<std::optional<Digest>>> digest_extents(Reader& reader, const Caller& caller,
                                                          const query::DigestExtents& query);

// The others check no permission.
Result<std::vector<uint64_t>> count_chunk_references(Reader& reader,
                                                     const query::CountChunkReferences& query);

Result<SegmentUserPage> list_segment_users(Reader& reader, const query::ListSegmentUsers& query);

// Returns the bytes that the reclamation of the orphans will free: those that no other file and no
// snapshot holds. It examines a bounded number of records, so with more it is a lower bound.
Result<uint64_t> measure_orphans(Reader& reader);

}  // namespace quorumfs::fs
