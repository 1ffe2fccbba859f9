#pragma once

#include "io/event_loop.h"
#include "io/tls_stream.h"

namespace quorumfs {

// The I/O threads of the bulk connections of one loop. It must outlive those connections.
class BulkThreads {
 public:
  explicit BulkThreads(EventLoop& loop);
  ~BulkThreads();

  // Moves `stream` to the thread with the fewest connections, starting a thread if all have some.
  Result<std::unique_ptr<Connection>> create_connection(std::unique_ptr<TlsStream> stream);

 private:
  struct IoThread;
  class SharedState;
  class BulkConnection;

  Result<IoThread*> select_thread();

  EventLoop& loop_;
  std::vector<std::unique_ptr<IoThread>> threads_;
};

}  // namespace quorumfs
