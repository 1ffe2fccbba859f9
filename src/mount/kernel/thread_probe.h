#pragma once

#include <cstdint>
#include <optional>

#include "io/file_descriptor.h"

namespace quorumfs::mount {

// Shows whether one of the daemon's own threads sleeps uninterruptibly. That thread constructs it,
// and any thread may use it, also after the first has exited.
class ThreadProbe {
 public:
  ThreadProbe();

  // With `call_number`, only a sleep inside that system call counts, as far as /proc shows it. On
  // an overloaded machine, a page fault just before the call can sleep for any length of time.
  bool is_blocked(std::optional<uint64_t> call_number) const;

 private:
  FileDescriptor stat_file_;
  FileDescriptor call_file_;
};

}  // namespace quorumfs::mount
