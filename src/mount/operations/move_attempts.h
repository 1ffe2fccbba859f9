#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "protocol/file_types.h"

namespace quorumfs::mount {

// The threads whose lookups have asked the kernel to move a directory's entry. If it cannot, it
// repeats the call once, and no lookup of that repetition may need a move again.
class MoveAttempts {
 public:
  // Call it for each request that its thread waits for. Only a `may_be_in_walk` request can belong
  // to a repetition. `inode` is its node's.
  void record_request(pid_t thread_id, InodeId inode, bool may_be_in_walk) {
    const auto attempt = attempts_.find(thread_id);
    if (attempt == attempts_.end()) return;
    ++attempt->second.request_count;
    if (!may_be_in_walk || inode == attempt->second.directory) attempts_.erase(attempt);
  }

  // True if the thread's current lookup may be part of a repetition.
  bool may_be_repeating(pid_t thread_id) const {
    const auto attempt = attempts_.find(thread_id);
    return attempt != attempts_.end() &&
           (!attempt->second.discards_alias || attempt->second.request_count > 1);
  }

  // Records a reply with the moved `directory`, which the thread's next request confirms by using
  // it. If it `discards_alias`, the kernel probably only drops that and sends the lookup again.
  void record_reply(pid_t thread_id, InodeId directory, bool discards_alias) {
    if (attempts_.size() >= kMaxThreadCount) attempts_.clear();
    attempts_[thread_id] = {directory, discards_alias};
  }

 private:
  static constexpr size_t kMaxThreadCount = 16384;

  struct Attempt {
    InodeId directory{};
    bool discards_alias = false;
    size_t request_count = 0;  // Since the reply.
  };

  absl::flat_hash_map<pid_t, Attempt> attempts_;
};

}  // namespace quorumfs::mount
