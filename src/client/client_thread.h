#pragma once

#include <future>
#include <memory>

#include "io/network.h"
#include "io/runtime.h"

namespace quorumfs::client {

// A thread with an event loop and a network, on which any number of clients can run. They must be
// created, used and destroyed by tasks of this thread.
class ClientThread {
 public:
  static Result<std::unique_ptr<ClientThread>> start(const std::string& credential_directory);

  // All submitted tasks must have finished.
  ~ClientThread();

  Runtime& get_runtime();
  Network& get_network();

  // Runs `task`, which has not started yet, on the thread. Thread-safe.
  template <typename T>
  std::future<T> submit_task(Task<T> task) {
    std::promise<T> promise;
    std::future<T> future = promise.get_future();
    post_task(fulfill_promise(std::move(task), std::move(promise)));
    return future;
  }

 private:
  struct State;

  ClientThread();

  template <typename T>
  static Task<> fulfill_promise(Task<T> task, std::promise<T> promise) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      promise.set_value();
    } else {
      promise.set_value(co_await task);
    }
  }

  void post_task(Task<> task);

  std::unique_ptr<State> state_;
};

}  // namespace quorumfs::client
