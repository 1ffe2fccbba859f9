// The reads that fill a client's cache. None of them attaches chunk slices.
#pragma once

#include "fs/schema/extents.h"
#include "protocol/queries.h"

namespace quorumfs::fs {

FileExtent to_file_extent(const Extent& extent);
EntryRange to_entry_range(uint64_t name_hash, const EntryBucket& bucket);

Result<std::vector<FetchedInode>> fetch_inodes(Reader& reader, const Caller& caller,
                                               const query::FetchInodes& query);

// Returns what `answer`, the result of `lookup`, was derived from: the directory with the entries
// that share the name's hash, if the path is one name, and the file, if it exists.
std::vector<FetchedInode> fetch_lookup_inodes(Reader& reader, const Caller& caller,
                                              const query::GetAttributes& lookup,
                                              const Result<QueryAnswer>& answer);

}  // namespace quorumfs::fs
