// Each new file repeats most of an earlier one, which others meanwhile delete or leave to
// compaction. A read must return the bytes that were written.
#include <sys/stat.h>

#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kFileSize = 96 * kKiB;
constexpr size_t kMaxChangeSize = 48 * kKiB;
constexpr size_t kMaxFileCount = 6;

class MatchingWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "builds"}));
    newest_contents_ = generate_content(actor.runtime.get_random()(), kFileSize);
    co_return co_await add_file(actor);
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const bool writes = actor.client.is_writable() && random.draw_bool(0.7);
    if (writes && random.draw_index(kMaxFileCount) >= files_.size()) {
      co_return co_await add_file(actor);
    }
    if (files_.empty()) co_return {};
    const std::string name = std::next(files_.begin(), random.draw_index(files_.size()))->first;
    if (!writes) co_return co_await check_file(actor, name);
    files_.erase(name);
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::Unlink{{directory_, name}}));
    co_return {};
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (const auto& [name, checksum] : files_) QFS_CO_TRY(co_await check_file(actor, name));
    co_return {};
  }

 private:
  Task<Status> add_file(Actor& actor) {
    Random& random = actor.runtime.get_random();
    std::string bytes(newest_contents_.view());
    const Buffer insertion = generate_content(random(), 1 + random.draw_index(kMaxChangeSize));
    bytes.erase(random.draw_index(kFileSize - insertion.size()), insertion.size());
    bytes.insert(random.draw_index(bytes.size()), insertion.view());
    newest_contents_ = Buffer::copy_from(bytes);
    const std::string name = std::to_string(created_count_++);
    QFS_CO_TRY(co_await actor.client.mutate(
        {}, operation::Create{{directory_, name}, S_IFREG | 0644}, newest_contents_));
    files_[name] = compute_checksum(bytes);
    co_return {};
  }

  Task<Status> check_file(Actor& actor, std::string name) {
    const Checksum expected = files_.at(name);
    const Result<Buffer> contents = co_await read_whole_file(actor, {directory_, name});
    const bool may_be_absent = actor.client.is_lagging() || !files_.contains(name);
    if (may_be_absent &&
        (contents.has_error(ErrorCode::not_found) || contents.has_error(ErrorCode::stale_inode))) {
      co_return {};
    }
    actor.violations.expect(compute_checksum(QFS_CO_TRY(contents).view()) == expected,
                            "P1: wrong contents of a matched file: file={} client={}", name,
                            actor.index);
    co_return {};
  }

  InodeId directory_{};
  size_t created_count_ = 0;
  Buffer newest_contents_;
  std::map<std::string, Checksum> files_;  // Those that exist for certain.
};

}  // namespace

std::unique_ptr<Workload> create_matching_workload() {
  return std::make_unique<MatchingWorkload>();
}

}  // namespace quorumfs
