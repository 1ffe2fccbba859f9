#include "fs/operations/mutation_checks.h"

#include "base/one_of.h"
#include "base/text.h"
#include "chunk/chunk_codec.h"
#include "fs/operations/xattrs.h"

namespace quorumfs::fs {
namespace {

constexpr size_t kMaxInodeListSize = 4096;
constexpr size_t kMaxScheduleNameSize = 128;  // Leaves room for a time in the snapshot's name.
constexpr uint32_t kMaxKeepCount = 1024;
constexpr Duration kMinSnapshotDuration = 1s;
constexpr Duration kMaxSnapshotDuration = std::chrono::days(366);

Status check_limit(std::string_view name, uint64_t value, uint64_t limit,
                   ErrorCode code = ErrorCode::invalid_argument) {
  if (value <= limit) return {};
  return make_error(code, "limit exceeded: {}={} limit={}", name, value, limit);
}

Status check_path(std::string_view path) {
  QFS_TRY(check_limit("path_size", path.size(), kMaxPathSize, ErrorCode::name_too_long));
  if (const size_t index = path.find('\0'); index != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "path contains a zero byte: index={}", index);
  }
  return {};
}

// Checks the limits that follow from the type of `field`.
template <typename T>
Status check_field(const T& field) {
  const auto check_enumerator = [&](std::string_view name, auto last) {
    return check_limit(name, to_underlying<decltype(last)>(field), to_underlying(last));
  };
  if constexpr (std::same_as<T, Location>) {
    return check_path(field.path);
  } else if constexpr (std::same_as<T, std::vector<InodeId>>) {
    return check_limit("inode_count", field.size(), kMaxInodeListSize);
  } else if constexpr (std::same_as<T, LeaseScope>) {
    return check_enumerator("lease_scope", LeaseScope::subtree);
  } else if constexpr (std::same_as<T, operation::RenameMode>) {
    return check_enumerator("rename_mode", operation::RenameMode::exchange);
  } else if constexpr (std::same_as<T, operation::XattrMode>) {
    return check_enumerator("xattr_mode", operation::XattrMode::replace);
  } else {
    return {};
  }
}

// These check the other limits of one operation.
Status check_operation(const auto&) { return {}; }

Status check_operation(const operation::Create& create) {
  constexpr uint32_t kFileTypes[] = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                     S_IFSOCK, S_IFCHR, S_IFBLK};
  if (std::ranges::count(kFileTypes, create.mode & ~uint32_t{ALLPERMS}) == 0) {
    return make_error(ErrorCode::invalid_argument, "unknown file type: mode={:#o}", create.mode);
  }
  if (create.is_case_insensitive && !S_ISDIR(create.mode)) return ErrorCode::not_directory;
  if (S_ISLNK(create.mode) && create.symlink_target.empty()) return ErrorCode::not_found;
  return check_path(create.symlink_target);
}

Status check_operation(const operation::InstallFile& install) {
  if (S_ISDIR(install.mode)) return ErrorCode::is_directory;
  return check_operation(
      operation::Create{.mode = install.mode, .symlink_target = install.symlink_target});
}

Status check_operation(const operation::SetXattr& update) {
  QFS_TRY(check_xattr_name(update.name));
  return check_limit("xattr_size", update.value.size(), kMaxXattrValueSize,
                     ErrorCode::value_too_large);
}

Status check_operation(const operation::RemoveXattr& removal) {
  return check_xattr_name(removal.name);
}

Status check_operation(const operation::SetLock& update) {
  const FileLock& lock = update.lock;
  const bool has_range = lock.family == LockFamily::flock || lock.begin < lock.end;
  if (has_range && lock.family <= LockFamily::flock && lock.type <= LockType::exclusive) return {};
  return make_error(ErrorCode::invalid_argument, "invalid lock: family={} type={} begin={} end={}",
                    lock.family, lock.type, lock.begin, lock.end);
}

// A snapshot's name appears as a directory name.
Status check_snapshot_name(std::string_view name) {
  QFS_TRY(check_limit("snapshot_name_size", name.size(), kMaxNameSize, ErrorCode::name_too_long));
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "snapshot name is not a file name: name=\"{}\"",
                      escape_bytes(name));
  }
  return check_path(name);
}

