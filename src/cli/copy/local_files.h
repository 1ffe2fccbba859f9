// The blocking system calls behind the local FileTree. Each has the contract of the FileTree
// function of the same name.
#pragma once

#include <fcntl.h>

#include "cli/copy/file_tree.h"

namespace quorumfs::cli::local {

struct DirectoryPage {
  std::vector<TreeFile> files;
  std::shared_ptr<DIR> stream;  // Continues the listing. Null at its end.
};

Result<TreeFile> find_file(const std::string& path);
Result<TreeFile> find_target(const std::string& path);
Result<TreeFile> find_child(const TreeFile& directory, const std::string& name);
Result<DirectoryPage> read_directory(const TreeFile& directory, std::shared_ptr<DIR> stream);
Result<std::string> read_symlink(const std::string& path);
Result<std::vector<Xattr>> read_xattrs(const std::string& path);
Result<Buffer> read_range(const TreeFile& file, ByteRange range);
Result<ByteRange> find_data(const TreeFile& file, uint64_t offset);

// Returns the ID with which the mount of `path` answers `xattr_name`, or zero if it has none.
Result<uint64_t> read_mount_identity(const std::string& path, const char* xattr_name);

// Returns false also if `directory` cannot be read.
bool is_case_insensitive(const TreeFile& directory);

// Returns a path by which this process can open `file`, even if that is unnamed.
std::string get_access_path(const TreeFile& file);

// Fails with stale_inode if the path of `directory` leads to another one, as through a new link.
Result<FileDescriptor> open_directory(const TreeFile& directory, int flags = O_PATH);

Result<TreeFile> create_file(const TreeFile& directory, const std::string& name,
                             const Attributes& original, const Buffer& data);
Status create_directory(const TreeFile& directory, const std::string& name);
Result<TreeFile> create_unnamed_file(const TreeFile& directory, const std::string& name,
                                     const Buffer& data);
Result<TreeFile> install_file(const TreeFile& directory, const std::string& name,
                              const Attributes& model, const Buffer& data);
Status link_file(const TreeFile& file, const TreeFile& directory, const std::string& name);
Status rename_file(const TreeFile& directory, const std::string& name, const MoveTarget& target,
                   operation::RenameMode mode);
Status unlink_file(const TreeFile& directory, const std::string& name);
Status move_entry(const TreeFile& directory, const TreeFile& file, const MoveTarget& target,
                  operation::RenameMode mode);
Status remove_entry(const TreeFile& directory, const TreeFile& file);
Result<client::RemovalTotals> remove_tree(const TreeFile& directory, const std::string& name);

Status write_data(const TreeFile& file, uint64_t offset, const Buffer& data);
Status set_size(const TreeFile& file, uint64_t size);
Status set_owner(const TreeFile& file, uint32_t uid, uint32_t gid);
Status set_xattr(const TreeFile& file, const Xattr& xattr);
Status remove_xattr(const TreeFile& file, const std::string& name);
Result<uint32_t> set_mode_and_times(const TreeFile& file, const Attributes& model);
Status sync_data(const TreeFile& file);

}  // namespace quorumfs::cli::local
