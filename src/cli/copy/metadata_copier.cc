#include "cli/copy/metadata_copier.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "base/text.h"
#include "client/path_access.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace quorumfs::cli {
namespace {

// The destination's policy decides it, so `cp -a` too ignores a refusal.
constexpr std::string_view kSecurityLabelName = "security.selinux";

class MetadataCopier {
 public:
  MetadataCopier(FileTree& tree, const TreeFile& copy, const Attributes& original)
      : tree_(tree), copy_(copy), model_(original) {}

  // In another order, a new owner would remove security.capability, or the access ACL and the mode
  // would forbid the other xattrs.
  Task<Result<MetadataLosses>> copy_all(std::vector<Xattr> xattrs) {
    QFS_CO_TRY(co_await copy_owner());
    QFS_CO_TRY(co_await remove_inherited_acl(kAccessAclName, xattrs));
    if (S_ISDIR(model_.mode)) QFS_CO_TRY(co_await remove_inherited_acl(kDefaultAclName, xattrs));
    std::ranges::partition(xattrs, [](const Xattr& xattr) { return xattr.name != kAccessAclName; });
    for (const Xattr& xattr : xattrs) QFS_CO_TRY(co_await copy_xattr(xattr));
    QFS_CO_TRY(co_await copy_mode_and_times());
    co_return std::move(losses_);
  }

 private:
  Status record_loss(std::string_view subject, const Error& error) {
    if (affects_all_files(error.code)) return error;
    losses_.descriptions.push_back(fmt::format("{}: {}", subject, error));
    return {};
  }

  Task<Status> copy_owner() {
    const Attributes& current = copy_.attributes;
    if (current.uid == model_.uid && current.gid == model_.gid) co_return {};
    const Status status = co_await tree_.set_owner(copy_, model_.uid, model_.gid);
    if (status) co_return {};
    if (!S_ISDIR(model_.mode)) model_.mode &= ~(S_ISUID | S_ISGID);
    // EINVAL is the answer for an ID that the user namespace does not map.
    const bool is_refused =
        status.has_error(ErrorCode::not_permitted) || status.has_error(ErrorCode::invalid_argument);
    if (!is_refused || geteuid() == 0) {
      co_return record_loss(fmt::format("the owner {}:{}", model_.uid, model_.gid), status.error());
    }
    losses_.has_other_owner = true;
    if (current.gid == model_.gid || group_member(model_.gid) == 0) co_return {};
    const Status group_status = co_await tree_.set_owner(copy_, current.uid, model_.gid);
    if (group_status) co_return {};
    co_return record_loss(fmt::format("the group {}", model_.gid), group_status.error());
  }

  Task<Status> remove_inherited_acl(std::string_view name, const std::vector<Xattr>& xattrs) {
    if (!copy_.attributes.has_xattrs || S_ISLNK(model_.mode) ||
        std::ranges::count(xattrs, name, &Xattr::name) > 0) {
      co_return {};
    }
    const Status status = co_await tree_.remove_xattr(copy_, std::string(name));
    if (status || status.has_error(ErrorCode::no_attribute) ||
        status.has_error(ErrorCode::not_supported)) {
      co_return {};
    }
    co_return record_loss(fmt::format("the absence of {}", name), status.error());
  }

  Task<Status> copy_xattr(const Xattr& xattr) {
    const Status status = co_await tree_.set_xattr(copy_, xattr);
    if (status || xattr.name == kSecurityLabelName) co_return {};
    if (xattr.name == kAccessAclName) model_.mode &= ~S_IRWXG;  // These bits are the ACL's mask.
    co_return record_loss(fmt::format("the xattr {}", escape_bytes(xattr.name)), status.error());
  }

  Task<Status> copy_mode_and_times() {
    const Result<uint32_t> mode = co_await tree_.set_mode_and_times(copy_, model_);
    if (!mode) co_return record_loss("the mode and times", mode.error());
    // chmod(2) silently clears S_ISGID for a caller outside the file's group.
    if (*mode != model_.mode && !S_ISLNK(*mode) && !losses_.has_other_owner) {
      losses_.descriptions.push_back(fmt::format("the mode {:04o}: it became {:04o}",
                                                 model_.mode & ALLPERMS, *mode & ALLPERMS));
    }
    co_return {};
  }

  FileTree& tree_;
  const TreeFile& copy_;
  Attributes model_;
  MetadataLosses losses_;
};

Task<Result<std::map<std::string, std::string>>> read_xattr_map(FileTree& tree,
                                                                const TreeFile& file) {
  std::map<std::string, std::string> xattrs;
  for (Xattr& xattr : QFS_CO_TRY(co_await tree.read_xattrs(file))) {
    if (xattr.name != kSecurityLabelName) xattrs[xattr.name] = std::move(xattr.value);
  }
  co_return xattrs;
}

const Caller& get_caller() {
  static const Caller caller = client::get_process_caller();
  return caller;
}

}  // namespace

Attributes get_retainable_attributes(const Attributes& original) {
  const Caller& caller = get_caller();
  const bool is_member = is_group_member(caller, original.gid);
  Attributes model = original;
  if (caller.uid == 0 || (original.uid == caller.uid && is_member)) return model;
  model.uid = caller.uid;
  if (!is_member) model.gid = kAnyGroup;
  if (!S_ISDIR(model.mode)) model.mode &= ~(S_ISUID | S_ISGID);
  return model;
}

bool may_change_metadata(const Attributes& file) {
  return get_caller().uid == 0 || get_caller().uid == file.uid;
}

bool has_attributes_of(const Attributes& copy, const Attributes& original) {
  const Attributes model = get_retainable_attributes(original);
  const bool has_owner = copy.uid == model.uid && (model.gid == kAnyGroup || copy.gid == model.gid);
  return (copy.mode == model.mode || copy.mode == original.mode) &&
         copy.modify_time == model.modify_time && (has_owner || !may_change_metadata(copy));
}

Task<Result<bool>> have_equal_xattrs(FileTree& first_tree, const TreeFile& first,
                                     FileTree& second_tree, const TreeFile& second) {
  if (!first.attributes.has_xattrs && !second.attributes.has_xattrs) co_return true;
  const auto first_xattrs = QFS_CO_TRY(co_await read_xattr_map(first_tree, first));
  co_return first_xattrs == QFS_CO_TRY(co_await read_xattr_map(second_tree, second));
}

Task<Status> remove_other_xattrs(FileTree& tree, const TreeFile& copy,
                                 const std::vector<Xattr>& xattrs) {
  for (const auto& [name, value] : QFS_CO_TRY(co_await read_xattr_map(tree, copy))) {
    if (std::ranges::count(xattrs, name, &Xattr::name) == 0) {
      QFS_CO_TRY(co_await tree.remove_xattr(copy, name));
    }
  }
  co_return {};
}

Task<Result<bool>> grant_owner_access(FileTree& tree, const TreeFile& directory) {
  Attributes model = directory.attributes;
  if (get_caller().uid == 0 || get_caller().uid != model.uid || (~model.mode & S_IRWXU) == 0) {
    co_return false;
  }
  model.mode |= S_IRWXU;
  QFS_CO_TRY(co_await tree.set_mode_and_times(directory, model));
  co_return true;
}

Task<Result<MetadataLosses>> copy_metadata(FileTree& tree, const TreeFile& copy,
                                           const Attributes& original, std::vector<Xattr> xattrs) {
  MetadataCopier copier(tree, copy, original);
  co_return co_await copier.copy_all(std::move(xattrs));
}

}  // namespace quorumfs::cli
