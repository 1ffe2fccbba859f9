#include "io/descriptor_table.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "io/file_descriptor.h"

namespace quorumfs {
namespace {

constexpr long kMaxReservedCount = 65536;  // Each takes 8 bytes of the kernel's memory.

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// The table never shrinks. A failure costs only speed.
void reserve_descriptors() {
  raise_descriptor_limit();
  const long count = std::min(sysconf(_SC_OPEN_MAX), kMaxReservedCount);
  const FileDescriptor root(open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor highest(fcntl(root.get(), F_DUPFD_CLOEXEC, static_cast<int>(count - 1)));
}

}  // namespace quorumfs
