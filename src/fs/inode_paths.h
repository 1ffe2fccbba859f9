// Translates changed records into files and paths. Call the reads through btree::run_read.
#pragma once

#include "btree/record_source.h"
#include "protocol/file_types.h"

namespace quorumfs::fs {

// The records of all inodes: attributes, directory entries, extents and xattrs.
btree::KeyRange get_inode_key_range();

// Returns the inode whose attribute record has `key`, or nullopt for any other key. Every change of
// a file rewrites that record, and so does the removal or renaming of one of its names. Every
// change of a directory entry rewrites the record of the directory.
std::optional<InodeId> decode_inode_key(std::string_view key);

struct InodePaths {
  Attributes attributes;
  std::vector<std::string> paths;  // Absolute; one for each link, so none for an orphan.
};

// Checks no permission. Fails with stale_inode if `inode` does not exist.
Result<InodePaths> read_inode_paths(btree::RecordSource& source, InodeId inode,
                                    size_t max_path_count);

}  // namespace quorumfs::fs
