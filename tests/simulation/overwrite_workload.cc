// Each step of a writer creates a file of one chunk and removes most of it, or changes a few bytes
// of such a file while its chunk is compacted. A read must return a version that could be current.
#include <sys/stat.h>

#include <deque>
#include <span>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxFileCount = 64;
constexpr size_t kMinFileSize = 20 * kKiB;
constexpr size_t kMaxPieceSize = 2 * kKiB;

class OverwriteWorkload : public Workload {
 public:
  Task<Status> create_files(Actor& actor) override {
    directory_ = QFS_CO_TRY(co_await create_directory(actor, {.path = "overwrites"}));
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    Random& random = actor.runtime.get_random();
    const bool writes = actor.client.is_writable() && random.draw_bool(0.6);
    if (writes && files_.size() < kMaxFileCount && random.draw_bool(0.4)) {
      co_return co_await add_file(actor);
    }
    if (files_.empty()) co_return {};
    File& file = files_[random.draw_index(files_.size())];
    co_return co_await (writes && !file.has_pending_write ? overwrite_piece(actor, file)
                                                          : check_file(actor, file));
  }

  Task<Status> verify_final_state(Actor& actor) override {
    for (const File& file : files_) QFS_CO_TRY(co_await check_file(actor, file));
    co_return {};
  }

 private:
  struct File {
    Location location;
    std::string content;  // Of the last version.
    std::vector<Checksum> versions;
    bool has_pending_write = false;  // Stays set after a failure, whose outcome may be unknown.
  };

  Task<Status> add_file(Actor& actor) {
    Random& random = actor.runtime.get_random();
    const size_t size = kMinFileSize + random.draw_index(4 * kMinFileSize);
    const Buffer content = generate_content(random(), size);
    File file{{directory_, std::to_string(created_count_++)}, std::string(content.view())};
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::Create{file.location, S_IFREG | 0644},
                                            content));
    const size_t begin = random.draw_index(kMaxPieceSize);
    const size_t hole_size = size - begin - random.draw_index(kMaxPieceSize);
    const operation::Allocate punch{.location = file.location,
                                    .offset = begin,
                                    .size = hole_size,
                                    .keeps_size = true,
                                    .punches_hole = true};
    QFS_CO_TRY(co_await actor.client.mutate({}, punch));
    file.content.replace(begin, hole_size, hole_size, '\0');
    file.versions = {compute_checksum(content.view()), compute_checksum(file.content)};
    files_.push_back(std::move(file));
    co_return {};
  }

  static Task<Status> overwrite_piece(Actor& actor, File& file) {
    Random& random = actor.runtime.get_random();
    const size_t offset = random.draw_index(kMaxPieceSize);
    const size_t size = 1 + random.draw_index(kMaxPieceSize / 4);
    const Buffer piece = generate_content(random(), size);
    file.versions.push_back(compute_checksum(file.content.replace(offset, size, piece.view())));
    file.has_pending_write = true;
    QFS_CO_TRY(co_await actor.client.mutate({}, operation::Write{file.location, offset}, piece));
    file.has_pending_write = false;
    co_return {};
  }

  static Task<Status> check_file(Actor& actor, const File& file) {
    const bool is_lagging = actor.client.is_lagging();
    const size_t committed_index = file.versions.size() - (file.has_pending_write ? 2 : 1);
    const Result<Buffer> content = co_await read_whole_file(actor, file.location);
    if (is_lagging && content.has_error(ErrorCode::not_found)) co_return {};
    const Checksum version = compute_checksum(QFS_CO_TRY(content).view());
    const auto expected = std::span(file.versions).subspan(is_lagging ? 0 : committed_index);
    actor.violations.expect(std::ranges::count(expected, version) > 0,
                            "P1: unexpected contents after overwrites: file={} client={}",
                            file.location.path, actor.index);
    co_return {};
  }

  InodeId directory_{};
  size_t created_count_ = 0;
  std::deque<File> files_;
};

}  // namespace

std::unique_ptr<Workload> create_overwrite_workload() {
  return std::make_unique<OverwriteWorkload>();
}

}  // namespace quorumfs
