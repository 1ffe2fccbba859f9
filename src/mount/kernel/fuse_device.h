#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "mount/kernel/libfuse.h"
#include "protocol/file_types.h"

namespace quorumfs::mount {

// The kernel refuses a buffer that cannot hold the largest write and its headers.
constexpr size_t kMaxRequestSize = kMaxChunkSize + 4 * kKiB;

// The start of a request. It has room for a query with the longest name.
struct RequestPrefix {
  fuse_in_header header;
  std::array<char, 280> arguments;
};

// A request that changes nothing, so that the next daemon can answer it.
struct SavedQuery {
  std::atomic<uint64_t> request_id;  // Written last. The entry is free unless its slot has this ID.
  uint32_t slot_index;
  uint32_t replay_count;
  RequestPrefix message;
};

// The requests that a daemon has read and not answered. It lives in shared memory and starts as
// zeros. It may also list answered requests, for which the kernel refuses a second reply.
struct PendingRequests {
  // The kernel copies each request here, so no instant passes between a read and its record.
  RequestPrefix last_request;
  std::array<std::atomic<uint64_t>, 1 << 16> ids;  // A hash table with linear probing.
  std::array<SavedQuery, 2048> queries;
};

// A non-blocking descriptor of /dev/fuse, which the daemon and the supervisor share. The kernel
// delivers a request only once, and its caller then cannot even be killed until it is answered. So
// each request is recorded where it survives the daemon.
class FuseDevice {
 public:
  FuseDevice(int descriptor, PendingRequests& pending)
      : descriptor_(descriptor), pending_(pending) {}

  int get_descriptor() const { return descriptor_; }

  // False once the last mount of the filesystem is gone, or the connection was aborted.
  bool is_connected() const;

  // Like read(2), for one thread at a time.
  ssize_t read_request(std::span<char> buffer);

  // Like writev(2), for a reply or a notification. The first piece is its fuse_out_header. These
  // two are thread-safe.
  ssize_t write_message(std::span<const iovec> pieces);
  void write_status(uint64_t request_id, int error_number);

  // Both answer with EIO: the requests that a daemon has read, and those that nobody has read yet.
  void fail_pending_requests();
  void fail_queued_requests();

  // Like fail_pending_requests, but leaves the queries for the next daemon, except those for which
  // a thread of the dead one waits. Programs such as Samba take a failed query for a missing file.
  void fail_pending_changes(pid_t daemon_pid);

  // Returns those queries. One that may have crashed several daemons fails instead.
  std::vector<Buffer> list_saved_queries();

 private:
  // Returns false if all slots are in use.
  bool record_last_request();
  bool is_pending(const SavedQuery& query) const;

  // Returns the index of the slot, or nullopt if none holds `old_value`.
  std::optional<size_t> replace_slot(uint64_t request_id, uint64_t old_value, uint64_t new_value);

  const int descriptor_;
  PendingRequests& pending_;
  size_t next_query_index_ = 0;
};

}  // namespace quorumfs::mount
