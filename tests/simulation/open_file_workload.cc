// Each strict client keeps a file open and caches its size, as a kernel does. Files only grow, so a
// cached size must never be below that of an append that another client has had acknowledged.
#include <sys/stat.h>
#include <unistd.h>

#include <map>

#include "simulation/workload.h"

namespace quorumfs {
namespace {

constexpr size_t kDirectoryCount = 8;
constexpr size_t kNameCount = 2;
constexpr size_t kLookupBurstCount = 8;  // Enough to lease the directory's entries.

class OpenFileCache final : public client::ExternalCache {
 public:
  explicit OpenFileCache(Actor& actor) : actor_(actor) { actor.client.set_external_cache(this); }

  Task<Status> invalidate_files(std::span<const client::FileVersion> files) override {
    for (const client::FileVersion& file : files) {
      if (is_open(file.attributes.inode)) size_ = std::max(size_, file.attributes.size);
    }
    co_return {};
  }

  void record_view(Txid /*txid*/) override {}
  void set_lease_deadline(MonotonicTime deadline) override { deadline_ = deadline; }

  void set_file(std::shared_ptr<client::FileHandle> file) {
    size_ = file->get_attributes_at_open().size;
    file_ = std::move(file);
  }

  bool is_open(InodeId inode) const { return file_ && file_->get_inode() == inode; }
  const std::shared_ptr<client::FileHandle>& get_file() const { return file_; }

  // Returns nullopt if the cache must not answer.
  std::optional<uint64_t> get_size() const {
    return actor_.runtime.get_time() < deadline_ ? std::optional(size_) : std::nullopt;
  }

 private:
  Actor& actor_;
  std::shared_ptr<client::FileHandle> file_;
  uint64_t size_ = 0;
  MonotonicTime deadline_;
};

class OpenFileWorkload : public Workload {
 public:
  void prepare_client(Actor& actor) override {
    if (!actor.client.is_lagging()) caches_.try_emplace(actor.index, actor);
  }

  Task<Status> create_files(Actor& actor) override {
    while (directories_.size() < kDirectoryCount) {
      const Location location{.path = fmt::format("open-{}", directories_.size())};
      directories_.push_back(QFS_CO_TRY(co_await create_directory(actor, location)));
    }
    co_return {};
  }

  Task<Status> run_step(Actor& actor) override {
    const bool opens = caches_.contains(actor.index) && actor.runtime.get_random().draw_bool(0.7);
    const Status status = co_await (opens ? open_file(actor) : append_to_open_file(actor));
    // Another client has removed the name or closed the orphan.
    const bool is_gone =
        status.has_error(ErrorCode::not_found) || status.has_error(ErrorCode::stale_inode);
    co_return is_gone ? Status() : status;
  }

  Task<Status> verify_final_state(Actor& /*actor*/) override { co_return {}; }

 private:
  Task<Status> open_file(Actor& actor) {
    Random& random = actor.runtime.get_random();
    const auto draw_name = [&](size_t directory_index) {
      return Location{directories_[directory_index % kDirectoryCount],
                      std::to_string(random.draw_index(kNameCount))};
    };
    const Location name = draw_name(actor.index);
    Result<Attributes> found = ErrorCode::not_found;
    for (size_t count = random.draw_index(kLookupBurstCount + 1); count > 0; --count) {
      found = co_await actor.client.lookup({}, name.base, name.path);
    }
    const operation::Create create{
        .location = name, .mode = S_IFREG | 0644, .is_exclusive = false, .access_mask = R_OK};
    auto open = found ? actor.client.open_file({}, {found->inode}, R_OK)
                      : actor.client.create_file({}, create);
    caches_.at(actor.index).set_file(QFS_CO_TRY(co_await open));

    // Each of these ends the file's coverage by the directory's lease.
    const Operation changes[] = {operation::Unlink{name},
                                 operation::Link{name, draw_name(actor.index)},
                                 operation::Rename{name, draw_name(random())},
                                 operation::Rename{draw_name(actor.index), name}};
    if (random.draw_bool(0.2)) {
      std::ignore =
          co_await actor.client.mutate({}, changes[random.draw_index(std::size(changes))]);
    }
    co_return {};
  }

  Task<Status> append_to_open_file(Actor& actor) {
    const auto owner =
        std::next(caches_.begin(), actor.runtime.get_random().draw_index(caches_.size()));
    if (!actor.client.is_writable() || !owner->second.get_file()) co_return {};
    const InodeId inode = owner->second.get_file()->get_inode();
    const operation::Write append{.location = {inode}, .appends = true};
    const MutationResult result =
        QFS_CO_TRY(co_await actor.client.mutate({}, append, generate_content(0, 1)));
    for (const auto& [index, cache] : caches_) {
      if (index == actor.index || !cache.is_open(inode)) continue;
      actor.violations.expect(cache.get_size().value_or(UINT64_MAX) > result.offset,
                              "P3: a cached size lacks an append: client={} inode={} offset={}",
                              index, inode, result.offset);
    }
    co_return {};
  }

  std::vector<InodeId> directories_;
  std::map<size_t, OpenFileCache> caches_;  // By actor index.
};

}  // namespace

std::unique_ptr<Workload> create_open_file_workload() {
  return std::make_unique<OpenFileWorkload>();
}

}  // namespace quorumfs
