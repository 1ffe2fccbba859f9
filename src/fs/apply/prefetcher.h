#pragma once

#include <deque>

#include "base/task_scope.h"
#include "consensus/log_entry.h"
#include "fs/schema/command.h"
#include "fs/schema/path_cache.h"
#include "fs/schema/source_opener.h"

namespace quorumfs::fs {

// Loads the pages that log entries will need, while those entries wait for their commit or for
// earlier entries. It changes the speed of apply, never its outcome.
//
// Inspecting a command repeats its decoding and path resolution. So while no page is absent, only a
// sample of the commands is inspected. See journal/apply-prefetch.md.
class Prefetcher {
 public:
  Prefetcher(SourceOpener open_source, PathCache& path_cache)
      : open_source_(std::move(open_source)), path_cache_(path_cache) {}

  // Starts the reads for `entry`. Their pages stay in memory until it is applied. Returns false,
  // and does nothing, while too many earlier commands hold pages.
  bool prefetch_entry(const consensus::LogEntry& entry);

 private:
  struct ColdCommand {
    Txid txid = 0;
    std::unique_ptr<btree::RecordSource> source;
    TaskScope tasks;
  };

  bool is_inspection_due();
  Task<> load_records(btree::RecordSource& source, ClientMutation mutation);

  const SourceOpener open_source_;
  PathCache& path_cache_;
  size_t inspection_budget_ = 0;  // This many further commands are all inspected.
  size_t command_count_ = 0;      // Since the last miss.
  std::deque<ColdCommand> cold_commands_;
};

}  // namespace quorumfs::fs