Status check_snapshot_duration(std::string_view name, Duration value) {
  if (value >= kMinSnapshotDuration && value <= kMaxSnapshotDuration) return {};
  return make_error(ErrorCode::invalid_argument, "{} of {} is not between {} and {}", name,
                    format_duration(value), format_duration(kMinSnapshotDuration),
                    format_duration(kMaxSnapshotDuration));
}

Status check_operation(const operation::SetSnapshotSchedule& update) {
  QFS_TRY(check_limit("schedule_name_size", update.name.size(), kMaxScheduleNameSize));
  QFS_TRY(check_limit("keep_count", update.keep_count, kMaxKeepCount));
  if (update.keep_count == 0) return make_error(ErrorCode::invalid_argument, "keep_count is zero");
  QFS_TRY(check_snapshot_duration("interval", update.interval));
  return check_snapshot_name(update.name);
}

Status check_operation(const operation::DeleteSnapshotSchedule& removal) {
  return check_snapshot_name(removal.name);
}

Status check_operation(const operation::CreateSnapshot& create) {
  if (create.lifetime) QFS_TRY(check_snapshot_duration("lifetime", *create.lifetime));
  QFS_TRY(check_limit("origin_size", create.origin.size(), kMaxNameSize));
  if (create.name == kSnapshotsByTimeName) {
    return make_error(ErrorCode::invalid_argument, "the snapshot name is reserved: name={}",
                      create.name);
  }
  return check_snapshot_name(create.name);
}

Status check_operation(const operation::DeleteSnapshot& removal) {
  return check_snapshot_name(removal.name);
}

Status check_operation(const operation::PinTree& pin) {
  return check_snapshot_duration("lifetime", pin.lifetime);
}

Status check_operation(const operation::RenewPins& renewal) {
  return check_snapshot_duration("lifetime", renewal.lifetime);
}

Status check_operation(const operation::RevokeCredentials& revocation) {
  return check_limit("serial_number_count", revocation.serial_numbers.size(), kMaxRevocationCount);
}

Status check_operation(const operation::RestoreLeases& restore) {
  return check_limit("file_count", restore.files.size(), kMaxRestoredLeaseCount);
}

Status check_operation(const operation::OpenSession& open) {
  return check_limit("client_name_size", open.client_name.size(), kMaxNameSize);
}

template <typename T>
Status check_operation_and_fields(const T& operation);

Status check_step(const operation::BatchStep& step) {
  if (step.caller) QFS_TRY(validate_caller(*step.caller));
  const auto* create = std::get_if<operation::Create>(&step.operation);
  const bool has_unexpected_data =
      !step.encoded_chunk.empty() && !std::holds_alternative<operation::Write>(step.operation);
  if (has_unexpected_data || (create != nullptr && !is_plain_create(*create)) ||
      step.time == WallTime::max()) {
    return make_error(ErrorCode::invalid_argument, "invalid step in a batch: index={}",
                      step.operation.index());
  }
  if (!step.encoded_chunk.empty()) QFS_TRY(chunk::validate_chunk(step.encoded_chunk.view()));
  return std::visit([](const auto& operation) { return check_operation_and_fields(operation); },
                    step.operation);
}

Status check_operation(const operation::Batch& batch) {
  if (batch.roots.empty()) return make_error(ErrorCode::invalid_argument, "a batch has no root");
  QFS_TRY(check_limit("root_count", batch.roots.size(), operation::Batch::kMaxRootCount));
  QFS_TRY(check_limit("step_count", batch.steps.size(), operation::BatchStep::kMaxSequenceSize));
  QFS_TRY(
      check_limit("batch_size", encode_to_buffer(batch).size(), operation::Batch::kMaxEncodedSize));
  for (const operation::BatchStep& step : batch.steps) QFS_TRY(check_step(step));
  return check_limit("request_data_step_count",
                     std::ranges::count_if(batch.steps, &operation::BatchStep::uses_request_data),
                     1);
}

template <typename T>
Status check_operation_and_fields(const T& operation) {
  Status status = check_operation(operation);
  boost::pfr::for_each_field(operation, [&](const auto& field) {
    if (status) status = check_field(field);
  });
  return status;
}

