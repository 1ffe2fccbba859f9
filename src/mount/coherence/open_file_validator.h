#pragma once

#include <map>
#include <set>

#include "client/view/watched_files.h"
#include "mount/coherence/kernel_cache_updater.h"

namespace quorumfs::mount {

// Keeps the kernel's size and pages of a lagging mount's open files as new as any reply, and
// advances an idle mount's view once a second. See journal/lagging-open-files.md.
class OpenFileValidator {
 public:
  OpenFileValidator(client::Client& client, InodeRefresher& refresher, KernelCacheUpdater& updater);

  // Counts a handle that is open for reading, if the mount is lagging. The kernel's cache of `file`
  // includes every change up to `txid`.
  void add_reader(InodeId file, Txid txid);
  void remove_reader(InodeId file);

  // Returns true if the kernel's cache includes every change up to the observed txid.
  bool are_all_current() const;

  // Establishes that for the txid that is observed at the call, or fails with timeout.
  Task<Status> update_files();

  // The same for requests that block the update of `file`. Two of them must not wait for each
  // other, so each skips the files of the others. During a resize the kernel accepts no size.
  Task<Status> update_files_for_resize(InodeId file);
  // A READ holds page locks. Its wait is short, because the kernel may queue others behind it.
  Task<> update_files_for_page_read(InodeId file);

 private:
  struct Update {
    bool has_started = false;
    std::optional<Status> status;
    Notifier finished;
  };

  Task<Status> update_files_except(absl::AnyInvocable<bool(InodeId)> is_skipped, Duration timeout);
  void queue_update(InodeId file);
  Task<> run_update(InodeId file, std::shared_ptr<Update> update, std::shared_ptr<Update> previous);
  Task<> poll_changes();

  Runtime& runtime_;
  client::Client& client_;
  client::WatchedFiles& watched_files_;
  InodeRefresher& refresher_;
  KernelCacheUpdater& updater_;
  std::map<InodeId, std::shared_ptr<Update>> updates_;  // The last unfinished one of each file.
  std::multiset<InodeId> resized_files_;
  std::multiset<InodeId> page_read_files_;
  bool is_polling_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
