#pragma once

#include "base/task_scope.h"
#include "io/worker_pool.h"
#include "mount/replies.h"

namespace quorumfs::mount {

// Only a query cannot take effect after it is abandoned, and only a write may pass buffered writes.
enum class OperationKind : uint8_t { query, mutation, write };

// Runs operations concurrently and answers each request exactly once: with the operation's result,
// or with an error if it is interrupted or the runner is destroyed.
class RequestRunner {
 public:
  // `operation` may refer to `request`.
  template <typename T>
  void start_request(std::unique_ptr<Request> request, OperationKind kind,
                     Task<Result<T>> operation) {
    Task<> task = answer_request(*request, kind, std::move(operation));
    tasks_.spawn(supervise_request(std::move(request), kind, std::move(task)));
  }

 private:
  template <typename T>
  Task<> answer_request(Request& request, OperationKind kind, Task<Result<T>> operation) {
    WriteBuffers& buffers = request.mount.write_buffers;
    if (kind != OperationKind::write && buffers.has_buffer(request.node.inode)) {
      co_await buffers.flush_buffer(request.node.inode);
    }
    Result<T> result = co_await operation;
    if (!result) {
      send_error(request, result.error());
    } else if constexpr (std::is_void_v<T>) {
      send_bytes(request, {});
    } else if constexpr (std::is_same_v<T, std::string>) {
      send_bytes(request, *result);
    } else if constexpr (std::is_same_v<T, BufferChain>) {
      send_file_data(request, result.take_value());
    } else {
      send_bytes(request, get_reply_bytes(*result));
    }
  }

  static Task<> supervise_request(std::unique_ptr<Request> request, OperationKind kind,
                                  Task<> task);
  static void send_error(Request& request, const Error& error);
  static void send_bytes(Request& request, std::string_view bytes);
  void send_file_data(Request& request, BufferChain data);

  static constexpr size_t kMaxReplyThreadCount = 4;

  WorkerPool reply_threads_{"fuse-reply", kMaxReplyThreadCount};
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
