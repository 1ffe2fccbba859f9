#include <sys/xattr.h>

#include "mount/kernel/calling_thread.h"
#include "mount/operations/operations.h"
#include "mount/operations/staging_operations.h"
#include "protocol/mount_xattrs.h"

namespace quorumfs::mount {
namespace {

// Samba's glusterfs_fuse module appends a name, and expects its stored spelling with a final NUL.
constexpr std::string_view kRealNamePrefix = "glusterfs.get_real_filename:";

// It exists only with --hard. examples/smb.conf tests for it.
constexpr std::string_view kHardMountName = "quorumfs.hard";

// It exists only with --fail-stop. examples/ctdb/46.quorumfs.script reads it.
constexpr std::string_view kFailStopName = "quorumfs.fail_stop";

constexpr std::string_view kCapabilityName = "security.capability";

struct TotalXattr {
  std::string_view name;
  uint64_t DirectoryTotals::* field;
};

constexpr TotalXattr kTotalXattrs[] = {
    {"quorumfs.byte_count", &DirectoryTotals::byte_count},
    {"quorumfs.file_count", &DirectoryTotals::file_count},
    {"quorumfs.directory_count", &DirectoryTotals::directory_count},
    {"quorumfs.last_change_txid", &DirectoryTotals::last_change_txid},
    {"quorumfs.max_bytes", &DirectoryTotals::max_bytes},
    {"quorumfs.max_file_count", &DirectoryTotals::max_file_count},
};

// ls and cp ask for NFSv4 ACLs and SELinux labels with every file, so these are refused without a
// query.
Status check_supported(std::string_view name) {
  const bool is_unknown = name.starts_with("system.") && !is_acl_name(name);
  return is_unknown || name == "security.selinux" ? ErrorCode::not_supported : Status();
}

// The kernel checks CAP_SYS_ADMIN for a trusted xattr itself. /proc would miss the capability that
// overlayfs lends to a caller, and overlayfs would then overlook its own markers.
Caller get_xattr_reader(const Request& request, std::string_view name) {
  if (!name.starts_with("trusted.")) return request.get_caller();
  Caller caller = request.get_minimal_caller();
  caller.capabilities = Capabilities{to_capability_bit(Capability::sys_admin)};
  return caller;
}

bool is_leased_without_xattrs(Request& request) {
  const auto file = request.mount.client.find_cached_attributes({}, request.node.get_location(),
                                                                F_OK, request.node.view_txid);
  return file && !file->has_xattrs;
}

// ls and cp ask for the access ACL of every file, and cached attributes show that most have none.
Task<Result<std::string>> read_access_acl(Request& request) {
  const Node& node = request.node;
  client::CallBarrier& barrier = request.upcall.barrier;
  // A permission check begins with a GETATTR.
  barrier.is_passed = request.previous_link &&
                      co_await is_checking_permission(request.mount.runtime, request.context.pid);
  const Result<Attributes> result =
      co_await request.mount.client.get_attributes({}, node.inode, F_OK, node.view_txid, &barrier);
  request.mount.barrier_chains.renew_link(request.upcall);
  if (node.is_live() && result.has_error(ErrorCode::stale_inode)) {
    const auto directory = request.mount.working_directories.find_reclaimed_directory(node.inode);
    if (directory && !directory->has_access_acl) co_return ErrorCode::no_attribute;
  }
  const Attributes file = QFS_CO_TRY(result);
  if (S_ISLNK(file.mode)) co_return ErrorCode::not_supported;
  if (!file.has_access_acl) co_return ErrorCode::no_attribute;
  co_return co_await request.run_unrestricted_query(
      query::GetXattr{node.get_location(), std::string(kAccessAclName)});
}

Task<Result<std::string>> find_real_name(Request& request, std::string_view name) {
  const std::string real_name = QFS_CO_TRY(co_await request.run_query(
      query::FindRealName{request.node.get_location(), std::string(name)}));
  co_return real_name + '\0';
}

Task<Result<std::string>> read_xattr_value(Request& request, std::string_view name) {
  if (name == kSystemNewestTxidXattrName) name = kNewestTxidXattrName;
  QFS_CO_TRY(check_supported(name));
  if (name == kLostChangesXattrName) co_return describe_lost_changes(request.mount);
  if (name == kClusterIdXattrName) {
    // The command that asks for this goes on to read the file with a client of its own.
    if (check_staged_changes(request.mount))
      QFS_CO_TRY(co_await wait_for_staged_changes(request.mount));
    co_return std::to_string(request.mount.client.get_cluster_id());
  }
  if (name == kVolumeIdXattrName) {
    co_return std::to_string(to_underlying(request.mount.client.get_volume_id()));
  }
  if (name == kHardMountName) {
    if (!request.mount.is_hard) co_return ErrorCode::no_attribute;
    co_return std::string("1");
  }
  if (name == kFailStopName) {
    QFS_CO_TRY(co_await request.mount.client.check_fail_stop());
    co_return std::string("1");
  }
  if (name == kNewestTxidXattrName) {
    const Txid txid = QFS_CO_TRY(co_await request.mount.client.wait_for_newest_txid());
    const auto is_any_move = [](InodeId, InodeId) { return true; };
    co_await request.mount.working_directories.wait_for_moves(is_any_move);
    co_return std::to_string(txid);
  }
  if (request.node.is_snapshot_list()) {
    co_return is_acl_name(name) ? ErrorCode::no_attribute : ErrorCode::not_supported;
  }
  if (name == kAccessAclName) co_return co_await read_access_acl(request);
  // The kernel asks for this before each chown and truncation.
  if (name == kCapabilityName && is_leased_without_xattrs(request)) {
    co_return ErrorCode::no_attribute;
  }
  // Samba asks for user.DOSATTRIB with each file that it lists. This saves the read of /proc.
  if (name.starts_with("user.") && name != "user." && is_leased_without_xattrs(request) &&
      request.is_access_certain(R_OK)) {
    co_return ErrorCode::no_attribute;
  }
  if (name.starts_with(kRealNamePrefix)) {
    co_return co_await find_real_name(request, name.substr(kRealNamePrefix.size()));
  }
  const Location location = request.node.get_location();
  const auto* total = std::ranges::find(kTotalXattrs, name, &TotalXattr::name);
  if (total == std::end(kTotalXattrs)) {
    co_return co_await request.mount.client.query(get_xattr_reader(request, name),
                                                  query::GetXattr{location, std::string(name)},
                                                  request.node.view_txid);
  }
  const auto totals = QFS_CO_TRY(co_await request.run_query(query::GetDirectoryTotals{location}));
  const bool is_byte_count = total->field == &DirectoryTotals::byte_count;
  co_return fmt::format("{}", is_byte_count ? totals.get_byte_count() : totals.*total->field);
}

// A `buffer_size` of zero asks for the size of the value.
Result<std::string> make_value_reply(std::string value, size_t buffer_size) {
  if (buffer_size == 0) {
    return std::string(get_reply_bytes(fuse_getxattr_out{static_cast<uint32_t>(value.size())}));
  }
  if (value.size() > buffer_size) return ErrorCode::out_of_range;
  return value;
}

}  // namespace

Task<Result<std::string>> get_xattr(Request& request, const char* name, size_t size) {
  std::string value = QFS_CO_TRY(co_await read_xattr_value(request, name));
  co_return make_value_reply(std::move(value), size);
}

Task<Result<std::string>> list_xattrs(Request& request, size_t size) {
  std::string list;
  if (!request.node.is_snapshot_list() && !is_leased_without_xattrs(request)) {
    const auto names =
        QFS_CO_TRY(co_await request.run_query(query::ListXattrs{request.node.get_location()}));
    for (const std::string& name : names) list.append(name).push_back('\0');
  }
  co_return make_value_reply(std::move(list), size);
}

Task<Status> set_xattr(Request& request, const char* name, const char* value, size_t size,
                       int flags) {
  QFS_CO_TRY(check_supported(name));
  operation::SetXattr update{request.node.get_location(), name, {value, size}};
  if (flags == XATTR_CREATE) {
    update.mode = operation::XattrMode::create;
  } else if (flags == XATTR_REPLACE) {
    update.mode = operation::XattrMode::replace;
  } else if (flags != 0) {
    co_return ErrorCode::invalid_argument;
  }
  if (request.node.is_live() && name == kCapabilityName) {  // A write removes it.
    QFS_CO_TRY(co_await request.mount.cache.commit_dirty_pages(request.upcall.node_id,
                                                               request.node.inode));
  }
  QFS_CO_TRY(co_await request.run_mutation(std::move(update)));
  co_return {};
}

Task<Status> remove_xattr(Request& request, const char* name) {
  QFS_CO_TRY(check_supported(name));
  if (name == kLostChangesXattrName) co_return co_await clear_lost_changes(request);
  const auto result =
      co_await request.run_mutation(operation::RemoveXattr{request.node.get_location(), name});
  // The kernel also sends this for any user's chown, truncation, fallocate or clone. The masters
  // remove the capabilities together with that change.
  if (result.has_error(ErrorCode::not_permitted) && name == kCapabilityName &&
      !co_await is_removing_xattr(request.mount.runtime, request.context.pid)) {
    co_return {};
  }
  QFS_CO_TRY(result);
  co_return {};
}

}  // namespace quorumfs::mount
