#pragma once

#include "base/task_scope.h"
#include "client/client.h"
#include "mount/coherence/served_pages.h"

namespace quorumfs::mount {

// Estimates how much of the volume's free space is left for the holes that programs are about to
// fill. It reserves nothing. The kernel does not announce a store, so each hole that a writable
// mapping has received counts as filled. See journal/bugs/incomplete-mapped-file.md.
class SpaceBudget {
 public:
  SpaceBudget(client::Client& client, const ServedPages& served_pages)
      : client_(client), served_pages_(served_pages) {}

  // Renews the estimate if it is old or below `size`. It waits only briefly, and not for the view.
  Task<> update_estimate(uint64_t size);

  // Both fail with no_space if the estimate is below `size`. The second otherwise lowers it.
  Status check_space(uint64_t size) const;
  Status take_space(uint64_t size);

  // Call them for the arrival and the reply of each write-back.
  void start_write_back(uint64_t size) { write_back_size_ += size; }
  void finish_write_back(uint64_t size) { write_back_size_ -= size; }

 private:
  Task<> fetch_estimate();

  client::Client& client_;
  const ServedPages& served_pages_;
  uint64_t taken_size_ = 0;  // It only rises.
  uint64_t max_taken_size_ = UINT64_MAX;
  uint64_t write_back_size_ = 0;
  MonotonicTime expiry_time_;
  bool is_fetching_ = false;
  Notifier fetch_finished_;
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
