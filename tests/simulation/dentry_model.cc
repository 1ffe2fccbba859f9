#include "simulation/dentry_model.h"

#include <sys/stat.h>

namespace quorumfs {
namespace {

using mount::DirectoryCall;
using mount::ThreadActivity;

constexpr double kStarvationProbability = 0.1;
constexpr Duration kMaxStarvationTime = 60ms;
constexpr Duration kMaxWakeUpTime = 200us;

}  // namespace

DentryModel::DentryModel(Runtime& runtime, TaskScope& tasks, SimulatedMachine& daemon_machine,
                         Daemon& daemon)
    : runtime_(runtime), tasks_(tasks), daemon_machine_(daemon_machine), daemon_(daemon) {
  root_->attributes.inode = kRootInode;
  inodes_[kRootInode] = root_;
}

std::shared_ptr<DentryModel::Thread> DentryModel::start_thread(bool is_anonymous) {
  const auto thread = std::make_shared<Thread>();
  has_anonymous_threads_ |= is_anonymous;
  if (!is_anonymous) threads_[thread->id = ++last_thread_id_] = thread;
  return thread;
}

template <typename T>
Task<Result<T>> DentryModel::run_call(Thread& thread, DirectoryCall call,
                                      std::function<Task<Result<T>>()> attempt) {
  thread.activity = ThreadActivity::runnable;
  thread.call = call;
  thread.revalidates = false;
  Result<T> result = co_await attempt();
  thread.revalidates = true;
  if (result.has_error(ErrorCode::stale_inode)) result = co_await attempt();
  thread.activity = ThreadActivity::idle;
  forget_unused_inodes();
  co_return result;
}

template <typename T>
Task<Result<T>> DentryModel::wait_for_reply(Thread& thread, Task<Result<T>> request) {
  Result<T> result = co_await request;
  co_await wait_for_core();
  const Duration delay = std::exchange(thread.next_reply_delay, {});
  if (delay > Duration()) co_await runtime_.sleep_for(delay);
  co_return result;
}

Duration DentryModel::get_tick_time() const {
  const Duration time = runtime_.get_time().time_since_epoch();
  return time - time % kTickLength;
}

Duration DentryModel::start_timeout(Duration timeout) const {
  return timeout > Duration() ? get_tick_time() + timeout + kTickLength : Duration();
}

TimedAwaiter DentryModel::wait_for_core() {
  Random& random = runtime_.get_random();
  const bool is_starved = random.draw_bool(kStarvationProbability);
  return runtime_.sleep_for(
      random.draw_duration(0us, is_starved ? kMaxStarvationTime : kMaxWakeUpTime));
}

Task<Semaphore::Permit> DentryModel::lock_inode(Thread& thread, Inode& inode, uint64_t count) {
  thread.activity = ThreadActivity::blocked;
  Semaphore::Permit permit = co_await inode.lock.acquire(count);
  thread.activity = ThreadActivity::runnable;
  co_return permit;
}

Task<Status> DentryModel::stat_path(Thread& thread, Path path, size_t start_depth) {
  co_return co_await run_call<void>(thread, DirectoryCall::query, [&]() -> Task<Status> {
    const InodePointer file = QFS_CO_TRY(co_await walk_path(thread, path, start_depth));
    const Attributes attributes = QFS_CO_TRY(co_await read_attributes(thread, *file));
    thread.on_attributes(attributes, /*is_permission_check=*/false);
    co_return {};
  });
}

Task<Status> DentryModel::list_directory(Thread& thread, Path path) {
  co_return co_await run_call<void>(thread, DirectoryCall::query, [&]() -> Task<Status> {
    const InodePointer directory = QFS_CO_TRY(co_await walk_path(thread, path));
    QFS_CO_TRY(co_await check_permission(thread, *directory));
    const Semaphore::Permit permit = co_await lock_inode(thread, *directory, 1);
    const uint64_t sampled_version = attribute_version_;
    const std::vector<EntryReply> replies = QFS_CO_TRY(co_await wait_for_reply(
        thread, daemon_.read_directory(thread, directory->attributes.inode)));
    for (const EntryReply& reply : replies) {
      co_await wait_for_lookup(thread, *directory, reply.name);
      add_dentry(directory, reply, sampled_version);
    }
    co_return {};
  });
}

Task<Result<MutationResult>> DentryModel::create_file(Thread& thread, Path path) {
  co_return co_await run_call<MutationResult>(
      thread, DirectoryCall::change, [&]() -> Task<Result<MutationResult>> {
        const InodePointer parent = QFS_CO_TRY(co_await walk_to_parent(thread, path));
        const Semaphore::Permit permit = co_await lock_inode(thread, *parent, kExclusiveCount);
        const DentryPointer dentry =
            QFS_CO_TRY(co_await look_up_locked(thread, parent, path.back(), /*revalidates=*/true));
        if (dentry->inode) co_return ErrorCode::already_exists;
        thread.has_resolved_paths = true;
        QFS_CO_TRY(co_await check_permission(thread, *parent));
        const MutationResult result = QFS_CO_TRY(co_await wait_for_reply(
            thread, daemon_.create_file(thread, {parent->attributes.inode, path.back()})));
        add_dentry(parent, {path.back(), *result.attributes}, UINT64_MAX);
        parent->expiry_time = {};
        co_return result;
      });
}

Task<Result<MutationResult>> DentryModel::rename_file(Thread& thread, Path source,
                                                      Path destination) {
  co_return co_await run_call<MutationResult>(
      thread, DirectoryCall::change, [&]() -> Task<Result<MutationResult>> {
        const InodePointer parent = QFS_CO_TRY(co_await walk_to_parent(thread, source));
        const InodePointer new_parent = QFS_CO_TRY(co_await walk_to_parent(thread, destination));
        std::vector<Semaphore::Permit> permits;
        if (new_parent != parent) {
          thread.activity = ThreadActivity::blocked;
          permits.push_back(co_await rename_mutex_.acquire());
          permits.push_back(co_await lock_inode(thread, *new_parent, kExclusiveCount));
        }
        permits.push_back(co_await lock_inode(thread, *parent, kExclusiveCount));
        const DentryPointer dentry =
            QFS_CO_TRY(co_await look_up_locked(thread, parent, source.back(), thread.revalidates));
        if (!dentry->inode) co_return ErrorCode::not_found;
        const DentryPointer target = QFS_CO_TRY(
            co_await look_up_locked(thread, new_parent, destination.back(), /*revalidates=*/true));
        if (target->inode) co_return ErrorCode::already_exists;
        thread.has_resolved_paths = true;
        QFS_CO_TRY(co_await check_permission(thread, *parent));
        QFS_CO_TRY(co_await check_permission(thread, *new_parent));
        const operation::Rename rename{{parent->attributes.inode, source.back()},
                                       {new_parent->attributes.inode, destination.back()},
                                       operation::RenameMode::no_replace};
        const MutationResult result = QFS_CO_TRY(co_await wait_for_reply(
            thread, daemon_.rename_file(thread, rename, dentry->inode->attributes.inode)));
        move_dentry(dentry, new_parent, destination.back());
        parent->expiry_time = new_parent->expiry_time = dentry->inode->expiry_time = {};
        co_return result;
      });
}

Task<Result<DentryModel::InodePointer>> DentryModel::walk_path(Thread& thread,
                                                               std::span<const std::string> path,
                                                               size_t start_depth) {
  thread.has_resolved_paths = false;
  InodePointer inode = root_;
  for (; start_depth > 0; --start_depth, path = path.subspan(1)) {
    const auto child = inode->children.find(path.front());
    if (child == inode->children.end() || !child->second->inode) break;
    inode = child->second->inode;
  }
  for (const std::string& name : path) {
    QFS_CO_TRY(co_await check_permission(thread, *inode));
    DentryPointer dentry =
        QFS_CO_TRY(co_await find_valid_dentry(thread, inode, name, thread.revalidates));
    if (!dentry) {
      const Semaphore::Permit permit = co_await lock_inode(thread, *inode, 1);
      dentry = QFS_CO_TRY(co_await look_up_locked(thread, inode, name, thread.revalidates));
    }
    if (!dentry->inode) co_return ErrorCode::not_found;
    inode = dentry->inode;
  }
  co_return inode;
}

Task<Result<DentryModel::InodePointer>> DentryModel::walk_to_parent(Thread& thread,
                                                                    const Path& path) {
  const auto run_walk = [&]() -> Task<Result<InodePointer>> {
    const InodePointer directory =
        QFS_CO_TRY(co_await walk_path(thread, std::span(path).first(path.size() - 1)));
    QFS_CO_TRY(co_await check_permission(thread, *directory));
    co_return directory;
  };
  Result<InodePointer> parent = co_await run_walk();
  if (parent.has_error(ErrorCode::stale_inode)) {
    const bool was_revalidating = std::exchange(thread.revalidates, true);
    parent = co_await run_walk();
    thread.revalidates = was_revalidating;
  }
  if (parent) co_await wait_for_core();
  co_return parent;
}

Task<Result<Attributes>> DentryModel::read_attributes(Thread& thread, Inode& inode) {
  thread.has_used_cache = is_valid(inode.expiry_time);
  if (thread.has_used_cache) co_return inode.attributes;
  const uint64_t sampled_version = attribute_version_;
  const EntryReply reply = QFS_CO_TRY(
      co_await wait_for_reply(thread, daemon_.get_attributes(thread, inode.attributes.inode)));
  apply_attributes(inode, reply, sampled_version);
  co_return reply.attributes;
}

Task<Status> DentryModel::check_permission(Thread& thread, Inode& inode) {
  QFS_CO_TRY(co_await read_attributes(thread, inode));
  thread.checked_attributes = inode.attributes;  // Even if the reply was ignored.
  co_return {};
}

// Returns null if the name needs a lookup under the lock.
Task<Result<DentryModel::DentryPointer>> DentryModel::find_valid_dentry(Thread& thread,
                                                                        InodePointer parent,
                                                                        std::string name,
                                                                        bool revalidates) {
  const auto child = parent->children.find(name);
  if (child == parent->children.end() || child->second->is_in_lookup) co_return DentryPointer();
  const DentryPointer dentry = child->second;
  const InodeId inode = dentry->inode ? dentry->inode->attributes.inode : InodeId{};
  thread.has_used_cache = is_valid(dentry->expiry_time) && !revalidates;
  if (!thread.has_used_cache) {
    const uint64_t sampled_version = attribute_version_;
    EntryReply reply;
    if (dentry->inode) {
      // A real daemon answers anonymous callers with aliases, which the model lacks.
      if (!has_anonymous_threads_) co_await wait_for_core();
      const InodePointer current_parent = dentry->parent.expired() ? parent : dentry->parent.lock();
      reply = QFS_CO_TRY(co_await wait_for_reply(
          thread, daemon_.look_up_name(thread, current_parent->attributes.inode, dentry->name)));
    }
    if (!dentry->inode || reply.attributes.inode != inode) {
      if (reply.attributes.inode != InodeId{}) daemon_.forget_inode(reply.attributes.inode, 1);
      unhash_dentry(dentry);
      co_return DentryPointer();
    }
    ++dentry->inode->reference_count;
    apply_attributes(*dentry->inode, reply, sampled_version);
    dentry->expiry_time = start_timeout(reply.entry_timeout);
  } else if (thread.checked_attributes.inode == parent->attributes.inode) {
    // The daemon checks the permission again only in a LOOKUP.
    thread.on_attributes(thread.checked_attributes, /*is_permission_check=*/true);
  }
  thread.on_entry(parent->attributes.inode, name, inode);
  co_return dentry;
}

Task<Result<DentryModel::DentryPointer>> DentryModel::look_up_locked(Thread& thread,
                                                                     InodePointer parent,
                                                                     std::string name,
                                                                     bool revalidates) {
  while (parent->children.contains(name)) {
    co_await wait_for_lookup(thread, *parent, name);
    const DentryPointer dentry =
        QFS_CO_TRY(co_await find_valid_dentry(thread, parent, name, revalidates));
    if (dentry) co_return dentry;
  }
  const auto pending =
      std::make_shared<Dentry>(Dentry{.parent = parent, .name = name, .is_in_lookup = true});
  parent->children[name] = pending;
  const uint64_t sampled_version = attribute_version_;
  const Result<EntryReply> reply =
      co_await wait_for_reply(thread, daemon_.look_up_name(thread, parent->attributes.inode, name));
  if (thread.entry_reply_delay > Duration()) co_await runtime_.sleep_for(thread.entry_reply_delay);
  unhash_dentry(pending);
  parent->lookup_finished.notify_all();
  const InodeId inode = QFS_CO_TRY(reply).attributes.inode;
  thread.has_used_cache = false;
  thread.on_entry(parent->attributes.inode, name, inode);
  co_return add_dentry(parent, *reply, sampled_version);
}

Task<> DentryModel::wait_for_lookup(Thread& thread, Inode& parent, const std::string& name) {
  while (parent.children.contains(name) && parent.children.at(name)->is_in_lookup) {
    thread.activity = ThreadActivity::blocked;
    co_await parent.lookup_finished.wait();
    thread.activity = ThreadActivity::runnable;
  }
}

DentryModel::DentryPointer DentryModel::add_dentry(const InodePointer& parent,
                                                   const EntryReply& reply,
                                                   uint64_t sampled_version) {
  InodePointer inode;
  if (reply.attributes.inode != InodeId{}) {
    InodePointer& slot = inodes_[reply.attributes.inode];
    if (!slot) (slot = std::make_shared<Inode>())->attributes = reply.attributes;
    inode = slot;
    ++inode->reference_count;
    apply_attributes(*inode, reply, sampled_version);
  }
  DentryPointer dentry = inode ? inode->alias.lock() : nullptr;
  const auto existing = parent->children.find(reply.name);
  if (existing != parent->children.end() && existing->second->inode == inode) {
    dentry = existing->second;
  }
  if (!dentry) dentry = std::make_shared<Dentry>(Dentry{.inode = inode});
  if (inode && S_ISDIR(inode->attributes.mode)) inode->alias = dentry;
  move_dentry(dentry, parent, reply.name);
  dentry->expiry_time = start_timeout(reply.entry_timeout);
  return dentry;
}

void DentryModel::apply_attributes(Inode& inode, const EntryReply& reply,
                                   uint64_t sampled_version) {
  if (inode.attribute_version > sampled_version) return;
  if (reply.attribute_timeout > Duration() && inode.attributes != reply.attributes)
    ++torn_update_count_;
  inode.attributes = reply.attributes;
  inode.expiry_time = start_timeout(reply.attribute_timeout);
  inode.attribute_version = ++attribute_version_;
}

void DentryModel::unhash_dentry(const DentryPointer& dentry) {
  if (const InodePointer parent = dentry->parent.lock()) {
    const auto child = parent->children.find(dentry->name);
    if (child != parent->children.end() && child->second == dentry) parent->children.erase(child);
  }
}

void DentryModel::move_dentry(const DentryPointer& dentry, const InodePointer& parent,
                              const std::string& name) {
  unhash_dentry(dentry);
  dentry->parent = parent;
  dentry->name = name;
  parent->children[name] = dentry;
}

void DentryModel::evict_entries(const Path& path) {
  Inode* inode = root_.get();
  for (const std::string& name : path) {
    const auto child = inode->children.find(name);
    if (child == inode->children.end() || !child->second->inode) return;
    inode = child->second->inode.get();
  }
  evict_children(*inode);
  forget_unused_inodes();
}

void DentryModel::evict_children(Inode& directory) {
  std::erase_if(directory.children, [](const auto& child) {
    const InodePointer& inode = child.second->inode;
    if (inode) evict_children(*inode);
    // The table and the dentry have one reference each.
    return child.second.use_count() == 1 &&
           (!inode || (inode->children.empty() && inode.use_count() == 2));
  });
}

void DentryModel::forget_unused_inodes() {
  const auto forget_if_unused = [this](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    daemon_.forget_inode(entry.first, entry.second->reference_count);
    return true;
  };
  while (std::erase_if(inodes_, forget_if_unused) > 0) {
  }
}

bool DentryModel::invalidate_attributes(InodeId inode) {
  const auto entry = inodes_.find(inode);
  if (entry == inodes_.end()) return false;
  entry->second->expiry_time = {};
  entry->second->attribute_version = ++attribute_version_;
  return true;
}

DentryModel::LockProbe DentryModel::start_entry_expiry(InodeId directory,
                                                       std::vector<std::string> names,
                                                       Callback on_finished) {
  const auto thread = std::make_shared<Thread>();
  tasks_.spawn(expire_entries(thread, directory, std::move(names), std::move(on_finished)));
  return [thread] { return thread->activity == ThreadActivity::blocked; };
}

Task<> DentryModel::expire_entries(std::shared_ptr<Thread> thread, InodeId directory,
                                   std::vector<std::string> names, Callback on_finished) {
  for (const std::string& name : names) {
    co_await wait_for_core();
    if (!inodes_.contains(directory)) continue;
    const InodePointer parent = inodes_.at(directory);
    const Semaphore::Permit permit = co_await lock_inode(*thread, *parent, kExclusiveCount);
    if (!parent->children.contains(name)) continue;
    parent->expiry_time = parent->children.at(name)->expiry_time = {};
  }
  daemon_machine_.post_event(kMaxWakeUpTime, std::move(on_finished));
}

Task<std::vector<pid_t>> DentryModel::list_busy_threads() {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, thread] : threads_) {
    if (thread->activity != ThreadActivity::idle) thread_ids.push_back(thread_id);
  }
  co_return thread_ids;
}

std::optional<mount::ThreadState> DentryModel::read_caller_state(pid_t thread_id) {
  if (thread_id == mount::kAnonymousThreadId) return std::nullopt;
  const auto thread = threads_.find(thread_id);
  return mount::ThreadState{thread == threads_.end() ? ThreadActivity::idle
                                                     : thread->second->activity};
}

Task<DirectoryCall> DentryModel::classify_directory_call(pid_t thread_id) {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) co_return DirectoryCall::unknown;
  if (!shows_stacks_) co_return thread->second->call;
  co_return thread->second->has_resolved_paths ? DirectoryCall::resolved : DirectoryCall::query;
}

}  // namespace quorumfs
