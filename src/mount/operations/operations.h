// The FUSE operations. Each takes the arguments of its fuse_lowlevel_ops member that follow the
// node ID, and returns the body of its reply.
#pragma once

#include "mount/operations/replies.h"

namespace quorumfs::mount {

using EntryTask = Task<Result<fuse_entry_out>>;

struct CreateReply {
  fuse_entry_out entry;
  fuse_open_out open;
};

// lookup_operation.cc
EntryTask look_up_name(Request& request, const char* name);
// An open without O_DIRECTORY shows only at its OPENDIR that the view should not have resolved its
// path. This then fails with stale_inode, after which the kernel resolves the path once more.
Task<Status> check_directory_walk(const Request& request);
// The kernel returns `reference_count` of the references that make_entry_reply has counted.
void forget_node(MountState& mount, uint64_t node_id, uint64_t reference_count);

// attribute_operations.cc
Task<Result<fuse_attr_out>> get_attributes(Request& request, fuse_file_info info);
Task<Result<fuse_attr_out>> set_attributes(Request& request, struct stat values, int field_mask,
                                           fuse_file_info info);
Task<Result<std::string>> read_symlink(Request& request);
Task<Result<fuse_statfs_out>> get_volume_statistics(Request& request);

// namespace_operations.cc
EntryTask create_special_file(Request& request, const char* name, mode_t mode, dev_t device);
EntryTask create_directory(Request& request, const char* name, mode_t mode);
EntryTask create_symlink(Request& request, const char* name, const char* target);
EntryTask create_link(Request& request, const char* name, fuse_ino_t source_id);
Task<Status> remove_file(Request& request, const char* name);
Task<Status> remove_directory(Request& request, const char* name);
Task<Status> rename_file(Request& request, const char* name, fuse_ino_t new_parent_id,
                         const char* new_name, unsigned flags);

// create_operation.cc
Task<Result<CreateReply>> create_file(Request& request, const char* name, mode_t mode,
                                      fuse_file_info info);

// handle_operations.cc. The first is no operation; it returns the reply for a new `handle`.
fuse_open_out register_file(MountState& mount, const Node& node,
                            std::unique_ptr<client::FileHandle> handle, uint32_t access_mask);
// Must precede CacheOwner::is_text_busy.
Task<> wait_for_text_releases(MountState& mount, InodeId file, uint32_t access_mask);
Task<Result<fuse_open_out>> open_file(Request& request, fuse_file_info info);
Task<Status> flush_file(Request& request, fuse_file_info info);
Task<Status> release_file(Request& request, fuse_file_info info);

// data_operations.cc
Task<Result<BufferChain>> read_file(Request& request, size_t size, uint64_t offset,
                                    fuse_file_info info);
Task<Result<fuse_write_out>> write_file(Request& request, const char* data, uint32_t size,
                                        uint64_t offset, fuse_file_info info);
Task<Status> sync_file(Request& request, int syncs_only_data, fuse_file_info info);
Task<Status> allocate_range(Request& request, int mode, uint64_t offset, uint64_t size,
                            fuse_file_info info);
Task<Result<fuse_write_out>> clone_range(Request& request, uint64_t source_offset,
                                         fuse_file_info source_info, fuse_ino_t destination_id,
                                         uint64_t destination_offset,
                                         fuse_file_info destination_info, size_t size, int flags);
Task<Result<fuse_lseek_out>> seek_extent(Request& request, uint64_t offset, int whence,
                                         fuse_file_info info);

// lock_operations.cc
Task<Result<fuse_lk_out>> test_range_lock(Request& request, fuse_file_info info,
                                          struct flock range);
Task<Status> set_range_lock(Request& request, fuse_file_info info, struct flock range, bool waits);
Task<Status> set_file_lock(Request& request, fuse_file_info info, int operation);

// directory_operations.cc. The first is no operation; it accepts a dead daemon's `handle`.
void restore_directory(MountState& mount, const Node& node, uint64_t handle);
Task<Result<fuse_open_out>> open_directory(Request& request, fuse_file_info info);
Task<Result<std::string>> read_directory(Request& request, size_t size, uint64_t offset,
                                         fuse_file_info info);
Task<Status> release_directory(Request& request, fuse_file_info info);

// flag_operations.cc. They serve the ioctls of lsattr and chattr on a directory.
Task<Result<std::string>> get_inode_flags(Request& request, unsigned command, size_t size);
Task<Result<fuse_ioctl_out>> set_inode_flags(Request& request, uint32_t flags);

// xattr_operations.cc
Task<Result<std::string>> get_xattr(Request& request, const char* name, size_t size);
Task<Result<std::string>> list_xattrs(Request& request, size_t size);
Task<Status> set_xattr(Request& request, const char* name, const char* value, size_t size,
                       int flags);
Task<Status> remove_xattr(Request& request, const char* name);

}  // namespace quorumfs::mount
