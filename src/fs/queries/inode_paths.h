// Translates inodes into paths. It checks no permission.
#pragma once

#include "fs/schema/reader.h"

namespace quorumfs::fs {

// Renames can make a path longer than kMaxPathSize.
constexpr size_t kMaxLinkPathSize = 64 * kKiB;

// Returns all links of `inode`, sorted. An orphan has none, and the root has one.
std::vector<Link> list_links(Reader& reader, const Inode& inode);

// Returns an absolute path. Fails with name_too_long above kMaxLinkPathSize.
Result<std::string> read_link_path(Reader& reader, const Link& link);

}  // namespace quorumfs::fs
