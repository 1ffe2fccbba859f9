#pragma once

#include <functional>
#include <set>

#include "base/semaphore.h"
#include "io/event_loop.h"
#include "mount/coherence/node_table.h"

namespace quorumfs::mount {

// Added to the size of a file whose lease has lapsed. No file is this large in practice. As a
// multiple of 2^32, it leaves FIONREAD unchanged.
inline constexpr uint64_t kSizeInflation = uint64_t{1} << 62;

// Each write that completes during a refresh makes the kernel discard it. Unless the caller
// excludes writes, as lseek does, retrying can take until the timeout.
enum class DiscardPolicy : uint8_t { retry, fail };

// The sizes that the probes of one refresh were given, and those that they found in the kernel.
class ProbedSizes {
 public:
  void record_reply(uint64_t size) { replied_sizes_.insert(size); }

  // Returns true if the kernel's `size` hides no write from before the refresh.
  bool record_observation(uint64_t size);

 private:
  std::set<uint64_t> replied_sizes_;
  std::set<uint64_t> observed_sizes_;
};

// Updates the size and pages that the kernel caches for a live file. No FUSE notification can lower
// a size, and one that waits for a page would make a killed daemon hang. So a worker thread makes a
// probe: a system call on a private path of the mount, whose lookup returns the file. See
// journal/mount-cached-size.md. The session must be destroyed first, which ends blocked probes.
class InodeRefresher {
 public:
  using AttributeSource = std::function<Attributes()>;

  InodeRefresher(EventLoop& loop, std::string mount_point);

  // On success the kernel has a size that `node` had during this call, and it discards the replies
  // to all earlier requests. A READ of the file's pages may wait for this. `keep_size` answers a
  // lookup that must change nothing.
  Task<Status> refresh_size(Node node, DiscardPolicy policy, AttributeSource keep_size);

  // These need no quorum, because `get_attributes` answers their lookup. The first drops the pages
  // of `node`, after waiting for those that are being read. The second only makes the lookup.
  // Cancel the second only when the session has ended.
  Task<Status> drop_pages(Node node, AttributeSource get_attributes);
  Task<Status> report_attributes(Node node, AttributeSource get_attributes);

  // Makes the kernel cache the private directory. Until then a probe needs the root's lock.
  Task<Status> cache_directory();

  // Returns true for the components of the private paths.
  bool is_private_name(std::string_view name) const { return name.starts_with(directory_name_); }

  // Returns the file that `thread_id` reaches through the private `name`, or nullopt for the
  // directory.
  std::optional<Node> start_lookup(std::string_view name, pid_t thread_id);
  std::optional<Attributes> find_attributes(std::string_view name) const;
  void finish_lookup(std::string_view name, uint64_t size);

  bool is_probe_thread(pid_t thread_id) const;

 private:
  struct Refresh {
    DiscardPolicy policy = DiscardPolicy::retry;
    ProbedSizes sizes;
    bool is_probe_blocked = false;  // The last probe was answered and has not returned.
    bool was_probe_discarded = false;
    Future<Status> outcome;
  };

  struct Probe {
    Node node;
    std::shared_ptr<Refresh> refresh;
    AttributeSource get_attributes;  // Set instead of `refresh`.
    pid_t thread_id = -1;            // Known from its lookup on.
  };

  template <typename T>
  Task<Result<T>> run_probe(Probe probe, Result<T> (*function)(const std::string& path));
  Task<> run_drop(Probe probe, Future<Status> outcome);
  Task<> observe_size(Probe probe, std::shared_ptr<Refresh> refresh);

  EventLoop& loop_;
  const std::string mount_point_;
  const std::string directory_name_;                  // Random, and too long for a real file.
  std::map<std::string, Probe, std::less<>> probes_;  // By file name.
  Semaphore refresh_slots_;
  Semaphore drop_slots_;  // Separate, because a drop may wait for a READ that waits for a refresh.
  WorkerPool threads_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