bool accepts_data(const Operation& operation) {
  if (const auto* batch = std::get_if<operation::Batch>(&operation)) {
    return std::ranges::any_of(batch->steps, &operation::BatchStep::uses_request_data);
  }
  if (const auto* install = std::get_if<operation::InstallFile>(&operation)) {
    return S_ISREG(install->mode) && install->clone_size == 0;
  }
  const auto* create = std::get_if<operation::Create>(&operation);
  return create != nullptr ? S_ISREG(create->mode)
                           : std::holds_alternative<operation::Write>(operation);
}

// Returns the least privileged of the client roles that may send `operation`.
template <typename T>
CredentialRole get_required_role(const T& operation) {
  if constexpr (OneOf<T, operation::SetQuota, operation::CreateSnapshot, operation::DeleteSnapshot,
                      operation::SetSnapshotSchedule, operation::DeleteSnapshotSchedule,
                      operation::RevokeCredentials>) {
    return CredentialRole::admin;
  } else if constexpr (OneOf<T, operation::OpenSession, operation::RenewSession,
                             operation::CloseSession, operation::AcquireLease,
                             operation::ReleaseLeases, operation::ConfirmContents,
                             operation::RestoreLeases>) {
    return CredentialRole::read_only;
  } else if constexpr (OneOf<T, operation::PinTree, operation::RenewPins>) {
    return operation.lifetime > kMaxClientPinLifetime ? CredentialRole::admin
                                                      : CredentialRole::read_only;
  } else if constexpr (std::same_as<T, operation::SetLock>) {
    if (operation.lock.type != LockType::exclusive) return CredentialRole::read_only;
  }
  return CredentialRole::read_write;
}

}  // namespace

uint64_t compute_owner(std::string_view credential_name) {
  return compute_checksum(credential_name);
}

uint64_t compute_owner(const PeerIdentity& peer) {
  if (!peer.confinement) return compute_owner(peer.name);
  return compute_checksum(encode_to_string(*peer.confinement), compute_owner(peer.name));
}

bool is_plain_create(const operation::Create& create) {
  return create.lease_scope == LeaseScope::none && !create.is_unnamed && !create.reserves_inodes &&
         create.reserved_inode == InodeId{};
}

Status validate_caller(const Caller& caller) {
  QFS_TRY(check_limit("group_count", caller.groups.size(), kMaxGroupCount));
  if (!caller.capabilities) return {};
  QFS_TRY(
      check_limit("uid_range_count", caller.capabilities->mapped_uids.size(), kMaxIdRangeCount));
  return check_limit("gid_range_count", caller.capabilities->mapped_gids.size(), kMaxIdRangeCount);
}

Status validate_mutation(const Caller& caller, const Operation& operation, bool has_data) {
  QFS_TRY(validate_caller(caller));
  if (has_data && !accepts_data(operation)) {
    return make_error(ErrorCode::invalid_argument, "operation takes no data: index={}",
                      operation.index());
  }
  return std::visit([](const auto& alternative) { return check_operation_and_fields(alternative); },
                    operation);
}

Status validate_preconditions(const Preconditions& preconditions) {
  QFS_TRY(check_limit("precondition_count", preconditions.size(), kMaxPreconditionCount));
  std::string paths;
  for (const Precondition& expected : preconditions) {
    if (const auto* name = std::get_if<precondition::NameMapsTo>(&expected)) {
      paths += name->location.path;
    } else if (const auto* lock = std::get_if<precondition::LockHeld>(&expected)) {
      QFS_TRY(check_limit("lock_family", to_underlying(lock->family),
                          to_underlying(LockFamily::flock)));
    }
  }
  return check_path(paths);
}

Status authorize_operation(CredentialRole role, const Operation& operation) {
  const CredentialRole required_role =
      std::visit([](const auto& alternative) { return get_required_role(alternative); }, operation);
  // Roles are declared from the most to the least privileged, but read nodes never mutate.
  if (role != CredentialRole::read_node && role <= required_role) return {};
  return make_error(ErrorCode::unauthorized, "operation needs {} credential",
                    required_role == CredentialRole::admin ? "an admin" : "a read-write client");
}

}  // namespace quorumfs::fs
