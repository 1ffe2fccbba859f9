#pragma once

#include <dirent.h>

#include "client/pins/tree_pin.h"
#include "client/tree_remover.h"
#include "io/file_descriptor.h"

namespace quorumfs::cli {

struct TreeFile {
  std::string path;
  Attributes attributes;
  uint64_t device = 0;  // With the inode, it identifies the file within its FileTree.
  Txid view_txid = 0;   // In the cluster: the snapshot or pinned transaction that shows the file.
  // The inode is that of a file in the cluster's live tree, reached directly or through a mount.
  bool is_in_volume = false;
  std::shared_ptr<const FileDescriptor> descriptor;  // Keeps a local unnamed file in existence.
  bool is_mount_root = false;
  bool is_time_clamped = false;    // WallTime cannot hold the local modification time.
  bool is_in_snapshot = false;     // `view_txid` is that of a snapshot, which masters can clone.
  std::optional<Buffer> contents;  // Of a small file or a symbolic link, if its listing had them.
  // In the cluster: an entry of this directory is removed or replaced only while this holds, and
  // the directory is at or below that inode. Its entries inherit it.
  std::shared_ptr<const precondition::NameMapsTo> root;

  std::string_view get_name() const { return std::string_view(path).substr(path.rfind('/') + 1); }
};

struct MoveTarget {
  TreeFile directory;
  std::string name;
  std::optional<TreeFile> existing;  // What has the name.
};

// The position of a listing.
struct ListingCursor {
  bool includes_contents = false;  // The caller is going to read the files.
  bool is_finished = false;
  uint64_t offset = 0;
  std::shared_ptr<DIR> stream;
  // Only with `includes_contents`: the paths that were left out because their inodes are damaged.
  std::vector<std::pair<std::string, Error>> damaged_entries;
};

// In the argument of FileTree::install_file, the group that a new file gets anyway.
constexpr uint32_t kAnyGroup = UINT32_MAX;

// A local FileTree::remove_entry first renames the file to such a name.
constexpr std::string_view kRemovedNamePrefix = ".quorumfs-removed-";

// The whole contents of a small file: `data`, or those of `clone_source`.
struct SmallContents {
  Buffer data;
  const TreeFile* clone_source = nullptr;
};

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.

  uint64_t get_size() const { return end - begin; }
};

// Extends the last of `ranges` if `range` continues it.
inline void append_range(std::vector<ByteRange>& ranges, ByteRange range) {
  if (ranges.empty() || ranges.back().end != range.begin) return ranges.push_back(range);
  ranges.back().end = range.end;
}

// One side of a copy: the local machine or the cluster. Paths resolve as in lstat(2). A local call
// fails with stale_inode if the path of its TreeFile has come to lead to another file.
class FileTree {
 public:
  virtual ~FileTree() = default;

  virtual bool is_cluster() const = 0;

  virtual Task<Result<TreeFile>> find_file(std::string path) = 0;
  // Follows a symbolic link in the last component too, and returns a path without links.
  virtual Task<Result<TreeFile>> find_target(std::string path) = 0;
  // In the cluster, the result has the stored spelling of `name`.
  virtual Task<Result<TreeFile>> find_child(const TreeFile& directory, const std::string& name) = 0;
  // Returns the next few thousand entries at most.
  virtual Task<Result<std::vector<TreeFile>>> read_directory(const TreeFile& directory,
                                                             ListingCursor& cursor) = 0;
  virtual Task<Result<std::string>> read_symlink(const TreeFile& file) = 0;
  virtual Task<Result<std::vector<Xattr>>> read_xattrs(const TreeFile& file) = 0;

  // Returns the whole range of the version that `file` describes, or fails.
  virtual Task<Result<Buffer>> read_range(const TreeFile& file, ByteRange range) = 0;

  // Returns the first run of data at or after `offset`. Fails with no_such_offset if there is none.
  virtual Task<Result<ByteRange>> find_data(const TreeFile& file, uint64_t offset) = 0;

  // Returns the largest size of a regular file that appears whole if create_file is given its data.
  virtual uint64_t get_max_atomic_size() const = 0;

  // Creates a file of the type of `original`, accessible only to its owner. `data` is the start of
  // a regular file or the target of a symbolic link. A directory keeps its sticky bit. Fails with
  // already_exists.
  virtual Task<Result<TreeFile>> create_file(const TreeFile& directory, const std::string& name,
                                             const Attributes& original, Buffer data) = 0;

  // Creates a directory as mkdir(1) does, with the umask or the default ACL.
  virtual Task<Status> create_directory(const TreeFile& directory, const std::string& name) = 0;

