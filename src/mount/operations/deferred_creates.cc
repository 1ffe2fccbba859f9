#include "mount/operations/deferred_creates.h"

namespace quorumfs::mount {
namespace {

// A waiting thread's create follows the previous one after its commit, a lookup and a permission
// check. The window allows for this many commits, and some time for the thread to run.
constexpr int kWindowCommitCount = 4;
constexpr Duration kMinContentionWindow = 100ms;

}  // namespace

bool DeferredCreates::record_create(InodeId directory, pid_t thread_id, MonotonicTime now) {
  const Duration window = kMinContentionWindow + kWindowCommitCount * commit_time_;
  DirectoryUse& use = directories_[to_underlying(directory) % directories_.size()];
  if (use.directory != directory) use = {directory, thread_id};
  if (use.thread_id != thread_id && now < use.create_time + window) {
    use.contention_end_time = now + window;
  }
  use.thread_id = thread_id;
  use.create_time = now;
  return is_enabled_ && now < use.contention_end_time;
}

void DeferredCreates::add_create(Pointer create) {
  unfinished_.emplace(make_key(*create), create);
  const uint64_t node_id = to_underlying(create->operation.reserved_inode);
  by_node_.emplace(node_id, std::move(create));
}

void DeferredCreates::finish_create(DeferredCreate& create, Result<Attributes> result) {
  if (result) by_node_.erase(to_underlying(create.operation.reserved_inode));
  create.result = std::move(result);
  create.finished.notify_all();
  unfinished_.erase(make_key(create));
}

DeferredCreates::Pointer DeferredCreates::find_create(uint64_t node_id) const {
  const auto entry = by_node_.find(node_id);
  return entry == by_node_.end() ? nullptr : entry->second;
}

std::vector<DeferredCreates::Pointer> DeferredCreates::list_unfinished(
    InodeId directory, std::string_view name) const {
  std::vector<Pointer> creates;
  for (auto entry = unfinished_.lower_bound({directory, name, InodeId{}});
       entry != unfinished_.end(); ++entry) {
    const Location& location = entry->second->operation.location;
    if (location.base != directory || (!name.empty() && location.path != name)) break;
    creates.push_back(entry->second);
  }
  return creates;
}

DeferredCreates::Key DeferredCreates::make_key(const DeferredCreate& create) {
  const operation::Create& operation = create.operation;
  return {operation.location.base, operation.location.path, operation.reserved_inode};
}

}  // namespace quorumfs::mount
