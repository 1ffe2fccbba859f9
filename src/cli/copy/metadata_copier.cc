#include "cli/copy/metadata_copier.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/text.h"
#include "protocol/acl.h"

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
    if (!xattrs.empty() || !has_mode_and_times()) QFS_CO_TRY(co_await copy_mode_and_times());
    co_return std::move(losses_);
  }

 private:
  // See FileTree::create_unnamed_file.
  bool has_mode_and_times() const {
    const Attributes& current = copy_.attributes;
    return copy_.descriptor && current.mode == model_.mode &&
           current.access_time == model_.access_time && current.modify_time == model_.modify_time;
  }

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

}  // namespace

Task<Result<MetadataLosses>> copy_metadata(FileTree& tree, const TreeFile& copy,
                                           const Attributes& original, std::vector<Xattr> xattrs) {
  MetadataCopier copier(tree, copy, original);
  co_return co_await copier.copy_all(std::move(xattrs));
}

}  // namespace quorumfs::cli
