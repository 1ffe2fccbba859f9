// Each file has one writer at a time, which replaces or deletes it. A read must return one of the
// versions that could be current.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kFileCount = 96;
// The timeout of a session, less the longest interval between its renewals.
constexpr Duration kMinSessionTime = 12s;

// Asks the masters, because the client may not know yet. It closes a session that still exists.
Task<bool> has_session_ended(Actor& actor, SessionId session) {
  while (true) {
    const Status status = co_await actor.client.close_abandoned_session(session);
    if (status.has_error(ErrorCode::session_expired)) co_return true;
    if (status || !is_fault_error(status.error())) co_return false;
  }
}

class FileWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "files"}));
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const size_t index = random.draw_index(1 + random.draw_index(kFileCount));
    File& file = files_[index];
    if (file.has_writer || !actor.client.is_writable() || random.draw_bool(0.3)) {
      co_return co_await check_file(actor, index,
                                    actor.client.is_lagging() ? 0 : file.committed_index);
    }
    file.has_writer = true;
    const absl::Cleanup clear_writer = [&file] { file.has_writer = false; };
    co_return co_await (random.draw_bool(0.75) ? replace_file(actor, index)
                                               : unlink_file(actor, index));
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (size_t index = 0; index < kFileCount; ++index) {
      QFS_CO_TRY(co_await check_file(actor, index, files_[index].committed_index));
    }
    co_return {};
  }

 private:
  // The checksum of the contents, or nullopt if the file does not exist.
  using Version = std::optional<Checksum>;

  struct File {
    std::vector<Version> versions{std::nullopt};
    std::vector<Version> unknown_versions;
    size_t committed_index = 0;
    bool has_writer = false;
  };

  // Long names spread the directory over several pages.
  Location get_location(size_t index) const { return {directory_, fmt::format("{:0200}", index)}; }

  // The sizes cover inline, embedded, separately replicated and pipelined data.
  Task<Status> replace_file(Actor& actor, size_t index) {
    static constexpr size_t kMaxSizes[] = {1000,      1000,       30 * kKiB,
                                           30 * kKiB, 150 * kKiB, 700 * kKiB};
    Random& random = actor.runtime.get_random();
    const size_t size = random.draw_index(kMaxSizes[random.draw_index(std::size(kMaxSizes))]);
    const Buffer content = generate_content(random(), size);
    const operation::Create create{.location = get_location(index),
                                   .mode = S_IFREG | 0644,
                                   .is_exclusive = false,
                                   .truncates = true};
    co_return co_await write_version(actor, files_[index], compute_checksum(content.view()), create,
                                     content);
  }

  // A file that was opened before the unlink stays readable, until the session expires.
  Task<Status> unlink_file(Actor& actor, size_t index) {
    const MonotonicTime earliest_expiry_time = actor.runtime.get_time() + kMinSessionTime;
    auto opened = co_await actor.client.open_file({}, get_location(index), R_OK | W_OK);
    if (opened.has_error(ErrorCode::not_found)) co_return {};
    const std::unique_ptr<client::FileHandle> handle = QFS_CO_TRY(std::move(opened));
    const SessionId session = actor.last_session;
    const size_t minimum_index = files_[index].committed_index;
    QFS_CO_TRY(co_await write_version(actor, files_[index], {},
                                      operation::Unlink{get_location(index)}, {}));
    if (actor.runtime.get_random().draw_bool(0.02)) co_await actor.runtime.sleep_for(8s);
    Result<BufferChain> bytes = co_await actor.client.read_file(*handle, 0, kMaxChunkSize);
    if (bytes.has_error(ErrorCode::stale_inode) &&
        actor.runtime.get_time() >= earliest_expiry_time &&
        co_await has_session_ended(actor, session)) {
      co_return ErrorCode::session_expired;
    }
    const Buffer content = flatten_chain(QFS_CO_TRY(std::move(bytes)));
    check_version(actor, index, minimum_index, compute_checksum(content.view()));
    co_return {};
  }

  // A mutation of unknown outcome may run at any later time, so its version stays possible.
  Task<Status> write_version(Actor& actor, File& file, Version version, Operation operation,
                             Buffer data) {
    file.versions.push_back(version);
    const auto result = co_await actor.client.mutate({}, std::move(operation), std::move(data));
    if (!result) file.versions.pop_back();
    if (has_unknown_outcome(result)) file.unknown_versions.push_back(version);
    if (result.has_error(ErrorCode::not_found) && !file.unknown_versions.empty()) co_return {};
    QFS_CO_TRY(result);
    file.committed_index = file.versions.size() - 1;
    co_return {};
  }

  Task<Status> check_file(Actor& actor, size_t index, size_t minimum_index) {
    const Result<Buffer> content = co_await read_whole_file(actor, get_location(index));
    Version version;
    if (!content.has_error(ErrorCode::not_found)) {
      version = compute_checksum(QFS_CO_TRY(content).view());
    }
    check_version(actor, index, minimum_index, version);
    co_return {};
  }

  void check_version(Actor& actor, size_t index, size_t minimum_index, Version version) const {
    const File& file = files_[index];
    const auto match_count =
        std::count(file.versions.begin() + minimum_index, file.versions.end(), version) +
        std::ranges::count(file.unknown_versions, version);
    actor.violations.expect(match_count > 0, "P1: unexpected contents: file={} client={} exists={}",
                            index, actor.index, version.has_value());
  }

  InodeId directory_{};
  std::array<File, kFileCount> files_;
};

}  // namespace

std::unique_ptr<Workload> create_file_workload() { return std::make_unique<FileWorkload>(); }

}  // namespace quorumfs
