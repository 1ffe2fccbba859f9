#pragma once

#include "fs/schema/reader.h"

namespace quorumfs::fs {

std::optional<StoredEntry> find_linked_entry(Reader& reader, const Link& link);

// Visits the entries after `after_offset`, with their offsets, until `visitor` returns false.
void scan_entries(Reader& reader, InodeId directory, uint64_t after_offset,
                  absl::FunctionRef<bool(uint64_t, const StoredEntry&)> visitor);

// Returns `name` if it exists, and otherwise another spelling of it. Fails with not_found.
Result<std::string> find_real_name(Reader& reader, const Inode& directory, std::string_view name);

// Returns up to `max_count` links of `inode` other than the primary one, from `begin` on.
std::vector<Link> list_secondary_links(Reader& reader, const Inode& inode, size_t max_count,
                                       const Link& begin = {});

}  // namespace quorumfs::fs
