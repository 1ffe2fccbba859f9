#include "mount/coherence/inode_refresher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace quorumfs::mount {
namespace {

constexpr size_t kMaxConcurrentCallCount = 16;
constexpr size_t kMaxProbeCount = 13;  // Of one refresh. The intervals add up to 16 s.
constexpr Duration kFirstProbeInterval = 2ms;

std::string make_directory_name(Random& random) {
  return fmt::format("{:.>{}x}{:016x}", random(), kMaxNameSize, random());
}

Error make_probe_error(std::string_view call_name) {
  return make_system_error(errno, fmt::format("{} failed", call_name));
}

Result<uint64_t> read_cached_size(const std::string& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) {
    return make_probe_error("statx");
  }
  return attributes.stx_size;
}

// An open without FOPEN_KEEP_CACHE drops the pages.
Status open_and_close(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return file.is_open() ? Status() : make_probe_error("open");
}

// The kernel aborts pending requests when the last descriptor of /dev/fuse is closed. A thread that
// held one while it waited for the daemon could therefore never be killed.
template <typename T>
Result<T> call_without_descriptors(Result<T> (*function)(const std::string&),
                                   const std::string& path) {
  Result<T> result = ErrorCode::io_error;
  std::thread([&] {
    const bool is_unshared = close_range(STDERR_FILENO + 1, UINT32_MAX, CLOSE_RANGE_UNSHARE) == 0;
    result = is_unshared ? function(path) : make_probe_error("close_range");
  }).join();
  return result;
}

}  // namespace

// A change between two probes comes from a newer reply, or else from an inflation or an own write.
// If that write hides a later append, it ends below every replied size.
bool ProbedSizes::record_observation(uint64_t size) {
  if (replied_sizes_.contains(size)) return true;
  if (size >= kSizeInflation) return false;
  observed_sizes_.insert(size);
  return observed_sizes_.size() > 1 && !replied_sizes_.empty() && size > *replied_sizes_.begin();
}

InodeRefresher::InodeRefresher(EventLoop& loop, std::string mount_point)
    : loop_(loop),
      mount_point_(std::move(mount_point)),
      directory_name_(make_directory_name(loop.get_random())),
      refresh_slots_(kMaxConcurrentCallCount),
      drop_slots_(kMaxConcurrentCallCount),
      threads_("fuse-probe", kMaxConcurrentCallCount * (kMaxProbeCount + 1)) {}

template <typename T>
Task<Result<T>> InodeRefresher::run_probe(Probe probe,
                                          Result<T> (*function)(const std::string& path)) {
  // Reusing names bounds the entries that the kernel caches.
  std::string name;
  for (size_t index = 0; name.empty() || probes_.contains(name); ++index) {
    name = fmt::format("{}{}", directory_name_, index);
  }
  probes_.emplace(name, std::move(probe));
  const std::string path = fmt::format("{}/{}/{}", mount_point_, directory_name_, name);
  Result<T> result = co_await loop_.offload_to(
      threads_, [function, path] { return call_without_descriptors(function, path); });
  probes_.erase(name);
  co_return result;
}

// A probe that changes the size goes on to wait for the file's locked pages, and so perhaps for the
// caller. The next probe then only reports the size, or a file that keeps changing would block it
// too.
Task<Status> InodeRefresher::refresh_size(Node node, DiscardPolicy policy,
                                          AttributeSource keep_size) {
  const Semaphore::Permit permit = co_await refresh_slots_.acquire();
  const auto refresh = std::make_shared<Refresh>(policy);
  for (size_t index = 0; index < kMaxProbeCount && !refresh->outcome.is_ready(); ++index) {
    const bool keeps_size = std::exchange(refresh->is_probe_blocked, false);
    tasks_.spawn(
        observe_size(keeps_size ? Probe{node, nullptr, keep_size} : Probe{node, refresh}, refresh));
    co_await loop_.wait_for(refresh->outcome.get_notifier(), kFirstProbeInterval * (1 << index));
  }
  refresh->outcome.set_value(ErrorCode::timeout);
  const Status status = co_await refresh->outcome;
  if (status) co_return {};
  co_return make_error(ErrorCode::io_error,
                       "cannot update the kernel's file size: mount_point={}: {}", mount_point_,
                       status.error());
}

// The kernel applies a reply only if it has changed nothing since the request. So after a probe's
// lookup, whether applied or discarded, only the replies to later requests can change the size.
Task<> InodeRefresher::observe_size(Probe probe, std::shared_ptr<Refresh> refresh) {
  const bool is_repeated = probe.refresh && refresh->was_probe_discarded;
  const Result<uint64_t> size = co_await run_probe(probe, read_cached_size);
  if (!size) co_return refresh->outcome.set_value(size.error());
  if (refresh->sizes.record_observation(*size)) {
    refresh->outcome.set_value({});
  } else if (is_repeated && refresh->policy == DiscardPolicy::fail) {
    refresh->outcome.set_value(ErrorCode::retry);
  } else if (probe.refresh) {
    refresh->is_probe_blocked = false;
    refresh->was_probe_discarded = true;
  }
}

Task<Status> InodeRefresher::drop_pages(Node node, AttributeSource get_attributes) {
  const Future<Status> outcome;
  tasks_.spawn(run_drop({node, nullptr, std::move(get_attributes)}, outcome));
  co_return co_await outcome;
}

Task<> InodeRefresher::run_drop(Probe probe, Future<Status> outcome) {
  const Semaphore::Permit permit = co_await drop_slots_.acquire();
  outcome.set_value(co_await run_probe(std::move(probe), open_and_close));
}

Task<Status> InodeRefresher::report_attributes(Node node, AttributeSource get_attributes) {
  const Semaphore::Permit permit = co_await drop_slots_.acquire();
  QFS_CO_TRY(co_await run_probe({node, nullptr, std::move(get_attributes)}, read_cached_size));
  co_return {};
}

Task<Status> InodeRefresher::cache_directory() {
  const std::string path = fmt::format("{}/{}", mount_point_, directory_name_);
  QFS_CO_TRY(co_await loop_.offload_to(
      threads_, [path] { return call_without_descriptors(read_cached_size, path); }));
  co_return {};
}

std::optional<Node> InodeRefresher::start_lookup(std::string_view name, pid_t thread_id) {
  const auto probe = probes_.find(name);
  if (probe == probes_.end()) return std::nullopt;
  probe->second.thread_id = thread_id;
  return probe->second.node;
}

std::optional<Attributes> InodeRefresher::find_attributes(std::string_view name) const {
  const auto probe = probes_.find(name);
  if (probe == probes_.end() || !probe->second.get_attributes) return std::nullopt;
  return probe->second.get_attributes();
}

void InodeRefresher::finish_lookup(std::string_view name, uint64_t size) {
  const auto probe = probes_.find(name);
  if (probe == probes_.end() || !probe->second.refresh) return;
  probe->second.refresh->sizes.record_reply(size);
  probe->second.refresh->is_probe_blocked = true;
}

bool InodeRefresher::is_probe_thread(pid_t thread_id) const {
  return std::ranges::any_of(
      probes_, [&](const auto& probe) { return probe.second.thread_id == thread_id; });
}

}  // namespace quorumfs::mount
