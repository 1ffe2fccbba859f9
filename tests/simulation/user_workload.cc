// Users other than root replace, read and delete private files in a sticky directory with a quota.
// Only the owner ever succeeds, the quota is never exceeded, and file times follow the true time.
#include <sys/stat.h>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr uint32_t kFirstUid = 1000;
constexpr size_t kUserCount = 3;
constexpr size_t kNameCount = 8;
constexpr size_t kMaxFileSize = 4000;
constexpr uint64_t kMaxByteCount = 3 * kMaxFileSize;
constexpr Duration kMaxClockError = 2s;

class UserWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    const operation::Create create{{.path = "users"}, S_IFDIR | S_ISVTX | 0777};
    directory_ = QFS_CO_TRY(co_await actor.client.mutate({}, create)).attributes->inode;
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::SetQuota{{directory_}, kMaxByteCount}));
    clock_offset_ =
        actor.runtime.get_wall_time() - WallTime(actor.runtime.get_time().time_since_epoch());
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const uint32_t uid = kFirstUid + random.draw_index(kUserCount);
    const Caller caller{.uid = uid, .gid = uid};
    const Location name{directory_, std::to_string(random.draw_index(kNameCount))};
    const uint64_t choice = actor.client.is_writable() ? random.draw_index(5) : 0;
    Status status;
    if (choice == 0) {
      status = co_await read_file(actor, caller, name);
    } else if (choice == 1) {
      status = co_await check_quota(actor);
    } else if (choice == 2) {
      status = co_await unlink_file(actor, caller, name);
    } else {
      status = co_await replace_file(actor, caller, name);
    }
    for (const ErrorCode code : {ErrorCode::not_found, ErrorCode::access_denied,
                                 ErrorCode::not_permitted, ErrorCode::quota_exceeded}) {
      if (status.has_error(code)) co_return {};
    }
    co_return status;
  }

  Task<Status> verify_final_state(Actor& actor) override { return check_quota(actor); }

 private:
  // Each byte of a file tells its owner.
  static char get_fill_byte(const Caller& caller) { return static_cast<char>(caller.uid); }

  Task<Status> replace_file(Actor& actor, Caller caller, Location name) {
    const std::string contents(1 + actor.runtime.get_random().draw_index(kMaxFileSize),
                               get_fill_byte(caller));
    const operation::Create create{
        .location = name, .mode = S_IFREG | 0600, .is_exclusive = false, .truncates = true};
    const WallTime minimum_time = last_change_time_;
    const Attributes attributes =
        *QFS_CO_TRY(co_await actor.client.mutate(caller, create, Buffer::copy_from(contents)))
             .attributes;
    actor.violations.expect(attributes.uid == caller.uid,
                            "a user replaced another's file: uid={} owner={}", caller.uid,
                            attributes.uid);

    const WallTime true_time(actor.runtime.get_time().time_since_epoch() + clock_offset_);
    actor.violations.expect(
        attributes.modify_time > minimum_time &&
            attributes.modify_time < true_time + kMaxClockError,
        "a file time follows a wrong clock: seconds_after_previous={} seconds_after_true_time={}",
        to_seconds(attributes.modify_time - minimum_time),
        to_seconds(attributes.modify_time - true_time));
    last_change_time_ = std::max(last_change_time_, attributes.modify_time);
    co_return {};
  }

  static Task<Status> unlink_file(Actor& actor, Caller caller, Location name) {
    QFS_CO_TRY(co_await actor.client.mutate(caller, operation::Unlink{name}));
    co_return {};
  }

  static Task<Status> read_file(Actor& actor, Caller caller, Location name) {
    const Buffer contents =
        flatten_chain(QFS_CO_TRY(co_await actor.client.read_file(caller, name, 0, kMaxFileSize)));
    actor.violations.expect(
        contents.view().find_first_not_of(get_fill_byte(caller)) == std::string::npos,
        "a user read another's file: uid={} name={}", caller.uid, name.path);
    co_return {};
  }

  Task<Status> check_quota(Actor& actor) const {
    uint64_t byte_count = 0;
    for (const DirectoryEntry& entry : QFS_CO_TRY(co_await actor.client.list_directory(
             {}, {directory_}, /*includes_attributes=*/true))) {
      byte_count += entry.attributes->size;
    }
    actor.violations.expect(byte_count <= kMaxByteCount, "the quota was exceeded: byte_count={}",
                            byte_count);
    co_return {};
  }

  InodeId directory_{};
  Duration clock_offset_{};  // Of a right wall clock, from the monotonic clock.
  WallTime last_change_time_;
};

}  // namespace

std::unique_ptr<Workload> create_user_workload() { return std::make_unique<UserWorkload>(); }

}  // namespace quorumfs
