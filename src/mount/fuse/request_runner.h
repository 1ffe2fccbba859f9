#pragma once

#include "base/task_scope.h"
#include "mount/kernel/reply_writer.h"
#include "mount/operations/replies.h"

namespace quorumfs::mount {

enum class OperationKind : uint8_t {
  query,     // It alone cannot take effect after it is abandoned.
  mutation,  // Its reply, an error included, follows CacheOwner::wait_for_view.
  // A write, a close or the end of a create. The view may be waiting for it, so only the operation
  // decides on that wait.
  handle_update,
  own_thread,  // See answer_own_request.
};

// Runs operations concurrently and answers each request exactly once: with the operation's result,
// or with an error if it is interrupted or the runner is destroyed.
class RequestRunner {
 public:
  RequestRunner(EventLoop& loop, FuseDevice& device);
  RequestRunner(RequestRunner&&) = delete;
  ~RequestRunner() { loop_.set_caller_check(nullptr); }

  bool has_dominant_caller() const { return replies_.has_dominant_caller(); }

  // `operation` may refer to `request`.
  template <typename T>
  void start_request(std::unique_ptr<Request> request, OperationKind kind,
                     Task<Result<T>> operation) {
    ++waiting_count_;
    Task<> task = answer_request(*request, kind, std::move(operation));
    tasks_.spawn(supervise_request(std::move(request), kind, std::move(task)));
  }

 private:
  template <typename T>
  Task<> answer_request(Request& request, OperationKind kind, Task<Result<T>> operation) {
    CacheOwner& cache = request.mount.cache;
    if (!cache.is_ready()) co_await cache.wait_until_ready();
    MetadataGrants* grants = request.mount.grants;
    if (grants != nullptr && !grants->is_ready()) co_await grants->wait_until_ready();
    if (kind != OperationKind::own_thread && must_flush_writes(request))
      co_await cache.flush_writes(request.node.inode);
    Result<T> result = co_await operation;
    if (kind == OperationKind::mutation && (result || !is_cluster_failure(result.error()))) {
      const Status status = co_await cache.wait_for_view(request.upcall);
      if (!status) result = status.error();
    }
    send_result(request, result);
  }

  template <typename T>
  void send_result(Request& request, Result<T>& result) {
    if (!result) {
      send_error(request, result.error());
    } else if constexpr (std::is_void_v<T>) {
      send_reply(request, 0);
    } else if constexpr (std::is_same_v<T, std::string>) {
      send_reply(request, 0, {Buffer::copy_from(*result)});
    } else if constexpr (std::is_same_v<T, BufferChain>) {
      send_reply(request, 0, result.take_value());
    } else {
      send_reply(request, 0, {Buffer::copy_from(get_reply_bytes(*result))});
    }
  }

  static bool must_flush_writes(const Request& request);
  static bool is_cluster_failure(const Error& error);

  Task<> supervise_request(std::unique_ptr<Request> request, OperationKind kind, Task<> task);
  void send_error(Request& request, Error error);
  void send_reply(Request& request, int error_number, BufferChain body = {});

  EventLoop& loop_;
  ReplyWriter replies_;
  size_t waiting_count_ = 0;  // Of the requests that are not answered yet.
  TaskScope tasks_;
};

}  // namespace quorumfs::mount