  // Like create_file, for a file that gets `name` only from link_file, and otherwise ends with this
  // process. Fails with not_supported if the filesystem has no such files of that type.
  virtual Task<Result<TreeFile>> create_unnamed_file(const TreeFile& directory,
                                                     const std::string& name,
                                                     const Attributes& original, Buffer data) = 0;

  // Creates a small file in one step, with the mode and times of `model`, no ACL, and if possible
  // its owner. Fails with not_supported, file_too_large or already_exists if that takes more steps.
  virtual Task<Result<TreeFile>> install_file(const TreeFile& directory, const std::string& name,
                                              const Attributes& model, SmallContents contents,
                                              bool replaces) = 0;

  // Replaces an existing `name` if the filesystem can do that in the same step, and otherwise fails
  // with already_exists.
  virtual Task<Status> link_file(const TreeFile& file, const TreeFile& directory,
                                 const std::string& name) = 0;

  virtual Task<Status> rename_file(const TreeFile& directory, const std::string& name,
                                   const std::string& new_name, operation::RenameMode mode) = 0;
  virtual Task<Status> unlink_file(const TreeFile& directory, const std::string& name) = 0;

  // Both fail with stale_inode unless the entry `file` of `directory`, and `target`, still name the
  // same files. The first replaces only a `target` that has not changed. The second removes an
  // empty directory, or another file that has not changed.
  virtual Task<Status> move_entry(const TreeFile& directory, const TreeFile& file,
                                  MoveTarget target, operation::RenameMode mode) = 0;
  virtual Task<Status> remove_entry(const TreeFile& directory, const TreeFile& file) = 0;

  // Removes the entry `file` of `directory` with all that is below it, also in read-only
  // directories of this user. It follows no symbolic link and enters no mount point. Adds to
  // `totals`, and reports each file that stays on stderr.
  virtual Task<Status> remove_tree(const TreeFile& directory, const TreeFile& file,
                                   client::RemovalTotals& totals) = 0;

  // Shares a prefix of `range` of `source`, a file in any view of the same cluster, with `copy` at
  // `offset`. Returns how many bytes.
  virtual Task<Result<uint64_t>> clone_data(const TreeFile& source, ByteRange range,
                                            const TreeFile& copy, uint64_t offset) = 0;

  virtual Task<Status> write_data(const TreeFile& file, uint64_t offset, Buffer data) = 0;
  virtual Task<Status> set_size(const TreeFile& file, uint64_t size) = 0;
  virtual Task<Status> set_owner(const TreeFile& file, uint32_t uid, uint32_t gid) = 0;
  virtual Task<Status> set_xattr(const TreeFile& file, const Xattr& xattr) = 0;
  virtual Task<Status> remove_xattr(const TreeFile& file, const std::string& name) = 0;

  // Applies those of `model`, and returns the resulting mode. A symbolic link keeps its mode.
  virtual Task<Result<uint32_t>> set_mode_and_times(const TreeFile& file,
                                                    const Attributes& model) = 0;

  // Makes the data of `file` durable.
  virtual Task<Status> sync_data(const TreeFile& file) = 0;
};

// The files in mounts of the volume of `client` are `is_in_volume`.
std::unique_ptr<FileTree> make_local_tree(client::Client& client);

// Paths start in the view of `pin`, or in the live tree if that is null.
std::unique_ptr<FileTree> make_cluster_tree(client::Client& client, const client::TreePin* pin);

void report_removal_failure(const std::string& path, const Error& error);

// For two files of different FileTrees, of which at least one is the cluster.
inline bool is_same_file(const TreeFile& first, const TreeFile& second) {
  return first.is_in_volume && second.is_in_volume &&
         first.attributes.inode == second.attributes.inode;
}

// For two files of one FileTree.
inline bool has_same_inode(const TreeFile& first, const TreeFile& second) {
  return first.device == second.device && first.attributes.inode == second.attributes.inode;
}

// Makes `directory` its own TreeFile::root, unless it has one.
inline TreeFile confine_changes(TreeFile directory) {
  const InodeId inode = directory.attributes.inode;
  if (!directory.root)
    directory.root = std::make_shared<precondition::NameMapsTo>(Location{inode}, inode);
  return directory;
}

inline bool is_outage(ErrorCode code) {
  return code == ErrorCode::timeout || code == ErrorCode::no_quorum;
}

// True for an error after which the remaining files would fail too.
inline bool affects_all_files(ErrorCode code) {
  return is_outage(code) || code == ErrorCode::no_space || code == ErrorCode::quota_exceeded ||
         code == ErrorCode::read_only || code == ErrorCode::unauthorized ||
         code == ErrorCode::txid_not_covered;
}

inline std::string join_path(const std::string& directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

}  // namespace quorumfs::cli
